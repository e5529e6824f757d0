# A DELETE of the SDK for C++ applied twice under another agent name

**Found by** a model that tested the clients, on 4699ad66.

**Symptom.** An application set `ClientConfiguration.userAgent`. The response to its DELETE was lost, another client put the key, and libcurl sent the DELETE again. The acknowledged PUT was gone in 3 of 3 runs.

**Cause.** The gateway compared the signatures of [reused IDs](reused-invocation-id.md) only if `User-Agent` named that SDK.

**Fix.** It compares them for every numbered attempt whose ID is not known to be random.

**Test.** `ReusedIdTest.appliesAnAttemptOnceThatTheSdkForCppSendsAgain`. On real processes, none of 30 calls with a lost response is wrong now.

**Cost.** Any client that reuses an ID with an attempt number now shares that SDK's [503 for equal calls in one second](forked-calls-refused.md).
