# Refills from followers

## Problem
On [96 machines](time-after-shared-queues.md), every gateway waited for the slowest storage machines, while a third of the CPU time was idle. A refill left its leader only when a call was overdue, at four times the usual latency.
A hot group also used one of its three nodes.

## When a follower serves
Both cases look the same from a gateway: the leader responds later than a follower would. So `RefillRouter` has one rule. Every 50 ms, the followers' share rises by 4/32 while the leader is slow, and otherwise falls by 1/32.

| Alternative | Why not |
|---|---|
| Always spreading | A follower's refill needs the witness, and its node has not cached the blob. With equally busy groups, that only adds work. |
| The leader reports that it is hot | It does not know whether its followers are less busy, and a machine does not notice a slow network. |
| `PeerLatencies`, as for blobs | It compares with the mean of all calls, which a hot group dominates, and it moves all calls or none. |
| The latency of confirmations, which all replicas get anyway | They do not queue behind reads. |

The cost is the probes: 1 of 32 refills, and at most 20 a second for each group and batch loop, while the leader takes over 4 ms.

## One validation instead of two
A follower may have applied a write that the leader has not, and no client may see that. The gateway used to validate again unless it knew of a commit at or after the follower's version, which in a busy group it rarely does.

The first validation proves as much if two things hold: its `highWatermark` reaches the follower's version, so that the marker covers every write in the entry, and the marker is at most `appliedVersion`.
A write reaches the witness several milliseconds before a follower applies it, so the first condition usually holds although both calls run in parallel.
Without either condition, the simulation finds a read that goes back: `MARKER_PROVES_ONLY_WITNESSED_WRITES` and `FIRST_MARKER_MUST_BE_APPLIED`.

## Measurements
`FollowerRefillTest`, in virtual time, with one miss a millisecond:

| Case | Result after 2 s |
|---|---|
| The leader takes 18 ms, and the followers 2 | A mean under 4 ms, with one validation for each follower's refill |
| The leader has recovered | It serves all refills again. |
| One follower is as slow | The other serves over 85%. |
| All take 18 ms | The leader serves 98%. |
| Twice the load that one replica can serve | A mean under 15 ms |

On 96 machines, followers served 8 to 26% of the refills in each 10 s, and the three slowest storage machines attached about a quarter or less of the median one's blobs, partly because leaders had left them.
Blob reads from disk rose from 8% to 10% of all, against an earlier run on other machines. **The gain there has not been measured:** no run compared the same machines with and without this rule. [A later run](one-round-trip.md#the-second-run) did, and it was a loss between busy nodes. Writes still wait for a slow leader until it [hands over](slow-leader.md).
