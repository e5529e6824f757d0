# A returning peer erased the writes that followed `accept-disk`

Found by a model that tested the operator's tools, on 09c33ce8.

## How it showed

B started from an old copy while A was down, and the operator accepted its disk. B and C acknowledged 30 PUTs. When A started again, it made B give up its ID. Then A either led with its own history,
so that 20 to 30 of those writes were lost, or its replicas failed without end on entries that they had applied.

## Cause

The acceptance waived the evidence, and recorded nothing. A's observation of B, and its conflicting log, still counted.

## Fix

The rule: after an acceptance, the history continues from the accepted disk. A node that shared a group with a later run of that disk gives up its ID.

The acceptance is part of the generation (`AcceptedGenerations`): its high 32 bits become an acceptance number, and those of the minor generation the first count that the disk had not reached. That is durable before a replica acknowledges anything, and every peer and coordinator
stores it with the next report. A starting node reads these generations from each node that it asks, so it learns of the acceptance also while B is down, and normally before it opens a replica.
B drops the messages of a node that last saw an abandoned run, and revokes it, for releases that do not retire by themselves.

A model that tested this fix found that a peer which was only paused had read those generations before the acceptance. It led with its own log while B was down, and 20 to 30 writes were lost again.
So a node that knows of an acceptance admits a Raft peer only after that peer has compared its history with it (`ForkChecks`). That drops the first messages of each peer in each run.

| Rejected | Why |
|---|---|
| Revoke every awaited peer | Most accepted disks are current. Two peers that are only down would both rejoin empty, and their other groups would lose a majority. |
| Only raise the terms | It protects the log, but A would still report the epochs of its own history to gateways. |
| Count a node that saw the disk's own generation as forked | That includes every peer that answered while B waited. |

## Forks that generations do not show

A peer that saw later writes but no later generation still made the accepted disk rebuild or retire: the copy was from that peer's last second or two, or from a run that counted only minor generations.
And two peers that were down both rejoined empty. Generations are only a proxy, so the logs now decide as well.

| Measure | Effect |
|---|---|
| Each replica of the accepted disk raises its term beyond all earlier ones (`AcceptanceTerms`), and the sequence of its vote file too, before it admits a message. | No observation of the lost run counts against it. Once the group has committed an entry, no log of the lost run wins an election. Until then, a peer with the later writes can win and keep them. |
| A follower whose committed entries differ from those of such a leader is rebuilt (`AbandonedLogDetector`). Until its log has an entry of a raised term, it gets no read index. | Only that replica is replaced, and only when a majority has elected a leader without its entries. |
| The first epoch of a raised term skips 65,536 epochs, fences them, and has new arrival versions. A replica reports no clock before it has caught up. | Gateways prefer it to any epoch of the lost run, and drop what they had cached. |
| With two or more awaited peers, the generation abandons no count. | No peer counts as forked, so none gives up its ID. |

A single awaited peer that saw a later generation still rejoins empty, because that also sets aside its tombstones of revived objects. Before `upgrade finalize` every such peer does, since an earlier release cannot detect
the conflict, and the epochs are not skipped.

## Two acceptances

A model that read this fix found that the generation's high bits held only the first abandoned count. If one copy was accepted twice, with restored coordinators, both runs started from the same generation and vote sequences.
A peer that had seen the first run then rejected the second, and the accepted disk gave up its ID with the writes since that acceptance. An older copy in the second acceptance failed alike.

The rule: of two acceptances, the later one decides the history.

- The acceptance number is the clock in seconds, or one more than the highest number that the node knows of any disk. So it exceeds every generation and vote sequence of an earlier run.
- A node is not forked by an acceptance with a lower number than its own. That covers a second attempt with another disk, which has seen the run that the first one abandoned.
  After `upgrade finalize`, the first accepted storage node therefore only drops the messages of such a peer, and does not revoke it.

It was rejected to exempt every node that has a message from a later accepted replica. A paused peer receives one before it has compared its history, and would keep its ID and its tombstones.

The returning peer also rejects each other disk that was restored for the second attempt, as any old copy. If it rejoins empty too, their groups need `group restart` from the accepted disk, which has the writes.

`LastContactTest.keepsACopyThatWasAcceptedTwice`, `keepsTheLaterOfTwoAcceptedDisks` and `AcceptedGenerationsTest` cover this. On real processes, the twice accepted disk gave up its ID with 30 acknowledged writes before the fix. With it, all 30 are readable after `group restart`.
That was one run each. Two different disks were not run on real processes.

## What remains

- A peer that keeps its ID brings the blob tombstones of the lost run, which [delete no referenced blob](abandoned-tombstones.md).
- If no running node knows the first acceptance, and the clock of the second is behind it, the second accepted disk still gives up its ID and sets its files aside. No node can do better: all files equal those of the
  opposite order with correct clocks, in which that disk is an old copy that must be rejected. `AcceptedGenerationsTest.ordersASecondAcceptanceWhoseClockIsBehindTheFirst` is the expected failure.
- A witness or gateway that was only cut off must be stopped before the acceptance.

## Tests

`LastContactTest.peerThatReturnsAfterAnOldCopyWasAcceptedRejoinsEmpty` and `peerThatWasCutOffDuringAnAcceptanceRetiresWhileTheAcceptedNodeIsDown`. `operatorEndsTheWaitOfACurrentDisk` shows that the peer of a current disk keeps its ID. On real processes, none of the 30 writes is lost, in both forms of the fault.

`keepsAnAcceptedCopyFromThePeersLastGeneration`, `peerWithLaterAbandonedTermsWinsNoElection`, `keepsTwoPeersThatWereDownWhenAnOldCopyWasAccepted` and `keepsACopyThatWasAcceptedWithTwoPeersDownOnceTheLaggingOneHasReturned`
cover the logs, and `RestartedLeaderTest.skipsEpochsAndInvalidatesEntriesOnceAfterAnAcceptedDisk` the epoch. On real processes, each of three cases left all 30 checked objects wrong or unreadable before, and none now: two returning peers, and a paused peer
with a copy from its last second or with two awaited peers.
The simulation has no rolled-back disks, so it has no mutant for these rules.

## Cost

The file takes effect up to 1 s after the start. The returning peer rejoins empty, so it copies its replicas and blobs again, and blobs that only it had stay in its old directory. The identity file's layout is unchanged.
Each acceptance causes one election in every group of the disk, and empties their entries in the caches. Terms and vote sequences become large numbers, in unchanged formats.
