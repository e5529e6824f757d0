# Replicas diverged on a full batch with a key that had moved

## Symptom
The simulation reported `IDENTICAL_ROWS` for seed 5 of the scenario `BUCKET_DELETION`: one replica applied two mutations that another answered with
`BATCH_FULL`. No release had the bug.

## Cause
The tracking of date conflicts read a key's object before the check of its ownership. The row cache may still hold the row of a moved key on some
replicas, and its bytes counted toward the batch's read limit. 628afe8f had removed the same read from the prefetch alone.

## Fix
A mutation of a key that the group does not own reads no row.

## Test
`MutantTest` runs that seed with all rules, and failed without the fix. No unit test pins it yet.

## Cost
None.
