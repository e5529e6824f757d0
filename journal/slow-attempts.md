# A slow attempt outlasted the row of its call

**Found** by testing the limits of [forgotten retries](forgotten-retries.md). An upload that took over 35 minutes applied although another attempt of its call had.

**Cause.** The retention covers the signature, which is checked when the head arrives, but not the body.

**Fix.** A running SDK write renews its call's row every minute. A DELETE, DeleteObjects or bucket change has its rows elsewhere, and gets `RequestTimeout` after 4 minutes.

**Tests.** `SlowAttemptTest`. `CallExpiryTest` shows that the leader's scan keeps exactly the rows of the retention, and deletes at most 4,096 with one entry.

**Cost.** One timer for each SDK write, and one commit for each minute of an upload. `Invocation.Kind.RENEWAL` needs wire version 3.

**Rows on a full disk.** Each deletion of a missing key stores a row, which could use up the reserve. Omitting that row was built and removed, because it leaves the attempts of the call unordered.
Those rows now have [a budget](call-rows-on-a-full-disk.md).
