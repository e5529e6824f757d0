# DeleteObjects failed after its bucket was recreated some hundred times

**Found by** a model that tested the fixes. After 400 recreations, a DeleteObjects of 1,000 keys got 503 for 35 minutes, without a fault.

**Cause.** Each key looked for its call under [each former ID](forgotten-retries.md), within one deadline. A check of the empty key alone is not enough, because a first attempt stores no row there.

**Fix** (`BatchMarkers`). In a bucket with at least 8 deleted predecessors, a call stores a marker row at the empty key before any other row. It checks its keys under the 8 oldest former IDs, under ID 0, and under those that have its marker.
Other buckets get no marker, because on a full disk that row can be refused.

**Tests.** `LostResponseTest.checksMostFormerIdsOnceForAllKeysOfABatch` and `findsABatchUnderEachOfManyFormerIds`. On real processes, the call takes 0.8 s after 400 recreations and 0.3 s after 700.
None of 52 repetitions and retries from those buckets deleted a later object.

**Cost.** One more commit and row per call in such a bucket. Keys that are rejected in a retry, and calls that reuse an ID in each bucket, are still checked under each ID.
