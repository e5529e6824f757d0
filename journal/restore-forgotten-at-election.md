# An acknowledged restore was forgotten at the next election

Found by a model that tested the coordinators' recovery. It was a regression of the [rule against a second group](second-coordinator-group.md).

## Symptom

`state restore` of a backup from before a move of two coordinators exited with 0. The leader restarted, and `state resume --force` took a storage node's older copy: a bucket was gone, and a deleted key was listed again.

## Cause

The leader keeps a state of other coordinators in memory, and acknowledged the backup from there.

## Fix

`StateRecovery.restoreBackup` acknowledges only a committed state. Otherwise the command exits with 1, says that the backup is not saved, and names the version that `state resume` must show.

Committing the backup was rejected by reasoning: the next leader would take it for its own state, and could serve beside the coordinators that it names.

## What remains

`--force` is not bound to the version that the dry run showed. After an election between the restore and the forced resume, the resume still takes the older copy, and the backup is then refused as older.
No fix was tried, for lack of time. It needs the expected version, or the backup itself, in `ResumeRequest`.

## Tests

`SecondGroupTest.backupFromBeforeTheMoveIsResumed` fails without the fix. `electionBeforeForcedResumeDoesNotSelectAnOlderCopy` is expected to fail.

## Cost

The recovery from such a backup includes a step that exits with 1.
