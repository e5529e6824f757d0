# A second fault during a recovery

## Problem

A storage node was wiped, started, killed as soon as its peers had changed the replicas, and wiped again. Its groups
never had a leader again, in 4 of 4 runs. The leader added the new identity C' before it removed the old one, so the voters were
{A, B, C, C'}. One machine had two of four votes.

## Options

| Option | Verdict |
|---|---|
| Remove the old voter sooner after the promotion | Shortens the window, but does not close it. |
| Exchange both in one joint-consensus change | Not built. Everything so far uses single changes, and JRaft's ReadIndex has not been checked under an exchange. |
| Remove first if the cluster map says that the old voter is down | Not built. A leader with an old map would remove a healthy voter, and the group would have two voters for the whole copy. |
| Copy to a learner, remove failed voters, then promote | Chosen. |

A learner that has caught up proves that any other identity at its address is gone. A machine can also return at
another address, so a voter that has not responded for 1 s is removed too. If that voter was only slow, it is added again later.
Two voters always remain. The rule is in `VoterAddition`, below both users of Raft: the coordinators already removed first for an
equal address, but had the defect for a new one.

A removed voter stays in the fence set until the next epoch, and keeps its files until then. The planner therefore
starts no further change of the group, and does not count the node as drained, before the fence set has changed.

## Steps and tests

| Procedure | A fault after | Faults | Test |
|---|---|---|---|
| Replica replacement | placement, learner caught up, snapshot installed, old voter removed, promotion, seal, new fence set | kill, pause, wipe | `RecoveryTest` |
| The same on JRaft | copy started, learner caught up, old voter removed, promotion started, promoted | stop, wipe | `RepeatedFailureTest` |
| The same with real processes | new fence set | wipe | `RepeatedDiskLossIT` |
| Decommissioning | placement, learner caught up, promotion, seal, new fence set, old voter removed, replica destroyed | kill, pause, wipe | `RecoveryTest` |
| Volume repair and decommissioning ([details](lost-blobs.md)) | every second of the procedure | kill, pause, wipe, wipe with a new address | `VolumeRecoveryTest` |
| Range move | start, import begun, chunk, seal, handoff, adoption | kill, pause, wipe | `RecoveryTest` |
| Bucket deletion | first range closed, all closed, first range reopened | kill, pause, wipe of a storage node | `RecoveryTest` |
| Coordinator replacement | every 250 ms for 6 s; the promotion, at the same and at another address | wipe | `MembershipTest` |

`RecoveryTest` runs the production reconciler, `VoterAddition` and placement planner on the abstract log. It requires service while the machine is
down and convergence afterwards, and fails if its step is never reached. Except in a replica replacement, the seed chooses the failing node.

With the removal disabled, 15 of its 69 cases failed, all replica replacements. So did 7 of 11 in `RepeatedFailureTest`, three of them
because nothing committed for 10 s, and the coordinator case with another address.

## Under load on real processes

`chaos` strikes at a named step, which it detects in a log, in the snapshot directory or in a metric. Its first version drew a log message at random. That
was weaker than it looked: `Placement:` matched the record of the node's failure, and a short run has no snapshot to install, so the fault silently came after the recovery.
The report now names the step that was reached, and the cluster takes a snapshot every 2 s.

Each of kill, pause and wipe struck once at each step, at 3,000 requests/s with a client timeout of 0.5 s and faults of 3 s, on a machine with a load average of 80. All 33 steps were reached, and none
of the 2.2 million requests failed or had a wrong answer.

| First event | Steps | Longest request | Longest time until healthy |
|---|--:|---|--:|
| A storage node wiped | 6 | 0.69 to 1.2 s | 15 s |
| A coordinator wiped | 2 | 0.04 to 0.46 s | 5 s |
| A range move | 3 | 0.72 to 1.9 s | 18 s |

Two earlier series each held writes once, for 6.2 and 2.2 s. `chaos` had waited only until one volume took three copies, so it wiped the next machine before the other volumes were repaired.
They stayed blocked, correctly, and when the last few unblocked volumes became read-only for their own repair, none was writable: the planner counts a volume in repair as one that offers space.
`chaos` now waits until the cluster is healthy, and no volume was blocked.

Not covered: a fault after an aborted move other than a crash, and a coordinator fault at each step of a bucket deletion.
