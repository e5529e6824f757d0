# A former voter that restarted as a learner reopened without end

Found by a model that tested the core, on 09c33ce8.

**Symptom.** A node got back a group that it once had, and was restarted during its catch-up. Its replica then stopped and reopened every second, and the decommissioning did not finish.

**Cause.** JRaft starts no election timer for a promoted learner, so such a replica reopens once it is a voter. The check took the *applied* voters, and the replay passes the configuration in which the node was a voter before.

**Fix.** The newest configuration in the log must have the node as a voter too.

**Test.** `ReplicationTest.formerVoterRestartsAsALearner`. There is no cost.
