# One node without inodes failed every blob PUT

## Symptom
A model that tested 22228a45 took all inodes of one of three machines. 43 of 43 PUTs got 507 while `status` was healthy. Before that commit the node
halted, and PUTs continued with two copies.

## Cause
The blob log answered as for a full disk, around which a gateway does not write, while the node still reported free space.

## Fix
The log fails such a write with an error, as a failed replica does. Repairs and compaction wait as before.

## Test
`DiskFaultTest.rejectsBlobsWhileNoInodeIsFree`.

## Cost
Writes have two copies until the node can create files again.
