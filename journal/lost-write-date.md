# The date of a lost write validated the surviving content

**Found by** a model that tested date conditions, on 4f0a57f7. Models that reviewed the first fix found its gaps.

**Symptom.** `group restart` lost an overwrite. That write's date then gave 304 for the older object, and a resumed download mixed both, until the key was written again.

**Cause.** A date condition accepts any date from the object's own on, and the surviving replica knows nothing of the lost write.

**Fix.** The `Open` of a restart records `LostDates` for each of its ranges: from a minute before the surviving log's date limit, to the median of the three new replicas' clocks.
No date in that interval validates an object of the range. An object whose own date is in it counts as modified in the second after it, like any other [date conflict](date-conditions.md).

- The leader raises no date limit while the group restarts.
- A deposed leader that resumes after a pause appends a tick with the current time, which the restart commits. So a jump of the limit within the log's last 30 s does not count.
- The interval starts at 0 for a range whose rows are an unfinished copy, for a log from before wire version 3, and if the clocks are behind the limit.
- A version that a deletion uncovers is dated after the group's date limit. It used to follow the removed version's date, however old, so the interval missed it; a model that tested metadata recovery found that.
- If the log's last time is behind its limit, the interval starts a minute before that time. A model that tested the fix had corrected clocks that ran 85 s ahead, and restarted the group after they had caught up: the lost date gave 304.
  If they are set back only in the lost part of the log, no survivor can know; that is an expected failure. Starting every interval at 0 would change the `Last-Modified` of every object.
- Each restart has its own intervals, and an adoption carries those that overlap its range.
- A gateway gets them in the same status as the restart's epoch, and a replica refuses a read that names an epoch from before the restart. Neither the cluster map nor a coordinator's clock takes part.

| Option | Verdict |
|---|---|
| Distrust every date between an object's own and the coordinator's time of the last restart | The first fix, de7a42f2. It gave false 412s in every bucket, and missed a lost write in the survivor's second, a gateway with an old map, and a slow coordinator clock. |
| Count every surviving object as changed at the restart | Not built. Every unchanged object would get 412 for its own date. |

**Tests.** `DateConditionTest` for the conditions, `RestartedLeaderTest` for the bounds, `DateConflictsTest` for moves and uncovered versions, and `GroupRestartIT` on real processes. The simulation does not restart groups.

**Cost.** `LostDates` in `Replace`, `Adopt`, the state row and `GroupStatus`, in wire version 3; a restart before that has no protection. An unchanged object counts as modified for a date in the interval.
One that was written in the surviving log's last minute also gets the restart's time as its `Last-Modified`, because no node can tell whether a lost write had the same date. So does every object of a range whose interval starts at 0.
