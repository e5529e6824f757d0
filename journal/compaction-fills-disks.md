# Deleting objects from a full cluster filled all disks, and stopped the replicas

## Symptom
A model that tested disk faults had once seen compaction take the free space from 254 to 28 MiB. The model that fixed it filled three disks of 2,000 MiB with inline objects until 507, and then deleted them all.
All three disks reached 0 bytes. Two replicas stopped with "No space left on device" again after each reopening, 17 and 9 times in 100 s, and freed nothing.

## Cause
Writes stopped at a fixed reserve of 256 MiB, whatever the size of the stores. Deletions make RocksDB rewrite its tables, while the last snapshot keeps the old ones.

## Fix
A disk also counts as full when it lacks twice the size of its stores' tables, at most 8 GiB, beside the fixed reserve. In the same case, no replica stopped, and the space was free again within two minutes.

Refusing compactions that do not fit (RocksDB's `SstFileManager`) was considered and not tried: it counts the inputs at their full size, so it would refuse the compaction that frees the space.

## Test
`DiskHealthTest` checks the rule. The case above ran on real processes and tmpfs, twice with the fix; it is not part of the test suite.

## Cost
Metadata can take at most a third of a disk of up to 12 GiB. Other disks of up to 560 GiB lose up to 8 GiB, and larger ones nothing, because their proportional reserve is larger.
Repairs and replica copies [leave that room too](repair-takes-reserve.md).
