# Objects in volumes that a resumed map lacked were unreadable and unreported

Found by a model that tested the recovery fixes.

## How it showed

A cluster grew from three to six storage nodes, and was resumed from an earlier copy of the state while one added node stayed down. About half of the GETs got 503, although running nodes had
intact copies. `status` was healthy and `bucket lost-objects` empty. After the deletion of such an object, its group's garbage queue stopped. `node decommission` of a holder never ended, and once
that node was stopped and given up, `cluster remove` said that its directory could be deleted.

## Cause

Handover, reference checks and reports cover only the volumes of the map. The planner reused the lost IDs only as a side effect of its target count.

## Fix

- After a resume, a node also reports each volume of which it stores blobs, and the highest referenced one that the map lacks.
- The planner creates all volumes up to the highest reported ID, and `status` is degraded until it has. The former replicas then hand over their blobs, and the new ones report the rest as lost.
- The garbage drain skips a volume that a resumed map lacks. If the volume returns, the orphan collection deletes those blobs.
- `cluster remove` no longer advises deleting the directory of a storage node that was not running.

## Tests

`LostVolumeTest`, `LostVolumeReportTest`, `GarbageDrainTest.skipsAVolumeThatTheMapLacksOnlyAfterAResume` and `ClusterRemoveCommandTest`. On real processes, all 40 objects were readable in two runs,
and the decommissioning of a former holder ended.

## Cost

A resumed cluster can have more volumes than its target. Their replicas are chosen without regard to the former ones, so the blobs may be copied, and count as lost until they are. Like every handover,
that copy needs `upgrade finalize`.
