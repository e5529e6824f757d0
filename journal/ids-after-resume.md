# A forced resume used the IDs of lost groups and volumes again

A lead from a model that read the coordinators. Bucket and node IDs are random, and were never affected.

## Groups

A new group got the last ID plus one. A node that returned with a replica of the lost group of that ID opened it as the new group, with its old ranges, which the resumed groups owned too.

After a resume, the coordinators now leave a random gap before the IDs of new groups. A storage node closes a replica whose group the resumed map lacks, and keeps its files. A gateway drops the routes to such a group.

One exception remains. If the resumed groups leave a range without an owner, only a lost group has its objects, so the IDs continue without a gap, as before.
The lost groups then serve again if they are placed on their former nodes. Nothing ensures that, because no node reports its unopened replicas.

## Volumes

Blob IDs are random, so a reused volume ID mixes up no bytes, and the former replicas hand their blobs over to the new ones. But a node that knew a higher membership version rejected the new volume's writes,
and counted as a complete replica. A volume that is created after a resume now starts at the highest version in the map.

## Tests

`ResumedPlacementTest`, `LostGroupTest` and `ReadinessTest.routesNoKeyToAGroupThatAResumeHasLost`.

On real processes, a cluster grew from three to six storage nodes and moved ranges. It was resumed and restarted from earlier copies of the coordinators and of one storage node, 476 objects were overwritten, and the three added nodes returned.
Before the fix, 17 of 67 GETs returned other content than that of the overwrite, and 33 failed. With it, all 476 were correct. That was one run each. The volumes and the exception were not run on real processes.

## Cost

A cluster that has ever resumed creates groups only while every group has a leader, and their IDs have up to eight digits. Its gateways use a new group only once their map has it, and a new volume counts as degraded until its replicas have compared it.
