# Wake-ups on storage nodes

**Problem.** On [96 machines](time-after-shared-queues.md), storage nodes cost 104 µs per request at the peak and 198 µs at half that load, with 0.8 and 1.54 wake-ups.
The cost followed packets and Raft entries, not requests. Each gateway's packet woke one of four or eight event loops, and so did each completion and each timer of a response.
A fit of the two loads gave about 530 µs for each entry on each replica's applying thread, and 360 µs in its log. A group committed about 100 entries a second at both loads.

## Method

One cell of three storage nodes with four event loops each, on four cores of a shared machine, with one witness, three coordinators and the generator.
A patched gateway acted as 12, with one shared loop for each. Those cores cannot carry a fleet's rate, so time was stretched: a fixed delay of 15.8 ms, the leader's 8 and 16 ms doubled, and 2,000 requests/s of the main mix with 15% missing keys.
All processes used only the C1 compiler. Counts are voluntary context switches over 15 s. The host withheld much of the CPU time, so the times show only proportions.

| Per request, three nodes together | Wake-ups, f7be77f0 | fcb185df | CPU time, µs, f7be77f0 | fcb185df |
|---|--:|--:|--:|--:|
| Event loops and the leaders' loop | 1.51 | 0.75 | 405 | 353 |
| Raft logs | 1.32 | 0.88 | 117 | 92 |
| Applying | 0.16 | 0.13 | 175 | 146 |
| Blob log | 0.60 | 0.61 | 66 | 72 |
| **All threads but the compiler** | 4.51 | 3.18 | 984 | 888 |
| Raft entries, on all replicas | 0.195 | 0.129 | | |

That is one run each. The paced loop alone, in an earlier pair on saturated cores, took the first row from 0.93 to 0.49 and the total from 2.91 to 2.33; the rest is the longer batch period.
**The goal of half was missed here.** This cell has a fifth of a fleet node's requests for each Raft entry, and each fsync sleeps three times. On the fleet, the loops' share should be larger.

With one connection and unpatched builds, two alternating pairs gave 174 and 149 requests/s before, and 178 and 139 after: no difference beyond the noise.
`chaos` with a patched gateway of four shared loops killed and paused a leader and a witness at 1,500 requests/s, without a violation or a failed request.

## Decisions

| Option | Verdict |
|---|---|
| Poll on every event loop | Not built. Each of eight loops has under one event per poll, so nothing is saved. |
| One event loop by default | Not built. Photos with TLS need several, and a lone client would wait for polls. |
| **Move the connections that carry a delay to the leaders' loop, and poll there** | Chosen. Writes need no hand-off either. A connection without a delay never moves, so a lone client's path is unchanged. |
| Move only idle connections | Not built. An overloaded loop has none, so it could not shed them. The tasks of running requests follow the channel instead. |
| **A batch is due after two of the gateways' delays, from 8 to 16 ms** | Chosen. It adds up to 4 ms to the mean write of a gateway that already waits 8 ms for each flush. |
| Refills from RocksDB's block cache on the event loop | Not built. A snapshot takes the database's mutex and waits for the insertion of a batch, so a stalled disk would stall confirmations. |
| **Pass the refills of one poll to the pool together** | Chosen. A task that still waits after 1 ms gets its own thread. The cell had too few uncached refills to show a gain, so only `CoalescingExecutorTest` counts it. |
| One log, or one fsync, for a node's replicas | Not built. Three replicas with 60 unaligned entries a second would share under a third of their fsyncs, by estimate. |
| `O_DIRECT` with `O_DSYNC` | A synced write slept 2.9 times either way, and took 276 to 340 µs of CPU time against 338 to 407. Not worth aligned buffers. |
| Run JRaft's replicators on the appending thread | Not built again. Its pool has 2% of the wake-ups, and the [earlier version](raft-commit-cost.md) depended on JRaft's internals. |
| Merge the groups' heartbeats, or share the replicas' timers | Not built. Together they wake a node about 100 times a second, of 12,800 on the fleet. |
| Poll on witnesses | Not built. They cost 4 µs per request, and every validation and write would wait longer. |

## Bare ACKs

The busy internal connections sent 0.45 bare ACKs for each data packet. Linux delays an ACK by less than the minimum retransmission timeout, which was [lowered to 20 ms](failure-detector.md).
So a gateway that skipped a peer in one flush sent an ACK instead. With one pair of sockets for 8 s:

| Flush period; share of flushes with a request | The client's bare ACKs per request, at 20 ms | At the default |
|---|--:|--:|
| 8 ms; 90% | 0.06 | 0.03 |
| 8 ms; 50% | 0.39 | 0.14 |
| 12 ms; 70% | 0.33 | 0.09 |

A connection whose calls carry a delay now uses 45 ms, which allows the full 40 ms. Its next packet reveals a lost one sooner than either timeout.

## Confirmations

A busy gateway asked all three replicas, although two suffice. Asking a fixed two would make every read wait for a slow one. So it asks every replica that its flush calls anyway, and others only to complete a majority.
`FleetPacketTest` with 16 gateways, 24 metadata nodes and a delay of 4 ms:

| Requests per flush | A gateway's packets per request, before | After |
|--:|--:|--:|
| 8 | 3.67 | 2.69 |
| 16 | 2.70 | 2.00 |
| 48, as on the fleet at 200,000/s | 1.13 | 0.99 |

The price is that a paused replica delays the rounds without a third node by one hedge time, 30 ms, once.

## On the fleet

One run of 177bcedc, which has the paced loop, the batch period and the confirmations, but also small blobs in refills. The machines differ from those of the earlier run.

| Storage nodes, per request | 200,000/s, 7bf834b0 | 177bcedc | Peak, 7bf834b0 | 177bcedc |
|---|--:|--:|--:|--:|
| CPU time, µs | 198 | 158 | 104 | 73 |
| Of that, the event loops and the leaders' loop | 66 | 59 | 39 | 26 |
| Wake-ups | 1.54 | 1.23 | 0.80 | 0.54 |
| Raft entries, on all replicas | 0.039 | 0.042 | 0.018 | 0.014 |
| Gateways' flushes | 0.63 | 0.82 | 0.30 | 0.24 |

The peak rose from 387,000 to 523,000/s, which spreads the fixed costs, so these changes explain only a part. At 200,000/s the latency halved, and with it the gateways' delay, which the rule for closed loops bounds. So packets rose, and the batch period stayed near 8 ms.

A read at 400,000/s spent 19 ms in the cluster, with a delay of about 7 ms. Two causes were found by reading, and their fixes were not measured:
a refill that took over an eighth of the delay waited for the next flush, and a packet with a write held its reads for that eighth.

I also suspected the bursts of one common flush. A queueing model of a gateway's tunnel, with guessed costs for packets and bytes, gave these medians for a read, in ms:

| The tunnel's load at a delay of 7.2 ms | 7.2 ms | The same, with the cells in two phases | 5 ms | 3.5 ms |
|--:|--:|--:|--:|--:|
| 70% | 11.3 | 10.8 | 9.9 | 8.5 |
| 86% | 12.7 | 11.3 | 10.8 | 11.8 |
| 95% | 13.8 | 12.2 | 22.0 | 118 |

Phases gain too little to be built. A shorter delay gains as little, and overloads a gateway that is near its limit.
