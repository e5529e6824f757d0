# A returning peer erased the writes that followed `accept-disk`

Found by a model that tested the operator's tools, on 09c33ce8.

## How it showed

B started from an old copy while A was down, and the operator accepted its disk. B and C acknowledged 30 PUTs. When A started again, it made B give up its ID. Then A either led with its own history,
so that 20 to 30 of those writes were lost, or its replicas failed without end on entries that they had applied.

## Cause

The acceptance waived the evidence, and recorded nothing. A's observation of B, and its conflicting log, still counted.

## Fix

The rule: after an acceptance, the history continues from the accepted disk. A node that shared a group with a later run of that disk gives up its ID.

The acceptance is part of the generation (`AcceptedGenerations`): its high 32 bits become the first count that the disk had not reached. That is durable before a replica acknowledges anything, and every peer and coordinator
stores it with the next report. A starting node reads these generations from each node that it asks, so it learns of the acceptance also while B is down, and normally before it opens a replica.
B drops the messages of a node that last saw an abandoned run, and revokes it, for releases that do not retire by themselves.

A model that tested this fix found that a peer which was only paused had read those generations before the acceptance. It led with its own log while B was down, and 20 to 30 writes were lost again.
So a node that knows of an acceptance admits a Raft peer only after that peer has compared its history with it (`ForkChecks`). That drops the first messages of each peer in each run.

| Rejected | Why |
|---|---|
| Revoke every awaited peer | Most accepted disks are current. Two peers that are only down would both rejoin empty, and their other groups would lose a majority. |
| Raise the terms | It protects the log, but A would still report the epochs of its own history to gateways. |
| Count a node that saw the disk's own generation as forked | That includes every peer that answered while B waited. |

## What remains

A peer that saw later writes but no later generation, still rejects the accepted disk. The copy is then from the last second or two before that peer stopped,
or from a run that was verified for only some groups and so counted only minor generations. The same model showed the latter on real processes: the groups answered 503.
Counting any minor generation as abandoned would also empty peers of a current disk, possibly two of one group.
`LastContactTest.keepsAnAcceptedCopyFromThePeersLastGeneration` is an expected failure. So the manual says to empty a lost peer's directory. A witness or gateway that was only cut off must be stopped before the acceptance.

If two peers that saw the abandoned run were down, both rejoin empty (`keepsTwoPeersThatWereDownWhenAnOldCopyWasAccepted`, an expected failure). Before this fix, the accepted disk retired instead.
Recording no acceptance while two peers are down would bring the original loss back whenever the lagging one returns first.

## Tests

`LastContactTest.peerThatReturnsAfterAnOldCopyWasAcceptedRejoinsEmpty` and `peerThatWasCutOffDuringAnAcceptanceRetiresWhileTheAcceptedNodeIsDown`. `operatorEndsTheWaitOfACurrentDisk` shows that the peer of a current disk keeps its ID. On real processes, none of the 30 writes is lost, in both forms of the fault.

## Cost

The file takes effect up to 1 s after the start. The returning peer rejoins empty, so it copies its replicas and blobs again, and blobs that only it had stay in its old directory. The identity file's format is unchanged.
