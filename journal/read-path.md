# The HTTP layer and the read path

At 9a535f2b a gateway took 57 µs and allocated 10.4 KB for a request. A minimal Java server that parses in place and checks the signature takes 18 µs.
Netty's decoder built a hash map with two objects for each header, the signature passed through strings, and a GET through eight stages of futures.

## Options

| Option | Result |
|---|---|
| A second, fast path for plain GET, HEAD and LIST | A prototype saved 7 µs and allocated 4.8 KB, but served no TLS, sessions, stored headers or 404s. Rejected: real clients would miss it, and every rule would exist twice. |
| Offsets into the receive buffer itself | Not built. An operation reads headers after the cluster's response, so each waiting request would hold a buffer of up to 64 KiB. |
| **One copy of the head, with offsets, for all requests** | Chosen. A value becomes a string only when someone reads it. A bit mask of the names' lengths answers most lookups of absent headers. |
| Lowercase the names while parsing | Not built. Error messages quote the received name. |
| A hand-written HMAC over `MessageDigest` | Not built. One `Mac` for each thread, initialized only when the key changes, is about 1% of the gateway's profile. |
| **One operation object with callbacks** | Chosen for GET, HEAD, GetObjectAttributes and both listings of objects. |

## Measurements

The parser and the operation objects were measured together, not each by itself.

| | Before | After | Method |
|---|--:|--:|---|
| Gateway user time, µs per read | 36.8 | 32.0 | One run each: 15,000 reads/s with SDK headers, all processes on 4 busy cores, without the compiler's and the collector's threads |
| Gateway kernel time | 20.4 | 23.4 | The same. The change does not touch it, so this shows the noise. |
| Allocated, KB per read | 12.2 | 7.9 | Allocation samples of those runs. Both include about 1 KB for the metrics requests of the measurement. |
| All servers' µs per request at 90,000/s | 140; 122; 149 | 138; 151; 142 | 9a247d41 against c5c7a927, alternating on 32 cores. The host took about a quarter of the CPU time in the last three runs, so this shows nothing. |

**The floor is missed by far.** In the profile after the change, system calls are 41% of the gateway's time: 28% to send and 7% to receive. The signature is 7%, the parser 3%, the response's encoding 3%,
and the rendering of listings 4%. No Java method has over 2%. Many samples lie on the first access to an object after the wait for the cluster, which suggests misses of the CPU caches; no counters confirmed that.

What remains to try, each worth at most 2 to 4% in that profile: one receive buffer and one response buffer for each loop, rendering a listing from its encoded page, and a hash for each header name.

## What the differential test found

The decoder must accept nothing that Netty's reads differently. Seeded mutations and the fuzzer found five differences in the first version:

- `Content-Length: 1`, followed by a line with one space, was accepted. A proxy could take that line for the end of the head.
- A folded line after an empty value was accepted.
- `AsciiString.trim` removes bytes above 127, so `Connection: TE,\xffclose` closed the connection.
- Two forms of chunk extensions were accepted that RFC 9112 allows and Netty refuses. They are refused too.

## Sessions

Each request of a session derived its secret and decoded its token, and a loop forgot all signers once it had 256. Each loop now keeps 4,096 sessions and 8,192 signers in LRU order, and only a valid signature adds one.
A larger cache would not hold a million sessions either, so a miss became cheaper too: it creates no `Mac`, and shares the parsed list of signed headers.

## Balancing

A connection's loop followed from a hash. Now each connection draws once in each period of 50 ms whether it moves, with the probability of its loop's excess over the mean utilization.
A fixed number of moves for each period, as in a prototype, would take minutes with 100,000 connections. The first version converged ten times as slowly for connections that finish a request in every tenth period, so a draw now makes up for the missed ones.

One comparison covers the session caches and the balancing: 31335ab7 against the same without the caches, and with moves only when the number of loops changes. It ran the main mix with 3,000 sessions on 32 cores, alternating, for 8 s each.

| | Without | With |
|---|---|---|
| Gateways' µs per request at 120,000/s | 77; 69; 71 | 65; 60; 66 |
| All servers' µs | 125; 112; 112 | 107; 99; 107 |
| Read p99, ms | 11.3; 8.0; 9.6 | 15.4; 9.1; 11.8 |
| Closed loop, thousand requests/s | 187; 207; 210 | 214; 219; 198 |

The CPU time fell, presumably by the caches. **The read p99 did not improve,** and was higher in each pair, although the prototype had lowered it from 9.4 to 8.0 ms.
One guess is that cheaper, more equal loops get packed onto fewer and busier ones. If longer runs confirm that, lower `TARGET_UTILIZATION` and `MAX_MEAN_UTILIZATION` in `LoopBalancer`.

## Previews

A blob above 256 KiB was never cached, so a popular preview of 300 KiB cost a storage read for each request. Caching every such blob would let one pass over a photo library evict all small objects.
The first whole read of a blob of up to 896 KiB now leaves an empty entry in the cache, and a read that finds that entry stores the bytes. Concurrent readers share that read. Ranges of larger blobs, such as those of videos, stay uncached.

With 60 objects at 800 GET/s over TLS on 4 shared cores, all servers took 1,340 and 1,273 µs for a request of 250 KiB, and 1,295 and 1,469 for one of 300 KiB. That includes the idle cluster's own time.
