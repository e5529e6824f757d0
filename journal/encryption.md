# Encryption at rest

The goal was SSE-S3 and SSE-C for at most 10% more CPU time on the main mix, and at least 80% of the plain rate for photos. A request of the main mix costs about 100 µs, so a GET had a few microseconds for its key and its 4 KiB.

## What JCA costs

One thread of JDK 25 on a shared machine with VAES; the best of several rounds, in µs.

| Call | 32 B | 4 KiB | 16 KiB | 64 KiB |
|---|--:|--:|--:|--:|
| AES-GCM encryption, same key | 0.45 | 0.6 | 3.0 | 14 |
| The same with a new key schedule | 0.9 | 0.95 | 4.3 | 17 |
| Decryption between arrays | 0.25 | | 2.4 | 6.6 |
| Decryption between direct buffers | | 6.5 | 6.2 | 21.5 |
| Decryption between arrays, with copies from and to direct buffers | 0.26 | 0.8 | 2.2 | 8.2 |

Unwrapping a key with AES-KW took 0.8 µs, and drawing one from a thread's DRBG 0.35 µs. So a cached GET pays about 2 µs, and no cache of data keys or plaintext is needed. Either would have been one more place from which a request without the key could be answered.

The first guess was to hand Netty's direct buffers to the cipher. That is 2.6 times slower than copying each segment to an array and back.

Tink was not tried. Its streaming AEAD has a header for each stream and reads through channels, and a blob here must be readable from any segment without its first one.

## The layout

- **Each blob is self-contained.** A gateway ends a blob early when memory is low, so segments that span blobs would have needed two reads for one segment.
- **A stored segment has 16 KiB, tag included.** Four fill a checksum block of the storage nodes, so a download reads no block twice. Segments of 64 KiB were up to a quarter cheaper to decrypt, but a range of 16 KiB would decrypt four to eight times its length.
  A blob therefore holds 4 MiB less 4 KiB, and a part of 8 MiB has a third, small blob.
- **AES-KW wraps the data keys.** GCM with random nonces allows 2³² messages for a key, which 40,000 writes/s reach in 30 hours.
- **An upload has one wrapped key,** and each attempt of a part derives its own key from a random salt. With a wrapped key for each part, a rotation would have rewritten 10,000 keys in one row, and every part row.
- **With SSE-C, the ETag and the stored checksum are deterministic.** The state machine compares both to recognize a retry, and it has no key. It also compares the type of encryption, because a plaintext object and its SSE-S3 copy have the same ETag.

## Downloads

Photo downloads on four shared cores, with the generator on the same cores, were too noisy for a ratio (0.68, 0.88 and 0.90 of the plain rate in three alternating pairs), so the profile decided.

| Share of the gateway's samples | AES-GCM | Array copies | CRC32C, for scale |
|---|--:|--:|--:|
| Plaintext | | 1.8% | 3.9% |
| Decryption into a new buffer | 12.5% | 10.6% | 3.1% |
| Decryption into the received buffer | 11.7% | 5.5% | 3.0% |

The new buffer was cold in the CPU's caches. Only reads that bypass the blob cache own their buffer, so only those decrypt in place.

Afterwards, in alternating runs on the same four cores, with three replicas and fsync:

| Load | Plain | SSE-S3 |
|---|---|---|
| Photo downloads, MB/s | 2,713; 2,642; 2,728 | 2,126; 2,246; 2,475 |
| PUTs of 5 MB per second, on 16 connections | 37; 44; 39 | 36; 42; 44 |
| The main mix at 8,000 requests/s: server CPU per request, µs | 393; 378; 389 | 400; 371; 371 |
| The same: the gateway's cores | 0.92; 0.92; 0.98 | 0.95; 0.99; 1.00 |

The gateway's share grew by about 5 µs per request, which the noise of the storage nodes hides. One of the three pairs of downloads is below 80%.

On 32 cores, encrypted downloads reached 70% to 75% of the plain rate, and 73% to 84% in three later runs. A later profile of a gateway, for objects of 3 MiB, found nothing needless:

| Work | Share of 3,039 samples |
|---|--:|
| Sending and receiving | 57% |
| The vectorized AES-GCM | 10% |
| JCA's slower code for the end and the tag of each segment | 3% |
| The copies to an array and back | 7% |
| CRC32C | 3% |

Both copies remain because JCA is fast only between arrays. Longer segments would change the format for at most 3%. The tag makes the CRC redundant, but only a wrong CRC makes the gateway ask another replica.
Reaching 80% needs a cipher that works on direct memory, which was not tried. Over loopback, a plain download is little more than the kernel's copies, so the ratio is probably better on a network.

A new gateway served its first 120 MB of encrypted photos at 50 MB/s, and each slice blocked its event loop for 18 ms: only compiled code uses the AES instructions, and compilation counts calls, not bytes.
10,000 round trips of 560 bytes take 0.11 s and end that, so a gateway runs 15,000 on a background thread when it starts.

## Which key is active

If each gateway used the last key of its own file, one with a wrong file would acknowledge objects that no other can read, and that are lost with that file. The coordinators therefore record the active key's ID.

An intermediate key in the coordinators' state would have made a rotation one write. It was rejected because that state can be lost or set back by a recovery, and would then take all objects with it. With the keys in the rows, the file is the only thing to back up.
The price is a pass over all rows: about 11,000 keys/s on four cores that also served 1,500 requests/s, without a failed request. At that rate, 3 billion objects take three days. The pass handles one page at a time; running the groups in parallel would be the next step.

A gateway wraps a data key at the commit, not at the start of the upload, and a completion wraps its upload's key again. So a rotation has to wait only for the 5 s deadline of a write, however long its body takes.

## The bucket's default

The default is a document of the coordinators, like the CORS rules, so a plain PUT only looks at a list that is usually empty. Heartbeats would bring it to the other gateways within a second, during which they would store plaintext.
A check in the state machine would come too late, because the blob is on the disks by then. So PutBucketEncryption asks every gateway to fetch the state (41 ms for the whole call with two gateways), and waits out the lease of one that does not respond.

## Errors

Seven encryption tests of ceph/s3-tests expect answers that differ from what is known of Amazon S3, or from Tessera's answers for plain objects: 400 instead of 403 for a wrong key, a key for every completion, and 400 instead of 416 for a part that does not exist.
Requiring the key for every completion would break clients that Amazon serves. These tests fail.

SSE-C over plain HTTP stays off unless `trust-tls-proxy` is set. It lets a proxy terminate TLS, but only the operator knows whether the network behind that proxy may carry keys.
