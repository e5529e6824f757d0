# One decision that a node is slow

**Problem.** On 96 machines, the three slowest storage nodes lost 45 to 57% of their CPU time to their hosts, and [delayed every gateway](time-with-cache-pools.md).
[The leader's own rule](slow-leader.md) saw only stolen time, and moved only the leadership. Witness shards, new blobs and blob reads stayed, and the range planner did not learn of the move.

## Who decides

| Option | Verdict |
|---|---|
| Each gateway, from its latencies | Not built for leadership. A hot node and a slow one look the same, and a node without load looks healthy, so the load returns at once. |
| Each leader, from its followers' reports | The earlier rule. Removed: it cannot compare witnesses or blob nodes, and nothing limits how many nodes are avoided. |
| **The coordinator, from causes that each node measures** | Chosen. The mark is one field of the map. The planners for leaders and witnesses and the selectors of volumes each needed one condition, and every handover is the ordinary one. |

The gateways' latency rules for refills and small blobs stay. They react within milliseconds, also to a hot node, and they decide nothing outside their event loop.

## What is measured

- **Cores.** The time that a process's threads wait for a core rises with its own load, so the leadership would circle. The time that *other* processes use on its cores does not, and it remains after the load has left.
  On one machine, the busiest process sees the least competition, so every other would look slow. Nodes therefore name their kernel and cores, and those that share them get one value.
- **Disk.** A cell's replicas write the same entries, so a hot cell has three slow logs and no outlier.
- **Link.** The shortest of three round trips, so that one slow peer or a distant zone does not count. It costs one call a second.

The limit is a difference in points and not a ratio: on that fleet the median machine lost about 30% of the time that it needed, and the slowest 60%.

## The first version made a fleet slower

On 96 machines, a build with it (8598a804) peaked at 498,000 requests/s against 552,000. That build had two other large changes, so the marks' share is unknown. Its logs and samples showed these faults:

| Observation | Change |
|---|---|
| Stolen time wandered between machines every 30 to 60 s. The limit of 4 marks was nearly always reached, partly by recovered nodes in their backoff, so three machines with busy loops mostly stayed unmarked. | A clearly slower node takes over a mark. The limit is a third, and the backoff applies only within 45 s of a recovery. |
| One node had seven times the median work. | A group has one mark at most, so no node leads all groups of its cell. The successor is the replica with more idle cores. |
| The network's helper process counted as competition: healthy, busy nodes lost up to 34%, by the machines' samples. | System time up to half of the process's own does not count. The same samples then give 16%. |
| Each moved leader moved ranges, 0.9 a second against 0.5. Blobs left their cell, so 45% were missing from refills against 15%, and volumes were copied to even that out. | Ranges wait 10 minutes. Small blobs ignore the mark, and no volume is balanced onto a marked node. |
| About 45 changes in 10 minutes | 35 points for 5 s, instead of 30 for 3 s |

A change of the map makes every storage node save all of it, so the marks of 750 nodes change only every 30 s.
The changed version (270539ff) ran once on 96 slower machines. It peaked at 397,000 requests/s against 411,000 for 1ff1a382. In four phases of 10 s at about 285,000/s that tested busy loops on storage machines,
the write p50 was 88, 108, 105 and 122 ms. **So no recovery within 15 s is shown on a fleet,** where other machines became slow by themselves meanwhile.

## On one machine

Three storage nodes had one core each, and a tmpfs. A busy loop took the leader's core for 30 s, under 1,200 writes/s. The figures are the write p50 of single seconds, in ms, from **one run** each on a noisy machine.

| Objects | Build | Before the loop | First 9 s | After 10 s | Marked after |
|---|---|--:|--:|--:|--:|
| 200 bytes | 1ff1a382 | 3 to 15 | 44 to 889 | 16 to 115; the leader stayed | |
| | 60e7eaae | 6 to 17 | 25 to 79 | 6 to 15 | 7 s |
| 2 KiB | 1ff1a382 | 1 to 17 | 9 to 25 | 19 to 159 | |
| | 60e7eaae | 3 to 19 | 14 to 46 | **13 to 42** | 7 s |

**With one cell, writes of blobs do not recover,** because each waits for its third copy on the slow node. Acknowledging two copies was not built: with wandering stolen time, two copies would be routine, and three are promised unless a node is down.
With more cells, a gateway leaves a node whose blob writes take twice the mean and 5 ms. A run with six nodes on these four cores gave no result, because the five others shared two cores and were slower than the victim.
A slow disk and a slow link ran only in `SlowNodeTest`.

## The storm of repeated writes was not found

An early fleet's slow leader had counted 56,000 writes/s for about 6,000 of its clients. **The cause is still unknown.** In seven later runs on 96 machines, with storage nodes that lost up to 76% of their time, gateways repeated 1.6 to 1.9% of their writes.
On one machine, with all storage nodes stopped for 60 of every 80 ms and one key getting about a fifth of the writes, 0.2.0 ordered at most 1.10 writes for each success, and d95fa70f 1.07.
