# Writes as operation objects

**Problem.** A PUT passed over 20 future stages in eight classes, which signalled through fields of `Request`. A small PUT of an SDK allocated 22 KB in the gateway, before any work of the cluster clients.

**Structure.** `WriteOperation` takes one mutation through named states. Each state continues at once unless it has work, so a plain PUT waits three times: for its body, its blob and its commit.
`UploadOperation` adds the content, and `PutObjectOperation` and `DeleteObjectOperation` add parsing and the response. Copies, forms, parts, tags and the entries of DeleteObjects run the same objects through `FutureWrites`, so there is one commit path.
Futures remain in the rare steps, and for blocks that go to a hashing thread or through the write window.

**Method.** One event loop served 64 connections over loopback, with cluster clients that answer in the next task and do nothing else. Requests were signed by the SDK for Java, with its headers and a CRC32.
The table has the bytes that the loop's thread allocated per request, in nine rounds of 64,000 requests from three alternating runs. The last two columns are three rounds of one run.

| Build | PUT of 4 KiB | The same, aws-chunked | DELETE |
|---|--:|--:|--:|
| c5c7a927, with the new parser | 22.2 to 22.4 KB | 19.5 KB | 10.8 KB |
| 3e0d6a0e: [one owner for retries](retry-owner.md), without regular expressions or a timer per request | 18.4 to 18.5 KB | | |
| d5e15c2c: operation objects | 16.3 to 16.4 KB | | |
| 0da4309f: one copy of the body for all digests, and other work on the gateway | 7.6 to 7.7 KB | 8.8 KB | 5.2 KB |

The largest item was not the futures. `MessageDigest` allocates an array of up to 4 KiB for each instance that reads direct memory, and a PUT has two such instances.

The thread's CPU time was 35 to 54 µs in the first row and 29 to 43 µs in the last, on a machine with more runnable threads than cores. **Those ranges overlap, so they prove no gain.**

**What remains.** In a profile of the aws-chunked PUT, the kernel has 45% of the time, and the intrinsics for MD5, SHA-256, CRC32 and copying 25%. No method of the gateway has over 4%.
The call's three hashes are MD5 too. A faster function would need a second lookup of each call for 35 minutes after an upgrade, and was not built.
