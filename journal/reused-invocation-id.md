# Invocation IDs and attempt numbers did not identify a retry

**Found by** three models: one tested the stored results of SDK calls, one the clients, and one the fixes.

| Client | Behavior | Symptom on real processes |
|---|---|---|
| A script with a constant ID | A, B, A without numbers, or with 1, 2, 1 | 2xx for a dropped write |
| The AWS CRT, in the CLI and the SDK for Java | Signs each retry again, always with `attempt=1` | 12 of 12 retries undid another client's write; 412 for stored objects |
| Browsers, libcurl, aiohttp, the JDK's `HttpURLConnection` | Send the same bytes again, below the SDK | The same |
| The SDK for Ruby in its legacy retry mode | No number (read in its source) | |
| The SDK for C++, as in pyarrow | Forked processes draw the same IDs | After the second fix: 8 of 56 calls dropped, 16 refused |

**Cause.** `CallHistory.findResult` took a second request with the same number for a new call, and every other match for a retry.

**Rule.** A request succeeds without an effect only if it is a retry. If it may be either, it gets 503. [The table](../docs/design/retries.md#retries-and-late-writes) has the cases.

- A row keeps only the last content, so A, B, A applies. An overtaken attempt gets 503 instead of the stored result.
- A new call that reuses a number removes the stored result, which its own retries would otherwise get.
- The errors of a repetition [are recorded](rejected-repetitions.md). A group stores the failed condition of a PUT or completion, because the delayed original has no lower number (4 of 4 applied; now 0).
- A retried CreateMultipartUpload gets the first upload. A shed retry gets `ServiceUnavailable`, because `SlowDown` means that nothing was applied (16 of 48 such calls had applied; now none gets it).

**Failed attempts.** The first fix recognized only the CRT and Ruby, by `User-Agent`, and missed every client that resends below its SDK. The second trusted any UUID, and so dropped the calls of forked pyarrow workers, without any fault.
Taking every match for a retry would drop those for 35 minutes.

## The SDK for C++

Client A's DELETE applies, B puts the key, and the same bytes arrive again, within the second of their signature:

1. A's response was lost, and libcurl has sent the request again. It must not apply.
2. A has exited, and a process that was forked from the same parent makes its own call. It must not succeed without an effect.

Likewise, `attempt=2` is A's retry, or that of a forked process whose first attempt was lost. The second fix applied the same bytes, and gave the retry the first result.
So it undid B's write in the first history, and dropped the forked call.

**Fix** (`ReusedIdRules`). Such a request applies only if its key is already as it would leave it, which is right for both histories. Otherwise it gets 503.
Contents are compared, not writes, so forked workers that write one directory marker together all succeed. A row keeps the last 64 calls with an ID, because forked processes also overwrite one another.

| pyarrow, on real processes | Before | After |
|---|--:|--:|
| Lost response and a later write: that write is undone | 6 of 6 | 0 of 6; each call gets 503 |
| Lost response alone: the call succeeds | 6 of 6 | 6 of 6 |
| Lost first attempt of a forked process: 2xx without an effect | 4 of 4 | 0 of 4; each gets 503 |
| No fault, 8 forked workers at once, with and without versioning: failures | 0 of 72 | 0 of 72 |
| No fault, forks that delete a recreated key 1.1 s apart: failures | 0 of 8 | 0 of 8 |
| The same without a delay | 0 of 8 | **4 of 8** |

**The last row was the cost,** until [the position on the connection](forked-calls-refused.md) told most such calls apart. The retries after a 503 are again equal in both histories, since even the random generators are, so none may apply. Only a call that is signed in another second can.
Two ways to serve both were not built. Delaying each write of that SDK for a second, or each overwrite of it, would put every call with that signature before the overwrite, but would slow all users of that SDK.
That a connection went on to its next request proves no delivery behind a proxy.

**What remains.**

- With versioning, the same bytes on a new connection add an equal version. They are libcurl's repetition, which must add none, or the call of a second worker that writes the same marker, which must get a version of its own.
  A refusal would fail that worker, because its retries equal those of the first history. A retry gets 503.
- Once a retry has had a result, first attempts with its ID get 503, and remove the earlier call's number so that their own retry can apply. A retry of that earlier call can then apply too, [as below](#two-faults-under-one-id).
- A constant lower-case UUID still counts as random. Under these rules for all IDs, every SDK's retry would get 503 after an overwrite, with a condition or with versioning.

### Two faults under one ID

Process A's call applies. Process B's equal call succeeds as `attempt=2`, and another client overwrites the key. Then an `attempt=1` and an `attempt=2` with that ID and content arrive:

1. They are B's delayed first attempt, and A's retry after a lost response. Neither may apply.
2. A and B have exited, and they are the call of a third process, which has met no fault. One must apply.

The gateway serves the second history. In a variant, the `attempt=1` is the third process's and the `attempt=2` is A's. Both are expected failures in `ReusedIdTest`. Three changes were considered, and none was built:

| Change | Why not |
|---|---|
| Keep the earlier call's number | Every later job with that ID and content fails, and each renews the row. |
| Let a retry overtake only first attempts with its own content | It solves the variant if B wrote other bytes. Deletions and directory markers all have equal content. |
| Store the dates of signatures, and take a first attempt for a new call if it was signed after the retry | The histories are still equal within one second. And a delayed first attempt would apply after its retry whenever the client's clock was set back between them, as an SDK does to correct a skew. Today no clock affects that. |

**Tests.** `LostResponseTest`, `ReusedIdTest`, `CallHistoryTest`, `BucketRegistryTest`, and the mutants `UNIQUE_ID_PROVES_RETRY` and `REUSED_ID_CHANGES_NOTHING`. On real processes: constant ID 0 of 15 dropped, the CRT 0 of 12 repeated.

**Cost.** A failed conditional PUT stores a row. A client without numbers that is no AWS SDK gets 503 for 35 minutes if it repeats a write under one ID.
Under an ID that is not random, a retry of a bucket's configuration gets 503. All of this needs wire version 3.
