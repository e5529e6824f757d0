# Where the time goes with slow machines and conditional refills

**Question.** Do [reads in one round trip](one-round-trip.md), [bodies through the leader](bodies-through-the-leader.md) and [marks on slow nodes](slow-nodes.md) make a fleet faster, and what is its next limit? Only many machines can answer that.

**Answer.** The first versions made it slower. After the corrections, the peak is 8% above that of 1ff1a382 on the same machines, in one run each. Range moves under a steady load were the next avoidable cost. The gateways' and generators' tunnels remain the limit.

## Method

The 96 machines and the load are those of [the previous table](time-with-cache-pools.md#method), with 1ff1a382's generator. There were two sets of machines, of which B had slower processors, so compare only within one.
Each figure is **one run** of 12 s unless stated, and no run had a violation or a failed request. Independent clusters did not run. The peak has 768 requests in flight on each generator. Latencies are the median generator's.

## Each change

| Set | Build | Peak | Server µs | Read, write p50 at 400,000/s | Hits: metadata; blobs |
|---|---|--:|--:|--:|--:|
| A | 1ff1a382 | 552,000 | 160 | 25, 69 | 29%; 89% |
| A | 8598a804, with all three changes | 498,000 | 181 | 26, 74 | 1%; 66% |
| A | The same, blobs sent by the gateway\* | 507,000 | 173 | 24, 72 | 1%; 74% |
| A | The same, always validating\* | 422,000 | | 39, 93 | |
| A | The same, half the delay\* | 376,000 | | 40, 127 | |
| A | The same, default again\* | 416,000 | 208 | 34, 79 | 2%; 58% |
| A | The same, a new cluster with 8 groups instead of 24 | 516,000 | 169 | 24, 90 | 0%; 66% |
| B | 1ff1a382 | 411,000 | 210 | 48, 106 | 28%; 87% |
| B | 270539ff: blobs from the gateway, and busy nodes keep their validations | 397,000 | 227 | 60, 130 | 19%; 87% |
| B | The same, no refills at followers\* | 421,000 | 202 | not kept up | 14%; 90% |
| B | The same, ignoring that a node is busy\* | 372,000 | 260 | not kept up | 1%; 79% |
| B | The same, default again\* | 354,000 | 277 | not kept up | 18%; 76% |
| B | 71536656, a new cluster **without moves by load** | 455,000 | 195 | 39, 98 | 18%; 96% |
| B | The same, no refills at followers\* | 456,000 | | 45, 99 | |
| B | 0abffbfb with a margin for drifting loads, a new cluster | 444,000 | 189 | 43, 94 | 18%; 97% |

\* Only the gateways restarted, so the cluster was older. On A, these rows lack one of the 32 generators' reports.

**The default got slower with its cluster's age on both sets, which confounds the starred rows.** On B, the balancer made 330 moves in nine minutes under a steady load. A move leaves its small blobs behind and causes compactions: storage nodes went from 116 to 158 µs per request.
The balancer now widens its margin once it has made half a correction for each group. In the model of `MovePlannerTest`, drifting loads then cause under 48 moves instead of 65.
**The fleet did not show that gain:** the last run made only 10 moves, too few to widen the margin. It also had da17d394, which keeps refills off busy followers, and perhaps calmer hosts. [Another rule](balancer-drift.md) has replaced that margin.

## The last build, for 60 s on B

| | Limit, and how it is counted | 1,536 in flight on each generator |
|---|---|--:|
| Requests/s | 1,168,000: a trivial server's 36,500/s for each gateway | 549,000 |
| Server µs per request: total; gateways; storage | 31: the [roofline](throughput.md) | 171; 90; 78 |
| Read p50; p99 of all requests, ms | 4: two round trips | 72; 204 |
| Write p50; p99 | 12: five round trips and two fsyncs | 150; 467 |
| Generators finished: half; 90%; last, s | | 60.2; 60.3; 60.4 |
| A read in the gateway, ms: typical; slowest 1% | | 39; 200, nearly all for metadata |
| A write there: typical; slowest 1% | | 49 for the blob and 62 for the commit; 105 and 488 |

| Machines | User | Kernel | Other, mostly the tunnel | Stolen | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 28% | 11% | 32% | 9% | 0% | 20% |
| Generators | 10% | 8% | 45% | 8% | 0% | 28% |
| Storage nodes | 24% | 9% | 18% | 6% | 4% | 40% |
| Witnesses | 6% | 3% | 21% | 4% | 0% | 66% |

The slowest gateway lost 25% of its CPU time to its host, and the three slowest storage nodes 17 to 20%. Eleven attempts got 503.

## Faults on B

| Fault | 1ff1a382 | 270539ff |
|---|---|---|
| Two busy loops for each core on three storage machines, at 288,000/s: write p50 before, and in three phases of 10 s | 90; 93, 80, 76 ms | 88; 108, 105, 122 ms |
| Write p90 there | 172; 226, 160, 136 ms | 169; 246, 269, 233 ms |
| A zone is cut off at 256,000/s: the generators' longest outage, median and maximum | not run | 2.5 s; 3.1 s |

So the marks show no gain here, although the second column's cluster was ten minutes older. The zone's cut never took the rate below 241,000/s, and the load ended before the zone returned. All 7.6 million keys were right afterwards.

## On 204 machines

**Question.** Can one bucket serve 1,000,000 requests/s for 60 s? **Yes, once, without pools and with 184,000 requests in flight.** [Scaling](../docs/scaling.md#a-million-requests-a-second) has the method, and the figures without pools. With pools it served 802,000/s, at a read p50 of 124 ms. The build was 0abffbfb with the change of 486add4c. No smaller fleet was tried, and the keys were not read back afterwards.
The limit is 2,920,000, a trivial server's rate for each of 80 gateways.

| | Pools of 16 | No pools | No pools, 2,304 in flight |
|---|--:|--:|--:|
| Generators finished: half; 90%; last, s | 60.9; 61.2; 61.2 | 60.6; 61.0; 62.4 | 60.6; 60.9; 61.3 |
| Gateway machines: user; kernel; tunnel and other; stolen; idle | 23; 9; 33; 12; 22% | 24; 10; 33; 16; 17% | 24; 9; 33; 18; 16% |
| Generator machines, likewise | 6; 6; 42; 13; 33% | 8; 6; 44; 15; 28% | 8; 7; 43; 17; 25% |
| Storage machines, likewise; and disk wait | 14; 7; 12; 14; 50%; 3% | 21; 8; 15; 15; 34%; 7% | 24; 10; 14; 20; 22%; 10% |
| µs per request: gateways; storage | 128; 74 | 108; 83 | 103; 93 |
| Flushes of gateways per request | 0.39 | 0.22 | 0.21 |
| Metadata hit rate | 52% | 6% | 11% |

With pools, the slowest gateways and storage nodes mostly lost 27 to 54% of their CPU time to their hosts.
**Pools lost 16% here, although they [won with 96 gateways](cache-pools.md#with-96-gateways) and smaller storage nodes.** They ran first, on colder storage nodes. The number of gateways alone therefore does not tell whether a pool wins, and the default still follows only that number.
