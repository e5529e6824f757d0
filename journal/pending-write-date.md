# A pending write got a date that was already sent

**Found by** a model that tested date conditions, on 1a69eb20. 76c8ce91 had caused it.

**Symptom.** A key was written three times in one second, and the fsync of the last write stalled for 2 s. A read meanwhile returned the second object with the next second as its date.
That date then gave 304 for the third object, in 6 of 6 rounds.

**Cause.** Two clocks decided one question. A gateway sent an object's later date by its own clock, and the state machine guessed from the time of a batch's proposal whether that had happened.

**Rule.** A date that a client was given for one content never validates another content of that key.

**Fix.** The log decides. A group keeps a date limit, the highest wall clock time of its batches and ticks. Gateway and state machine select a date with one function, `DateRange.selectMillis`:
the gateway with a limit that the leader reported before the read, and the state machine with the limit at the replacing write, which cannot be lower. No clock's accuracy is part of that argument.

The search for other ways to break the rule found these:

- A range move lost the dates of deleted objects, which were in rows by key hash. They now have a row of their key, which moves and expires like an SDK call's. Unrelated keys no longer conflict either.
- A range move could lower the limit, so an adoption carries it.
- A follower may have applied a write that reads do not return yet, so only the leader reports the limit.
- A bucket that was deleted and created within a second repeated the dates of its predecessor. The gateway marks the objects of the first 3 s as conflicts, which allows for a coordinator's clock that is 2 s slow.
- `Last-Modified` could fall on an overwrite, from the later date of one object to the write time of the next.

| Option | Verdict |
|---|---|
| Count every later date as sent | Safe and shorter, but a key with 10 writes/s for a day would match no condition for nine days. |
| Count it as sent within a margin of the proposal | A longer stall breaks it again. |
| Commit a write before the first read sends the later date | Reads would wait for disks, and fence other clients' writes. |

**Tests.** `DateConditionTest` and `DateConflictsTest`, and the simulation's invariant `DISTINCT_DATES`. The script now shows 0 of 6 rounds. Under overwrites, deletions and bucket recreations on real processes, 0 of 2,203 revalidations were wrong, and 28 of 2,516 on 09c33ce8.

**Cost.** `Tick`, `Adopt`, `GroupState` and `GroupStatus` have the limit, and a call row has `deletedDates`, all in wire version 3. A gateway learns the limit by its polls, so two gateways can send different dates for a conflicting
object for up to about 2 s. The deletion of an object that is under a minute old leaves a row for 35 minutes. After a majority of a group's clocks has been far ahead, the limit stays there: an uncovered version then gets that date,
and the dates of a busy key run ahead up to it. The rule still holds.
