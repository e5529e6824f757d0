# Placement: repair, growth and balancing

## Problem
Nodes fail, join and leave one at a time, and the cluster must restore redundancy and balance without an operator, without
moving data back and forth, and without making a network outage worse. The coordinator leader can change at any step.

## Choice: a stateless planner
Every second the leader computes the next changes from the map and the last heartbeats. There are no job records. A move in
progress is visible in the map itself: a volume lists its outgoing replicas before its three target replicas, and a group's
reported voters differ from its placement. A new leader therefore continues any move, and a move whose destination fails is just another
unhealthy volume.

Considered and not built: consistent hashing or CRUSH (movement cannot be throttled or ordered by risk, and unequal volumes stay
unbalanced), and persistent move jobs (each failure of each step needs its own recovery).

My first proposal swapped a dead replica for its successor in one step. Adding first and dropping later, as the blob service's author
asked, is safer: it is one procedure for dead and live sources, and the old replica still has its copy if it returns. With two dead
replicas it also lets the coordinator restore three copies without giving up blobs that were written with only two, so it never drops two
unreachable replicas unless an operator decommissions one. I first counted a wiped disk as proof of loss. It is not: a
node started without its disk mounted looks the same.

## Balancing
One rule serves volumes, group replicas and witness shards: move an item only if the difference between two nodes is at least 1.5
times its weight, and the lower node is below 85% of the higher. With equal capacities each move lowers the sum of squared loads, so it ends, and the reverse move needs a
large change. In a test, two busy shards on two witnesses, each varying between 260,000 and 600,000 requests/s, cause no move in 1,000 steps. Ties are broken at random: by
node ID, the same three nodes would always be chosen together, and a repair would have two sources. In the 1,000-node test, the repair of one node starts on over
90% of its volumes at once, and involves more than twice as many nodes as volumes.

## What went wrong
- **The end of a mass outage.** Replacement is suspended while half of the storage nodes are down. A test then healed the partition for all
  nodes but one, and that one was replaced at once, since its timeout had long passed. The timeout now restarts when the outage ends.
- **Moving nearly empty volumes.** On a real cluster that grew from 3 to 9 nodes, bytes were balanced (139 to 160 MiB), but nodes had 7 to 21
  volumes: each empty volume was a legal, tiny improvement for the emptiest node, which would then take three times the writes. A volume below half of its
  node's mean weight now stays. The second run ended with 12 volumes on each node, and 139 to 160 MiB again.
- **Balancing witnesses at any load.** A shard first weighed 5,000 plus its requests/s. That converged, but in every benchmark run it moved one or two *idle* shards off the
  witness of the busy one, each time for an epoch change and no gain. Shards are now spread by count, and load moves one only off a witness above 500,000 requests/s. That threshold is a
  guess, not a measured capacity. A move by count must leave its target below half of it, or the two rules would undo each other.
- **False alarms.** In the first growth run `status` showed 6 of 12 volumes as degraded during planned moves, because reports lag the map by a heartbeat. Reports of
  the previous membership now count for status, though never for dropping a replica.

## Measured
A local cluster, 500 checked requests/s of the main mix, objects of 1 to 256 KiB, three fsynced copies, about 400 to 520 MiB of data, on a busy shared
machine, so times are rough.

| Run | 3 to 9 nodes | Each of 5 decommissions | Bytes on the last 4 | Failed, violations | Slowest request |
|---|---|---|---|---|---|
| first | under 30 s | 9 to 15 s | 376 to 390 MiB | 0, 0 | 905 ms, one GET during volume moves |
| second | under 30 s | 10 to 18 s | 354 to 408 MiB | 0, 0 | 120 ms |

Between the runs, besides the changes above, blob reads began to refresh the map when they meet an unknown volume instead of waiting for the next heartbeat. That
probably explains the 905 ms, but one run of each does not show it.

## Not done
Groups and volumes are never removed. Groups are balanced by count, and their data by the leaders' range moves. Replica sets are scattered,
which speeds repair but makes it likelier that three simultaneous failures hit some volume. Groups that share a witness are not
placed on the same nodes, which would make confirmation rounds cheaper in a large fleet.
