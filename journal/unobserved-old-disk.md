# An old disk voted if no responding node had seen it last

Known from [the earlier work on old disks](unverified-disks.md), and reproduced on f76dcc0 by a model that checked request histories.

## How it showed

Storage node C and the coordinators go down. B is copied, and A and B acknowledge 50 overwrites. Everything stops, and all but A start again, B from the copy. B and C elected a leader, and all 50 overwrites were lost.

## Cause

A node accepted any generation that was not below the one it remembered. The coordinators had lost contact before the copy, so they accepted every state that B had since. Their acceptance counted as evidence all the same.

## Fix

The identity file already says at which of its own generations a node last heard from each other node. A *last contact* is a node that it heard from during the stored generation or the one before. If the node had run on,
a last contact that kept running would have seen a later generation. The quorum of observers now counts only if last contacts accept the disk too, under the same node ID and with a disk that has not rolled back itself:

- one other voter, which is in another zone; or
- a majority of the coordinators (for a coordinator, two storage nodes). One coordinator is not enough, because a machine image restores it together with its storage node.

Otherwise the replica waits for all its voters, or for an operator, who creates the file `accept-disk`. That is a file and no command, because the coordinators may be waiting too. An unverified run stores the contacts'
old dates, so a second restart does not turn its contacts into last contacts. No format changed, and nodes of f76dcc0 serve as last contacts.

| Rejected | Why |
|---|---|
| Compare the generation that the observer remembers with the disk's | The observer stores it a second late, so the tolerance would be twice as long. A response also holds the report that it answers, so old nodes could not take part. |
| Count only the generations in which the node could commit | A copy from any time of an isolation would pass. |
| Always wait for all voters | Safe, but every power loss with one dead machine would need an operator. |

## What cannot be fixed

| | History 1 | History 2 |
|---|---|---|
| At time t | Everything loses power. | B is copied. C and the coordinators lose power. |
| Then | | A and B acknowledge writes. Everything stops, and B is restored. |
| At the end | All start but A. | All start but A. |

Every running node has the same files in both, and no memory. The cluster serves in both or in neither. Refusing the writes of history 2 would end failovers without coordinators, and would not be enough:
a write that A and B acknowledge while C lags has no third trace, so a copy of B from just before it passes in a healthy cluster too. Only acknowledgement by all three replicas, or an operator after each such power loss, excludes that.

A copy used to pass from any time after the observers' failure. It must now be from within about 2 s of the moment at which they stopped observing, or to which they were restored.
[Two further cases](old-disk-beside-peers.md), in which A runs, were fixed later.

## Tests

`LastContactTest`. `copyTakenWhileTheOthersWereDownWaitsAcrossRestarts` elects a leader without the fix. `startsWithoutAnOperatorAfterAPowerLoss` is history 1, and
`rejectsACopyFromTheInstantAtWhichItsObserversFailed`, an expected failure, is history 2.

## Cost

A node that restarts while a peer stays down needs an operator if it outlived, or was cut off from, its other voters and the coordinators' majority by more than 1 to 2 s.
With three machines, that includes stopping the two that are left one after the other. A copy from that time would look the same.

The fix had two regressions: [a second restart waited for a dead peer](second-restart-beside-dead-peer.md), and [a returning node waited for a removed peer](wait-for-removed-peer.md). Both are fixed.
