# `status` advised a resume that discarded intact copies

Found by a model that tested the coordinators' recovery. It was a regression of the [rule against a second group](second-coordinator-group.md).

## Symptom

Two coordinators moved while one storage node was down. The coordinators then lost their disks, and that node started first. `status` named the decommissioned coordinators, and advised a resume if they would never run again.
It did not say that two storage nodes were missing. After the resume those discarded their newer copies, and a bucket was lost.

## Cause

`StateRecovery` described a state of other coordinators before a storage quorum had confirmed it, and did not record which nodes had responded.

## Fix

It records them for every state. Without a quorum, `status` says to start the missing storage nodes, and that the copy may be outdated, unless one of the other coordinators responds. The dry run of `state resume` always names the nodes that a quorum lacks.

## Test

`SecondGroupTest.outdatedForeignCopyDoesNotHideTheMissingStorageNodes` fails without the fix.
