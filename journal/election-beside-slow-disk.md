# A group elected no leader beside a slow disk

**Found by** a model that tested the core.

**Symptom.** With a delay of 350 to 1,000 ms in each fsync of one follower, the loss of the leader mostly left a group without one until the delay ended. The term rose about once a second.
The coordinators' group failed in the same way.

**Cause.** A candidate's vote timer ran for 600 to 800 ms, and its vote request timed out after 600 ms. In that time the candidate syncs its vote file once, and a voter twice: for the term, and for the vote.
So each vote arrived after its term had ended. A voter's own election timer also runs during these syncs, so it could depose the candidate for which it had just voted.

**Fix.** `PendingVotes` tracks a candidate's vote requests. While an unsuspected voter has not responded and none has rejected the vote, the candidate defers its vote timer and rejects pre-votes.
A request times out after 2.4 s. That doubles with each term since the candidate's last entry, up to 76.8 s, which suffices for fsyncs of about 38 s.
The election timeout, the leader's quorum check and all messages are unchanged.

| Slow survivors | fsync delay, ms | First PUT after the kill, before | After |
|--:|--:|--:|--:|
| 0 | | | 0.2 and 0.3 s |
| 1 | 350 | none in 25 s | 7.8 s |
| 1 | 450 | none in 25 s | 9.8 to 10.0 s |
| 1 | 700 | 16.2 s | 16.2 s |
| 1 | 1,000 | none in 25 s | 23.1 s |
| 1 | 2,000 | | none in 25 s, with a leader |
| 2 | 300 | 22.1 s | 6.4 s |
| 2 | 450 | none in 25 s | 10.1 and 11.1 s |

These are real processes on an overloaded machine. Each election took one or two terms. Two coordinators with a delay of 450 ms elected a leader in 3.9 s, and none in 25 s before.

**Cost.** If a voter's disk hangs while its process responds, and the request to the other voter fails, the next attempt starts after the request's timeout instead of 0.6 s,
or when [the other voter returns](candidate-ignores-returned-voter.md).

**Tests.** `SlowElectionTest` and `PendingVotesTest`. The simulation's Raft has no vote timer.

## What remains

An epoch change is slow if each majority includes a slow disk. An append syncs twice, for the entries and for the sync marker, and the leader's clock ticks then keep the log busy.
So the seal, the opening and a write each take up to four fsyncs. A write that waits for the first two can exceed its lifetime of 5 s, and be sent again.
With two disks at 450 ms, the first PUT after a witness was killed took 5.4 to 9.0 s, although P4 allows 5 s; at 200 ms, 3.2 s; with one such disk, 0.2 s. No election is involved.

No fix was tried. Omitting ticks would only move the threshold, because the three commits are sequential, and write deadlines and the date limit depend on the ticks.
`DirectedFaultTest.recoversFromAWitnessFailureWithinFiveSecondsWhileEachCommitIsSlow` is the expected failure.
