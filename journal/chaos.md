# Fault runs on real processes

## Problem
The simulation cannot show what sockets, the JVM and the Raft library do under faults. `tessera chaos` runs the checked
workload while it kills and pauses real processes.

All figures are single runs on a 32-core machine shared with other builds (load average 20 to 60), with the cluster sized
for 6 cores, so one event loop per gateway. They show causes and orders of magnitude, not the product's outage figures.

## Design
- **Few keys.** With a million keys, a write abandoned during a pause is never overwritten, and nothing can go wrong. With
  about 4,700 keys at 5,000 requests/s, a key is rewritten about every 10 s.
- **Range moves are forced** (`--move-ranges`). Automatic splits start at 25,000 writes/s per group.
- **The final verification follows a SIGKILL of every node**, so that no cache can answer it.
- **The disk faults refuse `--data-dir`**, since they delete a node's data.

## Runs
| Run | Checked requests | Faults | Range moves | Violations | Failed |
|---|---|---|---|---|---|
| Every fault once, 4 s each, 3,000/s | 497,819 | 16 | | 0 | 0 |
| 30 s faults, mostly pauses, 4,000/s | 863,019 | 6 | | 0 | 0 |
| Random, 4 storage nodes, with viral traffic, 9,000/s | 1,548,945 | 26 | | 0 | 0 |
| Named faults, 8,000/s | 1,046,713 | 13 | 306 | 0 | 0 |
| Random, 20% writes, 10,000/s | 2,957,228 | 17 | 662 | 0 | 0 |

Witness faults cost 0.04 to 1.06 s and storage faults up to 1.1 s. The last run failed P4, for the reason below.

## Can it fail?
I removed two safety rules in a scratch copy and ran three 21 s pauses.
- Without closing connections after a clock gap: **94 late writes and a P5 failure**, against 0 in three 30 s gateway pauses of the real code.
- Without the witness's epoch confirmation: **not detected**. The likely reason is that a woken gateway learns the new epoch before a client
  tries it again. It takes [a partition](chaos-epoch-confirmation.md) that leaves a gateway with only the old witness. The simulation has this mutant.

## Wrong attributions
The first report blamed the wrong fault three times.
1. `wipe-disk` showed 12.8 s. It was the backlog of the preceding `kill-everything`. The next fault now waits for a second without a slow request.
2. That aligned fault starts with sample boundaries, and the boundary sample counted for both faults: `none` showed 743 ms. A sample now belongs to one fault.
3. A late write is seen only when its key is next read, up to a minute later, which could fail P5 for an innocent pause. It is now dated by its attempt.

## Finding: a restarted gateway is the longest outage
Killing a gateway costs 0.1 to 0.2 s; its *return* costs 2 to 3 s at 6,000 requests/s. At 10,000/s with 20% writes, more than one of these
gateways could serve alone, the return cost 12 and 26 s, and restarting everything 29 to 42 s.

I first guessed that it accepted connections before it had the cluster map. That was changed and the outage stayed. A profile of its first
9 s shows half of the cause: the event loop is saturated in cold code, with both JIT compilers busy, while it receives its full share of requests.
The worst run had 152,000 client timeouts and only 5,800 503s.

| Gateway JVM (alternating runs, 4 restarts each, 6,000/s) | Outage on return | Restart to ready |
|---|---|---|
| Default | 2.1 to 2.9 s | 1.6 to 2.5 s |
| JDK 25 AOT cache with method profiles, trained for 20 s (44 MB) | 1.2 to 1.4 s | 1.1 s |

The cache is not adopted, because every build would need a training run.

### The other half: one accept per pass
I blamed the timeouts on queues that are bounded by count, and wrote a shedder that answers 503 once a pass of the event loop has spent
100 ms on starting requests. It never fired. `ss -ltn` showed why: **3,179 connections sat in the accept backlog**, and the gateway
had accepted 121, about 30 a second. Netty 4.2.21's epoll listener continues accepting only if `lastBytesRead`, which it sets to the new
file descriptor, equals the 1 that it "attempted". So it accepts one connection per pass, whatever `maxMessagesPerRead` says, and the
acceptor shares a loop with requests. Each timeout then opens another connection. `AcceptBatchAllocator` drains the backlog in each pass.

One run each, with two gateway restarts at 5,000 requests/s; cluster and generator confined to 6 cores, load average 40 to 75:

| Version | Outages | Client timeouts | 503s | Late writes |
|---|---|---|---|---|
| Before | 5.7 and 3.7 s | 11,939 | 0 | 65 |
| Shedder, and `maxMessagesPerRead` 4,096 | 9.5 and 3.4 s | 13,647 | 0 | 106 |
| Shedder, and the whole backlog per pass | 2.1 and 3.1 s | 33 | 3,848 | 0 |
| The whole backlog per pass (chosen) | 3.1 and 2.4 s | 135 | 1,870 | 0 |

The shedder gained nothing that these runs can tell from noise, and it adds 503s, so it was not committed. The remaining 503s probably come
from the connection limit. The remaining 2 to 3 s are the cold JIT. Not tried: a warm-up before binding, and a load balancer's slow start.

## Finding: late writes with short client timeouts
With the 3 s attempt timeout, an abandoned write sometimes commits after its retry and after a later acknowledged write; a late DELETE then
removes a newer object. This is linearizable, and inside the 5 s write deadline plus the 3 s clock step that a gateway tolerates. By
that arithmetic I concluded that a client timeout above 8 s avoids it. That was wrong: both figures are on the group's clock, which stands
still without a leader, and [the independent check](independent-check.md) saw late writes with a 12 s timeout.

## Review: ways in which a faulty cluster passed
I read the harness with one question: which defect would leave every verdict at PASS? No run had pointed to any of these.

| Gap | Change | Rejected |
|---|---|---|
| Healing is `cluster start`, which starts *every* node that is down. A node that halted on an invariant during a failover, the likeliest moment, was restarted in silence. Only a crash between two faults was seen. | After healing, every node that the fault did not kill must have its old PID. | Searching the logs, which misses a native crash and the OOM killer. |
| A request belonged to the fault during which it *ended*. The wait for normal latency also looks only at ended requests, so a few that hung after a witness fault were charged to the next fault, outside P4. For the same reason a total outage had a "before heal" of a few milliseconds. | A later sample with longest latency L that ends at e proves a request of age at least L - (e - t) at time t. Both figures include that bound. It is low by up to a second, and never high. | Charging the whole request to the fault in which it started: that blames a fault for requests that the next one has blocked. |
| With a fault shorter than 5 s, P4 passed without any failover. `ChaosIT` used 3 s. | `NOT_EXERCISED` unless the outage was under half of such a fault. `ChaosIT` uses 6 s. | |
| `--move-ranges` ignores failed moves, and passed with none. | The run is incomplete. | |
| An empty truncated LIST page covered no key, yet counted as a verified request. | It counts as failed. | A violation: S3 permits the page. |

Figures for "before heal" from earlier runs are too low wherever the outage lasted until the heal.

[Fixed later](checker-monotonic-reads.md): a read that spans a whole acknowledged write and sees the next, pending one marks nothing as replaced, so a later
read of the version between them escapes the P3 check. Marking it is unsound after a write with an unknown outcome, whose version is reused.
