# The test of reclaimed space wrote before compaction could run

## Symptom
On a machine with three runnable threads for each core, `BlobHealingIT.reclaimsAllSpaceWithoutDisturbingTransfers` got 507 for its first PUT after the
deletions.

## Cause
Inferred from the code, because the nodes' logs were gone. The test waited for an orphan sweep and for the deletions, but not for the compaction that
frees their space. Usually the sweep ends seconds after the deletions, and hides that.

## Fix
The test waits until one PUT no longer gets 507. Any other error still fails it, and the next five PUTs must succeed at once.
