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
