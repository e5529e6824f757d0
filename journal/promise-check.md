# A check of the promises after notifications, encryption and conditional refills

A model that wrote none of this code read it against the promises, and recorded what clients sent and got under faults.

## Runs

Each ran once, on 4 cores of a machine whose load average was over 100 on 32 cores, so recoveries were slow and the runs have few faults.

| Run | Commit | Result |
|---|---|---|
| `upgrade_by_manual.py --rollback` from 0.2.0: all machines up, back and up again, then finalized | 60e7eaae | No violation in 14,447 successful requests, and no error or undecodable message in a log. 11 requests without retries failed during the nine restarts. |
| `run_history.py --seed 1 --duration 200 --move-ranges --notifications` | 1d9e731f | No violation in 68,961 attempts, 6 faults and 401 moves. 17,073 events, 31 of them of overwritten writes; 7,034 were dropped, and 7,127 reported. The longest write took 4.9 s. |
| The same with `--seed 3 --duration 130 --faults kill,pause,cut --roles storage` | 1d9e731f | No violation in 51,960 attempts, 6 faults and 285 moves. 12,821 events; 5,228 were dropped, and 5,276 reported. |
| `run_history.py --seed 2 --duration 200 --move-ranges --flood 500` | 1d9e731f | No violation in 69,567 attempts, 7 faults and 436 moves. The longest write took 4.7 s. That is too few faults to confirm the rate of KI-92. |
| `tessera chaos --encrypted --move-ranges --duration 200s --rate 2000` | 1d9e731f | P1 to P4 passed in 438,075 requests, 8 faults and 317 moves. The draw had no pause, so P5 was not exercised. |

The new check of events reported all three planted faults: removed events, overwritten writes with the latest sequencer, and one group's reports removed.

## Reading

| Promise | Code | Result |
|---|---|---|
| A 0.2.0 node decodes every message until `upgrade finalize` | The senders of the new components of reports, maps, reads, mutations, log entries and session tokens | Each depends on the wire version, or on the map's erasure state, which needs it. |
| P2, P3 | Conditional refills | An unchanged result comes from an entry with the digest that was sent, and is then treated like any refill. No fault found. |
| P2 | The row cache that outlives an adoption | Rows and pages are filled only within owned ranges, and the return of any departed part ends the generation. No fault found. |
| An abandoned write undoes no later one | 41cd594a and c8223396 | Reservations and minimum ages only delay writes, and the fence decides a returned batch again. No fault found. |

## Changed tests

Every existing test that lost lines from 1ff1a382 to 0abffbfb is as strict as before, or was removed with its code, except for one. The simulation's `SlowLeaderTest` now accepts that a recovered node leads any group, not the one that it left.
Two new tests are narrower than their names suggest: `SaturatedWriteTest` lets 1% of the writes exceed 5 s beside a much faster gateway, a case that KI-91 no longer names, and the scenario `ERASURE` has no SDK calls.

## Notifications

| Suspicion | Result |
|---|---|
| A PUT succeeds without an effect because a DELETE of a missing key has replaced it | **A wrong answer, fixed.** That DELETE has no event, so `ObjectCreated` stayed the key's latest event, for an object that never existed. The simulation had reached the case, but its model expected the same events. Such a PUT now gets 503 whenever its key is missing. An extra removal event would have repeated that of most deletions. |
| An overwritten write is older than the ring of checkpoints | **Fixed.** Its sequencer started with 0, and so preceded those of writes that were acknowledged before it began. Only a long copy gets there. It now gets 503. |
| The replacing write commits before the bucket has a rule | **A wrong answer, fixed later.** The delayed write had the only event of its key. The outbox now has the version of the group's last change of rules, and an overwritten write from before it gets 503. That also covers a wider filter, and rules that arrive with another range. |
| Drop counts across failovers | No fault found. A new leader counts unconfirmed deliveries as dropped, so a report can only be too high. |
| Wrong clocks against the retention | One wrong clock drops nothing early, because the cutoff is the majority's time, and 0 until that is known. Two that were ahead leave `eventTime` in the future, which the manual now says. |

The simulation sums the largest report of each ID. That is the documented rule, and stricter than a sum over all requests. It checks no report's period, and its overflowing receiver is down during all faults, so no acknowledged report meets a failover.
`run_history.py --notifications` covers both on real processes.
