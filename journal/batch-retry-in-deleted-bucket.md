# The retry of an applied DeleteObjects got 404

**Found by** a model that tested the retries, on 2e4cb373. f76dcc0 has it too.

**Symptom.** DeleteObjects emptied a bucket, and its response was lost. Another client deleted the bucket. The retry got `404 NoSuchBucket` in 6 of 6 cases, although a 4xx means that nothing was applied.

**Cause.** A rejection of the whole call was checked only at the bucket's empty key, where a first attempt stores no row.

**Fix.** Before that 404, a request that may be a retry or a repetition looks for its call at each of its keys, under the IDs of the name's deleted buckets. It gets 503 if one has applied.

**Deletions by `VersionId`.** A model that tested the fix showed that their retries still got that 404, also as single requests. The group stored such a result under the mutation's hash, where no check looked.
Now every row is under its call's hash, and [each entry of DeleteObjects has its own](entries-with-one-key.md), for its mutation and its checks alike. On real processes, 6 of 6 retries got 404 before, and each gets 503 now.

**Tests.** `doesNotRejectAnAppliedBatchWhoseBucketWasDeleted`, `doesNotRejectAnAppliedVersionDeletionWhoseBucketWasDeleted` and `doesNotRejectAnAppliedBatchOfVersionsWhoseBucketWasDeleted` in `LostResponseTest` fail without these fixes.

**Cost.** For 35 minutes after a bucket's deletion, an SDK's DeleteObjects for it takes one check per key and deleted ID. After hundreds of recreations, a large one can get 503 instead of the 404.
