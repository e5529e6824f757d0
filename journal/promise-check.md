# Checks of the promises

## Release 0.3.0

A model that wrote none of the product's code recorded what clients sent and got under faults, checked that record, and read each product commit from c76d4c5b to c7cbc002.
**No run on the final code lost a write or got a stale or wrong answer. Two runs on saturated cores had a write of over 5 s.**

### Runs on the final code

The last two ran on c7cbc002, and the others on 082253a6, which differs only in the journal's index. Each ran once, on 3 to 7 cores of a machine whose load average was over 100 on 32 cores.
A *record* is a request, an SDK's write with its retries, or a comparison with a client's model. All runs of `run_history.py` had `--features`.

| Run | Records | Faults | Range moves | Result |
|---|--:|--:|--:|---|
| `run_history.py --seed 21 --bursts --notifications --move-ranges --in-order`: a witness, a storage node and a gateway paused for 30 s each, and six other faults | 151,667 | 9 | 578 | Passed; longest write 3.1 s |
| `--seed 22 --move-ranges --flood 800`, with a pool of three gateways | 42,547 | 9 | 320 | **A write took 9.2 s.** No other violation. |
| `--seed 31 --bursts --flood 1500`, with gateways of one thread and 256 MiB | 42,959 | 8 | 0 | **A write took 6.6 s.** No other violation. |
| `--seed 13 --notifications --move-ranges --disk-size 3g`, with a read-only disk and repeated power cuts | 49,822 | 5 | 284 | Passed |
| `chaos-isolated --encrypted --tenants --move-ranges --fault-duration 30s`: a witness and a leader paused, and a witness cut off with a gateway | 166,136 | 3 | 153 | P1 to P5 passed; longest request 3.7 s |
| `run_erasure.py --seed 3` | 15,425 | 7 | | Passed |
| `run_history.py --seed 23 --bursts --notifications --move-ranges`, with random faults | 237,260 | 16 | 739 | Passed; longest write 4.9 s |
| `--seed 24 --flood 500 --in-order`: the three pauses, a witness cut off with a gateway, and a gateway alone, for 30 s each | 79,986 | 5 | 0 | Passed; longest write 1.7 s |

| Promise | Result |
|---|---|
| P1 durability, P2 freshness, P3 monotonic reads | Held in 785,802 records and 62 faults. The floods checked their own responses too. |
| P4 failover | Held for every witness fault; the longest write took 4.9 s. The same limit was **missed in 2 of the 22 faults under a flood,** both of storage nodes. It is not applied to power cuts of all nodes, during which a write took 49 s, or to the requests of a failed gateway. |
| P5 fencing, F3 a paused node | Held in eight pauses of 30 s, and in two partitions of a witness with a gateway. |
| F1 shedding | 5,140 requests got `SlowDown`, and no such write applied. The rate of 60,000 writes/s was not run here. |
| Pacing and pools | The three floods ran with a batch delay in 30% to 64% of the samples. The pool's owners completed 234,330 tasks. |
| Changes | Each of 15,927 complete listings was linearizable with the writes. |
| Usage and quotas | Exact after each race, with 1,700 refusals, and for all tenants at the end. |
| Notifications | 205,264 events. None was missing, invented or misordered, and every drop was reported. |
| Encryption | Every final read succeeded after 21 rotations and prunings of the master key. No copy with a new data key undid a write, and only the last SSE-C key read its object. |
| Policies | No gateway followed an old policy later than 10 s after its replacement. |
| Erasure and disks | None of 2,092 removed names and contents was in a file once the reported time had passed it, and all 2,212 live objects were intact. The faults were a decommissioning, a drain, a group restart, a returning disk, new coordinators, a replaced disk and a power cut. |

The write of 9.2 s went through a gateway that had just restarted (KI-92). The one of 6.6 s got one 503 on a versioned key while a storage node was paused ten times, as in KI-91, although no range moved.
The floods' own longest requests took 5.2, 6.5 and 9.9 s. Those include start-up and the timeouts at failed gateways, and were not traced.

Not run: F2, a `metadata-dir` on real processes, `accept-disk` or `state resume --force` beside an erasure, and HTTPS.

### Findings

| Finding | How | Result |
|---|---|---|
| After 2850fe18, a group restart that revived objects of a deleted bucket **stopped the erasure for good.** A neighbor's empty range brought the bucket's closed state, and each audit then waited for the abort of an object. | Reading, and then `run_erasure.py`, in which the time stood for 300 s | Fixed in 8c123eed |
| A replica that was reopened in a running process reported the erasure time of that process's start, which would raise a false alert. | Reading | Fixed in 8c123eed |
| At the connection limit, a public read got `400 RequestTimeout`, which browsers do not repeat. Its evicted connection counted as closed, but still sent the error. | The flood of 1,500 connections | Fixed in 60a69875 |
| On a65d2c2a, two clusters shared five cores. `chaos` then failed P4 with 8.3 s, and a restarted gateway took up to 17 s for a write, in a run that missed the limit in 4 of 7 faults. | Runs | KI-92. With those cores to itself, the same `chaos` run had 3.1 s. |

Earlier commits of that day passed five more histories, three erasure runs, a `chaos` run with four pauses of 30 s, and these scripts of an earlier check: exact listings, registers, versions and locks, clients behind proxies, grants, signed uploads, and disk faults.
The last waited for a log line that has been reworded, and passed with the new wording.

To test the new checks, one build had four planted bugs: a self-copy without its condition, a quota that counted half, changes without their ETag, and patches that were never written. Each was reported.

### Second reviews

| Change | Result |
|---|---|
| The self-copy with a new data key | Its condition covers the source's blobs, so neither it nor a concurrent copy that keeps the content can undo the other. No fault found. |
| The returning disk and the repeated patch | No fault found. A stale patch names its segment's salt and length, and precedes every other patch. |
| The balancer's damping | It only delayed moves. 73046108 has replaced it. |
| `EventChecker` | One change adds a check. The other follows the rules of each group, and is as strict. |
| `SlowLeaderTest` | Its original assertion holds for all seeds, and is back. The planner only evens out the counts of leaders, so that assertion relies on the test's group being planned first. |
| Markers without the floor (dd23d0b2) | Gateways of 0.2.0 and 0.3.0 compare every entry with the floor, and the replay shares the witness's thread. |
| A witness that stays without confirmations (f1047f3d) | It raises its markers before it reports, so the writes that continue are witnessed. |
| The other changed tests | Each is as strict as before, or was removed with its code. `ManyDisksTest` sampled a disk during a documented reopening, and `upgrade_by_manual.py` took a repeated delete marker for no write. |

## After notifications, encryption and conditional refills

A model that wrote none of this code read it against the promises, and recorded what clients sent and got under faults.

### Runs

Each ran once, on 4 cores of a machine whose load average was over 100 on 32 cores, so recoveries were slow and the runs have few faults.

| Run | Commit | Result |
|---|---|---|
| `upgrade_by_manual.py --rollback` from 0.2.0: all machines up, back and up again, then finalized | 60e7eaae | No violation in 14,447 successful requests, and no error or undecodable message in a log. 11 requests without retries failed during the nine restarts. |
| `run_history.py --seed 1 --duration 200 --move-ranges --notifications` | 1d9e731f | No violation in 68,961 attempts, 6 faults and 401 moves. 17,073 events, 31 of them of overwritten writes; 7,034 were dropped, and 7,127 reported. The longest write took 4.9 s. |
| The same with `--seed 3 --duration 130 --faults kill,pause,cut --roles storage` | 1d9e731f | No violation in 51,960 attempts, 6 faults and 285 moves. 12,821 events; 5,228 were dropped, and 5,276 reported. |
| `run_history.py --seed 2 --duration 200 --move-ranges --flood 500` | 1d9e731f | No violation in 69,567 attempts, 7 faults and 436 moves. The longest write took 4.7 s. That is too few faults to confirm the rate of KI-92. |
| `tessera chaos --encrypted --move-ranges --duration 200s --rate 2000` | 1d9e731f | P1 to P4 passed in 438,075 requests, 8 faults and 317 moves. The draw had no pause, so P5 was not exercised. |

The new check of events reported all three planted faults: removed events, overwritten writes with the latest sequencer, and one group's reports removed.

### Reading

| Promise | Code | Result |
|---|---|---|
| A 0.2.0 node decodes every message until `upgrade finalize` | The senders of the new components of reports, maps, reads, mutations, log entries and session tokens | Each depends on the wire version, or on the map's erasure state, which needs it. |
| P2, P3 | Conditional refills | An unchanged result comes from an entry with the digest that was sent, and is then treated like any refill. No fault found. |
| P2 | The row cache that outlives an adoption | Rows and pages are filled only within owned ranges, and the return of any departed part ends the generation. No fault found. |
| An abandoned write undoes no later one | 41cd594a and c8223396 | Reservations and minimum ages only delay writes, and the fence decides a returned batch again. No fault found. |

### Changed tests

Every existing test that lost lines from 1ff1a382 to 0abffbfb is as strict as before, or was removed with its code, except for one. The simulation's `SlowLeaderTest` now accepts that a recovered node leads any group, not the one that it left.
Two new tests are narrower than their names suggest: `SaturatedWriteTest` lets 1% of the writes exceed 5 s beside a much faster gateway, a case that KI-91 no longer names, and the scenario `ERASURE` has no SDK calls.

### Notifications

| Suspicion | Result |
|---|---|
| A PUT succeeds without an effect because a DELETE of a missing key has replaced it | **A wrong answer, fixed.** That DELETE has no event, so `ObjectCreated` stayed the key's latest event, for an object that never existed. The simulation had reached the case, but its model expected the same events. Such a PUT now gets 503 whenever its key is missing. An extra removal event would have repeated that of most deletions. |
| An overwritten write is older than the ring of checkpoints | **Fixed.** Its sequencer started with 0, and so preceded those of writes that were acknowledged before it began. Only a long copy gets there. It now gets 503. |
| The replacing write commits before the bucket has a rule | **A wrong answer, fixed later.** The delayed write had the only event of its key. The outbox now has the version of the group's last change of rules, and an overwritten write from before it gets 503. That also covers a wider filter, and rules that arrive with another range. |
| Drop counts across failovers | No fault found. A new leader counts unconfirmed deliveries as dropped, so a report can only be too high. |
| Wrong clocks against the retention | One wrong clock drops nothing early, because the cutoff is the majority's time, and 0 until that is known. Two that were ahead leave `eventTime` in the future, which the manual now says. |

The simulation sums the largest report of each ID. That is the documented rule, and stricter than a sum over all requests. It checks no report's period, and its overflowing receiver is down during all faults, so no acknowledged report meets a failover.
`run_history.py --notifications` covers both on real processes.
