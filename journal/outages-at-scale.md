# Outages over 5 s with 300 processes, under CPU starvation and under overload

**Found by** a model that repeated the outages of [large-clusters.md](large-clusters.md), [zone-loss.md](zone-loss.md) and [admission.md](admission.md), whose fixes had not been rerun.
Unless noted, the build is 6b383552, on one machine of 32 cores, and each fault ran once. **No run had a violation or a failed request, and no node of a build after f76dcc0 was seen to exit.** Two causes were [traced and fixed](#connection-attempts-to-unreachable-peers) later. Outages over 5 s remain.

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
| Every storage node reports its disk generation to three witnesses, so it suspected them and sent them heartbeats. No request of a blob node depends on that. | None. Letting those reports bypass the detector (0f6c4f77) was reverted: a model that tested it found that `status` then named no observer that a waiting disk could not reach, and advised `accept-disk`. The figures after the fixes are from a build with it. | None |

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
connections, repair and retries, nor that separate machines avoid it, so there is no test. Confining each zone to its own cores was not run.

## CPU starvation

`chaos`, with the nodes confined by `taskset` after 20 s of warm-up. The three clusters ran at once on separate cores, beside a preload on other cores.

| Longest request, ms | No fault | Leader killed; paused; cut off | Witness killed; paused; all killed |
|---|--:|--:|--:|
| 21 processes on 3 cores, 300 requests/s | 539 | 1,630; 829; 411 | 1,120; 1,409; 1,356 |
| 10 processes on 2 cores, closed loop of 512 connections | 617 | 1,832; 1,090; not run | 626; 851; 669 |
| 3 storage nodes on 1 core, closed loop of 4,000 connections | | **6,067**; not run | not run |

The first two passed P1 to P5. In the third, the election cost at most 3,785 ms. The longest write came over 30 s later, while the restarted node shared the saturated core. That node was not ready after 120 s, which ended the run as incomplete.
With 1,000 requests/s and no warm-up before the confinement, the first cluster (dfb80b8e) was 14 s behind without a fault.

## Faults while a prefix is shed

```sh
bin/chaos-isolated --rate 50000 --threads 6 --connections 2048 --objects 200000 --max-live-size 2GiB --warm-up 15s --no-history \
  --fault-duration 3s --interval 2s --scenario viral --write-rate 60000 --scenario-connections 4096 \
  --faults none,kill-witness,pause-witness,kill-all-witnesses,kill-leader,pause-leader,cut-off-zone,slow-leader-disk
```

The main mix got 49,989 requests/s, and its longest request took 839 ms. The prefix took 39,315 writes/s and answered 555,408 attempts with 503. Its backlog in the generator was 4.4 s before the first fault and grew to 35 s,
so `chaos` reported P4 as failed. P1, P2, P3 and P5 passed.
