# A contended write can run out of probes while its range moves

Found by the simulation, in one of 8,000 new seeds. It is open, and was not shown on real processes.

**Symptom.** A DELETE of a key that others kept overwriting failed after 0.3 s, without an effect. A client would get 503.

**Cause.** A request has five [probes](contended-writes.md). This one spent three on the contention, one on the source's new epoch and one on the destination's, and was then stale again.
The pacing of probes also starts anew at the destination.

**No fix was implemented.** Each new epoch needs a new proof, so keeping the pacing across groups would make this rarer, but would not have saved that write. Applying it without a proof could undo a later write.

**Test.** `GroupWriterTest.needsAtMostFiveProbesForAContendedWriteWhoseRangeMoves`, an expected failure.
