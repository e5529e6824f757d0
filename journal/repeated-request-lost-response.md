# A retried CreateMultipartUpload returned an ID that was never stored

**Found by** a model that tested the core: 8 of 3,100 calls whose first response was lost, while packets from the leader were dropped. The first part then got 404.

**Cause.** The group gave the retry the first upload's ID, but kept only statuses and versions for a gateway that repeats its request. That gateway then reported the retry's own ID. A copy's time and source version were lost in the same way.

**Fix.** `RequestHistory` keeps every result that is more than its status, whichever component differs.

**Test.** `CallHistoryTest.givesARepeatedRequestOfARetryTheResponseOfTheFirstAttempt`.
The original case: 0 of 1,863.
