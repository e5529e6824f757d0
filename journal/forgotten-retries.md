# A delayed first attempt applied once its retry was forgotten

**Found** in the documented limits; a model that checked histories reproduced it. A relay held first attempts for 65 s, or during 280,000 other retries, and 19 of 20 deleted objects reappeared.

**Cause.** Retries were kept in memory, for 60 s and up to a count, while an attempt's signature can be valid for 30 minutes.

**Fix.** The [rows of calls](retry-applied-twice.md) are on disk, and are removed only by age, after 35 minutes of the group's clock. A move carries all of them, with their remaining lifetime.
The coordinators keep a name's former IDs as long. What [denied retries](denied-retries.md) may store is limited for each access key, by refusing them.

**Tests.** `CallHistoryTest`, and `BucketRegistryTest.keepsTheFormerIdsOfANameUntilTheyExpire`. The original case: 0 of 20.

**The first fix kept only a name's newest 8 former IDs** beyond 70 s, and only while at most 10,000 names had any. After 500 recreations and 150 s, a repeated DELETE removed a later object on real processes; it now gets 503.
All IDs stay for 35 to 38 minutes. CreateBucket gets 503 while its name has 1,024, or the cluster 50,000. `BucketRegistryTest` and `LostResponseTest` show that.

**Cost.** For that time, each SDK write to a reused name checks each former ID. On a loaded machine, a DELETE took 33, 40 and 49 ms after 10, 100 and 500 recreations. A DeleteObjects of 1,000 keys took 0.6 s and 3 s, and then got 503, which [was fixed later](batches-in-recreated-buckets.md).

[Slow attempts](slow-attempts.md) were fixed later.
