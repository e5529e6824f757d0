# A measurement of a cold witness ended early

**Found by** a model that ran `bin/measure-cold-witness` with 20 million keys on 40796da1. In two of three runs, the timeline of `bench` had no sample for the kill of all witnesses. The exact command and the output are lost.

**Cause.** Unknown, and not reproduced: one run of 40796da1 with three rounds and one of 6b383552 with aged caches were complete, with no gap in the timeline, no step of the wall clock and no exited node.
By reading, a failed check does not end the load, and an OutOfMemoryError leaves no report. That leaves a signal, a stalled sampling thread, or a step of the wall clock, by which the script matches events to samples.

**Fix.** The script prints the exit status, error and failed attempts of `bench`. It fails after a violation, if a node has exited, or if the timeline does not cover an event.
`bench` reported an interruption in place of a failed check, so a run that a script ends with a signal hid such a failure. The failure now takes precedence.

**Test.** `BenchTest.reportsAFailedCheckOfAnInterruptedRun` fails without that change. The script has no test.
