# Losing a zone

**Problem.** Killing one of three zones of a 1,003-process cluster delayed requests by up to 29 s. The first account blamed overload: the survivors had 8% of headroom.

**How the cause was found.** The gateways' logs have 32,000 lines "Avoiding storage node" in the 7 s after the kill, about 170 for each gateway, and PUTs were
the slowest requests. `VolumeSelector` prefers a volume with three healthy nodes, and every node counted as healthy until a write to it had failed. With three zones every
volume has a node in the lost one, so a batch had to fail on each of its 256 nodes, 50 ms apart, before two copies were accepted. The coordinator's
hint only broke ties. Three more costs followed: each finding sorted 3,072 volumes again; 192 gateways probed those nodes five times a second, about 160,000 connection attempts/s;
and on their return each probe became a TLS handshake. A small cluster has one node per zone, which is why no local test saw it.
Elections (all groups had a new epoch within 2 s) and repair (none starts before `replace-after`) were not involved.

`ZoneLossTest` reproduces it in virtual time, with 768 mock nodes and one event loop. The figures are the longest write:

| Fault | One node at a time | With `ZoneHealth` |
|---|---|---|
| Zone refuses connections | 3,740 ms; 3,776 failed calls in 5 s | 10 ms; 102 failed calls |
| Zone drops packets | writes fail after 15 s (256 nodes at 400 ms each) | 1,034 ms |
| 90% of a zone drops packets | 8,542 ms | 1,036 ms |
| 24 nodes drop packets | 404 ms | 404 ms, and no write with two copies |

So a partition, which had not been run at that size, would have been far worse than the kill.

| Option | Verdict |
|---|---|
| Trust the coordinator's hint | Not built. It comes after 5 s, not at all without coordinators, and says nothing about the path from this gateway. |
| Accept two copies after a few failed attempts | Not built. Every batch would still pay those attempts, and the probes would still grow with the zone. |
| Probe every node after a failure | Not built. 49,000 connections at once, for a fault that is usually one node. |
| **Sample five nodes of the failed node's zone** | Chosen. Time and traffic do not depend on the zone's size. Nodes that answer stay usable, so a zone with survivors still takes third copies. |

The probe is an empty read, not the disk probe, so that busy disks cannot condemn a zone. An avoided node counts as slow and not as down, so if two zones are
avoided, writes still go to all three replicas.

**A mistake.** The first version ended the avoidance as soon as most of a sample answered, and waited 1 s for a probe. On separate machines, losing 19 of a zone's 27 nodes then cost 3.4 s:
one sample in six is mostly alive by luck, and writes meet dead nodes one at a time until the next. Recovery now needs a sample without a failure, and a probe waits 600 ms.
A lucky first sample still costs one more failed write. This case was repeated only in the unit test.

## Repair waited for the dead node

In the same rehearsal each round of volume copies took 11 to 12 s, whatever its size. A replica compares a volume with one peer at a time, the destroyed one
included, and a machine that is gone drops packets, so that call took its whole timeout of 10 s. A killed process refuses at once, which hid this.
`SyncSchedule` now skips peers that the map reports dead, unless they have just been heard from. Replacing 19 nodes with 68 volumes went from over 40 s to 10 s
(one run each; the load was 3,500 and 2,000 requests/s).

## An overloaded gateway blamed a healthy zone

In the large run, gateways on saturated machines avoided a zone 116 times in a minute. A probe often needs a TLS handshake, and 600 ms was a fixed limit. `ZoneLossTest` now has one lost machine, which keeps the sampling going, and makes every
call slow. Two-copy writes among 30,000:

| Latency of every call | Fixed timeout | With controls |
|---|--:|--:|
| 700 to 900 ms | 27,503 | 0 |
| 300 to 1,500 ms | 1,641 | 0 |
| 100 to 1,200 ms | 763 | 0 |

Each round also probes five nodes of other zones. It finds no failure until four of those have answered, and its timeout is four times their latency, or 600 ms. The timeout is counted in steps of 50 ms, so a stalled event loop uses up one step.

**What failed.** The first version kept the RPC's timeout, and doubled it for the next round whenever the controls were slow. With 700 ms per call it needed four rounds to find a zone that was really lost, and a write took 13.4 s of
its 15 s. One long RPC timeout with a separate deadline needs one round, and late answers still count. Measuring the loop's own lag instead was not built: it misses a slow network and slow handshakes.

**The same mistake for one node.** When no replica answered a write within 5 s, the first to time out was marked as down. With three nodes, all 1,000 writes of the test then had two copies. All of them are now marked as slow, which keeps three copies.

## Reconnection with 300 processes

The reconnection of a zone had cost 5.07 s at 1,000 processes. No machines were left to repeat that after [closing connections once](clock-gaps.md) and [bounding handshakes](reconnection-storms.md), so I put
300 processes into three network namespaces on one machine ([set-up](large-clusters.md#a-zone-of-100-processes)). Storage nodes and gateways used only the C1 compiler. A zone was cut off by taking its link out of the bridge.
The old build (ebc92fc) and the new one alternated. Each cell is the worst of four clients with no gateway in that zone, in ms, and in parentheses the worst of the other four.

| Load | Build | No fault | Cut off | Reconnected | Killed | Gateways closed their connections | Idle, % per group |
|---|---|---|---|---|---|--:|--:|
| 2,400/s | b85fa82 | 168 | 1,189 (4,167) | 1,505 (3,628) | 1,002 (1,173) | 49 times | 2.57 |
| | old | 110 | 1,072 (4,093) | 2,662 (4,438) | 1,121 (1,205) | 253 | 2.31 |
| | b85fa82 | 57 | 1,193 (4,095) | 1,352 (3,471) | 831 (934) | 32 | 2.28 |
| | old | 40 | 1,048 (4,075) | 1,870 (3,728) | 765 (878) | 280 | 1.96 |
| | b85fa82 | 66 | 1,094 (4,084) | 1,997 (3,457) | 1,091 (1,208) | 18 | 1.74 |
| | old | 262 | 1,079 (4,101) | 2,909 (4,889) | 1,103 (1,313) | 274 | 2.59 |
| 8,000/s | c292195 | 640 | 1,288 (4,120) | **5,148 (7,022)** | 982 (1,104) | 29 | 1.86 |
| | old | 476 | 1,191 (4,097) | **8,547 (9,822)** | 889 (988) | 272 | 2.09 |
| | c292195 | 644 | 1,454 (4,120) | 3,800 (3,893) | 940 (1,008) | 32 | 1.95 |

Three more runs at 8,000/s, two old and one new, were overloaded before any fault, while the host took 3 to 9 cores. Their backlogs reached 47 to 62 s and give no outage figure. No run of the twelve had a violation or a failed request.

The changes shorten a reconnection by about a third, and were not measured one by one. It remains the most expensive of the three events, and the only one that grows much with the load. I think that the cause is the CPU time of
about ten thousand TLS handshakes and of the catch-up, which here comes out of the same 32 cores as everything else, but I took no profile. Resuming TLS sessions, or reopening a zone's connections gradually, would be the next experiments.
The idle figures, taken for 8 s just after a load, vary more between runs than between builds.

## A second attempt at sampling

After a failed write, an event loop probed 32 nodes of the zone and its metadata nodes, and avoided the others while a quarter of those were suspected. The sample grew by one node every 2 s while all were suspected.
In `ZoneLossTest`, a cut then called 63 of 256 nodes, and the reconnection 67 instead of 200. **It was not kept:** an overloaded gateway stored 79 and 150 of 30,000 blobs with two copies, where it must store none,
and a write took 204 ms while the zone stayed lost, probably because a new member of the sample counted as healthy until it was suspected.
The next attempt should avoid a zone only if its whole sample is silent, and probe all of it otherwise. That needs a failure detector that reports a probe's success.
