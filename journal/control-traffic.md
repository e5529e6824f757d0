# Control traffic that grew with latency and with nodes

**Problem.** Polls and heartbeats were 55% of a starved gateway's calls, and several periodic tasks called every node of the cluster.

## With latency

`PollTrafficTest` has one gateway and 24 leaders, each called twice a second, in virtual time. Calls per second:

| Mean latency | Polls, before | After | Heartbeats, before | After |
|--:|--:|--:|--:|--:|
| 5 ms, or idle | 16 | 16 | 0 | 0 |
| 300 ms | 16 | 16 | 184 | 92 |
| 1,500 ms | 2,385 | 106 | 2, because the polls replaced them | 141 |

- **Polls.** A slow call polls its group every 10 ms, to find a new epoch. A token bucket now limits that. A failed call or a suspicion still polls at once, so a move during an overload is found as fast as before.
  The first version backed off by the age of a series of polls. Each pause of 1 s restarted it, which left 555 polls a second.
- **Heartbeats.** A pending call caused one every 75 ms. Starting them later for a slow peer was not built: the silence is also the sample that sets the timeout, so the timeout would feed itself.
  Only the repetitions for old calls are now spaced, and a new call finds a pause as fast as before.
- **Lost observers** got four heartbeats beside each report of a disk generation. The reports now replace them, unless a request asks about that peer.
  The outage of [300 processes](outages-at-scale.md) that this was suspected of was not measured again.

## With nodes

Calculated for 100 gateways, 24 metadata nodes with one leader each, and 750 blob nodes:

| Task | Before | After |
|---|---|---|
| Gateways' polls | 1,600/s; 67/s for each metadata node | The same, because the groups' clocks need them |
| Gateways' probes | 800/s. A cycle took 98 s, so many reopened an idle connection, of 78,000. | 800/s on 6,200 connections that stay open |
| Garbage drains | Up to 36,000 calls/s | Up to 900/s: a drain pauses for 100 ms for each node that it has called, up to 20 s |
| Gossip of the upload generation | 390/s, most with a new TLS connection | 390/s, to 10 neighbors at doubling distances |
| `FenceReader` | 770 calls/s to the metadata nodes | 8/s, after each node's first success |
| Reports of disk generations and heartbeats to coordinators | About 10 calls/s for each node | The same. The coordinators' and witnesses' share still grows with the cluster. |

A node's deletions already shared one fsync. An idle gateway no longer finds a partition from a blob node outside its share until it needs that node.
