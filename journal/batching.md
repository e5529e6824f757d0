# One batching policy

**Problem.** On 96 machines, one cluster served 60% of what eight independent ones did, and its rate followed the packets of a gateway for each request.
Each event loop had its own queues and connections for each group, so nearly every batch had one item. Ticks on those queues made the fleet slower (250,000/s against 300,000), and ticks on a single event loop made it faster (368,000).
On one machine a write waited in four timers, and whether a gateway paced at all depended on its idle connections.

## Where the queues live

| Option | Result |
|---|---|
| The whole metadata and blob client on one thread | Not built. Cache lookups, copies and decoding cost about 10 µs a request, which would limit a gateway to 100,000/s. |
| Shared connections, with the queues still on each event loop | Not built. It merges packets but not calls, and each loop would have to finish its batches just before the common flush. |
| Shared queues on one of the event loops | Not built. Every call would wait behind that loop's S3 requests. |
| Shared queues on a thread of their own, always | Not built. A lone client would pay two wake-ups for each round trip. |
| **The same classes twice: on a shared loop while there is a delay, and on the caller's loop otherwise** | Chosen. With a delay, items wait in an inbox that the next flush reads, so the hand-off wakes nobody. Without one, there is no hand-off. |

A large gateway has one shared loop for every six event loops. Dividing the *peers* among the shared loops would save more packets, but a hedge or a blob write would then span threads.

## The delay

A request costs up to 2P / (r t) packets and waits in proportion to t, so the sum of both costs is lowest at a t that grows with the square root of P / r.
A fixed r t / P would give 0.2 ms on one machine and 10 ms in a lightly loaded fleet.

The rate alone cannot tell 64 connections in a closed loop from an open loop of the same rate, and a delay only harms the former. The old rule counted idle connections.
The new one uses the peak of the requests in progress: an open loop exceeds its mean after every pause of the collector, and a closed loop never does.

## Reads, on one machine

The first step shared the queues of reads and small blobs, and let the gateway confirm epochs. Metadata writes still had their old timers. Three alternating runs of d078250b and 83f7d83a on 32 EPYC cores with the generator:
the main mix with SDK headers, 150,000 objects, three fsynced copies, and steps of 3 to 4 s. The JIT compiler was still at work, so both sides cost more than in a long run.

| | Before | After |
|---|---|---|
| Server CPU time at 150,000/s, µs | 113; 120; 116 | 95; 86; 95 |
| Read p99 there, ms | 45.8; 14.0; 10.4 | 9.8; 8.4; 9.5 |
| Write p99 there, ms | 81; 36; 42 | 41; 38; 37 |
| Server CPU time at 60,000/s, µs | 181; 163; 163 | 146; 141; 151 |
| 2,048 connections, thousand requests/s | 131; 171; 190 | 167; 197; 162 |
| 512 connections | 117; 112; 146 | 121; 160; 142 |
| 64 connections | 31; 32; 35 | 36; 41; 29 |

The closed loops overlap, and followed the CPU time that the host withheld. The shared loops took 6 µs a request at 150,000/s, with a delay of about 1 ms.
With 64 connections, writes took 6.5 to 10 ms, which is half of the loop's time, so 70,000/s is out of reach by faster reads alone.

## Variants

Switched at run time in one cluster of 8fd780c1 on the same kind of machine, for 3 s each, in three runs.

| 64 connections | Thousand requests/s | HEAD p50, ms |
|---|---|---|
| The witness confirms; measured before and after the others | 31, 37; 35, 39; 38, 41 | 0.81 to 0.89 |
| **The gateway asks all three replicas** | 40; 44; 48 | 0.48 to 0.50 |
| The gateway asks two | 40; 43; 48 | 0.52 to 0.53 |
| One batch of reads in flight instead of eight, with the witness; with two replicas | 28; 35; 37. 40; 40; 45 | 1.08 to 1.24; 0.66 to 0.68 |
| The first 4 s after a load of 2,048 connections | 16; 17; 19 | 1.6 to 1.9 |

I had expected the three extra calls to cost a busy loop more than the round trip. A gateway with few peers now always confirms, and asks all three, so that one pause delays no read.
The last row was a defect: the peak of the pending requests halved every 2 s, so the delay outlasted a burst by 10 s. It now ends within 2 s.

| Open loop | Server CPU time, µs | Read p99, ms | Write p99, ms |
|---|---|---|---|
| **150,000/s as built** | 89, 94; 82, 80; 84, 83 | 12.7, 154; 7.5, 7.6; 8.3, 7.4 | 49, 270; 32, 33; 34, 32 |
| No polling | 91; 83; 94 | 9.2; 7.6; 6.9 | 38; 36; 32 |
| Writes every 10 ms | 92; 76; 78 | 9.5; 7.5; 7.8 | 65; 40; 38 |
| A delay of up to 1.95 ms | 74; 74; 79 | 10.9; 10.1; 10.3 | 37; 37; 36 |
| **60,000/s as built** | 118; 123; 143 | 6.5; 4.7; 7.3 | 30; 27; 35 |
| Both of the longer delays | 102; 102; 100 | 8.5; 8.3; 8.5 | 37; 37; 36 |

The longer delays save CPU time, but take the margin to the limits of 10 and 50 ms at the rates where it is needed. The stall in the first run was not traced.

## Packets

`FleetPacketTest` has 48 gateways, 24 metadata nodes and 6 witnesses at r t / P = 4, without blobs. The floor is 0.5 if every peer is called in every flush.

| Step | A gateway's packets per request |
|---|--:|
| Shared queues for reads | 0.83 |
| + for writes | 0.65 |
| + one response packet for each request packet | 0.49 |
| + one call for each witness | 0.49, with a quarter of the witness calls |

Responses from the read pool and of writes each had a packet of their own. The server cannot guess which client will call again soon, and a wrong guess would delay a lone client. So the call ID carries the delay, which older servers ignore.

## The first fleet run

96 machines at 31335ab7, which lacks the last two rows above. One run each.

| | One cluster | Eight independent clusters |
|---|--:|--:|
| Peak, requests/s | 423,000 | 865,000 |
| A gateway's calls; socket writes per request | 1.08; 0.36 | 0.15; 0.074 |
| Its shared loop, µs per request | 27 | 10 |
| Hit rates of metadata; blobs | 33%; 27% | 71%; 67% |
| A generator's TCP segments per request | 8.3 | 4.8 |

**That is 49%, so the gap did not close.** The run led to these changes, none of which was measured by itself:

- At the peak the delay was about 6 ms while reads took 45. The square root ignores that packets congest the network, so the delay is now at least a quarter of the mean latency.
- At 200,000/s the limit for closed loops halved the delay, and a request needed 1.1 socket writes. With 80 concurrent requests there was no delay at all, and 2 to 3 writes. The limit is now 40% while batches are small.
- During range moves, polls were 0.57 calls per request: every call was slow, and every gap in the routes polled all nodes every 10 ms.

The generators carry no internal traffic, and still needed 70% more segments. Latencies above the 40 ms of a delayed ACK may explain that; it was not tested.
I suspected that BBR paces each flush's burst. One connection through a user-space delay of 1 to 5 ms, with a flush every 8 ms, had the same latencies and packets with BBR, CUBIC and Reno.

Machines that lost half their CPU time were rarely overdue, so small blobs now avoid a node by its mean latency. Only `SlowNodeTest` has measured that, in virtual time.

What remains is the hit rate. Of 100 requests at the peak, 29 were hits, 32 had no entry, 29 had a stale one and so waited for two flushes, and 31 then fetched a blob with a further flush.
Refilling every entry beside its validation would save that second flush, but send every read to storage, so it was not built. Caches that several gateways share would address all three.

## What the simulation missed

With 12 keys, reads nearly always had an entry, so a mutant that skips a miss's confirmation survived. With evictions it failed at seed 124, and at seed 0 once the isolated gateway's cache is evicted after the write.
A read that joins a round that was already sent failed at seed 225, and at seed 4 once the fault also holds back the ReadIndex hedges.
