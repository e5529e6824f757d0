# An error for a repetition said nothing about its original

**Found by** the models that tested the fixes, the core and the clients. A browser, libcurl or a proxy sends an attempt again with the same number. That repetition got a 404, and the delayed original then applied.
Or the original had applied, and the repetition got `SlowDown` or 507. At the connection limit, even a numbered retry got `SlowDown`.

**Cause.** A gateway recorded an error, and replaced `SlowDown`, only for attempt numbers above 1. The connection limit answers before that code.

**Fix.** Every final error of a request that may be a repetition is recorded under its signature, or under the ID of an SDK that does not count attempts. The record fails with 503 if the call has applied, and gives later repetitions 503.
A redirect and a closed connection are not recorded, because their repetition must apply. The errors of a DeleteObjects have one record, at the bucket's empty key.
A shed write of an SDK gets `ServiceUnavailable`; looking for its call would take the commit that shedding saves.

**Tests.** `LostResponseTest` and `ConnectionLimitTest`. On real processes, a PUT or copy that was sent again after its 404 applied in 8 of 8 cases, and now in none. The original cases of the 507 and of the connection limit get 503 `ServiceUnavailable`.

**Cost.** Each rejected write of an SDK takes a commit and a row, and gets 503 without a quorum. Its 400, 403 and 409 count against [the limit of its access key](denied-retries.md).
After any SDK write to a missing bucket, new buckets take one more check per write. SDKs no longer see `SlowDown` for writes, so their adaptive modes may not slow down; each 503 still has `x-amz-retry-after`.
