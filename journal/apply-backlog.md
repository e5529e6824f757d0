# Stalls behind a replica's apply thread

Figures are rough: other builds and clusters shared the machine, at load averages of up to 200.

## A wiped disk that cost 8.4 s

One `wipe-disk` fault of a long `chaos` run delayed requests by 8.4 s, four seconds after the empty node had returned.

**The first guess was wrong.** The only error in the logs was a range copy that failed with "does not lead groupId=1", so we suspected a frozen
range. But a copy freezes nothing, and that message was only the last of three answers: the leader's timeout came before it, and was dropped.
The error now lists every answer. The moves had stopped because group 1 committed nothing from 14:05:07.7 to 15.4, under an unchanged leader.

**Cause.** Three rules met:

1. A replacement is added before the dead voter is removed. Three of four voters are then a majority, so each commit needs the new one.
2. A learner was promoted when its *log* was complete. It can hold 32 MiB that it has not applied, and refuses appends above that.
3. That limit used JRaft's applied index, which advances only after a whole batch of committed entries. A replay is one batch.

So a learner that was promoted near the limit refused appends until it had applied all 32 MiB. Few runs meet this, because the log must have about that size.

**Reproduction.** We logged each refusal and promotion, and sized the log with the warm-up (900-byte objects, 1,000 writes/s).

| Code | Runs | Refusals after the promotion |
|---|--:|---|
| Old, logs far above the limit | 3 wipes | None; up to 3,700 entries were unapplied at the promotion |
| Old, logs near the limit | 3 | In two. One committed 3 entries in 0.9 s, and its slowest request took 1,955 ms, after the heal |
| New, the same | 3 | None |

The stall lasts as long as the batch, and these large entries applied in about a second. We did not reproduce 8 s, and the original run kept no data, so
its cause is inferred from the timeline and from the size of its log, which we estimate at 45 MB per group.

| Option | Verdict |
|---|---|
| Remove the dead voter first, or exchange both in one joint change | A replica may leave only after a fence set without it has opened, and that set needs the new voter. |
| Promote after a timed catch-up round, as transfers do | Under load it may never pass, and redundancy matters more than leadership. |
| Promote below 8 MiB of unapplied log | **Chosen.** |
| Take the applied index from the store, which advances per entry | **Chosen too.** A voter with a backlog now accepts entries as fast as it applies them. Its memory bound doubles to 64 MiB. |

`ApplyBacklogTest` has one test for each; both failed before.

## A range can be frozen, but by something else

Nobody serves a range between its handoff and its adoption, and the source sent the adoption only to the destination's leader. If the link between
those two leaders failed in that moment, both kept leading and the range stayed without an owner: 40 of 40 seeds in `DirectedFaultTest`. Followers now
relay the adoption. Retries also queued one more epoch change each in a slow destination, and now share one.

## A leader with slow reads

The slow-disk check compared only the logs. A leader whose store reads slowly, or whose flushes stall, syncs its log in time and acknowledges nothing.
We gave the preloaded library a delay of 50 ms per `pread`, with 32 MiB of cache and 1,000 overwrites/s of 60,000 objects, for 5 s each:

| Code | Slowest request of three injections, ms |
|---|---|
| Old: the leader stayed | 8,394, 6,633, 8,412 |
| A leader that is 400 ms behind a follower's applied index hands over | 1,307, 809, 1,973 |

The old run had busier cores. **The target of 1 s is still missed.** The lag builds up gradually. And a follower whose own disk was slow in the last minute is chosen only after
1 s, so that overload does not rotate the leader; by the third injection that was true of both. A saturated closed loop and the overloaded runs above caused no such transfer.

The old leader heard of its step-down only after its backlog, and retried an epoch change every 20 ms until then. It now checks Raft's state every 100 ms. **The first version
of that check would have been a worse defect:** after a failed transfer JRaft announces the leader before it sets that state, so a check in between would have
stopped the leader for the rest of its term. The check therefore also starts it again.

Reading the code found no disk access on an event loop. Two remain under JRaft's locks, which those loops can wait for: one log read per snapshot, and the reads
for a lagging follower while a ReadIndex sends it a heartbeat. We did not change them, and do not know which path cost the 1,964 ms in [real-machine-faults.md](real-machine-faults.md).

## A leader that must leave under overload

A transfer needs a target that is within 300 ms and whose disk was not slow recently, and lasting overload can deny both. A longer timeout would only move the wait into
the outage. `resignLeadership` accepts any disk, retries with the most current successor, and delays proposals for the 300 ms of each retry if that successor is making
progress. Decommissioning and shutdown use it. The return to the preferred leader does not, because it is not worth any delay.

## Stopping a node while another catches up

A handover cannot help, because commits and confirmations need two current replicas whoever leads. So a storage node keeps serving after SIGTERM, for up to 30 s, while a peer
answers but is not current. A peer that does not answer causes no wait, so stopping a whole cluster stays quick.

At 8,000 requests/s, 80% of them writes, one node was down for 18 s, and the next got SIGTERM when the first had started. One run each:

| Code | The stop took | Slowest request |
|---|--:|--:|
| Old | 1.0 s | 3,100 ms |
| New | 4.7 s | 156 ms |

## Destroying a replica that is being added again

A removed replica closed, waited 1 s, and was destroyed if the leader's applied voters still lacked it. A leader that applied its addition later than that got an empty
voter: 33 of 40 seeds with a stalled leader. No delay is long enough. The leader now confirms the removal: a ReadIndex shows that it still leads, and Raft's
own removal fails while any change is uncommitted.

## Not fixed: a move on a saturated group

With closed-loop writes at about 55,000/s on a default cluster, one move sealed the source for 65 ms and the destination for 41. The slowest write of those seconds took
493 ms, against 123 to 366 ms in the seconds without the move, and the rate fell by a fifth for 4 s. The 1.2 s in [viral-prefix.md](viral-prefix.md) had apply threads at an eighth of a core.
A write to the moved range waits in the source's queue, through both epoch changes, and in the destination's queue, which would explain about that much. The source cannot
refuse it early, because only the log knows whether an earlier attempt of the request has applied.
