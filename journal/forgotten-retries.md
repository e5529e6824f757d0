# A delayed first attempt applied once its retry was forgotten

**Found** in the documented limits; a model that checked histories reproduced it. A relay held first attempts for 65 s, or during 280,000 other retries, and 19 of 20 deleted objects reappeared.

**Cause.** Retries were kept in memory, for 60 s and up to a count, while an attempt's signature can be valid for 30 minutes.

**Fix.** The [rows of calls](retry-applied-twice.md) are on disk, and are removed only by age, after 35 minutes of the group's clock. A move carries all of them, with their remaining lifetime.
The coordinators keep a name's former IDs as long. What [denied retries](denied-retries.md) may store is limited for each access key, by refusing them.

**Tests.** `CallHistoryTest`, and `BucketRegistryTest.keepsTheFormerIdsOfANameUntilTheyExpire`. The original case: 0 of 20.

**Cost.** For 35 to 70 minutes after a bucket's name was reused, each SDK write to it takes one more commit for each former ID.

**What remains.** To bound that cost, only a name's newest 8 former IDs outlast 70 s, and only while at most 10,000 names have any; `BucketRegistryTest` has an expected failure. [Slow attempts](slow-attempts.md) were fixed later.
