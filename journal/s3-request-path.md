# The S3 request path: Netty's codec, one loop per request

All figures are rough: a shared 32-core VM at load average 30 to 50, one event loop, in-memory backends that discard writes,
wrk with 64 connections replaying one signed request, 4 s per run after a warm-up.

## Problem
The budget is 55 us of CPU per request over all processes, about 15 us of it for HTTP and the signature.

## Choices
- Netty's HTTP decoder and encoder, not a parser of our own. A private parser was not built, because the profile below shows at
  most a tenth to gain.
- The `Authorization` header up to `Signature=` is the cache key for the parsed credential, the signed header list and an
  initialized `Mac`. A request then costs one SHA-256 and one HMAC. Entries are added only after a valid signature, so anonymous
  clients cannot evict them, and the secret is looked up on every request, so revocation does not depend on the cache.
- The path is first verified as it was sent, and only on a mismatch in its canonical encoding. Both decode to the same key.
- LIST XML and timestamps are written into a byte array. Rendered pages are not cached: rendering is a quarter of a LIST, and LIST
  is 8% of the mix, so the gain would be about 0.7 us per request for a second cache with its own memory accounting.
- Blocks above 64 KiB are hashed on a shared pool; MD5 of a 4 MiB block takes 6 ms, which every small request on the loop would
  wait for. A connection gets one read of at most 64 KiB per loop iteration. Chunk signatures stay on the loop, because they are
  interleaved with the framing and cost about 40 us per read. Hashing everything on the loop was not measured.

## Measurements
| Request | User us | System us |
|---|---|---|
| GET, 4 KiB | 10.1, 10.2, 12.0 | 11.7, 14.4, 13.1 |
| LIST, 30 keys | 20.0, 20.7, 18.4 | 17.5, 13.6, 14.6 |
| PUT, 4 KiB, SHA-256 and MD5 | 26.5, 24.6, 26.5 | 12.1, 11.7, 12.4 |

Profile of GET: `writev` 45% (over loopback it includes the receiver's TCP processing), `recv` 7%, authentication 9%, HTTP decoding
6%, encoding 5%, building the response 4%. HTTP and the signature together are about 5 us; the system calls are the floor. I had
expected the `CompletableFuture` chain to show; no stage does.

With 8 uploads of 64 MiB saturating the same loop, a 4 KiB PUT had p50 1.0 to 1.5 ms and p99 5 to 19 ms, against 0.6 and 4 ms idle.
One 5 GiB object went up in 11.7 s (bound by MD5) and down in 3.5 s at `-Xmx512m`.
