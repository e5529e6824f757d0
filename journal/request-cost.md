# What stands between a request and 50 µs

**The goals are still missed.** A request of the main mix costs [86 to 97 µs](time-on-one-machine.md#after-encryption-and-notifications) in the servers at 125,000/s, against 50, and over 30 in the generator, against 17.
This pass found one defect in the batching policy, and under 1 µs to remove.

Unless a section says otherwise, a whole cluster and its generator shared three EPYC cores of a busy machine, with the data on tmpfs. That machine has no instruction counters.
So the figures are thread CPU times and voluntary context switches, async-profiler's samples, and variants that ran at the same time.

## One connection after a heavy load

Three earlier runs had given 973 to 1,288 requests/s, against 1,146 to 1,387 at 1ff1a382. I expected batching state that outlasts the load, and found none.
The shared loop was idle, and both builds woke the same threads equally often. Each cluster served 1,024 connections for 10 s, and then one, alternately:

| | 1ff1a382 | c76d4c5b |
|---|---|---|
| Requests/s | 544; 659; 954 | 673; 708; 923 |
| GET p50, ms | 0.77; 0.60; 0.43 | 0.70; 0.66; 0.45 |
| Wake-ups per request in the last pair: S3 loops; storage RPC loops; witnesses' loops | 2.42; 4.02; 1.11 | 2.41; 4.02; 1.11 |

What outlasts a load in both builds is the compaction of RocksDB and of blob segments. The earlier runs followed a closed loop, in which the newer build had written more in two runs, and had saturated the disk in the third.
That may explain their difference. With the same fixed load of 125,000/s before, three runs on 32 cores gave:

| One connection, requests/s | 0.2.0 | 1ff1a382 | f38f4879 |
|---|---|---|---|
| After the load | 1,402; 1,265; 1,598 | 1,359; 1,041; 728 | 1,047; 1,353; 1,379 |
| On a fresh cluster | 465; 694; 463 | | 456; 618; 657 |

So nothing was lost since 1ff1a382. After the load, the mean is 11% below that of 0.2.0. The ranges overlap, and that difference was not traced.

## 64 connections were delayed

The policy promises no delay for up to 64 concurrent requests. It added the peaks of all event loops, which they reach at different times, and so overestimated that number.
With eight loops, one gateway delayed a closed loop of 64 by 0.3 to 1.3 ms. It then also marks writes as deferrable, so their batches start only every 8 ms.

| Option | Verdict |
|---|---|
| One counter for all loops | Not built. Each request would update a contended cache line twice. |
| Add the current counts at each sample | Not built. It misses the bursts after pauses, which tell an open loop from a closed one. |
| **A loop adds the current counts whenever its own peak rises, until the sum exceeds 64** | Chosen (88665857). A busy gateway does that once in a sample period. Above 64 the delay is as before. |

The delay was then 0 in all 36 samples. **On saturated cores, the defect had been an advantage:** 10,900, 8,200 and 10,500 requests/s with it, and 7,300, 7,300 and 8,200 without, alternately on two gateways of one cluster.
Those gateways had eight loops for three cores, and the second had a shorter warm-up.

On 32 cores, the host disturbed most of three alternating runs. The cores that it withheld are in parentheses.

| 64 connections, thousand requests/s | dd23d0b2 | 88665857 |
|---|---|---|
| To one gateway | 16.7 (1.8); 18.0 (1.4); **21.0 (0.7)** | 14.6 (8.0); 17.6 (6.7); **37.5 (0.4)** |
| To two gateways | 9.8 (10.9); 15.0 (7.8); 11.8 (9.9) | 10.8 (10.5); 41.9 (0.2); 21.8 (5.7) |

Only the bold pair is comparable. Its read p50 fell from 1.22 to 0.55 ms, so the change stays.
Two gateways have about 32 requests each, and showed no delay on three cores even before. They served 47,000 to 50,000/s at f38f4879, so **the goal of 70,000 is still missed**, for the [known reasons](spinning-loops.md).

## Each change by itself

| Change | Effect | Verdict |
|---|---|---|
| `-XX:+UseTransparentHugePages` on a storage node with ZGC, where it covers the compiled code but not the heap | One of two followers had it, and then the other, for three samples of 15 s each. RPC loops took 5% to 6% less, the blob log 4% to 7% less, and the apply thread from 7% less to 2% more. That is under 1 µs. | Kept |
| One send buffer for each S3 loop, flushed at once | +0.4%; −1.4% | Dropped |
| The same, with `send` on the socket instead of Netty's outbound buffer | −2.2%; −4.6% | Dropped |
| A region for each loop, with those calls at the end of the iteration | +1.3%; −2.4% | Dropped |
| One receive buffer for each loop | +2.6%; −2.0% | Dropped |
| That buffer with the immediate `send` | −4.6%; −5.4% | Dropped: 2 µs for a second output path, which TLS cannot use |

For the last five rows, each of two gateways drew a variant for every 600 requests, and measured its S3 loop's CPU time for 500 of them. The baseline was 38.1 and 39.7 µs, and each variant had about 270 samples.
An interleaving that fine is not disturbed by other processes, whereas whole runs here differed by a third.

## The breakdown

The totals are those at 125,000/s on 32 cores. The parts of the S3 loop are its shares in a profile on three cores, multiplied by its total, so they are estimates.

| µs per request | Now | Roofline | Why it stays |
|---|--:|--:|---|
| S3 loops: the kernel's `send`, `recv` and `epoll_wait` | 15 | 18 for all S3 rows | One of each of the first two per request. On loopback, `send` includes the client's receive path. |
| Netty's channels and allocator, and the connection | 8 | | Cache misses in about a dozen objects per connection. Bypassing them gave 2. |
| Parsing, routing and authorization | 4 | | |
| SigV4 and body digests | 4 | | The protocol requires them. |
| Caches, validation, codecs, responses and writes | 16 | | No Java method has over 2% of the loop. |
| Shared loops | 6 | | They follow the number of packets. A longer delay [saves 10 µs in all](batching.md#variants), and misses the read p99. |
| Storage: RPC loops | 7 | 11 for all storage rows | Likewise |
| Storage: applying and inserting, on three replicas | 9 | | Mostly cache misses in RocksDB. The leader's write set would save 2.5, but [no replica could outvote it](apply-thread.md). |
| Storage: the optimizing compiler | 5 | | It took under 0.4 µs after about ten minutes of load here. |
| Storage: Raft and blob logs, disk reads, compactions and the collector | 14 | | Over a dozen threads |
| Witnesses, coordinators and the gateways' other threads | 4 | 2 | |
| **Servers** | **92** | **31** | |
| Generator | 33 | 17 | [The kernel takes 16](load-generator.md), and the digests of its checks 3. No other method has 3%. |

Without the compiler, and with the bypass, the longer delay and the write sets, about 72 µs would remain.
Reaching 50 would need an S3 loop without Netty's channels and with flat state for each connection, and half of the storage nodes' work for each write.

## Duplicate and dead code

A search for runs of six equal or same-shaped lines listed 461 pairs in production code, and 69 without field, parameter and option declarations. Nearly all of those are accessors, tables of RPC methods and copying constructors.
Two were the same logic, and cf4da7c9 merged them. A scan of the class files found the methods that 44f0f9dc deleted, and dd23d0b2 removed the witness's last branch for wire version 2.
About 20 short constructors remain that only tests call. `RangeRead` has no caller either, but old logs contain it.
