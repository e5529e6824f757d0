# Cache pools

**Problem.** On 96 machines, one cluster served 54% of what eight independent clusters served ([the table](time-after-shared-queues.md)). Its hit rate was 34% against 72%, each storage node answered 32 gateways instead of 4,
and storage cost 104 µs per request against 47. The hypothesis was that storage is expensive because of that fan-in.

**Result.** Pools cut the fan-in and raise the hit rate, as designed. With 32 gateways they still lose 17 to 19% of the peak, because that hypothesis was mostly wrong there, and the limit is the gateways' network.
With 96 gateways, storage is the limit, and they gain 10 to 19%. Two larger fleets then lost with them, so [they are off by default](#the-default).

## Design

[The manual](../docs/cache-pools.md) describes what is built. These were the choices:

| Question | Options | Choice |
|---|---|---|
| How do results return? | One response for a batch makes hits wait for misses. One call for each task costs a future, a timeout and a frame each, and needs the response coalescer's timer. | Each call returns whatever is ready. It costs half a flush of latency, and its round trip measures the owner alone. |
| What makes an owner slow? | The latency of its tasks includes its storage nodes. A slow node would then get the calls of all members, which makes it slower. | The latency of the calls. An owner that cannot reach its group declines. |
| Who forms a write request? | If the owner merged the mutations under its own request ID, the caller could not repeat them after the owner's death, and would have to answer 503. | The caller. The owner relays it unchanged, so no rule about late writes changes. The leader gets as many requests as before, in fewer packets. |
| Who stores a blob? | A relayed write would cross the caller's network three times. | The owner, in its own batches. |
| Does the caller keep anything? | By an estimate, records and pages are a sixth of the forwarded bytes, and the caller's copy would be current for 29% of the reads. | Only blobs, and a lossy table of each key's last blob, which the owner then omits. |
| Where does a slow owner's share go? | At first to the direct path. On the machines below that was a tenth of the tasks, and the storage nodes flushed 0.14 times per request, about twice the simulation's figure. | To the next two members |
| Which pool size? | The counts favor 4 to 8. With 96 gateways, 8 and 16 were about equal at the peak, and 16 had the lower tails and storage cost. | 16 |

Not built: carrying both directions between two members in one call would halve their packets, but those are under 4% of a gateway's segments.

## Counts

Packets per request, sent and received, in `FleetPacketTest`: 24 metadata nodes in 8 cells, 6 witnesses, 15,000 requests/s on each gateway, a flush every 4 ms, and packets of any size.

| Pool size | 32 gateways: theirs | Storage | Fan-in | 100 gateways: theirs | Storage | Fan-in |
|--:|--:|--:|--:|--:|--:|--:|
| none | 0.89 | 0.77 | 32 | 0.88 | 0.76 | 100 |
| 2 | 0.64 | 0.43 | 16 | | | |
| 4 | 0.59 | 0.24 | 8 | 0.59 | 0.22 | 25 |
| 8 | 0.66 | 0.14 | 4 | 0.66 | 0.14 | 17 |
| 16 | 1.12 | 0.14 | 4 | 1.18 | 0.14 | 16 |

On one thread without sockets, a forwarded read took 5.9 µs and allocated 4.0 KB in both gateways together, against 2.7 µs and 2.0 KB for a direct one. Half of those reads were GETs of 4 KiB.

## On 96 machines

The machines and load of [the table](time-after-shared-queues.md), with a bucket that was split in advance, and the build 177bcedc. Only the gateways were restarted between the first two columns. Each figure is one run of 12 s.

| | No pools | Pools of 8 | Eight independent clusters |
|---|--:|--:|--:|
| Peak, requests/s | 523,000 | 426,000 | 798,000 |
| With twice the requests in flight | 631,000 | 520,000 | |
| Metadata hit rate | 29% | 56% | 67% |
| Gateway CPU time per request, µs | 74 | 91 | 56 |
| Storage CPU time per request, µs | 73 | 79 | 41 |
| Of that, the state machine's thread | 14.0 | 14.9 | 6.5 |
| Raft entries per request, on all replicas | 0.014 | 0.018 | 0.004 |
| Storage flushes per request | 0.23 | 0.14 | 0.08 |
| Gateways' TCP segments sent per request | 8.5 | 10.9 | 6.7 |
| Typical read in a gateway at the peak, ms | 22 | 39 | 10 |
| At 200,000/s: that read, ms | 9.8 | 19.7 | 3.5 |
| At 200,000/s: gateway and storage CPU time, µs | 124 and 158 | 155 and 127 | 111 and 114 |

- **The count of packets misled.** The simulation's packets have no size. A real network sends a segment for every 1.4 KB, and these machines' user-space tunnel costs by the byte too.
  A pool sends most small objects through one more gateway, so gateways sent 28% more segments, and their tunnels were the limit. The storage machines were half idle.
- **Fan-in is a small part of the storage nodes' cost.** With 40% fewer flushes and 38% fewer misses, they got no cheaper at the peak. The independent clusters apply a quarter of the Raft entries per request, because their writes meet in fewer groups. No pool changes that.
- **A forwarded read waits for three flushes:** the caller's, the owner's, and the next call. At 200,000/s each was 6 ms apart, which with two round trips explains its 19.7 ms.
- Pools saved storage 20% only at light load, where the direct batches have one item.

A second run, of 2c94e967, tried pools of 4 with substitutes and with half the delay, which should have shortened those three waits:

| | No pools | Pools of 4, half the delay |
|---|--:|--:|
| Peak, requests/s | 500,000 | 414,000 |
| Metadata hit rate | 29% | 44% |
| Gateway and storage CPU time per request, µs | 84 and 80 | 100 and 102 |
| Storage flushes per request | 0.23 | 0.26 |
| Typical read in a gateway at the peak, ms | 24 | 40 |
| Tasks per request that went to a substitute; directly | | 0.10; 0.02 |

The read was no shorter, probably because it queues in the saturated tunnels, and storage lost its saving of packets. So the delay now counts all connections again, up to 16. The substitutes kept the tasks in the pool; their own gain was not measured.

## With 96 gateways

[The fleet's table](time-with-cache-pools.md) has the method. The same build and 24 storage nodes, with 1,536 requests in flight on each generator. The variants ran once, in this order, and both pools had half the delay. That of 16 is the one that it has now.

| | No pools | Pools of 8 | Pools of 16 |
|---|--:|--:|--:|
| Peak before and after the open loop, requests/s | 475,000; 531,000 | 471,000; 631,000 | 560,000; 585,000 |
| Read p50; p99 at 400,000/s, ms | 47; 2,228 | 29; 266 | 29; 125 |
| Write p50; p99 there | 154; 2,523 | 84; 377 | 76; 236 |
| Metadata hit rate there | 10% | 35% | 45% |
| Storage CPU time per request there, µs | 135 | 137 | 119 |
| Storage flushes per request there | 0.57 | 0.42 | 0.26 |

The storage machines were only a fifth idle at the peak. The gateways' CPU time was not collected.

## The default

| Rule | Outcome |
|---|---|
| Pools from 64 gateways, the midpoint of the first two counts | [Lost 16%](time-with-slow-machines.md#on-204-machines) with 80 gateways and 36 metadata nodes |
| Also three gateways for each metadata node (42b724a7), which fitted all three fleets | [Lost 17%](thousand-machines.md#with-and-without-pools) on the next fleet, with 100 and 24 |
| **Off, unless an operator sets a size** (ca631438) | Chosen |

Pools lost whether they ran first or second. They won only where the metadata nodes were nearly saturated, which no count of nodes predicts.
A rule by the nodes' load was not built: pools lower that load, so the rule would oscillate without a model of both states.

## Faults

Two scenarios of the simulation have a pool, with six mutants. 1,116 further seeds of each had no violation.
`tessera chaos` paused and killed gateways and leaders under a closed loop of 900 connections, while a pool of three forwarded about 300,000 reads: none of 562,518 requests failed or was wrong.
