# Where the time goes in 0.3.0, on 96 machines

**Question.** How far is the release from independent clusters and from the hardware's limit, and what stands in the way?

[Scaling](../docs/scaling.md#96-machines) has the method, the rates and the latencies. The build is eb2436a6. 0.2.0 did not run on these machines; on [others of the same shape](time-at-0.2.0.md) it served 60% of its reference, so that share is no better with 768 requests in flight.
All 7.2 million keys were right after the first zone cut, and all 3.5 million after the second.

## The table

| | Limit, and how it is counted | One cluster, 60 s | Eight clusters, 20 s |
|---|---|--:|--:|
| Requests/s with 1,536 in flight on each generator | 1,168,000: a trivial server's 36,500/s for each gateway | 702,000 | 989,000 |
| Server µs per request: gateways; storage | 31 in all: the [roofline](throughput.md) | 68; 65 | 56; 41 |
| Generators finished: half; 90%; last, s | | 60.2; 60.3; 60.3 | 20.1; 20.2; 20.4 |
| A read in the gateway, ms: typical; slowest 1% | 2: one round trip | 36; 136 | 24; 119 |
| A write there: typical; slowest 1% | 9.5: four round trips and two fsyncs | 84; 353 | 78; 275 |
| Metadata hit rate | | 18% | 65% |
| Flushes of gateways per request | | 0.14 | 0.06 |

| Machines of the one cluster | User | Kernel | Other, mostly the tunnel | Stolen | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 27% | 11% | 34% | 9% | 0% | 19% |
| Generators | 10% | 8% | 46% | 7% | 0% | 29% |
| Storage nodes | 25% | 10% | 18% | 6% | 3% | 38% |
| Witnesses | 4% | 2% | 17% | 6% | 0% | 71% |

The two slowest gateways lost 31 and 32% of their CPU time to their hosts, and the two slowest storage nodes 15 and 17%. The rate is within twice the network's limit, and the CPU time is 4.3 times the roofline.

## What stands in the way

| Target | Measured | The obstacle, and the measurement that shows it |
|---|---|---|
| 90% of independent clusters | 60 to 71% | A gateway sees a 32nd of each key's requests instead of a quarter, so 82% of its reads go to storage instead of 35%, in more than twice the flushes. [Pools](cache-pools.md#the-default) restore most of the hits, but send the bytes through one more tunnel, and lose more than they gain. |
| 80 µs per request at the peak | 134 to 166 | Independent clusters need 99 to 110, so fan-out explains two thirds of the excess. The rest is the cost [on one machine](../docs/performance.md), with TLS between the nodes. |
| Read and write p50 of 12 and 30 ms at 400,000/s | 24 and 63 | A read is two round trips and a write five. A bare one takes 5.2 ms at this load, so those alone are 10 and 26 ms. The rest, which includes the waits for flushes, was not split further. Independent clusters have a round trip of 2.3 ms, and still miss the writes' target with 39 ms. |
| Their p99 within 10 and 50 ms, plus twice the bare p99 of 35 ms: 81 and 121 | 111 and 237 | The slowest 1% of the reads wait 87 of 93 ms for metadata, and of the writes 205 of 271 ms for the commit. The slowest processes are mostly those whose hosts withhold CPU time. |
| 1 s when a zone is cut off | 0.6 s for the median generator, 2.1 s for the worst | The worst requests ended up to 9 s after the cut, so they were not waiting for the failover. With a replica gone, each write needs both others and waits for every stall of either. Their stages were not recorded. |

The bare round trip is the time until a gateway's kernel refuses a connection, from the generators, in about 9,000 samples.

## Mistakes in this run

- The second zone cut was late, so the load had ended when the zone returned. The return was measured only at half of the peak.
- The machine that was slowed for the test of a slow leader led no group at that time, so that test showed nothing.
