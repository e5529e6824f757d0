# A test of the apply backlog timed out now and then

**Found by** a model that ran the Raft tests on a busy machine.

**Symptom.** `ApplyBacklogTest.followerAcceptsEntriesAsItAppliesItsBacklog` hung while it built its backlog, in 7 of 200 runs on four overloaded cores.

**Cause.** The test was wrong. In all three traced runs the term changed during the first 20 proposals, which failed for their caller but stayed in the log. The test proposed them again, so its stalled follower had over 32 MiB to apply, and refused more, as it must.

**Fix.** The test counts the entries that the leader has applied, so the backlog has its intended 30 MiB after an election too. Its limits and assertions are unchanged. It then passed 200 of 200 such runs.
