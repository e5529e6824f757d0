# Compaction ended a node that had no file descriptor

## Symptom
A model that tested 22228a45 lowered the storage nodes' limit of descriptors after a deletion. They exited with 70, and every key was readable after
their restart.

## Cause
The removal of a segment opens its directory to sync it, and a background step ends the process on any `IOException`.

## Fix
A removal that lacks descriptors, inodes or space is repeated. By then the file can be deleted, or renamed to a spare whose salt was never written,
so the repetition deletes both names. The index lists the segment until the directory is synced.

## Test
`CompactorTest.postponesARemovalWhileNoFileDescriptorIsFree` fails without the fix, with and without spare files.

## Cost
None.
