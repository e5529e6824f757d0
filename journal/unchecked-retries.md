# A retry got a 4xx without a look at its earlier attempts

**Found by** a model that looked for further cases of [the 404 after a bucket's deletion](batch-retry-in-deleted-bucket.md).

**Symptom.** A write applied, and its response was lost. Its retry got a 4xx, which means that nothing was applied:

| Between the attempts | Error | Cause | Now |
|---|---|---|---|
| The session expired | `ExpiredToken` | Authentication failed, so no row was read. | For 35 minutes after the expiration, the gateway checks the call's row first: 503 if it has applied. |
| The same, and libcurl repeats the first attempt of a DeleteObjects | `ExpiredToken` | The first fix checked only the empty key, as a model that tested it found. | The gateway reads the body, and checks the row of each entry. |
| The access key was deleted | `InvalidAccessKeyId` | The same, and no signature can be verified. | 503 for an attempt number above 1 |
| The grant for a DeleteObjects was revoked, or its second body was damaged | `AccessDenied`, `BadDigest` | Only the empty key was checked, and the rows are at the keys in the body. | 503 for an attempt number above 1, unless the document is malformed or the bucket is missing |

**A retry with new credentials.** An `ExpiredToken` during an upload was recorded against all repetitions, and the retries of an SDK without attempt numbers are repetitions. They all got 503.
That request now gets 503 and leaves no record, like a `RequestTimeout`. The SDK for Ruby retries `ExpiredToken`, according to its source. The AWS CRT does not: awscrt 0.31.2 sent one request to a mock server, against six for `RequestTimeout`.

**Tests.** `ExpiredRetryTest`, and `doesNotDenyAnAppliedDeletionAfterItsGrantWasRevoked` and `doesNotDenyAnAppliedWriteAfterItsAccessKeyWasDeleted` in `LostResponseTest`.
On real processes, boto3's retry of an applied DeleteObjects got 403 in 4 of 4 cases after `key revoke` or `key delete`, and now gets 503. An expiration was not shown there, because a session lasts at least 15 minutes.

**Cost.** A numbered retry with an unknown key, or of a rejected DeleteObjects, gets 503 also if no attempt has applied. For 35 minutes, an SDK's write with an expired token takes a commit, and counts against [the limit of its access key](denied-retries.md).

## What remains

This was [fixed later](retry-owner.md#deleted-keys-and-revoked-grants).

A request that a browser, a proxy or an SDK without numbers sends again equals a first attempt. It gets 403 if its access key was deleted meanwhile or, as a DeleteObjects, if it lost its grant. `doesNotDenyAnAppliedBatchThatIsSentAgain` is the expected failure.

Two fixes were built, run against `LostResponseTest`, and reverted:

| Attempt | Result |
|---|---|
| 503 for every such request | Both cases pass, but the request equals every denied first attempt of an SDK. A PUT with a key that never existed got 503 in 100 of 100 cases, and so does a DeleteObjects without a grant. Those clients would never see their 403, and two tests that require it fail. |
| Check the call's row under the access key ID that the request claims, as for an expired session | The repeated PUT gets 503, and other unknown keys 403. But the deleted secret can verify no signature: 100 requests with invented IDs caused 100 metadata writes, and the limit for each access key does not bound a caller who changes the ID. Both DeleteObjects cases still get 403, because their rows are at the keys in the body. |

The rows do distinguish the two histories, so a fix is not impossible. It needs deleted keys to stay verifiable for 35 minutes, which was not built.
A marker row for each DeleteObjects would settle the revoked grant. It was not built, because it would count against the budget of a full disk, on which deletions must continue.
