# A waiting candidate kept a returned voter from electing

**Found by** a model that tested the [fix for elections beside a slow disk](election-beside-slow-disk.md), which had caused it.

**Symptom.** One follower lacked the last entries and had fsyncs of 5 or 8 s, and the leader was cut off. After the leader returned, two healthy replicas elected nobody for up to 13 s.

**Cause.** The candidate's vote request to the old leader had failed, and JRaft repeats it only in the next term. The candidate kept its term for the slow voter, and so rejected the old leader's pre-votes.
That wait doubles with each failed term, up to 76.8 s.

**Fix.** A pre-vote from a voter whose request has failed in this term ends the wait. The sender must be unsuspected: otherwise a voter behind a one-way partition would end every wait for the slow one.

| fsync delay, s | Partition, s | First PUT after the return, before | After |
|--:|--:|--:|--:|
| 8 | 35 | 7.8 s | 1.4 s |
| 8 | 52 | 13.2 s | 1.0 s |
| 5 | 23 | 7.4 s | 1.2 s |

Each is one run of real processes on an overloaded machine.

**Cost.** If the returned voter fails again before the election ends, the slow voter's pending vote is lost, and the next term waits for it anew.

**Tests.** `ReturnedVoterTest`, which times out without the fix, and `PendingVotesTest`.

**Not changed.** `accept-disk` raises the term by a large step, so the next vote requests have the maximum timeout at once. A response, a rejection, a suspicion or such a pre-vote ends the wait
whatever its timeout is. `ReturnedVoterTest` runs with that maximum.
