# The date of a lost write validated the surviving content

**Found by** a model that tested date conditions, on 4f0a57f7.

**Symptom.** `group restart` lost an overwrite. That write's date then gave 304 for the older object, and a resumed download mixed both, until the key was written again.

**Cause.** A date condition accepts any date from the object's own on, and the surviving replica knows nothing of the lost write.

**Fix.** The coordinator records the time of a restart in the cluster map. A date up to the latest such time validates only an object that has exactly that date.
The rule covers every group, because ranges move.

| Option | Verdict |
|---|---|
| Count every surviving object as changed at the restart | Not built. Every unchanged object would get 412 for its own date, and a new `Last-Modified`. The time would also have to move with each range. |

**Tests.** `DateConditionTest.distrustsADateThatAWriteLostInAGroupRestartMayHaveHad` and `DecommissionTest`.

**Cost.** `GroupRestart.decisionMillis`, in wire version 3; a restart before that has no protection. After a restart, a date that a client has chosen itself, between an object's date and the restart, counts as modified.

**Open.** A lost write with the same date as the surviving object still validates it. That case is an expected failure in `DateConditionTest`. The rule also needs a gateway that has the new map, and a coordinator clock that has passed the lost writes.
