# After `accept-disk`, a range had two owners or none

Found by a model that tested old disks, on dae56cb6.

**Symptom.** Ranges moved in the run that the acceptance abandoned, between groups of the old disk and others. Afterward, no gateway became ready, and 7 of 40 keys got 503 for good.
The date of an abandoned overwrite also gave 304 and 206 for the older content, as it [once did after a restart](lost-write-date.md).

**Cause.** The first epoch after an acceptance kept the ranges of its log. Only `group restart` compared them with the other groups', and recorded lost dates.

**Fix.** The rule: a log that may have lost its end is treated alike, whatever the reason. Until that epoch, a group reports `followsAcceptance`, counts as restarting in [every decision](restart-range-claims.md),
raises no date limit, and takes part in no move or orphan round. `RangeRecovery` then decides its ranges, bucket settings, move numbers and lost dates for both cases, and `LostMoves` ends the moves that it has lost.

- An acceptance reaches its groups at different times, so two could each count as the lowest ID and take an unclaimed range. The lowest therefore waits until the others have opened their epochs.
  A group with imported rows of such a range still waits for the lower IDs, which leave all unclaimed ranges to it, except those of their own imports.
- A replica is normally down at an acceptance. The end of the lost dates needs the clocks of all voters, or of a majority that agrees within 5 s.

**Tests.** The cases of `RestartedLeaderTest` and `RestartRangesTest` that name an accepted disk or group, and `RestartHistoryTest.givesEachRangeToItsLatestSurvivingOwnerAfterAcceptedDisks`. The simulation has no rolled-back disks.
On real processes, both gateways are ready and all 40 keys take writes; the two conditions give 200 and 412.

**Cost.** `ReplicaState.followsAcceptance`. No node knows whether an accepted disk was current, so this applies to every acceptance: each group of the disk stays sealed until every other group has a leader,
and its objects of the last minute before the outage get the acceptance's time as their `Last-Modified`.

**Limits.** It needs `upgrade finalize` before the acceptance. A range that moved into a group in its abandoned run has lost its older objects too, because the source has erased them: 4 of those 40 keys.
While a voter is down and the other two clocks differ by over 5 s, the group stays sealed, because either could be wrong. It opens once they agree (`RestartedLeaderTest.waitsAfterAnAcceptedDiskUntilTheClocksOfTwoRunningVotersAgree`).

## Two accepted groups waited for each other

Found by a model that read this fix. If both claimed one range, and both logs were from before `upgrade finalize`, no record ordered the claims, and `group restart` offered no choice.
A choice was stored in a group's restart, which an accepted group lacks. For the same reason, the command failed if it chose an accepted group over a restarting one.

A group without a restart now stores its choices in `GroupPlacement.yieldedRanges`, and its first restart takes them over. The first epoch after an acceptance is decided again if a choice arrives meanwhile, as that of a restart is.
An empty restart in the placement was rejected, because other code derives the end of the surviving log from it.

The tests are `RestartPlanTest.offersAChoiceBetweenTwoAcceptedGroupsWithUnorderedClaims`, `DecommissionTest.storesAChoiceBetweenGroupsWithoutARestartAndKeepsItInALaterRestart`
and `RestartedLeaderTest.opensNoEpochAfterAnAcceptedDiskWithADecisionFromBeforeAnOperatorsChoice`. On real processes, the command offered three choices in turn, and all 40 keys then took writes.
