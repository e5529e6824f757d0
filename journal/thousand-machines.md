# The target deployment on 500 machines

**Question.** Does a cluster of about 100 gateways, 24 metadata nodes and many blob nodes form, serve 400,000 requests/s, and survive a viral prefix, the loss of all witnesses, paused nodes and the loss of a zone, with every answer right?
[Many processes on few machines](thousand-nodes.md) cannot answer that, because they starve each other whenever all of them react to one event.

The plan had 1,000 machines, but at most 500 could be had. So three blob nodes shared each machine of one core, which makes 1,069 server processes.
Above 256 machines, this network delays the first packet to a peer after half a minute of silence, by up to seconds. It also applies a partition over about 5 s.

## The first run

The build was 13344e26. No response was wrong, and all 33 million keys were right at the end. Pools of 16 were on, except in the first column below. The faults ran at 300,000 requests/s.

| Step | Result |
|---|---|
| Forming | The groups served after 60 s, and the cluster was healthy after 128 s. |
| 60,000 writes/s into one prefix, beside 200,000 other requests/s | 99.8% succeeded. Of 124,000 responses with 503, 88% came in the first 5 s. |
| All witnesses killed, with 20 million keys | The longest request took 0.7 s. Storage reads rose by 33% for one second. |
| A witness and two gateways paused for 30 s | 1.2 s for the clients of the other gateways, no more than without a fault |
| A zone cut off for 30 s, for clients outside it | 2.0 s for the median generator, 4.5 s for the worst |
| Its return | **5.4 and 8.5 s,** and 14 s for a photo upload |

### With and without pools

| | No pools, 12 s | Pools of 16, 26 s |
|---|--:|--:|
| Peak with 1,536 in flight on each generator | 769,000 | 638,000 |
| Read and write p50 at 400,000/s, ms | 27 and 82 | 52 and 113 |
| µs per request there: gateways; storage | 227; 147 | 263; 92 |
| Metadata hit rate at the peak | 9% | 47% |
| Idle at the peak: gateways; storage | 13%; 33% | 14%; 40% |

The gateways were the limit in both, so [pools are now off by default](cache-pools.md#the-default).

### The return of the zone

The slow requests were mostly small GETs that waited for their blob. Small blobs that their cell could not take had gone to random blob nodes, so each gateway held about 3,000 sockets.
In the 30 s around the return, the gateways began 70,000 suspicions, and the metadata nodes 17,000.

| Change | Reason |
|---|---|
| Such blobs go to another cell first (eb2436a6) | Gateways have open connections to the metadata nodes. The price is a second round trip for a missed GET, where a volume of the leader had none. |
| [Fewer calls to a zone that has returned](thousand-nodes.md#handshakes-after-a-zones-return) (d5e3a236) | Gateways and metadata nodes called most of its blob nodes within a second. |

## The second run

The build was c7cbc002, with both changes and without pools. [Scaling](../docs/scaling.md#500-machines) has its results. These machines lost about 20% of their CPU time to their hosts, against about 12% in the first run, so the times of the two runs do not compare well.

| | Limit, and how it is counted | Peak, for 26 s |
|---|---|--:|
| Requests/s | 3,650,000: a trivial server's 36,500/s for each gateway | 709,000 |
| Server µs per request: gateways; metadata nodes | 31 in all: the [roofline](throughput.md) | 135; 96 |
| Generators finished: half; 90%; last, s | | 26.3; 26.4; 26.5 |
| A read in the gateway, ms: typical; slowest 1% | 2: one round trip | 41; 263 |
| A write there: typical; slowest 1% | 11: four round trips and two fsyncs | 158; 1,085, of which 990 are the commit |
| Metadata hit rate | | 12% |

| Machines | User | Kernel | Other, mostly the tunnel | Stolen | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 22% | 10% | 32% | 17% | 0% | 19% |
| Generators | 9% | 8% | 40% | 22% | 0% | 21% |
| Metadata nodes | 26% | 10% | 16% | 19% | 4% | 25% |
| Witnesses | 7% | 4% | 28% | 21% | 0% | 40% |

The three slowest gateways lost 46 to 68% of their CPU time to their hosts, and the three slowest metadata nodes 36 to 55%. The blob machines had no recorder.

- **Small blobs stay on the metadata nodes.** At 400,000/s a gateway had 750 sockets instead of 3,000, although the first figure is with pools. The slowest 1% of the writes at the peak waited 94 ms for their blobs, against 925 ms in the first run without pools.
- **The zone's return is no faster.** The gateways began half as many suspicions, 33,000, and the longest requests were as long. My guess that the small blobs caused them was therefore wrong or incomplete. The remaining cause was not traced. The network's delay for first packets may be part of it: on 96 machines, which lack that delay and the blob nodes, a return cost 0.7 s.
- **The viral prefix fared worse:** 96% instead of 99.8%, with 712,000 responses of 503, which lasted to the end. That was not traced. The hosts were slower, pools were off, and the balancer had [changed for ascending names](balancer-drift.md).
- **Slow machines.** Of the three that were slowed, one handed its group over after 8 s, one led none, and one was not marked and kept its group. The median generator's write p50 was 100 ms before, and 78, 84 and 82 ms in the next three phases of 7 s. With one group of 24 affected, the median is a weak test.
- **`status` said `unavailable` once without a fault,** at the start of the 400,000/s. It then counted 22 of 24 groups as complete.
