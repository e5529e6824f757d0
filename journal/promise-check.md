# A check of the promises after notifications, encryption and conditional refills

A model that wrote none of this code read it against the promises, and recorded what clients sent and got under faults.

## Notifications

| Suspicion | Result |
|---|---|
| A PUT succeeds without an effect because a DELETE of a missing key has replaced it | **A wrong answer, fixed.** That DELETE has no event, so `ObjectCreated` stayed the key's latest event, for an object that never existed. The simulation had reached the case, but its model expected the same events. Such a PUT now gets 503 whenever its key is missing. An extra removal event would have repeated that of most deletions. |
| An overwritten write is older than the ring of checkpoints | **Fixed.** Its sequencer started with 0, and so preceded those of writes that were acknowledged before it began. Only a long copy gets there. It now gets 503. |
| The replacing write commits before the bucket has a rule | KI-135. A fix needs the version at which the group got the rule. |
| Drop counts across failovers | No fault found. A new leader counts unconfirmed deliveries as dropped, so a report can only be too high. |
| Wrong clocks against the retention | One wrong clock drops nothing early, because the cutoff is the majority's time, and 0 until that is known. Two that were ahead leave `eventTime` in the future, which the manual now says. |

The simulation sums the largest report of each ID. That is the documented rule, and stricter than a sum over all requests. It checks no report's period, and its overflowing receiver is down during all faults, so no acknowledged report meets a failover.
`run_history.py --notifications` covers both on real processes.
