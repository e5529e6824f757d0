# One owner for retries

**Problem.** Whether a repeated SDK call applies was decided by nine predicates in three classes, each of which parsed the headers again with regular expressions, and by six mutable fields of `Request`.
Four defects came from cases that one of those places had missed.

**Structure.** `ClientProfile` classifies a request once, as one of six kinds of ID. `RetryPolicy` is a pure function from that profile and an error to the step that must precede the error. `RetryDeduplicator` runs the steps, through `CallRows`.
The hashes in call rows contained the class names of the mutation records. `InvocationHashes` has a table of those names, and a test pins its results to those of 0.2.0.

## A second call with the same UUID

The SDK for Rust draws its IDs from a generator that a fork copies. A second, equal call then got the first one's result, and had no effect. The request is identical to a repetition, which must not apply, so only a 503 is right for both.

| Option | Result |
|---|---|
| Distrust every ID | Every SDK's retry after a lost response would get 503 with a condition or with versioning. Not built. |
| Distrust only the same signature, for every client | A second call whose first attempt is lost is still dropped, and browsers lose their first result. Not built. |
| Give the SDK for Rust the rules of the SDK for C++ | Those take an equal request on an equal kind of connection for a new call. A proxy's repetition would then undo a later write. Not built. |
| **Trust a list of agents; for the others, take every equal request for both** | Chosen. It applies only if it leaves its key as it is. |

An unknown agent is distrusted, because a 503 is safer than a dropped write. The state machine needed one more condition, so the rule starts with wire version 4. `UnverifiedIdTest` covers it.

**Cost.** After a lost response, such a client's retry gets 503 if its write has a condition, the bucket has versions, or the key has changed. An application that forces a constant ID on a trusted SDK is still not detected.

## Deleted keys and revoked grants

A write that a browser sends again got 403 after its key was deleted, although it had applied. A gateway could remember the keys that it saw disappear, but the response is usually lost because a gateway failed, and its successor has seen nothing.
So the coordinators list a deleted key, without grants, until its call rows have expired. Only the error path of an SDK's write consults that list, and the error stays the same unless a row shows an applied attempt.

A denied DeleteObjects now has its body read and each entry checked. Such a check stores nothing, but takes a commit, so it costs 16 bytes of the key's budget.

## Smaller causes

| Symptom | Cause | Fix |
|---|---|---|
| After a closed connection, every retry of an unnumbered DeleteObjects got 503 | Its errors were recorded although no client could have received them | They are recorded only while the client is connected |
| One session's denied writes turned the others' `ExpiredToken` into 503 | All sessions shared their key's budget | A budget for each session would be unbounded, because a key can issue any number. Instead, half of the key's budget is reserved for sessions with under 4 KiB of recent records. |
| One write to a misspelled bucket cost every new bucket a check per write | One record covered all names | An event loop records four names a minute by name, and only then all names |
| SDKs did not back off when their writes were shed | They got `ServiceUnavailable`, because `SlowDown` promises that nothing applied | `RequestThrottled`, which botocore and the SDK for Java list as throttling, and which promises nothing |
