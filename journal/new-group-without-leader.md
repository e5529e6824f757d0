# A group that was created after a resume had no leader

Found by a model that ran the recovery of disks again. A cluster grew from three to six storage nodes, and was resumed from an old copy of storage-1. storage-4 returned before its former peers.
In one run, a fourth group had no leader for the 60 s that the run waited, and `status` was `unavailable`: storage-4 waited for storage-1, whose retired ID still had a replica.

## Cause

The node logs of that run were not kept, so the cause is inferred from its status, the code and the logs of passing runs. Five more runs of that code did not stall.

The fourth group is the [extra one beyond an ID gap](ids-after-resume.md#a-cluster-that-has-shrunk). In the passing runs it was created 2 to 3 s before the coordinators marked the retired storage-1 as down, with that ID as an initial voter.
The same plan moved replicas to storage-4. If those moves come one plan earlier, the cell can contain storage-4 as well.

The closed lost replicas of storage-4 keep its disk unverified. As an initial voter, it therefore waits for all others, and the retired ID never answers. The third voter alone is no majority, and only a leader replaces a voter.

## Fix

The extra group is placed on nodes that report no lost replica, if those form a cell. It is created as early as before, and an unverified disk waits as before.
`ResumedPlacementTest.extraGroupHasNoInitialVoterWithALostReplica` fails without the fix.

Omitting or delaying the extra group was rejected by reasoning: without its gap, a stalled range move can reopen outdated groups, whose reads are stale.

## What remains

A new group still gets an unverified initial voter if the cells have free slots, if the nodes without a lost replica form no cell, or if a disk is unverified for another reason.
If another initial voter is then lost, the group can stay without a leader until that disk is verified, and a resumed cluster creates or reopens no group meanwhile. `status` names the node that waits.
`ResumedPlacementTest.newGroupOnAnUnverifiedDiskGetsALeaderAfterTheLossOfAnInitialVoter` is the expected failure; it models the wait.
No fix was tried. The coordinators would need to know which disks are partly verified, which a node without a waiting replica does not report.

## Cost

The extra group may move once more to reach its cell.
