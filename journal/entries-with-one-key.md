# An entry of DeleteObjects got the result of another

**Found by** a model that read the rows of SDK calls, and shown on real processes without a fault.

**Symptom.** boto3 named a key twice, with its `ETag` and with a wrong one. Both entries were reported as deleted, in 6 of 6 calls. Entries with equal version IDs did the same; those with different ones were right.

**Cause.** An entry's hashes did not cover its condition, so the second entry equaled a repetition of the first, and got its stored result.

**Fix.** From wire version 3, the call hash of an entry covers its `VersionId` and `ETag` (`CallTarget`), so each has its own row. The second entry now gets `NoSuchKey` in 6 of 6 calls.
Identical entries still share one result, which is true for both. A shared row with one item per entry was not built, because the check of a rejected entry would find its neighbor applied, and fail the whole call.

**Tests.** `givesNoEntryTheResultOfAnotherWithTheSameKey` and `repeatsTheErrorOfAnEntryThatPrecedesADeletionOfItsKey` in `LostResponseTest` fail without the fix.

**Cost.** One row for each distinct entry instead of each key or version.
