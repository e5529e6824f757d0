# The main mix: roofline, profile and what was changed

**Result: the goal of 400,000 requests/s at 55 µs each was missed.** Current figures are in
[docs/performance.md](../docs/performance.md); controlled comparisons are in [trade-offs.md](trade-offs.md). This entry has the
roofline, the profile and the exploratory runs. Those are single runs, so only large differences mean anything.

## The machine

A 32-vCPU AMD EPYC virtual machine. A small C program measured, on it and on three similar 8-vCPU ones:

| Operation | Cost |
|---|---|
| An empty system call | 190 to 240 ns |
| A dependent load from a 16 MiB array | 160 to 190 ns: the L3 cache gives nothing |
| The same from 1 GiB, with 4 KiB pages / huge pages | 430 to 460 ns / 230 to 300 ns |
| First touch of 4 KiB, reused by the guest / new to the host | 2 to 3 µs / 12 to 16 µs |
| Sequential `O_DIRECT` writes | 1.6 to 2.1 GB/s |

So whatever leaves the 1 MiB L2 cache costs a DRAM access, and a connection that was last used a few milliseconds ago has left it.

## Roofline (arithmetic)

The base is 18 µs for Netty with SigV4 on 64 connections, measured before the project began.

| Request | Share | System calls of its own | Disk | Least CPU |
|---|---|---|---|---|
| Hit | 73% | 2 | none | 18 µs, + 1 for its share of a validation batch |
| Miss | 15% | 2 | a read, unless cached on storage | + 15 µs: a point read, and often a blob |
| LIST refill | 2% | 2 | none | + 40 µs: a seek, 30 rows, XML |
| Write | 10% | 2 | 3 x 6.7 KB, a shared fsync on each of 6 logs | + 13 µs of MD5 and SHA-256, + 3 x 15 to apply, + 3 x 10 for the blob |

That is about 31 µs per request, or 13 cores and 800 MB/s of disk at 400,000/s. It assumes that batches make internal messages and
thread wake-ups free, and that the caches are warm. Neither holds here. The generator alone takes 33 µs per request against a real
cluster, which is 13 cores at the goal, and against a server without storage it reached 329,000/s ([load-generator.md](load-generator.md)).

## Where the time goes

At 230,000/s (200,000 objects, closed loop): gateways 55 µs per request, storage 23, witness 2, generator 33. Kernel time is a third of the machine.

A CPU profile of a gateway (async-profiler, 8-vCPU machine, 36,000/s) is flat. No Java method has over 2% of the samples, and those that lead it
do little but touch memory first (`DefaultHeaders.get`, `DoubleAdder.add`, `ConcurrentHashMap.get`).

| Gateway | Share | Storage | Share |
|---|---|---|---|
| Writing responses (kernel TCP, mostly) | 26% | Blob log, reads, deletion, compaction | 35% |
| Reading requests | 6% | RPC loops, mostly wake-ups and sends | 19% |
| HTTP decoding | 5% | Applying batches (RocksDB get and put) | 14% |
| SigV4 | 4% | Refills | 10% |
| Body digests | 3% | Raft log and transport | 10% |
| Internal sends | 4% | Leader loop | 4% |
| GC | 4% | JIT | 4% |

Cost falls with load. The same gateways used 9.0 cores at 120,000/s and 12.8 at 230,000/s: 34 µs for each further request, over 4.9
cores that go to sleeping, waking and small batches. The marginal cost is near the roofline, and the fixed cost is the gap.

## What was tried

Closed loop, 2,048 connections, 200,000 objects, 8 to 10 s after 25 to 30 s of warm-up, on an idle 32-vCPU machine.

| Configuration | Requests/s | Per CPU-second | GET p99, ms | Note |
|---|--:|--:|--:|---|
| 8 loops per gateway, 2 per storage node | 114,000 | 7,400 | 53 | the host took 15% of the CPU |
| + huge pages, more compiler threads | 127,000 | 8,300 | 47 | the host took 16% |
| + one group only, pooled allocator | 193,000 | 10,500 | 34 | |
| 8 and 2 loops, huge pages, 10 generator threads | 175,000 | 9,500 | 43 | disturbed by the host |
| + pooled allocator | 195,000 | 10,000 | 36 | the bucket had split |
| + ZGC everywhere | 183,000 | 9,000 | 28 | the bucket had split |
| 7 and 1 loops | 230,000 | 12,400 | 30 | 28 ms at 120,000/s offered |
| + pooled allocator | 226,000 | 12,100 | 31 | 23 ms at 120,000/s |
| + ZGC everywhere | 202,000 | 11,000 | 20 | 9.9 ms at 120,000/s; PUT p50 doubled |

Chosen: 7 and 1 loops, ZGC on gateways only, the default allocator, no huge pages (their gain was never separated from the host's noise, and one
fault can stall a loop for 8 ms). A split costs about two cores for a second Raft pipeline and witness, so its threshold rose from 25,000 to 35,000 writes/s.

Two code changes were made from the profile: pacing of every internal queue (b919876), and cache entries that stay encoded (4aff029), after G1 pauses of
25 to 39 ms. The second was not measured alone.

## Wrong guesses

- **That small machines would do for tuning.** On 8 vCPUs the JIT was still compiling after a minute, and wake-ups were most of the cost.
- **That the jump from 113,000 to 200,000 was the code.** Mostly it was 2,048 connections in place of 512, which makes batches larger. With equal flags the
  gain over eeb7ab9 is about 6%, with half the read p99.
- **That pinning would help.** Gateway loops spent 30% of their time in run queues while vCPUs were idle. Pinning each to a vCPU of a running cluster gave +7%, +3% and -1% in three
  alternating pairs of 6 s, on a busy host.
- **That the allocator mattered.** The run that suggested it also had one group and a quiet host.

## Next

[gateway-cpu.md](gateway-cpu.md) continues with polling event loops, a cache outside the heap, and other collectors. It replaces the choices above.
