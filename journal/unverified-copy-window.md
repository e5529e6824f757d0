# A copied replica stayed unverified for up to 6 hours

Found by a model that checked whether a wrong leader can prevail while a follower has no vote. A test with real Raft replicas reproduced it; it was not shown on separate processes.

**Symptom.** After a follower installed a snapshot, no comparison started. If the leader's rows were wrong and the other follower needed a snapshot in those hours, all three became equal and nothing was reported.
If that other follower was the wrong one, no majority could outvote it.

**Cause.** Only the leader's own schedule started a pass. The vote itself was sound: a leader and its copy never outvote an intact replica.

**Fix.** A voter that is an unverified copy asks its leader for a pass every 5 s, until one has found all replicas equal. That survives restarts and changes of the leader. A copy does not [verify a move](move-from-diverged-leader.md) either.

A pass needs all voters. So while a copy has reported itself, the leader keeps up to 4 GiB of its log for a voter that is down, instead of dropping it after a minute's silence and two snapshots.
That voter then catches up with its own rows, and the pass reports the difference.

**Tests.** `DivergenceTest.copyStartsAPassBeforeTheScrubPeriodEnds` and `intactReplicaThatIsDownBesideACopyStillRevealsAWrongRow`.

**Cost.** One pass, at up to 7 MiB/s on each replica, after each snapshot installation, and that log.

## What remains

The last independent replica can still need a snapshot before a pass ends: it loses its files, it falls behind by more than that log, the leader's disk is full, or a new leader has dropped the entries as a follower.
`DivergenceTest.replicaThatLosesItsLogBesideACopyStillRevealsAWrongRow` is an expected failure.

No comparison can decide that case. In one history an entry changed a row, and in another a memory error changed it on the leader, at the same index. Once that entry is dropped, the leader and its copy are equal in both,
and the third replica has no rows, or those of an earlier index. Refusing its snapshot would not bring the entry back, so the group would stay at two replicas for good.
A digest of all rows that each entry updates could detect the error, though not repair it. It needs the old value of every written and cleared row, and was not built.
