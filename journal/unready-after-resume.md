# A node that returned after a resume waited for its lost peers

A lead from a model that read the recovery, reproduced on real processes.

**Symptom.** One of three nodes with the groups that `state resume --force` had lost started again. It served other groups, but `status` stayed degraded and advised `accept-disk`, until the node was restarted.

**Cause.** The node opened the lost replicas by its saved map, and began to wait for their voters. It closed them when the resumed map arrived, but kept waiting.

**Fix.** A closed lost replica with an unverified disk counts as not opened in this run, which is the state that a restart reached. Its disk is not taken as verified, and it waits again if its group is reopened.

**Tests.** `DiskVerificationTest.neitherAwaitsNorVerifiesASuspendedGroup` and `LostGroupTest`. On real processes, `status` exits with 0 after the return. The fix has no cost.
