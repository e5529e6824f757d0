# A copied replica stayed unverified for up to 6 hours

Found by a model that checked whether a wrong leader can prevail while a follower has no vote. A test with real Raft replicas reproduced it; it was not shown on separate processes.

**Symptom.** After a follower installed a snapshot, no comparison started. If the leader's rows were wrong and the other follower needed a snapshot in those hours, all three became equal and nothing was reported.
If that other follower was the wrong one, no majority could outvote it.

**Cause.** Only the leader's own schedule started a pass. The vote itself was sound: a leader and its copy never outvote an intact replica.

**Fix.** A voter that is an unverified copy asks its leader for a pass every 5 s, until one has found all replicas equal. That survives restarts and changes of the leader. A copy does not [verify a move](move-from-diverged-leader.md) either.

**Test.** `DivergenceTest.copyStartsAPassBeforeTheScrubPeriodEnds`.

**Cost and limits.** One pass, at up to 7 MiB/s on each replica, after each snapshot installation. If both followers install snapshots before that pass ends, no independent rows remain.
A lagging replica's rows belong to another log index, so they cannot be compared before they are replaced. Refusing the second snapshot would leave the group without its third copy for a whole pass.
