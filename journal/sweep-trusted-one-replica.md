# One replica's lost row freed its blobs on all nodes

Found by a model that tested the [comparison of replicas](replica-comparison.md).

**Symptom.** An object's row was deleted on the leader, under valid checksums. The comparison restored it, but GET got 503: orphan collection had come first.

**Cause.** A sweep read the references from the leaders alone.

**Fix.** Each scan before a sweep reads every group a second time, from a replica that the first pass did not read, and keeps the union.

**Test.** `BlobCollectionTest.keepsBlobsWhoseRowsOnlyTheLeaderHasLost`.

**Cost.** Twice the scanning, and twice the time between the rounds of a large cluster, whose pause is a multiple of the scan time. A round needs a current follower in each group.
