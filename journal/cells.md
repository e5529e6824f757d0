# Cells or direct access

## Problem

With one bucket behind an ordinary load balancer, every gateway talks to every metadata node, blob node and witness. Its batches shrink as the cluster grows,
and each cache sees less of a key's traffic. [Spreading the bucket](spreading.md) fixes neither.

## Options

| Option | What a busy gateway does |
|---|---|
| Plain | Nothing new: each event loop validates, refills and writes by itself. |
| Cells | It forwards each read, small blob write and metadata write to the gateway of its zone that owns the key's cell. The owner returns the object with its bytes, and writes to volumes on that cell. An owner gets at most 1.5 times an equal share, so a hot key spills to the next ones. After 50 ms of silence the sender runs the operation itself. About 700 lines. |
| Direct access | It hands those operations to one shared event loop, which has one connection to each process. A refill brings blobs of up to 16 KiB. There are fewer witnesses: 2 instead of 4, and 6 instead of 16. About 130 lines, on top of the hand-off from cells. |

Both new options flush a connection at most every 2 or 4 ms, by pacing level. Each operation stays an RPC of its own, so a slow one delays no other.

## Method

A unit is 3 storage nodes and 3 gateways on 8 cores each, a witness on 4, and 3 generators on 4. All are virtual machines with a 2 ms round trip through a user-space tunnel,
internal TLS and three fsynced copies. Every generator runs the main mix below its own prefix of **one bucket, through all gateways**. It preloads 50,000 objects (100,000 in the runs marked *)
and grows to 1 GiB; a gateway's cache has 768 MiB. A peak is a closed loop of 1,536 connections per generator, measured for 15 or 20 s after 40 or 50 s. The build is `75cb5c7` with both prototypes.

**The machines were noisy.** In every run, some 8-core server lost 1.5 to 4.4 cores to the hypervisor. The two runs of one option differ by more than the options do.

## Results

| Units | Option | Peak, requests/s | CPU per request, µs | Metadata hit rate | At 25,000/s per unit: GET p50 and p99, ms | CPU, µs |
|---|---|---|---|---|---|---|
| 1 | Any (nothing is forwarded) | 87,000, 88,000, 103,000, 104,000 | 80 to 95 | 77% | 17 to 22; 48 to 279 | 130 to 180 |
| 4 | Plain | 257,000 | 137 | 53% | 23; 91 | 263 |
| 4 | Cells | 139,000*, 207,000 | 185*, 157 | 65%*, 70% | 35*, 35; 188*, 127 | 241*, 236 |
| 4 | Direct access | 327,000*, 171,000 | 125*, 162 | 49%*, 53% | 21*, 24; 110*, 87 | 263*, 268 |
| 16 | Cells | 211,000 | 323 | 66% | Collapsed to 171,000/s | |
| 16 | Direct access | 219,000 | 282 | 29% | Collapsed to 172,000/s | |

Percentiles are those of the median generator. The first run of direct access had half the flush interval.

- **Cells keep the hit rate and lose the gain.** Storage nodes send about half as many TCP segments, but the extra hop added 12 ms to the median read. At 4 units and a fixed rate it saves 10% of the CPU time. I had expected cells to win.
- **Direct access saves no CPU time** at a fixed rate. It cut the gateways' blob misses from 0.26 to 0.07 per request, but storage then fetches the blobs, also for HEAD.
- **I looked in the wrong process.** From 1 to 4 units at a fixed rate, the gateways' cost rises from about 72 to 97 µs, and that of storage from about 75 to 152. One unit keeps the bucket in one group,
  whereas balance needs three active groups in each cell, each with its own Raft batches and fsyncs. The next things to try are one active group per cell, and one log fsync for all of a node's groups.
- **At 16 units, two to four gateways set the rate.** They collected 14,000 to 16,600 connections, against a median of about 5,000, and retransmitted up to 71,000 segments in 16 s, against a median of about 100.
  The generator picks gateways at random, so its connections collect at a slow one, up to that gateway's limit of 16,384. TCP's backoff would explain waits of many seconds without a fault.
  Whether the tunnel or the gateway's kernel dropped the packets is not known.

## Late writes at 16 units

The four 16-unit runs reported **333 late writes** (53, 141, 126 and 13), and no other kind of violation. In each, an attempt that the generator had abandoned after 15 s undid a later write. The generator sends no invocation ID.
A request can arrive long before its FIN, which was later [reproduced on one machine and fixed](late-writes.md#requests-that-arrive-before-their-fin).
No run with 1 or 4 units had a violation.

## Decision

Keep the plain path. Neither option showed a gain beyond the noise that pays for its code, and cells cost latency. Both are in the history, in the commits
`7af7a22` (cells) and `d0c9aa1` (direct access); `4415fe4` removes them. Neither was simulated, and a gateway's death was not measured.

## Second run at 16 units

This run followed the decision and includes the plain path. The options ran once each on the same machines, in the order below, each on a new cluster. Generators preloaded 30,000 objects.
The closed loop had 384 connections per generator and a 50 s warm-up. The open loop followed it with 200,000 requests/s, 512 connections and an 8 s warm-up.
Each measured 15 s; server counters cover about 11 s. The network's minimum round trip was reported as 3 ms.

| Loop | Option | Requests/s | CPU per request, µs | Metadata hit rate | GET p50, p99, ms | PUT p50, p99, ms |
|---|---|---|---|---|---|---|
| Closed | Plain | 312,000 | 359 | 27% | 38, 264 | 69, 623 |
| Closed | Direct access | 344,000 | 294 | 26% | 39, 226 | 62, 332 |
| Closed | Cells | 204,000 | 432 | 66% | 31, 2,163 | 60, 2,433 |
| Open | Plain | 199,600 | 480 | 24% | 26, 160 | 49, 305 |
| Open | Direct access | 199,700 | 435 | 24% | 32, 101 | 48, 127 |
| Open | Cells | 199,800 | 418 | 63% | 27, 106 | 54, 182 |

| Loop | Option | Maximum steal time, cores of 8: storage, gateway | CPU, max/mean: storage, gateway | Leader writes, max/mean | Range moves |
|---|---|---|---|---|---|
| Closed | Plain | 4.7, 3.2 | 1.36, 1.57 | 2.01 | 0 |
| Closed | Direct access | 4.1, 4.0 | 1.30, 1.37 | 1.20 | 0 |
| Closed | Cells | 4.4, 3.7 | 1.48, 1.94 | 1.91 | 13 |
| Open | Plain | 4.6, 3.0 | 1.24, 1.48 | 1.14 | 10 |
| Open | Direct access | 4.2, 2.6 | 1.29, 1.42 | 1.14 | 4 |
| Open | Cells | 4.6, 2.8 | 1.34, 1.45 | 1.13 | 3 |

There were **no violations**, failed requests or 503 responses; one attempt failed in the open loop of direct access. The final verification of all keys was skipped.
With a quarter of the connections, the earlier overload was not reproduced.

**These results partly contradict the decision.** Direct access beat the plain path: 10% more peak throughput with 18% less CPU time per request, and at the fixed rate 9% less CPU time and
less than half the PUT p99, although its median GET was 5 ms slower. Cells had the lowest peak, but at the fixed rate they saved 13% of the CPU time and had a lower p99 with the same median GET, so their read latency cost did not recur.

One run does not settle it. The gains are smaller than the variation between runs at 4 units. The plain path ran first, had unbalanced leaders at its peak and moved the most ranges at the fixed rate.
Direct access also had 6 witnesses instead of 16, and the witnesses account for 18 of the 65 µs saved at the peak. The next comparison should alternate repeated runs of both, with 6 witnesses each.
No option scales nearly linearly. [A later run](fan-out.md) showed that the slowest machine's network set these peaks.
