# The row cache let replicas stop a batch at different mutations

Found by a model that searched for rows that differ on intact replicas, by reading. A unit test reproduced it; it was not shown on real processes, and never released.

**Symptom.** A batch deleted a key of a range that had just moved away, and over 1 MiB of other objects. One replica applied one more deletion than another before it answered `BATCH_FULL`.

**Cause.** A batch prefetches 1 MiB of its objects, and only later reads count toward its read limit. The row cache keeps a range after its handoff, so the prefetch found the moved row on a replica
that had cached it, and nothing on one that had restarted.

**Fix.** The prefetch skips keys that the group does not own. All other reads follow the check of ownership.

**Test.** `MovedRangeCacheTest.stopsABatchAtTheSameMutationWithAndWithoutCachedRowsOfAMovedRange`.

**Cost.** One check of ownership for each key of a batch; not measured.
