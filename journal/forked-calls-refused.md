# Every second forked pyarrow job got 503

**Found by** a model that tested the fixes. f76dcc0 does not have it.

**Symptom.** Without a fault, 10 of 20 jobs failed that ran one after the other, each in a forked process, and wrote `result.tmp` and moved it. So did 10 of 20 that used a temporary directory.

**Cause.** Such processes sign equal requests within a second. [The fix for libcurl's repetitions](reused-invocation-id.md#the-sdk-for-c) refused each that would change its key.

**Fix.** libcurl sends a request again only if it was on a reused connection (`Curl_retry_request`), and then opens a new one. Equal jobs send equal requests at the same position of their connections.
So two requests of the SDK for C++ count as one only if exactly one of them was the first of its connection, whichever arrives first. That bit is stored in the signature's hash, also for bucket commands.

| pyarrow, on real processes | Before | After | After, behind the manual's HAProxy |
|---|--:|--:|--:|
| No fault, those jobs: failures | 20 of 40 | 0 of 40 | 0 of 40 |
| No fault, forks that delete a recreated key without a delay: failures | 4 of 8 | 0 of 8 | 1 of 8 |
| Lost response and a later write: that write is undone | 0 of 6 | 0 of 6 | 0 of 6 |

**What remains.** A gateway sees only its own connections. Both cases are [assumptions](../docs/guarantees.md#assumptions).

- An HTTP proxy can send both the original and its repetition on new connections, or both on reused ones. HAProxy does the first when it has no idle connection. The repetition then applies, as in f76dcc0. Two forked jobs behind that proxy send the same bytes in the same positions, so refusing it would fail the jobs above.
- Two equal calls of which only one is first on its connection still look like a repetition, and the second gets 503. Its bytes and its position are those of libcurl's repetition after a lost response, and applying that would undo the write between them.

**Tests.** `ReusedIdTest.appliesEachCallOfForkedProcessesThatSignInOneSecond` and `BucketRegistryTest`. The other cases of `ReusedIdTest` now send an original on a reused connection, as libcurl does.
