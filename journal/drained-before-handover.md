# A node was called drained before its blob handover had ended

A lead from reading the [handover](last-blob-copies.md). Two forms were reproduced on the production classes. Blobs are lost only if the planner has also dropped the node too early, and the operator then deletes its disk.

| Case | Cause | Fix |
|---|---|---|
| A draining node fails during its handover | Only a live node's report counted, so it was drained, and then forgotten | Its last report counts until it returns, its disk is replaced, or the operator decommissions it again while it is down. |
| A node that was decommissioned while down returns | It reported no volume until it had applied a map, so the command could advise the deletion of its directory | Until then it reports every volume with blobs, with `membershipVersion` -1. |

A node that stays down cannot hand anything over, and decommissioning it gives up its copies. The command's last line had called its directory unused. It now says to start the node first if its disk is intact.
A new coordinator leader has no last report, so it prints that line for the first case too.

## Tests

`DecommissionTest.nodeThatFailsDuringItsHandoverIsDrainedOnlyOnceItIsAbandoned`, `VolumeHandoverTest.returningNodeReportsItsVolumesBeforeItHasAppliedAMap` and `DrainProgressTest`.

## Cost

The first case needs the operator once more.
