# Compaction ends a node that has no file descriptor (open)

## Symptom
A model that tested 22228a45 lowered the storage nodes' limit of descriptors after a deletion. They exited with 70, and every key was readable after
their restart.

## Cause
The removal of a segment opens its directory to sync it, and a background step ends the process on any `IOException`.

## Fix
Not attempted. A repeated removal must allow for a file that is already renamed or deleted while the index still lists it.

## Test
`CompactorTest.postponesARemovalWhileNoFileDescriptorIsFree` is the expected failure.
