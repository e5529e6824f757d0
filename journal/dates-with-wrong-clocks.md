# Dates that repeat when clocks are wrong

**Found by** models that reviewed the [date limit](pending-write-date.md), by reading the code.

**Fixed.** A gateway dates a write by its own clock while that is within 500 ms, so two gateways can differ by 1 s. The first objects of a recreated bucket allowed for only 500 ms, and could get the date of the deleted bucket's objects.
`RecreationDates` now allows for both errors, which gives these objects a date up to 1 s ahead. The test is `DateConditionTest.allowsForTheClockErrorsOfTwoGatewaysInARecreatedBucket`.

**Open.** Both cases are expected failures in `DateConditionTest`.

| Case | Option | Verdict |
|---|---|---|
| Two zones' clocks are set back by over a minute after a key's deletion | Date each new object after the date limit, less a minute | Not built. Correcting clocks that were a year ahead is the same event, and every new object would then have a wrong date for a year. |
| A bucket is recreated while the clock of the coordinators' leader is over 2 s slow | Count from the time at which a gateway first writes to the bucket | Not built. That write would be a conflict however late it is, and get 412 for its own date without any fault. |
| | Record a gateway's corrected time with the creation | Would work, and needs additions to the command and the bucket. Not built. |
