# Leadership transfers that left a group without a leader

Figures are rough: ten processes and the load generator shared 4 contended cores.

## Problem
The independent check saw three transfers take 3.0 to 6.1 s. Each target had just joined or restarted. The guess was the target's
apply lag: we required only that its *log* be within 1,024 entries, and a follower accepts up to 32 MiB that it has not applied.
A restarted one also replays everything since its last flush, because the store has no WAL.

## Reproduction
JRaft's log has the moment of the election, and ours the moment when the leader starts to serve.

| Run | Transfers | Slowest: total, of which election |
|---|--:|---|
| Old code; 4,000 requests/s; two rolling restarts that wait for readiness, and a decommissioning | 17 | 0.23 s, 0.07 s |
| Old code; closed-loop PUTs; SIGKILL of a node, then SIGTERM of the next 1.5 s after the first has reopened its replicas | 6 | **2.04 s, 0.03 s**, to the restarted node |
| New code; the same | 7 | The one to a restarted node: 0.12 s. To another node: 1.46 s, 0.08 s (see below) |

The first run reproduced nothing: since readiness waits for the catch-up, an orderly restart rarely has a lagging target. In the
second, the election took 30 ms and the rest passed before `onLeaderStart`. `LeadershipTest` isolates the cause: it stalls one
follower's apply thread, and a check of the log alone then hands it the group.

## Options
1. The target refuses `TimeoutNow` while it lags. But JRaft has stopped writes by then, and resumes only after 600 ms.
2. A limit on unapplied entries or bytes. No number suits both a warm JVM and a cold one on a busy machine.
3. Measure it, as in the catch-up rounds of a membership change. **Chosen.** Each message carries the sender's applied index. The
   transfer starts only if the target applies the leader's commit index within 300 ms; otherwise nothing happens, and the caller
   asks again. It also covers a replica that is being rebuilt, which refuses `TimeoutNow`, and replaces the metadata leader's own check.

An ordinary election had the same flaw, so a replica now sends no pre-vote while it is applying a backlog. If it alone has the
longest log, nothing is lost, because it could not serve earlier. Reading JRaft for this also showed that such a replica could
fail to *vote* ([library-assumptions.md](library-assumptions.md)).

## What remains
The 1.46 s had another cause. The target was current, but the old leader exited 45 ms after the election, and the third replica was
still catching up, so the first entry had no majority. Any stop of a node while another is not ready has this effect, with or
without a transfer; the upgrade procedure waits for readiness. A target that never gets within 300 ms never gets the group, so
under lasting overload the decommissioning of a leader waits, and a shutdown falls back to an election. Both were changed later: see
[apply-backlog.md](apply-backlog.md).
