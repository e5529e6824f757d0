# Bounding a gateway's memory

## Problem
A 5 GiB object must pass through a 512 MiB heap, and so must thousands of slow clients. The experiment: a gateway with in-memory
backends, one loop and `-Xmx512m`; 2,000 connections that all misbehave in one way for 4 to 5 s; one more connection that
repeats a 4 KiB PUT. The machine was shared and busy, so latencies are rough.

## First design
Bodies are cut into blocks of 4 MiB, four in flight, each reserved from a process-wide budget. One budget served transfers up to
256 KiB and another the rest. Above half of the large budget, uploads use one block of 1/16 of their length and downloads one
slice of 128 KiB; with fixed sizes, 32 slow uploads would hold all of it. Blocks shrink no further, because each one is a
reference in the object's record. Netty's limit of 16 KiB per header section was assumed to bound the rest.

## What the experiment showed
| 2,000 connections | First design | After the change |
|---|---|---|
| Unfinished head of tiny headers, anonymous | **OutOfMemoryError** (3,200 headers each) | 105 MB of live heap (255 headers, 16 KiB) |
| 9,000 pipelined requests behind an unread download | 519 MB of live heap | 14 MB |
| 2,000 pipelined LISTs, unread | 397 MB | 14 MB |
| 300 pipelined GETs of 64 KiB, unread | 118 MB | 12 MB |
| Stalled uploads of 256 KiB | The other client's 64 KiB PUT waited for their budget | It does not wait; p99 3 ms for 4 KiB |
| Stalled uploads of 8 MiB | 27 MB | 27 MB |
| Stalled anonymous forms | 14 MB | 14 MB |

300 concurrent XML bodies of 4 MiB, of 59,000 elements or of 650,000 character references, caused no failure in the first design.

The wrong guess was that a limit in bytes bounds memory. A five-byte header becomes about 100 bytes of objects, and switching
`autoRead` off does not stop the decoder from turning the 64 KiB it already has into thousands of requests. Reading the code had
found neither.

## Changes
- At most 256 headers and 256 query parameters.
- The decoder stops while the connection cannot use its output, so waiting input stays in wire form. This replaced the queue of
  pipelined messages. Closing a connection above some pipeline depth was the alternative; it refuses valid clients, and does not
  help with tiny HTTP chunks. `ByteToMessageDecoder` requests another read whenever a read produced no message, which would have
  defeated the backpressure, so that is overridden.
- Transfers of at most 64 KiB take no reservation; the connection limit bounds them. This also takes a global lock off most PUTs.
- XML responses above 64 KiB count against a third budget until they are written. This came from arithmetic, not from the
  experiment: a page can be 3 MB.

## What remains
While 2,000 unread downloads or pipelines fill their kernel socket buffers, the one loop is saturated, and the other client saw
single delays of 1 to 1.8 s. A key holder who trickles one byte a minute keeps a reservation indefinitely; there is no minimum
rate, because real phones on bad links look the same.

## Does resident memory stop growing?
After 30 minutes at full load, gateways had 10.3 GiB and grew by 35 MiB a minute. The caches allocate their rings 1 MiB at a time up to `--cache-size`, and the parallel collector leaves garbage in the old
generation until that is full, so both grow for a long time. Every other collection in the module is bounded by a constant, or by the connections, nodes, groups or volumes.

With a cache of 64 MiB and a heap of 384 MiB, both full within seconds, one gateway served 42,000 requests/s of the main mix for 140 s. Resident MiB every 10 s:

```
591 601 611 611 612 612 617 617 617 618 618 618 618 618
```

The heap held 260,000, 261,000 and 254,000 live objects at 40, 90 and 140 s (17, 22 and 24 MB). A leak of 35 MiB a minute at 87,000 requests/s would have added 14 MiB in the last 50 s. The 30 minutes were not run again.

**It is the caches, not the old generation.** A later 30 minutes ended at 12.2 GiB and 25 MiB a minute. That gateway had 4.7 GiB of heap and JVM, and a `--cache-size` of 7.9 GiB, so it was 0.4 GiB short of full.
`tessera_cache_bytes` now separates the two. With `--cache-size=768MiB`, 200,000 objects of up to 4 KiB and 20,000 requests/s on a shared machine, in MiB:

| Minute | 1 | 3 | 5 | 7 | 10 | 15 | 20 | 25 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Resident | 5,267 | 5,522 | 5,562 | 5,590 | 5,590 | 5,600 | 5,604 | 5,604 |
| Blob cache | 320 | 512 | 512 | 512 | 512 | 512 | 512 | 512 |
| Metadata caches | 110 | 160 | 200 | 224 | 224 | 224 | 224 | 224 |
| The rest | 4,837 | 4,850 | 4,850 | 4,854 | 4,854 | 4,864 | 4,868 | 4,868 |

Metadata entries are small, so their ring fills long after that of the blobs, which looks like a slow leak. The old generation used at most 77 of its 512 pre-touched MiB.
Allocating the caches at the start would flatten the curve, but an idle local cluster would then take 16 GiB more, so they still grow on demand.
