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

**Rule.** A request succeeds without an effect only if it is a retry. If it may be either, it gets 503. [The table](../docs/architecture.md#retries-and-late-writes) has the cases.

- A row keeps only the last content, so A, B, A applies. An overtaken attempt gets 503 instead of the stored result.
- A new call that reuses a number removes the stored result, which its own retries would otherwise get.
- A repetition that the gateway would reject with 404 or 409 first looks for its call. A group stores the failed condition of a PUT or completion, because the delayed original has no lower number (4 of 4 applied; now 0).
- A retried CreateMultipartUpload gets the first upload. A shed retry gets `ServiceUnavailable`, because `SlowDown` means that nothing was applied (16 of 48 such calls had applied; now none gets it).

**Failed attempts.** The first fix recognized only the CRT and Ruby, by `User-Agent`, and missed every client that resends below its SDK. The second trusted any UUID, and so dropped the calls of forked pyarrow workers, without any fault.
Taking every match for a retry would drop those for 35 minutes.

**What no gateway can decide.** Client A's DELETE applies, B puts the key, and the same bytes arrive again, within the second of their signature:

1. A's response was lost, and libcurl has sent the request again. It must not apply.
2. A has exited, and a process that was forked from the same parent makes its own call. It must apply.

For the SDK for C++ the request applies, as on f76dcc0, because the second history needs no fault. For all other random IDs it does not.
Such a forked call is still dropped if its first attempt is lost before its group sees it (2 of 2 PUTs), because its retry equals a true one.
Answering every matching retry of that SDK with 503 would be safe, and would fail each of its calls whose response was lost. That was not built.

**Tests.** `LostResponseTest`, `CallHistoryTest` and the mutant `UNIQUE_ID_PROVES_RETRY`. On real processes: constant ID 0 of 15 dropped, the CRT 0 of 12 repeated, pyarrow 56 of 56 correct.
`LostResponseTest` has expected failures for both histories, for that forked retry, for a shed repetition, and for a delayed request whose repetition got a 404.

**Cost.** An SDK's write that ends in 404 or 409 takes one more commit, and a failed conditional PUT stores a row. A client without numbers that is no AWS SDK gets 503 for 35 minutes if it repeats a write under one ID. All of this needs wire version 3.
