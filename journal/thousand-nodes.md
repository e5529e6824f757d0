# What grew with the cluster, at 921 processes

A run of c76d4c5b had 792 blob nodes, 22 to a machine of 3 cores, 24 metadata nodes, 96 gateways, 6 witnesses and 3 coordinators. It had no violation.

## A series of coordinator elections

One silence of 200 ms deposed the coordinator leader, and three more elections followed within 19 s. Each new leader accepted about 700 connections, on the one thread that also answers heartbeats and plans.
It was then silent for up to 2.9 s at a time, and one marked working nodes as down. `status` said `unavailable` meanwhile.

| Change | Reason |
|---|---|
| From 100 nodes on, a suspicion starts no election among the coordinators, and their timeout is 2 s | No object request waits for them. The price is 2 s instead of 0.2 s without a leader after a crash. |
| From 100 nodes on, each node pings the followers every 30 s | Both of its connections are then open before an election. That is 120 calls/s at this size. |
| A coordinator has up to four threads for connections, and plans on another | Handshakes and heartbeats no longer wait for a plan. A status of 901 nodes and 256 groups takes 14 ms. |

The gain of each was not measured by itself.

## Small blobs after a zone's return

Writes waited 3 to 6 s for their blobs. A gateway notices the return seconds before the map does, and by reading, it then left each cell because of a node that the map called dead.
It wrote to random blob nodes instead, which the map called dead too, over new connections. It now ignores the map's hint while every volume has such a node.

## Handshakes after a zone's return

A later run of 13344e26 had 1,069 processes on 500 machines. The zone's return cost 5.4 s for the median generator, and 8.5 s for the worst. The logs show no replacement of a witness for missing confirmations, and these bursts:

| Second | Observation | Cause, by reading | Change |
|--:|---|---|---|
| 0.5 | Each metadata node suspects up to 280 blob nodes of the zone | Each leader probed every node with a backlog of deletions at once | It takes 8 nodes a second. |
| 1 | The gateways outside suspect them too, 17,000 times | A sample of the zone was slow, so each gateway probed all members | For 20 s after a return, no zone of over 32 members is probed so. |
| 1 | Most of the suspicions follow 100 to 300 ms of silence | The timeout assumed an open connection | The first response after a return may take 1 s. |
| 3 to 6 | The blob nodes of all zones are suspected, up to 11,000 times a second | Probably the handshakes, and further probes of whole zones | The same |

Each change has a test that counts calls or suspicions in virtual time. Their gain on a fleet is not measured by itself.
**Left as it is:** a blob node that finds a peer's tombstone asks all metadata nodes within a second, although the leader's deletion may be on its way. Waiting for that would also delay the handover of volumes.

## Status

- It printed 921 rows and 816 lines about low space. It now prints totals from 100 nodes on, and five lines for each kind of advice.
- A group counted as unavailable between the heartbeats of its old and its new leader, as when a restarted node gets its leadership back. That fits [an earlier observation](hundred-million-objects.md), whose output was not kept. Such a group is now only degraded, for 2.5 s.
- With 1,069 processes, it was often `degraded` without a fault. The samples show a volume during its move, nodes that missed their heartbeats, or one group; the advice for the others was not kept.
  One `unavailable` came within 3 s of the coordinators' election, when about 30% of the running nodes had not reported to the new leader. Neither was changed.

## Counted and left

| Cost | At this size | Why it stays |
|---|---|---|
| Every storage node saves the whole map after a change | 174 KB and 0.4 ms of encoding for 901 nodes, 256 groups and 3,180 volumes. A node syncs at most once a second, and did so 114 times in the 4 minutes after the start. | The transfer is a delta. A log of deltas would change a stored format. |
| Each witness gets the disk reports of half of the storage nodes | 408 calls/s on as many connections, by calculation | It is a thousandth of the validations that a witness sustains. |
| 191 idle nodes were marked as slow | 730 changes of nodes in 4 minutes | Their machines were saturated by the start. The marks of blob nodes change only every 32 s, together. |
