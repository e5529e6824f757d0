# Notifications

## Problem

A thumbnail worker could not learn of an upload. The [tenants' changes](tenants.md) need a request for each user, and keep only each key's latest change.

## Decisions

Only the chosen designs were built, so the rejected ones have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Who creates an event | The state machine, in the batch of its write | A gateway after its commit loses the event when it dies, and sees no expiries. |
| What is stored | A row for each batch and rule, in one backlog for each webhook | One queue with a cursor for each webhook: a dead receiver would keep everyone's events, and every reader would filter them all. |
| A range move | The events stay, and their group delivers them | Rows ordered by key could move, but delivery would need a scan or a second index, and each event its own deletion. |
| Who sends | The group's leader | Gateways would need assignment and failover of their own. So storage nodes must reach the receivers. |
| Overflow | The leader drops the oldest, with the same trim as for expiry and acknowledgement | Refusing writes breaks the service for a thumbnail. Dropping the newest in the state machine needs the limits in the log, and a second mechanism for the erasure deadline. |
| Order | None, and several requests in flight | One request at a time gives 5,000 events/s at a latency of 20 ms, and one rejected message would stop all others. |
| Sequencer | A counter that is at least the time, and that moves with a range | The move sequence and the version would need no state, but fall for a bucket that is created again in another group. A counter for each key needs rows for deleted keys. |
| Signature | Standard Webhooks, for which receivers have libraries | SigV4 has few verifiers outside AWS. |
| The client of a write | Not in the event | A gateway does not know whether a bucket has rules, so every write would carry the address and IDs through the log. Only forms, copies and empty tag sets carry one more byte. |
| A removed webhook | Its events wait for an hour | Dropping at once loses the events of a webhook that is newer than the leader's copy of the cluster state. |

**A write that succeeds without an effect** commits after the write that replaces it. With the next number, a receiver that keeps each key's greatest sequencer would keep the wrong content. With 0, it would precede writes that were acknowledged before it began.
So a sequencer has two halves, and the first is the counter's value before the first batch after the write's arrival. A group's versions say nothing about a range that has arrived since, so such a write gets 503 in a bucket with rules.

## Measurements

Ten processes, the Python client and its receiver shared 4 cores of a busy machine, with three replicas and fsync. DeleteObjects requests of 250 keys added delete markers, at 25,000 keys/s for 12 s, alternately to a bucket without and with a rule.
The first pair, in which the JIT compiler was cold, had a p99 of 750 ms, and is left out.

| | Without a rule | With a rule |
|---|---|---|
| Writes/s | 25,000 in all five runs | 21,400, 23,200, 24,900, 24,400, 24,500 |
| CPU time of the storage nodes for a write | 103, 98, 102, 88, 99 µs | 142, 130, 117, 127, 125 µs |
| From the acknowledgement to the receiver, p99 | | 55, 52, 42, 48, 41 ms |

Encoding, signing and sending took 8 µs of each event. Compactions and the prefetching of rows took most of the other difference, and may stem from the two buckets' sizes. At 10% writes, the whole difference is 3 µs for each request.
With `--batch-size 1` and 500 events/s, the p99 was 161 ms. While the receiver was down, writes stayed at 25,000/s. A backlog of 200,000 events survived a restart of all nodes, and then arrived whole.

## What went wrong

- Two groups could send equal reports of a drop, with the same count, times and `webhook-id`, so a receiver would have counted one. The simulation found that in 2 of 600 seeds. A report now has an ID.
- Filters were first compared as they are. Amazon's are URL-encoded, so a migrated rule with `%3D` would have matched nothing.
- Failed requests and drops shared one limit on log lines, so the drops of a dead receiver were never logged.
