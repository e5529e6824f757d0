# The rate within the latency limits

**The aim was 300,000 requests/s at a read p99 of 10 ms, 20,000 per CPU-second, and 90 µs a request at 50,000/s. Only the last was reached, and not in every run.** Current figures are in
[docs/performance.md](../docs/performance.md). Beside this entry, see [pending writes](pending-writes.md), [storage](storage-cpu.md), [the generator](load-generator.md) and [photos](photo-downloads.md).

## The problem

At 50,000/s a request cost 257 µs, against 80 at the peak. Sixteen event loops each woke for every request, and each sent its own batches of one or two entries.

| Option | Result |
|---|---|
| One queue per process, on a thread of its own | Not built. Every request would cross threads twice, and that thread would limit the peak. |
| **Move connections onto as few loops as the load needs** | Chosen. A loop's queues are then nearly the process's, and the request path is unchanged. |

## Each change by itself

One run each on an otherwise idle machine of 32 EPYC cores, 10 to 12 s, 100,000 to 200,000 objects. The first series used the disk and the old generator. The second used tmpfs, the new generator and storage's caches of listings. Differences under 10% may be noise.

| Series | Step | µs at 50,000/s | Read p99 there, ms | Read p99 at 180,000 (first) or 190,000/s (second) |
|---|---|--:|--:|--:|
| 1 | Before | 257 | 5.6 | 23 |
| 1 | Reads do not wait for pending writes | 224 | 4.9, with writes at 94 | 38, with writes at 212 |
| 1 | + fewer loops | 215 | 4.6 | 108, disturbed by the host |
| 1 | + polling every 0.5 ms, writes every 6 ms | 187 | 4.8 | 11 |
| 2 | The same, with huge pages for the caches | 124 | 4.4 | 24, disturbed by the host |
| 2 | + responses flushed together | 123 | 4.4 | 11 |
| 2 | + the leader confirms only if a follower is late | 111 | 4.7 | 10 |
| 2 | + polling every 1 ms, writes every 10 ms | 89 | 7.8 | 16 |
| 2 | Instead, ZGC on gateways and witnesses | 118 | 5.1 | 8.7, but it could not carry 260,000/s |
| 2 | Instead, ten loops per gateway | 116 | 4.7 | 12 |

Fewer loops gained almost nothing alone, which we had not expected: the gain comes with the ticks, which need few loops to fill a batch. The longer periods pay only at moderate load, so they apply only there.
Huge pages, flushing together, the larger young generation and two fewer future stages were not separated from the noise.

## Pacing taxed closed loops, three times

The first rule paced a gateway with 96 connections. A bulk upload on 512 connections then took 24 ms for each PUT, and ran at 21,000/s. A client with 64 requests in flight kept more than 96 connections open, and fell from 44,500 to 16,900/s.
The second rule counted requests in progress instead: at least 80 at some time in the last 3 s, and on at most 40% of the connections unless the CPU is short. That client then had 36,900 to 41,900/s, against 36,400 to 45,000 at 4826e5d.

**The default closed loop of 512 was still paced,** and served 116,000 to 124,000/s against 129,000 to 146,000 at 4826e5d. A client keeps a pool for each gateway, so each had 215 requests on 592 connections: 36%.
Forced settings for 4 s each, in one run on 32 cores, in thousands of requests/s:

| | Level 2 | Level 1 | Not paced |
|---|--:|--:|--:|
| Few loops | 92 | 104 | 135 |
| All loops | 87 | 80 | 95 |

| Option | Result |
|---|---|
| A lower limit on the pending share | Not built. An unpaced open loop at 120,000/s had 20%, against 12% when paced, so it could stay unpaced for good. |
| Switch pacing off now and then, and compare the rates | Not built. All gateways would have to do it at once, and the noise is as large as the effect. |
| **Bound the delay: rate times delay, over the open connections** | Chosen. It does not depend on the latency, and needs no exception for CPU time. With a sixteenth, a disturbed host still paced 512 connections, so it is 4%. |
| **Use few loops also without pacing** | Chosen. 64 connections served 26, 35 and 34 thousand/s, alternating with 19, 26 and 30 on all loops. |
| **Measure a loop's elapsed busy time, not its CPU time** | Chosen. On a full machine, loops ran for 64% to 73% of the time and waited for a core for 11% to 25%, which looked like spare capacity. Not measured alone. |

The gateways' loops took 2.8 cores at 50,000/s and 7.8 at 120,000/s before. The whole gateways took 2.2 to 2.9 and 6.4 to 7.0 afterwards, on another machine of that type.
All servers together then needed 112 to 135 µs a request at 50,000/s, right after three closed loops; a fresh cluster was not measured again. A closed loop of several hundred requests over a much larger pool is still paced.

**4,096 connections had another cause.** They served 244,000 and 240,000/s against 265,000 and 289,000, with storage on 6.5 and 7.1 cores instead of 5.2 and 5.5. In a third pair the disk limited both to about 240,000.
Reads counted toward the split of a single cell, whose threshold the main mix reaches at 237,000/s; we did not record the moves of those runs. With only writes counted, nothing moved, and storage took 5.3 to 5.7 cores against 5.8 to 7.0.

## What a request costs now

A profile at 200,000/s on 32 Xeon cores, in µs per request. The estimates are those of [the roofline](throughput.md#roofline-arithmetic), whose base is Netty with SigV4 on 64 warm connections.

| Part | Measured | Estimate |
|---|--:|--:|
| Gateway, kernel: send 10.3, poll 3.9, receive 3.0, internal messages 2.6 | 19.8 | 18 for this row and the next two |
| Gateway: HTTP 6.9, Netty's pipeline and the connection 6.2 | 13.1 | |
| Gateway: SigV4 | 3.0 | |
| Gateway: metadata and blob clients 3.8, codecs 3.4, caches 4.1 | 11.3 | 1 |
| Gateway: body digests | 2.7 | 1.3 |
| Gateway: futures 1.7, operations 1.7, XML 1.0, the rest 1.1 | 5.5 | |
| Storage: RPC loops with cached refills 8.1, applying 5.3, compiler and collector 3.7, Raft 3.2, blobs 3.0, the rest 2.6 | 25.9 | 10.6 |
| Witnesses | 3.5 | |
| Sum | 85 | 31 |

**io_uring for the largest part (8c468e3, removed in 47bf15e).** With a ring of provided buffers, at 200,000/s and alternately, gateways took 10.9, 10.5 and 10.9 cores, against 9.8, 10.7 and 11.1 with epoll. We take it that the time is in TCP, not in entering the kernel.
Parsing GET and HEAD in place, which would address the second row, was not built.

## What is not solved

- **Stalls still reach cached reads.** In 30 minutes at 120,000/s there were five episodes of 3 to 35 s with requests of up to 2.2 s, HEAD and LIST included. The reads' wait in the generator had a p99 of 224 ms, so they lacked connections.
  GETs of uncached blobs wait for a stalled disk and fill the pool, as [an injected stall](slow-clients.md#stalled-disks-and-cached-reads) later showed.
- A storage node once logged an exception from `readSmallBlobs`, in a run with io_uring whose logs were not kept. It did not recur in the 30 minutes.
- **Writes set the rate within the limits.** At 120,000/s the reads held their limit in two runs of three, but in one of those, three slow seconds raised the write p99 to 59 ms. They were not traced.
