# Suspecting a zone

**Problem.** On 96 machines, a zone's cut cost [1.8 to 6.8 s](time-with-cache-pools.md#a-zone-is-cut-off). Each process found each lost node by itself, with a timeout that grows to 2 s on a starved machine and is 1 s for a node that it has never called.
After any failed or slow blob write, a writer also [probed the whole zone](outages-at-scale.md#open-causes): 25,000 connections for 100 gateways and a zone of 250.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. The margins were added because [starved clusters held elections](failure-detector.md#starvation). |
| A sample with a deadline | [Failed twice](zone-loss.md). New connections of an overloaded gateway miss any deadline. |
| **Sentinels on open connections, timed by round trips to other zones** | Chosen. Whatever delays this process delays those round trips too. |

A leader that works responds to its followers, and any member's response ends the check. So the rule only shortens the wait for a node that is silent together with its zone.

| Nodes of a zone of 256 that one writer calls in 5 s (`ZoneLossTest`) | Before | After |
|---|--:|--:|
| The zone is cut off | 256 | At most twice as many as for a zone of 32 |
| It returns | 200 | The same |
| One node fails | 256, by the code | Under 32 |

In `ZoneMonitorTest`, a process whose timer is 6 ms late suspects a lost zone within 300 ms, and a single node not within 900 ms.

## The steps, with real processes

Nine storage nodes and three witnesses in three zones shared four cores with gateways, coordinators and the generator, on a tmpfs. Each zone's storage nodes and witness were cut off once for 8 s.
At 2,000 requests/s the cores were saturated. Each row is one run; times are seconds from the cut. No request failed, and there was no violation or election outside a cut.

| Requests/s | Build | Last process suspects a node | Last election | Last epoch | Longest request: no fault | Cut | Return | Range moves |
|--:|---|---|---|---|--:|---|---|--:|
| 600 | 1ff1a382 | 0.13 to 0.14 | 0.16 to 0.24 | 0.19 to 0.31 | 0.07 | 0.20 to 0.54 | 0.19 to 0.35 | 0 |
| | 60e7eaae | 0.12 to 0.15 | 0.18 to 0.26 | 0.20 to 0.60 | 0.07 | 0.29 to 0.64 | 0.18 to 0.55 | 0 |
| 2,000 | 1ff1a382 | 0.23 to 0.31 | 0.29 to 0.37 | 0.34 to 0.53 | 0.74 | 0.81 to 1.07 | 1.85 to 3.39 | 14 |
| | 60e7eaae | 0.19 to 0.27 | 0.29 to 0.35 | 0.46, 0.51, **2.10** | 2.16 | 0.93 to 2.20 | 2.03 to 3.53 | 2 |

**These runs show no gain in latency.** Timers were only 1 to 2 ms late, and zones had four members, so neither the margins nor the calls were large. The last run was behind before its first fault; its late epoch was not traced.
Without idle cores, the return costs most: the zone's catch-up comes out of the same cores.

They did show two needless costs, which are removed:

- Returning witnesses get their shards back one by one, and the planner answered that imbalance with range moves.
- Without a zone, each small blob went to a random cell, over new connections, and each batch visited the state of every node.

With the same processes at 600 requests/s, killing all witnesses cost 0.25 to 0.70 s, and their restart 0.24 to 0.86 s. The 5.3 s of [300 processes](outages-at-scale.md) was not measured again.

## On 96 machines

One run of 270539ff at 256,000 requests/s cut off 8 storage nodes, 2 witnesses and a coordinator. No request failed, and the verification had no violation. The load ended 5 s after the cut, so **the return was not measured.**

| Step | Seconds from the first suspicion |
|---|--:|
| Half; 90% of the processes outside suspect the zone | 0.19; 0.27 |
| The last election | 0.42 |
| The last first epoch after the cut | 0.69 |
| Five further replacements of working witnesses, each of 0.4 to 0.54 s | 1.2 to 3.2 |

The generators' longest requests took **0.9 to 3.1 s, with a median of 2.5;** the goal is 1 s, and in the 10 s before the cut they took 0.35 to 0.8 s.

The failover is therefore no longer the largest step. Afterwards, several surviving nodes were silent for 100 ms or more at a time, probably for lack of CPU time.
With one replica gone, one such suspicion makes a witness report that it has no majority. The leader then replaces it, which needs the same two replicas and stops the group's writes.

## Keeping a witness beside a slow replica

| Option | Verdict |
|---|---|
| Ask the leader's failure detector | Not built. The two detectors have different timeouts, so the witness often suspects first. |
| Ignore reports for a fixed time | Not built. It must outlast every stall, and a cut-off witness would stay as long. |
| **The leader polls the fence set during the reports** | Chosen. The witness is replaced 30 ms after a prompt poll, or 250 ms after a slow one. Reports that last 2 s replace it in any case. |

Writes continue meanwhile, because the witness has raised their markers. It validates nothing without confirmations, so P2 and P5 do not depend on the rule.
In the simulation, one follower is paused and the other stalls three times for 100 to 700 ms. No witness was replaced in 400 seeds; without the rule, the first seed replaces one.
A witness that is cut off from the followers alone is still replaced within 400 ms. A first version that waited 100 ms after any poll missed that limit in 3 of 10 seeds.

## What still grows with the cluster

By reading, for 1,000 machines: every storage node saves the whole map at each change, each witness gets the disk reports of about half of the storage nodes when there are six,
and a gateway connects to each blob node that it reads from. Sentinels add 12 connections to each process.
