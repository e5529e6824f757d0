# One admission rule

**Problem.** The [earlier limits](admission.md) rejected requests of an idle cluster. One of them measured a write from its first byte, so slow uploaders under one prefix got `SlowDown`.
It also capped a prefix at 1,024 writes per event loop with a target of 50 ms, which a cluster that is not saturated can exceed at 60,000 writes/s. A shed write had no priority, and users were not told apart.

**Rule.** A request is shed if one of its scopes has too many requests that wait for the cluster, for its priority. [The architecture](../docs/architecture.md#admission) has the numbers.

On real processes, 3,000 small uploads a second went to one prefix, each with its body 100 ms after its head. The cluster had one gateway with one event loop, and shared four cores with the generator.
In one run of 8 s each, 0.2.0 accepted 25% of them and sent 102,051 503s. This rule accepted all, without a 503.

The next three sections use the models in `AdmissionTest`, `ClusterOverloadTest` and `FleetAdmissionTest`, in virtual time.

## The target of a prefix

| Option | Result |
|---|---|
| 50 ms, as before | Latency alone cannot tell slow commits from a queue. A prefix at 30,000 writes/s and 100 ms per commit is shed, and a lower limit then caps its rate, so it stays shed. |
| 250 ms | Accepts that prefix, but a real flood then keeps a queue of about 250 ms in front of the group's other prefixes. |
| **250 ms, and 50 ms while first attempts arrive twice as fast as writes finish** | Chosen. It accepts all of 30,000 writes/s at 20, 100 and 200 ms per commit, and holds a flood of three times the capacity under 80 ms. Retries do not count, or shedding would sustain itself. |

## Starvation

1,000 clients in a closed loop write to a store that finishes one write per millisecond, so in arrival order each write would take 1 s. They retry with a backoff of up to 500 ms. The table has the longest write of 60 s, for three seeds.

| Priority of a shed write | Longest write |
|---|---|
| 1/32 of the limit for each rejection, counted in a table whose colliding entries replace each other | **55 to 58 s.** Two writes in one slot reset each other's count, and a count of 0 no longer gets in. |
| An entry keeps its slot for 2 s | 4.3 to 5.2 s |
| **The same, with two slots for each hash** | About 3.2 s |

A queue in the gateway would give exactly 1 s, without rejections. It was not built, because under an open loop it only adds its length to every admitted write.

## Users

A limit for each user, driven by that user's latency, would shed a bulk load with one access key. So a user's share only sets a priority, and matters only when a limit is reached.
With one user at twice the capacity over 100,000 prefixes, 100 other users with a quarter of the capacity had no rejection, for reads and for writes.

**What it does not do.** It does not shorten the quiet users' wait in the cluster's queues, which is up to the target. That needs fair queues on the storage nodes.
An event loop that is itself saturated still sheds nothing.
