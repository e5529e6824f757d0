# A retry applies again once its call is forgotten

**Found** in the documented limits. The first case is open. The retry can undo a later write. Both cases were shown by tests on the production classes, not on real processes.

## After 35 minutes

A call's row [expires](forgotten-retries.md). An `attempt=2` that is signed after that has no row, in two histories:

1. Its first attempt applied over 35 minutes ago. It must not apply.
2. Its first attempt has just failed to reach a gateway. It must apply.

Neither the ID nor the attempt number says when the call began. Only rows that never expire would tell them apart, and those grow with every write, also of keys that were deleted.

**Failed attempt.** Refusing every retry without a row passed the test. But it refuses the second history too, so no SDK's write could survive the failure of its gateway before the commit. It failed 9 other cases of `CallHistoryTest` and `LostResponseTest`, and was removed.

**Test.** `CallHistoryTest.appliesARetryAgainThatFollowsTheRetention` shows it.

## After 64 other calls with its ID

Forked processes of the SDK for C++ [share IDs](reused-invocation-id.md), and a row keeps the last 64 calls with one ID and key. A retry of an earlier one, or libcurl's repetition of it, counts as a new call.

**Failed attempts.** An entry that matches any content stood for the evicted calls. It stopped the SDK's retry, but not libcurl's repetition, which only the evicted signature identifies.
It also refused a new call whose first attempt was lost. Once any retry with an ID has had a result, every new call with it needs a retry too, so the second attempt let such a call reset that entry.
Of two concurrent calls without a fault, one then got 503 for all its attempts. Both were removed. Refusing the 65th call was not built: it would fail jobs that have met no fault at all.

**Fix, from wire version 4.** An evicted call moves to two rows of its own: one named by its content, which a retry finds, and one by its signature, which a repetition finds. A request reads them only while the shared row is full.
Each row evicts the oldest call whose attempt number a later one has too, so a request that matches by number alone still finds a call. Only a call that shares both its content and its signature with 64 others each is forgotten.

**Tests.** `ReusedIdTest.appliesACallOnceAfterManyOthersWithItsId` was an expected failure. `refusesTheRepetitionOfTheOldestOfManyEqualCalls` needs the row of the signature, and `appliesConcurrentNewCallsAfterManyOthersWithTheirId` failed with the second attempt.
