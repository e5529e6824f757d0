# One admission rule

**Problem.** The [earlier limits](admission.md) rejected requests of an idle cluster. One of them measured a write from its first byte, so slow uploaders under one prefix got `SlowDown`.
It also capped a prefix at 1,024 writes per event loop with a target of 50 ms, which a cluster that is not saturated can exceed at 60,000 writes/s. A shed write had no priority, and users were not told apart.

**Rule.** A request is shed if one of its scopes has too many requests that wait for the cluster, for its priority. [The architecture](../docs/design/load.md#admission) has the numbers.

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

## A saturated event loop

Shedding does not help when the gateway is the limit. A user with 256 listings in progress is far below every limit, and still puts 256 responses in front of each other request.

| Option | Result |
|---|---|
| Start only a few requests of a user in each iteration of the loop | Not built. A listing is cheap to start and expensive to finish, so all would be in progress within a millisecond. |
| Cap a user while the others' latency is high | Not built. It needs the latency of an idle cluster, and a wrong guess throttles a heavy user for good. |
| **Cap the heaviest users at the smallest window that keeps the loop 90% busy** | Chosen. A loop with idle time, or with one user, delays nobody. |

`bench --scenario noisy-listings` and `noisy-hot-key` ran against one gateway with one event loop, pinned to one core, beside the main mix at 300 requests/s. The other nodes and the generator shared three cores of a busy machine.
The window was switched off and on in one running cluster, for three alternating runs of 6 s each. Without the noisy user, the quiet user's GET p99 was 3.6 to 9.5 ms, and once 30 ms.

| Noisy user, on 256 connections | Window | The quiet user's read p99, ms | The noisy user's requests/s |
|---|---|---|---|
| Listings of 1,000 keys | off | 250; 285; 186 | 1,322; 1,113; 1,459 |
| | on | 31; 21; 14 | 967; 1,089; 1,319 |
| GETs of one key | off | 34; 23; 20 | 25,899; 26,193; 39,647 |
| | on | 6.4; 9.3; 4.9 | 35,428; 36,407; 37,016 |

The goal is twice the p99 without the noisy user. The hot key meets it, and the listings miss it at about three to four times, because four pages in progress still take about 3 ms at each pass through the loop.
With two loops on that one core, the loops' utilization was too erratic for the window to settle, and the quiet p99 stayed at about 150 ms.

[Later changes](fair-sharing.md) address what remained: The window counts requests that wait for the cluster, so it covers neither the bytes of large downloads nor denied requests. When storage is the limit, a quiet user is not shed, but waits in its queues for up to the target.
A gateway that one user saturates alone still rejects nothing until its connection limit.
