# The retry of a copy answered with wrong fields

**Found by** a model that tested the stored results of SDK calls. A retried copy returned the retry's time, and a copy onto its own key named its new version as the source.

**Cause.** The gateway built those fields from what the retry had read, because the stored result lacked them.

**Fix.** The row of the call stores them as `ResponseDetails`, and the group returns them to a retry.

**Tests.** `LostResponseTest.repeatsTheSourceVersionOfACopy` and `repeatsTheTimeOfACopy`.

**Cost.** A larger row for each copy of an SDK, from wire version 3.
