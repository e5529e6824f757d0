# Outages over 5 s with 300 processes, under CPU starvation and under overload

**Found by** a model that repeated the outages of [large-clusters.md](large-clusters.md), [zone-loss.md](zone-loss.md) and [admission.md](admission.md), whose fixes had not been rerun.
Unless noted, the build is 6b383552, on one machine of 32 cores, and each fault ran once. **No run had a violation or a failed request, and no node of a build after f76dcc0 was seen to exit.** Two causes were [traced and fixed](#connection-attempts-to-unreachable-peers) later. Outages over 5 s remain; [their known causes](#open-causes) have tests that are expected to fail.

## 300 processes

`cluster start --groups 6` started 3 coordinators, 3 storage nodes, a witness and a gateway. Copies of their command lines added 21 metadata nodes, 219 blob nodes, 47 gateways and 5 witnesses in three zones,
with only the C1 compiler in storage nodes and gateways. Four `bench` processes sent 2,400 requests/s in all to the gateways of two zones, with `--attempt-timeout 2s`. The rules of `bin/chaos-isolated` cut off each process
of the third zone, which, unlike the earlier namespaces, also separates them from each other. The servers used 18 cores without a fault. A single node's fault hit the one that used the most CPU time.

| Longest request, ms | Best client | Worst client |
|---|--:|--:|
| No fault | 23 | 34 |
| A witness killed; paused | 51; 71 | 201; 196 |
| All witnesses killed, and restarted after 5 s | 2,596 | **5,338** |
| A metadata node killed; paused; wiped | 77; 32; 40 | 279; 208; 108 |
| A zone cut off for 15 s | 3,719 | **15,389** |
| It is reconnected, including the backlog | **5,632** | **20,705** |
| 5,000 writes/s offered to a prefix of another bucket, of which 45% were sent | 545 | 1,643 |
| A zone killed | 1,598 | 1,793 |

All keys of the four clients were verified.

**The partition repeats, and is not a regression.** One more run of each build, with only that fault:

| Build | Cut off, worst client | Reconnected | Cores of blob nodes: before; during the cut | Of gateways | Idle cores during the cut |
|---|--:|--:|--:|--:|--:|
| f76dcc0 | 16,639 ms | 31,264 ms | 5.3; 13 to 15 | 5.3; 10 to 12 | 1.2 |
| c88f1030 | 15,414 ms | 24,286 ms | 6.3; 12 to 16 | 5.3; 9 to 10 | 1.2 |

So the cut saturates the machine. In the run of f76dcc0, a witness exited after the reconnection, and its log was not kept.
That witness had the heap that `cluster start` chose for 6 groups.

**Runs without an outage figure** (dfb80b8e). At 8,000 requests/s this cluster served 5,400/s, and was 12 s behind before any fault. `chaos --rate 8000 -- --storage 240 --gateways 48 --witnesses 9 --groups 1` served
about 2,300/s and never injected a fault; processes of the previous run may still have been running. In both, gateways [closed their connections](clock-gaps.md) after clock gaps, 70 and 4,581 times. 1,000 processes do not fit in 128 GiB.

## Connection attempts to unreachable peers

**Cause.** Each heartbeat to an unreachable peer can cost a connection attempt. The cut raised the kernel's count from about 300 to 8,400 attempts/s, and the kill of all witnesses to 4,800.
The work is on both sides of the cut, and in `perf` samples the failure detector's thread had about 40% of a blob node's time. It is a few percent of a core for each process, but each had only a tenth of a core.

| Needless work | Fix | Test, which fails without it |
|---|---|---|
| A process with many suspected peers sent 40 heartbeats/s for the whole outage. | `HeartbeatLimiter`: 5/s with 5 to 25 suspected peers, rising to 40/s with 200. Each peer that returns allows 10 more at once. | `HeartbeatDetectorTest` |
| Every storage node reports its disk generation to three witnesses, so it suspected them and sent them heartbeats. No request of a blob node depends on that. | None. Letting those reports bypass the detector (0f6c4f77) was reverted: a model that tested it found that `status` then named no observer that a waiting disk could not reach, and advised `accept-disk`. The figures after the fixes are from a build with it. | [Expected failure](#open-causes) |

**Cost.** During a zone's outage, the return of one of its nodes can take 10 s to notice instead of 2 s (80 suspected peers), unless a call reaches it first. A whole zone, or the peer that failed last, is noticed within about a second.

**What failed.** With the limit on any number of peers, three nodes that returned together were noticed apart, and `ZoneLossTest` had 64 writes with two copies. So up to four peers have no limit.
The limit alone left 4,300 attempts/s and doubled CPU time of the blob nodes after the kill of all witnesses; with both fixes these were 1,500/s and unchanged.

With both fixes, one cluster for each load had each fault twice. The figures are the worst client's longest request, in ms. No run had a violation or a failed request. The earlier build's figures above are from other runs.

| Requests/s | No fault | All witnesses killed | They restart | Zone cut off | Reconnected |
|---|--:|--:|--:|--:|--:|
| 2,400 | 1,392 | 1,821; 1,240 | 4,460; 2,453 | **10,500**; 1,439 | **11,864**; **14,762** |
| 600 | 25 | not run | not run | 2,927; 947 | **6,599**; **5,163** |

**What remains.** A cut now causes about 3,400 attempts/s. The first cut at 2,400 requests/s still left only 2 to 3 cores idle, and the second 6 to 9.
A reconnection saturates the machine at either load: at 600 requests/s it opened about 12,000 connections in 5 s, idle cores fell from 11 or more to under 1, and blob nodes and gateways used 22 cores instead of 7.
About 2,000 new suspicions followed, and the blob nodes lost the coordinator for a few seconds. The delay grows with the load, as a backlog would. It is not shown how that CPU time divides between
connections, repair and retries, nor that separate machines avoid it. Confining each zone to its own cores was not run.

## Open causes

The tests count calls or run in virtual time. They show the work of one process, not its share of the outages above.

| Event | Cause | Count in the test | Expected failure |
|---|---|---|---|
| A zone is cut off | After one failed blob write, each gateway probes every blob node of that zone at once (`WriteTargets.probeZone`), and suspects each on its own. | 256 of 256 nodes called in 5 s; 32 in a zone of 32 | `ZoneLossTest.callsNoMoreNodesWhenALargerZoneIsCutOff` |
| It is reconnected | Only a response ends a suspicion. So each gateway opens a connection to every suspected node, 40 a second, although an event loop writes to only 16 volumes. | 200 of 256 nodes in 5 s; 32 of 32 | `ZoneLossTest.callsNoMoreNodesWhenALargerZoneIsReconnected` |
| All witnesses are lost | Each storage node suspects its three observers. Up to four suspected peers have no limit, so each gets four heartbeats beside each report. | 120 heartbeats for 30 reports | `HeartbeatDetectorTest.sendsLostObserversNoMoreHeartbeatsThanReports` |
| A prefix is [shed](#the-slow-write) | Admission does not know how long a write has been retried. | The longest write takes 13.7 s, where first-in, first-out order takes 1 s | `AdmissionTest.finishesEachWriteOfAShedClosedLoopWithinFiveSeconds` |

The first two grow with the product of gateways and storage nodes. By calculation, they are 6,400 of the 12,000 connections of a reconnection: 32 gateways to 80 nodes, and the 16 that were cut off to 240.
The third is up to 2,900 attempts/s for 240 storage nodes, which matches the measured fall from 4,300 to 1,500.

No further fix was tried, because no cluster of that size could be run to check one. One state for a whole zone would bound the first two, as [the earlier sampling](zone-loss.md) did, but it would have to keep the third copies on a zone's survivors.
A fix of the third must keep the observers in the list that `status` reads (`listsLostObserversAsSuspected`).

## CPU starvation

`chaos`, with the nodes confined by `taskset` after 20 s of warm-up. The three clusters ran at once on separate cores, beside a preload on other cores.

| Longest request, ms | No fault | Leader killed; paused; cut off | Witness killed; paused; all killed |
|---|--:|--:|--:|
| 21 processes on 3 cores, 300 requests/s | 539 | 1,630; 829; 411 | 1,120; 1,409; 1,356 |
| 10 processes on 2 cores, closed loop of 512 connections | 617 | 1,832; 1,090; not run | 626; 851; 669 |
| 3 storage nodes on 1 core, closed loop of 4,000 connections | | **6,067**; not run | not run |

The first two passed P1 to P5. In the third, the election cost at most 3,785 ms. The longest write came over 30 s later, while the restarted node shared the saturated core. That node was not ready after 120 s, which ended the run as incomplete.
With 1,000 requests/s and no warm-up before the confinement, the first cluster (dfb80b8e) was 14 s behind without a fault.

### The node that was not ready

**It was really behind, for lack of CPU time.** A model repeated the third case on 4699ad66, beside other work (load average 70 to 200 on 32 cores). Two builds only added log lines.

```sh
bin/chaos-isolated --no-history --warm-up 30s --rate 0 --connections 4000 --threads 2 --objects 10000 --max-live-size 100MiB \
  --faults kill-leader -- --cores 8 --memory 8GiB    # after 20 s of warm-up: taskset -a -pc CORE for each storage node
```

The node was ready after 102 s, after 69 s, and not within 120 s. In the last run:

- Its process took over 20 s to start, with a third of the core. The group committed further entries meanwhile.
- Its apply threads then got 1.1 to 1.3 s of every 20 s, no more than the C2 compiler's, and waited for the core during 18 s. Those of the two warm nodes needed 0.5 to 0.7 s for the current writes alone.
- A ReadIndex was reached after up to 46 s at first, and then after 31, 18 and 8 s, just before the run ended.

With about 60% of the core, the node was ready within 50 s and 31 CPU-seconds in both of two runs. A restart after the end of the load took 9 to 11 CPU-seconds.

**Not changed.** JRaft ends a ReadIndex after 2 s, and `GroupReplica` then asks for a newer one. So a replica is ready only once it is within 2 s of its leader. Accepting the late result of the first would have saved 11 of the 69 s,
and reported a replica as ready that was still about 20 s behind. A rolling restart would then stop the next node. Slowing the group's writes for that replica would turn one slow node into an outage, which `ApplyBacklogTest` forbids.

### The slow write

It needs no fault. In the first of those runs, a write took 6.6 s before the kill, and 6.8 s two minutes after it. No attempt reached its timeout of 3 s, and 50,409 got a 503.
So those writes were shed repeatedly, and waited in the client's backoff while later ones were admitted.

**Not traced.** In one of the two runs in which the starting node took 60% of the core, throughput fell below a third for over 30 s, attempts got `503 ServiceUnavailable`, and a request took 34 s. The load average was 170, the gateways shared
their cores with that work, and the logs were not kept. In the other, the longest request after the kill took 5.1 s.

## Faults while a prefix is shed

```sh
bin/chaos-isolated --rate 50000 --threads 6 --connections 2048 --objects 200000 --max-live-size 2GiB --warm-up 15s --no-history \
  --fault-duration 3s --interval 2s --scenario viral --write-rate 60000 --scenario-connections 4096 \
  --faults none,kill-witness,pause-witness,kill-all-witnesses,kill-leader,pause-leader,cut-off-zone,slow-leader-disk
```

The main mix got 49,989 requests/s, and its longest request took 839 ms. The prefix took 39,315 writes/s and answered 555,408 attempts with 503. Its backlog in the generator was 4.4 s before the first fault and grew to 35 s,
so `chaos` reported P4 as failed. P1, P2, P3 and P5 passed.
