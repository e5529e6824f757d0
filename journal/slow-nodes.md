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

The limit is a difference of 30 points and not a ratio: on that fleet the median machine lost about 30% of the time that it needed, and the slowest 60%.
