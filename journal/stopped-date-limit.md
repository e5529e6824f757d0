# One slow clock stopped the date limit

**Found by** a model that tested date conditions, on 4f0a57f7.

**Symptom.** One storage node's clock was 10 minutes behind, and another node was down. After 65 s, the date of a deleted version gave 304 and 206 for the older version that its deletion had uncovered.
An object that had been written twice in a second got 412 for its own date.

**Cause.** The date limit followed the time that a majority of clocks has reached, which was then the slow clock, while gateways kept dating writes correctly.
`DateConflicts` dropped the deleted version's date as far ahead of both the limit and the uncovered version's time.

**Fix.** While no majority agrees, the leader continues the limit with its monotonic clock, from the last agreement or from the limit in the log. An uncovered version never drops a deleted object's dates.

| Option | Verdict |
|---|---|
| Raise the limit to the fastest clock | Not built. The limit never falls, so one fast clock would date every uncovered version in the future. |
| Raise it to the time of each write | Not built. An idle group's limit would still stop. |

**Tests.** `DateConditionTest.distrustsTheDateOfARemovedVersionWhileTheDateLimitIsBehind`, and the two tests `continuesTheDateLimit` of `LifecycleLeaderTest`.

**Cost.** Up to four more log entries per second in a busy group whose clocks disagree. Until they agree again, the limit lags by the time that the group has had no leader,
and an object with a conflict matches its own date that much later.
