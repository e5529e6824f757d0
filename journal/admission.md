# Shedding an overload that is spread over many prefixes

**Problem.** Only one prefix's writes were shed. Reads, and writes to many prefixes, queued up to the connection limit ([overload-collapse.md](overload-collapse.md)). The goal: at twice the peak,
complete 90% of the peak, reject the rest quickly, and recover in 2 s, without shedding a closed loop, a bulk load or a failover.

The same `InFlightLimit` now also covers all reads and all waiting writes of an event loop. In `ClusterOverloadTest`, a first-in, first-out model in virtual time, twice the capacity completes all of
the capacity with waits under 400 ms, and nothing is shed 2 s later.

| Option | Result |
|---|---|
| Shed by latency alone | Not built. A closed loop of 4,096 connections has a PUT p50 of 161 ms and a p99 of 432 ms with the `archive` mix, and is not an overload. |
| A lowest limit of 4,096 divided among the event loops | **Wrong.** A busy gateway packs its connections onto few loops. At 4,000 requests/s on a starved machine, one slow second had 98 503s, which we attribute to this. |
| **Shed only while the whole gateway has 4,096 waiting** | Chosen. The sum is read only when a loop is at its limit. |
| Count a read until its response | Not built. Downloads that wait for buffers behind slow clients would get other reads shed. Blob reads are therefore not covered. |
| Count every write toward the total | Not built. One flooded prefix would get the others shed, so 16 of each prefix count. |

A backlog that shrinks by 2% per window lowers no limit, because that is what follows a failover. Failed requests do not lower the new limits, because they indicate an unavailable group.

The peak with 30,000 objects, alternately, was 169,000, 246,000 and 229,000/s before, and 232,000, 184,000 and 228,000/s after, with no 503. The host disturbed both low runs.

## What shedding cannot do

A request costs a gateway about 55 µs, of which the kernel and HTTP take 30 ([latency-limits.md](latency-limits.md)), and a rejection needs those too. If the gateways' CPU is the limit and clients do not
back off, merely answering twice the peak takes all of it. Waiting in the socket is cheaper, and the connection limit bounds that wait. Shedding helps when storage is the limit.

**The goal was not confirmed at the real peak.** With 16,000 connections to two gateways the generator ran out of file descriptors after 2 s, in all six runs. A second client's read p99 was 116 to 254 ms
meanwhile (126 to 622 ms before the change), and 5 to 6 ms in the following second.

**With storage as the limit, a real cluster missed the goal.** One gateway, three storage nodes pinned to one core of a busy machine, 90% writes of about 1 KiB, one run. A closed loop of 4,000 connections
completed 9,217/s with no 503. Offered twice that on 14,000 connections, the cluster completed about 5,000/s for 15 s, and then nearly stalled for 10 s. The longest request took 14 s, and there was no violation.
An earlier build without these limits stalled for 10 s in the closed loop already, at 1,014/s, so the runs cannot be compared. The stall was not traced. The lowest limit of 4,096 is probably too high for so slow a cluster.

## One flooded prefix beside 100,000 requests/s

[The figures](../docs/performance.md#a-viral-prefix) miss both goals. The other prefixes' PUTs were slow too (p50 117 to 176 ms), so the queue is in a shared stage. We suspect the one disk: the flood, the preload
and the `archive` peak all ended at 110 to 155 MB/s before replication, and this load needs about 185. No run isolated it. The leader's queue is still first-in, first-out.
