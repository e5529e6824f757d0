# A forced resume used the IDs of lost groups and volumes again

A lead from a model that read the coordinators. Bucket and node IDs are random, and were never affected.

## Groups

A new group got the last ID plus one. A node that returned with a replica of the lost group of that ID opened it as the new group, with its old ranges, which the resumed groups owned too.

After a resume, the coordinators now leave a random gap before the IDs of new groups. A storage node closes a replica whose group the resumed map lacks, and keeps its files. A gateway drops the routes to such a group.

## A lost group that owns keys

If the resumed groups leave a range without an owner, only a lost group has its objects. The IDs then continued without a gap, on any nodes. On other nodes than those with the replicas, that created a second Raft group
with the same ID and no range, and the keys stayed unavailable. A range that two leaders' reports both lacked during its move had the same effect, and could reopen groups whose ranges had other owners.

The rule: a lost ID is used only for its own replicas. A storage node reports the lost groups on its disk (`NodeReport.lostGroupIds`). While a range has no owner, the coordinators create no group.
Once some key has had none in ten consecutive plans (`UnownedRanges`), they add the reported ones. Only the reporting nodes are first voters, so any other replica starts empty.
They skip the groups before a gap in the map's IDs, and add none if the reported IDs lie on both sides of a gap, because those can be from different resumes.

Waiting until no group reports a move was rejected: a move to or from a lost group never ends without that group.

### A cluster that has shrunk

Found by a model that tested the recovery of disks. A cluster grew from three to six storage nodes, lost one by a decommission, and was resumed from an earlier copy. With all five running, 16 of 40 keys got 503 until a sixth was added.

Lost groups were reopened only while the map had fewer groups than the live nodes' cells take, but a cluster that shrinks keeps its groups. A reported lost group that no gap excludes now counts as room for one more group.
If a range has no owner, the lost groups are reopened. If every range has one, a group is created beyond a gap, as in a cluster with room, so that a later stalled move cannot reopen outdated groups.
The cost is that extra group, or several if the lost IDs are themselves beyond a gap. Dropping the condition alone was rejected, because it would leave no gap.

The tests are `ResumedPlacementTest.reopensLostGroupsAlthoughTheClusterHasShrunk` and `shrunkClusterReopensNoGroupOnceEveryRangeHasHadAnotherOwner`. Both fail without the fix. On real processes, all 40 keys were readable with it, in one run.

### Two resumes from one backup

If they lost different groups, and only the nodes with those of the first one ran, these were reopened, although the first resume had given their ranges other owners.

A storage node now saves which groups a resumed state has removed from its copy, with that copy's version, and reports them (`NodeReport.lostHistory`). The coordinators take the report with the highest version.
They reopen no group that it lacks, while one of its groups beyond a gap is missing. The keys then get 503 until that group's nodes return.

Comparing the ranges as in a restart was rejected. For the range without an owner, the outdated group can be the only claimant, and would win it. A restarting group also takes unclaimed ranges, whose objects would be 404.

### What remains

No running storage node may have that record: the nodes that saw the first resume's groups have all lost their copies of the state, or gave them up under an earlier release.
A group keeps no record of where a finished move went, so the reports then equal those after a single resume, in which the reported groups have the only objects of the range. Refusing would lose those in every such resume.
`ResumedPlacementTest.reopensNoGroupThatAnEarlierResumeHasLostWithoutACopyOfItsState` is the expected failure.

## Volumes

Blob IDs are random, so a reused volume ID mixes up no bytes, and the former replicas hand their blobs over to the new ones. But a node that knew a higher membership version rejected the new volume's writes,
and counted as a complete replica. A volume that is created after a resume now starts at the highest version in the map.

## Tests

`ResumedPlacementTest`, `LostHistoryRecorderTest`, `LostGroupTest` and `ReadinessTest.routesNoKeyToAGroupThatAResumeHasLost`.

On real processes, a cluster grew from three to six storage nodes and moved ranges. It was resumed and restarted from earlier copies of the coordinators and of one storage node, 476 objects were overwritten, and the three added nodes returned.
Before the fix, 17 of 67 GETs returned other content than that of the overwrite, and 33 failed. With it, all 476 were correct. That was one run each. The volumes were not run on real processes.

In another run, a resume lost three groups that owned keys, three new nodes were added, and then the lost ones returned. 21 of 40 keys stayed unavailable before the fix, and none with it; one run each.

After two resumes from one backup, with the second one's lost replicas moved away, the first one's three lost groups were reopened without the report, and stayed closed with it. Once the right replicas were back, all 40 keys were readable.
That was one run each, and the reopened groups owned no keys, so it showed no stale read.

## Cost

A cluster that has ever resumed creates groups only while every group has a leader, and their IDs have up to eight digits. Its gateways use a new group only once their map has it, and a new volume counts as degraded until its replicas have compared it.
A lost group that owns keys returns about 10 s later, and only after `upgrade finalize`.
If no node has recorded the latest lost groups, the record of earlier ones keeps them closed, until an operator removes the files `cluster-state-lost`.
