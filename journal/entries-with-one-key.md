# An entry of DeleteObjects got the result of another

**Found by** a model that read the rows of SDK calls, and shown on real processes without a fault.

**Symptom.** boto3 named a key twice, with its `ETag` and with a wrong one. Both entries were reported as deleted, in 6 of 6 calls. Entries with equal version IDs did the same; those with different ones were right.

**Cause.** An entry's hashes did not cover its condition, so the second entry equaled a repetition of the first, and got its stored result.

**Fix.** From wire version 3, the call hash of an entry covers its `VersionId` and `ETag` (`CallTarget`), so each has its own row. The second entry now gets `NoSuchKey` in 6 of 6 calls.
Identical entries still share one result, which is true for both. A shared row with one item per entry was not built, because the check of a rejected entry would find its neighbor applied, and fail the whole call.

**That fix had a regression,** as a model that tested it found. An entry whose condition had failed, because its neighbor had deleted the key, left no row. The retry evaluated it again, and deleted a later upload in 12 of 12 calls.
A request that may be a retry now first reads the rows of such entries (`EarlierEntries`). If one has applied, the conditions of the others fail.
The next tester named the key once by `VersionId` and once by `ETag`, and lost 6 of 6 later uploads, as on 4699ad66. The entries are now grouped by key alone, and such a retry gets 503.
A request that is signed again with the same attempt number may be a new call, so its failed entry is still evaluated again. No known SDK sends one.

**Tests.** `givesNoEntryTheResultOfAnotherWithTheSameKey` and `repeatsTheErrorOfAnEntryThatPrecedesADeletionOfItsKey` in `LostResponseTest` fail without the fix, and `deletesNoLaterObjectByAnEntryWhoseKeyTheCallHasDeleted` without the second one.

**Cost.** One row for each distinct entry instead of each key or version. An SDK's call that names a key twice, with a condition, takes one more commit; 500 such keys ran at about 40% of the former rate.
