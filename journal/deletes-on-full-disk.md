# A full disk refused DELETEs in buckets with versioning

Found by a model that tested versioning, on f76dcc0.

## How it showed

With one full disk, a DELETE without `versionId` got 507 if versioning was enabled or suspended, although deletes are promised to continue. In a suspended bucket it would have freed the object's space.

## Cause

The state machine refused every delete marker while any replica's disk was full, because a marker is a new row.

## Fix

A marker is accepted if it hides an object or replaces the `null` version. Lifecycle expiries take the same path. Old log entries must replay as before, so the leader enables this with
`Batch.deletesWhenFull`, which belongs to wire version 3.

A marker on a key without a current object deletes nothing. Clients could add any number of those, and so fill all replicas' disks to the last byte together.
Such a DELETE first still got 507, which failed a repeated cleanup just when the operator needs it. It now succeeds without a marker: the key has no object, and the response names no version.

## Tests

`VersionChangesTest.deletesObjectsOnAFullDiskButAddsNoOtherMarker`, and the mutant `DELETE_ON_FULL_DISK` of the simulation. Both fail if `deletesWhenFull` is ignored.

## Cost

Each such DELETE takes one row of the reserve. Until `upgrade finalize`, these requests get 507 as before.
