# Replicas diverged on a full batch with a key that had moved

## Symptom
The simulation reported `IDENTICAL_ROWS` for seed 5 of the scenario `BUCKET_DELETION`: one replica applied two mutations that another answered with
`BATCH_FULL`. No release had the bug.

## Cause
The tracking of date conflicts read a key's object before the check of its ownership. The row cache may still hold the row of a moved key on some
replicas, and its bytes counted toward the batch's read limit. 628afe8f had removed the same read from the prefetch alone.

## Fix
A mutation of a key that the group does not own reads no row. That was the second such fix, so the cache now cannot differ from the store, whoever reads it:

- An object outside the owned ranges is always read from the store.
- Whether an entry ends the cache's generation follows from the rows that it changes, no longer from its type.

A model's audit of the other reads found no further dependence on a replica's history. The histories of requests in memory are rebuilt from their rows, calls, versions and uploads are not cached,
and spilling starts at a constant size and counts toward no read limit.

## Test
`MutantTest` runs that seed with all rules, and failed without the fix. `MovedRangeCacheTest` has the case itself. `ReplicaDeterminismTest` applies random logs to replicas with a warm, an evicting
and an empty cache, and to one on RocksDB that installs checkpoints. It compares all rows and results after each entry, and each cache with its store.

## Cost
One check of ownership for each object that is read; not measured.
