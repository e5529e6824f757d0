# Restored coordinators that elected no leader, or exited

Both cases were known from earlier tests.

## Exactly two of three are restored

Both were recognized as old and took new IDs, and the third alone was no majority. Object requests continued, and the operator had to rebuild all three.

Now each coordinator asks the others for their logs every second (`EmptyVoterReplacement`). If empty coordinators with the same list answer at all other addresses in two consecutive rounds, the one with a log
revokes the former voters durably, makes the running ones its configuration, and starts an election. It skips the pre-vote, which an empty replica rejects. The new leader then reads a storage quorum, as after any restore.

An empty disk may only be unmounted, so the former voters can return. An address has one process, and both configurations need a majority of the same addresses, so they never lead at the same time.
The revocation keeps their logs, which may reuse terms, away from the survivor's.

| Rejected | Why |
|---|---|
| Make the survivor the only voter, and add the others | Until then it could lead beside the two former voters. |
| The survivor gives up its ID too | It loses the audit log, and the other two have already saved the old founders. |

If all three take new IDs at different times, each can learn the old founders from another, and none would create the group. The lowest address then acts in the same way. That case has a test of the decision only.

## All three are restored, and start before the storage nodes

They accept each other's disks, and exit when the first storage node rejects them. That is how every node gives up an ID that is in use. A service manager starts them again, but `tessera cluster start` failed.
It now starts such a node once more. Waiting for storage nodes before using the ID was rejected: the coordinators must also start when all of those are lost.

## Tests

`CoordinatorRecoveryIT.twoRestoredCoordinatorsElectALeader` and `restoredCoordinatorsThatStartBeforeTheStorageNodesRecover`, `EmptyVoterReplacementTest`, and `VoterResetTest.replacesVotersWithEmptyOnesAndRevokesTheFormer`.

## Cost

A new procedure, which each coordinator calls on three addresses every second. A coordinator of f76dcc0 rejects it, and so prevents the replacement. Audit records and deferred revocations that only the two former voters had are lost.
More than one remaining log, as with five coordinators, still needs the operator.

Disks of different earlier rebuilds [were fixed later](coordinators-of-earlier-rebuilds.md).
