# Where the time goes at 9a535f2b

A model that had written none of Tessera measured this, to decide what 0.3.0 should redesign. The load is a browsing mix of 90% reads on small objects, close to `bench`'s main mix, with the AWS SDKs' invocation IDs.
Every answer was checked, and none was wrong. Writes have three fsynced copies. "µs" is the CPU time of all servers for one request.

## The fleet: 96 machines
24 storage nodes (9 with 8 cores, 15 with 4), 6 witnesses (3 cores), 32 gateways (4 cores, 3 event loops, 2 GiB cache) and 32 generators with 768 requests in flight each.
One bucket of 19,200 users and 1.4 to 5 million objects; each request goes to the gateway with the fewest pending ones. One run of 9 to 16 s for each row.
The design is meant for 1,000 machines; this run has the smallest fleet that shows the loss from fan-out. The network is a user-space tunnel with one thread on each machine, and an idle round trip of 2 ms. The *reference* is eight independent clusters on the same machines.

| | Limit, and how it is counted | One cluster | Reference |
|---|---|--:|--:|
| Peak, requests/s | About 1,170,000: a trivial server's 36,500/s for each gateway ([measured here](fan-out.md)) | 385,000 | 646,000 |
| µs at the peak | 31: the [roofline](throughput.md) | 194 | 111 |
| µs at 200,000/s; at 100,000/s | 31 | 301; 525 | 203; not run |
| Read p50, p99 at 200,000/s, ms | 4: two round trips | 24, 108 | 14, 42 |
| Write p50, p99 there | 12: five round trips and two fsyncs | 51, 174 | 34, 81 |
| Read p50, p99 with 400,000/s offered | | 66, 182, and falling behind | 18, 74 |
| Bare round trip from a gateway at the peak: p50, p99 | 2 | 10, 39 | 3, 17 |
| Metadata hit rate | | 12% | 62% |

| Phase | Half | 90% | Last | Reference |
|---|--:|--:|--:|---|
| Loading 1.44 million objects into a new bucket: generators finished, s | 66.0 | 66.1 | 66.1 | 13.5, 25.2, 25.6 |
| That bucket spreading under load: groups that own a part, s | 297 | 318 | 341 | |
| Reading 5.1 million keys back, s | 15.4 | 16.9 | 19.2 | |

| Share of the machines' CPU time at the peak | Tessera, user | Tessera, kernel | Others, mostly the tunnel | Stolen by the host | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 19% | 8% | 29% | 6% | 0% | 38% |
| Storage nodes | 20% | 10% | 24% | 13% | 2% | 32% |
| Witnesses | 6% | 3% | 24% | 7% | 0% | 60% |

Storage threads at the peak, in µs: RPC loops 34, metadata read pool 17, state machines 15, RocksDB compaction 6, Raft log 6, leader loop 4, blob log 3, blob reads 3.

**Why the last were last.**
- *Waiting for one leader.* The bucket's first range move took 148 s, and the next ones 40 to 63 s. Meanwhile the cluster served 102,000 of 200,000 offered requests/s, with two thirds of its CPU time idle.
  After a spread under light load, the same load took 12 s, on other machines.
- *Waiting for the network.* Each gateway's tunnel thread saturates, so the rate follows the packets per request (below).
- *Slower machines.* The worst lost 2 to 3.6 cores to the host. Such a gateway's mean latency was 131 ms against 23. In the reference, a leader that lost half its cores stayed the leader beside two healthy followers, and its write p50 was 223 ms against 73.
  It counted 56,000 writes/s for about 6,000 of its clients, which suggests a storm of repetitions. That, and another cluster's half rate, were not traced.

**Faults at 200,000/s.** One storage machine cut off for 6 s: no request took over 0.73 s, against 0.7 s without it. A zone's storage nodes and witnesses cut off for 8 s: 3.1 s, and about 2 s for 11 s after their return.

### Prototypes on a second, slower set of machines
These were throwaway patches. One event loop stands in for one queue per process, and is itself saturated at the peak. Packets are those of a gateway, sent and received; the client's connection accounts for 2.8 to 2.9.
The ticks come with confirmation by the gateway, and with misses that skip the witness.

| Storage nodes | Event loops | Common tick | Packets per request | Peak, requests/s | Read p50, p99 at 200,000/s |
|--:|--:|---|--:|--:|---|
| 24 | 3 | none, as today | 4.7; 4.9 | 306,000; 296,000 | |
| 24 | 3 | 4 ms | 6.3 | **250,000** | |
| 24 | 3 | 8 ms | 5.1; 5.1 | 290,000; 299,000 | |
| 24 | 1 | none | 3.7 | 342,000 | 27, 74 |
| 24 | 1 | 8 ms | 3.6 | 368,000 | 19, 65 |
| 24 | 1 | 8 ms, with the witness confirming as today | 3.8 at 200,000/s | not measured | 24, 54 |
| 12 | 3 | none | 3.9 | 344,000 | |
| 12 | 1 | 8 ms | 3.3 | 370,000 | 19, 68 |

With 24 storage nodes and three loops, a gateway moved 45,000 to 49,000 packets/s in every variant. On the first machines, perfect routing by prefix raised the hit rate from 12% to 73% and the peak by 1%; their generators were 85% busy.

## One machine: 32 cores, with the generator
Three alternating runs, with 225,000 objects and steps of 10 s.

| | f76dcc0 | 9a535f2b |
|---|---|---|
| Peak, thousand requests/s | 193; 196; 195 | 169; 186; 166 |
| Highest step with read p99 <= 10 ms and write p99 <= 50 ms | 120; 120; 120 | 120; 90; 90 |
| µs at 120,000/s | 109; 122; 119 | 127; 131; 124 |
| µs at 60,000/s | 103; 110; 101 | 127; 130; 122 |
| 64 connections, thousand requests/s | 37; 37; 37 | 29; 34; 34 |
| Read p99 at 150,000/s, ms | 10.5; 13.4; 11.6 | 14.6; 15.0; 17.4 |

The rest of this section is from 14 shared cores at 50,000/s, with 4 event loops, on tmpfs except for the latencies, and without SDK headers or the JIT compiler's time.

| Floor with 1,500 connections, µs | 50,000/s | 200,000/s |
|---|--:|--:|
| C, epoll, no signature check; with io_uring | 16.1; 15.4 | 13.9; 13.5 |
| Java, in-place parsing and SigV4: on Netty; on epoll through FFM | 19.0; 17.0 | 17.9; 14.8 |
| The C client | 23 | 17 |

| Process | µs | Largest parts | Allocated per request |
|---|--:|---|--:|
| Gateways | 57 | kernel 21, Netty 7, dispatch and futures 5, metadata client 4.5, codecs 3.7, connection state 3.4, caches 3, SigV4 2.5 | 10.4 KB |
| Storage nodes | 50 | RPC loops 17, apply 8, blob log 6, Raft 6, read pools 3.5 | 6.1 KB |
| Witnesses | 8 | | 0.2 KB |
| Generator | 31 | | |

| ms | Typical | p99 | The typical one consists of | The slowest 1% |
|---|--:|--:|---|---|
| Read | 2.8 | 6.7 | 0.04 computing, 0.8 polling tick, 1.5 behind other requests of its loop, 0.4 generator | Misses with two or three serial round trips, on the busiest loop |
| Write | 19.7 | 37.7 | 12.7 in four pacing timers, 1.2 fsync, 1.8 network, 0.9 computing | 56% sent their metadata request twice |

| Prototype | Result |
|---|---|
| GET, HEAD and LIST parsed and answered in place | Gateway -7 µs, or -10 when saturated; peak +21%; 4.8 KB allocated. It omits TLS, sessions, admission and stored headers. |
| Connections balanced by their loops' load | Read p99 from 9.4 to 8.0 ms |
| That, and three validations in flight | Read p99 from 9.4 to 6.2 ms; witness +2 µs |
| Call rows expired by a range deletion | -4.7 µs with SDK writes. It omits range moves and deleted objects' dates. |
| The witness confirms on a 1 ms tick | -4 µs; read p99 +1.3 ms |
| A write tick of 10 ms | -2 µs; write p99 +5 ms |
| The first three with that tick | Within the limits at 75,000/s, against 50,000 to 65,000 |
| Misses on a 2 ms tick; io_uring | No gain |
| Objects of up to 16 KiB in the Raft log and RocksDB | Storage +12 to 18 µs |

## What follows

| Finding | Kind | Redesign |
|---|---|---|
| One bucket waits for one leader for minutes | Waiting | Pipelined moves and earlier splits |
| The rate follows the gateways' packets per request | Sending | One queue for each pair of processes, and one timer |
| A request costs four times the roofline, spread over many layers | Computing | In-place parsing, operation objects, call rows without a scan |
| A write waits in four timers | Waiting | One batching policy |
| A slow machine keeps its load | Tail | Move leadership away from it |
