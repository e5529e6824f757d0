# A retry applied a second time, or was rejected although its write was stored

**Found by** a model that followed up leads, and in part known. After a lost response, boto3's retry undid another client's write in 6 of 6 calls. With `If-None-Match: *` or an `upload` key, 6 of 6 stored PUTs ended with 412 or 403.

**Cause.** A group stored only the results of retries, and only for earlier attempts.

**Rule.** Of all attempts of an SDK call, at most one applies. No attempt gets a 4xx because another one has applied.

**Fix.** Each call has a row at each key that it has written, with its result and its last attempt that got a final one. Any other attempt gets that result. The row is written with the object, and moves with its range.

- A retry that the gateway would reject, such as a completion whose object was deleted since, finds the row when it records its rejection. It gets 503, as does a copy whose source has changed, because the first response cannot be rebuilt.
- A bucket change is recorded after it has succeeded and before its response. A retry then succeeds without an effect.
- A second request with the same ID *and* attempt number is a new call, as before, so a client that sends a constant ID and always attempt 1 loses nothing ([others can](reused-invocation-id.md)).

Keeping the results in memory was not built: 40,000 writes a second are 84 million results.

**Tests.** `LostResponseTest`, `CallHistoryTest`, and the mutants `CALLS_SAVED`, `CALLS_MOVE_WITH_RANGE` and `DIRTY_CALL_COPY`. `LateWriteIT` again fails on a 412 for a retry with an invocation ID, and again pauses a witness. The original cases: 0 of 6 each.

**Cost.** Each write of an SDK reads one more row, and stores one for 35 minutes. The leader scans these rows every 2 minutes. The rows, `ExpireCalls` and `CALL_APPLIED` need wire version 3, so the bug remains until `upgrade finalize`.

**Later fixes.** [Repeated attempt numbers](reused-invocation-id.md), and [a bucket change whose gateway fails before it is recorded](unrecorded-bucket-change.md).
