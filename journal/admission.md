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

**Shedding on a saturated gateway was harmful.** One gateway on two cores, main mix, twice the peak for 20 s, five attempts per request, one run each:

| General limits | Completed share of the peak | Reads shed |
|---|--:|--:|
| Always apply | 34% | 819,000 |
| Not after a window in which the loop was 90% busy | 58% | 184,000 |
| The same, counting the unfinished iteration (a wrong guess at the cause) | 59% | 283,000 |
| **Not above 80%, smoothed over 500 ms** | 82%; 88% after the first 4 s | 7,000 |

The first seconds also open 7,000 connections. Another run of the second row showed 91%, but its peak had been measured on a cold JVM.
[Storage as the limit](figures-before-0.3.0.md#twice-the-peak) completes more than its closed loop did, probably through larger batches and a warmer JVM.

## The stall of 10 s

With three storage nodes on one core, an overload once completed 55% of the peak and then stalled. A closed loop of 4,000 connections reproduces that if the nodes have had only 10 s of load before.

It was a cascade of needless failovers. About 20 threads were runnable, so a node's one RPC loop got 5% of the core, and was silent for 1 to 3.6 s at a time. Raft's and the witnesses' fixed timeouts expired.
Each election held all writes, those older than 4 s failed after their blobs had been stored, and their retries kept the load up. A new leader also builds its standby table on that loop.

| Build | Requests/s for 20 s | Epoch changes | Seconds with under 50 requests |
|---|---|---|---|
| Before | 1,331 | 10 | 5 |
| The leader shares a request's result with its hedge | 961; 2,923; 950; 927 | 19; 9; 7; 12 | 8; 2; 4; 4 |
| Also timeouts that grow under starvation, the replay in short tasks, and unrelated changes (76b6e17) | 4,188; 3,183 | 0; 0 | 0; 0 |

Hedged writes had been proposed twice: leaders counted about twice the writes that clients completed. Removing that did not end the stall. A later, warm run still had 6 epoch changes in its first closed loop, without a stall, and none at twice the peak.
Blob writes still skip a replica that is slow for a moment, and the repair competes for the core. We do not know whether the waits of up to 19 s on separate machines had this cause.

Flight Recorder misled us twice. It samples with SIGUSR2, for which JRaft installs a handler, so it records no Java samples on a storage node and slows it down. `perf` works.

## One flooded prefix beside 100,000 requests/s

[The figures](figures-before-0.3.0.md#a-viral-prefix) miss both goals. One machine has two limits, and removing either leaves the other.

- **The disk.** The load needs about 600 MB/s for three copies, and the disk gets 1.2 times that. One run accepted 60,000 writes/s for 8 s, and then a third to a half of that. In the next, the disk stayed at 442 MB/s with 6.7 ms a write instead of 0.2, and 9 cores were idle.
- **The cores.** On tmpfs, servers and generator used 26.5 of 32 vCPUs at 52,000 writes/s. The event loops of gateways, witnesses and storage waited for a core for 32% to 42% of the time, at every hop of a read.
  Random names were accepted at 77% there, with 8 loops per gateway. The gateways' profile is flat apart from `sendto`, at 28%.

The leader's apply thread ran for 23% to 45% of the time, so we did not build a fair queue there. Rejecting the flood earlier would protect the other prefixes only if its clients back off.

## The overload test had been retimed

A model that reviewed the tests noted that 9520ae7 gave `ClusterOverloadTest` 2 s instead of 1 s to drain a queue after a loop's saturation had ended.
The smoothed utilization took 700 ms to fall from 100% below 80% at a load of 70%, and nothing was shed meanwhile. Three unsaturated windows in a row now end the
suspension, and the test has its 1 s again. A new case checks that shorter drops still shed nothing. Capping the smoothed value was not built: one idle window would then resume shedding.
The saturated gateway's 82% was not measured again.
