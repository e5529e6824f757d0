# The retry of an applied DeleteObjects got 404

**Found by** a model that tested the retries, on 2e4cb373. f76dcc0 has it too.

**Symptom.** DeleteObjects emptied a bucket, and its response was lost. Another client deleted the bucket. The retry got `404 NoSuchBucket` in 6 of 6 cases, although a 4xx means that nothing was applied.

**Cause.** A rejection of the whole call was checked only at the bucket's empty key, where a first attempt stores no row.

**Fix.** Before that 404, a request that may be a retry or a repetition looks for its call at each of its keys, under the IDs of the name's deleted buckets. It gets 503 if one has applied.

**Open.** A model that tested the fix showed that the retry of a deletion by `VersionId` still gets that 404, also as a single request. Its result has a row of its own, which a check of the key does not read.
No fix was attempted, and `doesNotRejectAnAppliedVersionDeletionWhoseBucketWasDeleted` is the expected failure.

**Test.** `LostResponseTest.doesNotRejectAnAppliedBatchWhoseBucketWasDeleted` fails without the fix.

**Cost.** For 35 minutes after a bucket's deletion, an SDK's DeleteObjects for it takes one check per key and deleted ID. After hundreds of recreations, a large one can get 503 instead of the 404.
