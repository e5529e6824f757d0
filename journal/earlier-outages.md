# Outages of earlier builds

These runs preceded the final build of 0.3.0. [Guarantees](../docs/guarantees.md#outages) has the targets, and [Performance](../docs/performance.md) the current figures.

## Outage

The outage is the longest time that any request takes, from its intended start and with retries, until the failed nodes have returned and latency is normal. The load is the main mix at
63,000 requests/s, with three replicas and fsync, on one virtual machine of 32 cores that also runs the generator. Each fault hits the
nodes of the busiest group for 2 s. The table has the worst of five injections in milliseconds, and misses are bold.

**The host withheld up to 13.6 cores during this series,** so even the row without a fault exceeds the read target. The last column has only the injections in which it withheld fewer than 5.

A read *during a write* overlaps a write of its key or listed prefix, and may wait as long as that write. Its share counts those over 100 ms, relative to all reads of 2 s.
A read *after a write* starts up to 250 ms after one. It waits for the election if the leader failed before the followers heard of the commit. *Reads* are all the others.

| Fault | Target for reads; writes | Reads | Reads after a write | Reads during a write (share) | Writes | Under 5 stolen cores: reads; writes (injections) |
|---|--:|--:|--:|--:|--:|--:|
| None |  | 253 | 257 | 269 (2.1%) | 314 | 33; 90 (2) |
| One witness killed | 100; 100 | **111** | **111** | 112 (0.0%) | **219** | 51; **125** (1) |
| One witness paused | 100; 300 | 95 | 96 | 101 (0.0%) | **303** | 74; **303** (3) |
| One witness cut off | 100; 300 | 53 | 51 | 52 (0.0%) | 233 | 53; 230 (4) |
| One witness cut off one way | 100; 300 | **431** | **422** | 432 (24.0%) | **735** | 54; 208 (2) |
| All witnesses paused | 100; 300 | **490** | **429** | 480 (40.2%) | **1,106** | 63; 291 (4) |
| A witness loses 5% of its packets | 100; 400 | **309** | **283** | 298 (10.7%) | **515** | **145**; 127 (3) |
| The leader killed | 100; 250 | **576** | **719** | 638 (50.2%) | **867** | **153**; **420** (2) |
| The leader paused | 100; 400 | **353** | **558** | 548 (7.8%) | **754** | **146**; 369 (3) |
| The leader cut off | 100; 400 | **349** | **303** | 713 (13.1%) | **983** | **219**; **491** (3) |
| The leader loses 5% of its packets | 100; 400 | **179** | **188** | 201 (0.3%) | **501** | 73; **501** (2) |
| The leader's fsync takes 450 ms | 100; 400 | **413** | **395** | 393 (14.2%) | **651** | 54; 371 (2) |
| A follower's fsync takes 450 ms | 100; 400 | **450** | **434** | 427 (17.6%) | **913** | 30; 297 (1) |
| The leader, the witness and a coordinator cut off | 1,000; 1,000 | 412 | 412 | 434 (6.9%) | 523 | 388; 509 (3) |
| A gateway paused: all requests of the other's clients, four injections | 100; 100 | **129** | | | **235** | |
| A gateway killed, likewise | 100; 100 | **135** | | | **212** | |

None of the 30 million requests of the witness and storage faults failed or got a wrong response, and no request of a surviving gateway's clients did.
[The journal](failure-detector.md) has every injection and the known causes. The figures for packet loss need Linux 6.15 or later.

These figures need a disk that keeps up: the slowest fsync in this series took 56 ms. The three replicas share one virtual disk, whose [slow periods](disk-stalls.md) delay all of them at once, with or without a fault.
With 10 ms added to every write and 20 ms to every fsync for 4 s, the longest request took 253, 263 and 1,392 ms in three runs; with three times as much, 2.1 to 2.2 s.

```sh
ROUND_COUNT=1 bin/measure-outages   # run five times
bin/measure-gateway-outages
```

On a new virtual machine, first write to all of its memory once: the host's page faults otherwise [take several cores](disk-stalls.md).

Only separate machines can lose power. Twelve virtual servers with 2 or 4 cores, in three zones with a 2 ms round trip, served 15,000 requests/s through the faults below. Each figure is the longest request
in ms over five injections. The targets include 10 round trips, and misses are bold.

| Fault | Target for reads; writes | Reads | Writes |
|---|--:|--:|--:|
| A witness cut off | 120; 320 | **247** | 294 |
| A witness cut off one way | 120; 320 | **294** | 320 |
| All witnesses cut off | 120; 320 | **231** | **480** |
| A storage machine cut off | 120; 420 | **243** | 369 |
| A storage machine cut off one way | 120; 420 | **300** | **506** |
| Power loss of a storage machine | 120; 420 | **202** | **462** |
| A disk limited to 20 operations/s | 120; 420 | **173** | **430** |
| A storage machine loses 5% of its packets | 120; 420 | **137** | 233 |
| A witness loses 5% of its packets | 120; 420 | **195** | 270 |
| A zone cut off and reconnected, for clients outside it (10 injections) | 1,020; 1,020 | 346 | 593 |
| No fault\* | | 773 | 882 |
| A witness killed\* | 120; 120 | **695** | **664** |
| A witness paused\* | 120; 320 | **1,981** | **1,884** |
| All witnesses paused\* | 120; 320 | **934** | **1,006** |
| A storage node killed\* | 120; 270 | **1,008** | **1,220** |
| A storage node paused\* | 120; 420 | **548** | **727** |
| A gateway paused, for the others' clients\* | 120; 120 | **702** | **682** |
| Credentials rotated\* | 120; 270 | **686** | **723** |
| A gateway killed, including its own clients, whose timeout is 5 s | | 5,065 | 5,105 |
| Rolling restart (13 restarts of one machine) | 120; 270 | **916** | **1,280** |
| Power loss of everything | 5,020; 5,020 | **13,179** | **17,665** |

\* The hypervisor withheld up to 72% of one gateway's CPU time, so these rows are only upper bounds on the faults' cost.

No request of 16 million failed, and every final verification passed. There was one wrong answer: when a zone was reconnected, an [abandoned DELETE](#abandoned-writes) undid a later PUT. That was at f7d28496.
Commit 76b6e17b rejects writes that arrive after their client has closed; five more reconnections with it had none. [The journal](real-machine-faults.md#three-zones) has the method, the commits and each injection.

A smaller run cut the power of one and of all storage machines [while they wrote to reused segment files](real-machine-faults.md#power-loss-with-reused-segment-files), and lost nothing.

**Ten minutes at peak,** 172 million requests at 286,000/s, also with fixed failure timeouts, caused no election, no witness change and no write with two copies.
A 30-minute `chaos` run at 6,000 requests/s on 12 shared cores, with 131 random faults and 4,818 range moves, passed P1 to P5. In it, a wiped
disk cost up to 2.7 s.
**With 300 processes on one machine,** a single node's failure cost up to 0.3 s, the loss and restart of all witnesses 4.5 to 5.3 s, and a zone's partition and reconnection, which saturated the CPUs, 15 to 24 s. Those are of 0f6c4f77 and 6b383552; this release has only one of the two changes between them ([method](outages-at-scale.md)).
[Only earlier builds](large-clusters.md) ran with 1,000 processes.

**A starved cluster** [extends its timeouts](../docs/design/failover.md#failure-detection). In one run of about a minute each, the default cluster had no election or witness change on 2 saturated cores.
With every process stopped for a fifth of the time, or with 21 processes on 3 cores, one leader was replaced and returned 10 s later, and no witness was ([method](failure-detector.md#starvation)).
A leader's or witness's failure cost up to 1.9 s on 2 or 3 cores, and [6.1 s with all storage nodes on one saturated core](outages-at-scale.md#cpu-starvation).
Writes do not slow down for a replica that is catching up. On that core, under a closed loop, a restarted node [was behind, and so not ready](outages-at-scale.md#the-node-that-was-not-ready), for 69 to over 120 s.

## Abandoned writes

A client gives up on a write during a fault, mostly after 0.5 or 1 s, and then overwrites or deletes the key. The sequences cover PUT, DELETE, copy, batch delete and multipart completion,
from clients with and without retries and invocation IDs ([method and command](late-writes.md#on-real-processes)).

| Later writes undone, of interrupted sequences | Direct | Behind the [documented HAProxy](../docs/operations.md#load-balancer) | Behind one that hides disconnects |
|---|--:|--:|--:|
| The leader paused | 0 of 105 | 0 of 121 | 0 of 186 |
| A gateway paused | 0 of 123 | 0 of 107 | 0 of 107 |

With timeouts of 50 and 100 ms, which the [assumptions](../docs/guarantees.md#assumptions) exclude, 30 of 179 were undone behind that last proxy ([details](write-order.md#measurements)).

## A cold witness

Uniform reads of 100-byte objects in one group, warm gateways, 50,000 requests/s. Extra storage reads are those of the worst second, as a share of the client reads; the target is 5%. Each figure is one event with 20 million keys, on 6b383552 and 32 cores, with the data on tmpfs.
The *aged* series follows 4.5 million writes to another bucket, and has skewed reads.

| Event | Extra reads | Outage, ms | Aged: extra reads | Outage, ms |
|---|--:|--:|--:|--:|
| None | 0.3% | 36 | 0.4% | 48 |
| One witness killed | 3.3% | 130 | 1.4% | 69 |
| It returns | 0.3% | 35 | 0.1% | 46 |
| All witnesses killed | 3.9% | 102 | 2.5% | 78 |
| They return | 4.4% | 83 | **16.6%** | 119 |

```sh
bin/measure-cold-witness --objects 20000000 --rounds 1 --aging-writes 4500000 -- --node-flag=gateway:--cache-size=32GiB
```

A new table covers at least the change log's 4 million hashes. An entry that was filled before those is refilled once, so **older caches miss the target**
([why, and other runs](witness-table-outlives-witness.md)).
A witness that only sets its floor caused 86% with 20 million keys, for the rest of the run ([details](cold-witness.md)). A range move invalidates the moved range in every gateway.
Restarting all gateways at once [does not overload storage](cold-witness.md#cold-gateways-repeated): their cold JVMs are the limit, for several seconds.

## What restarts cost

`bin/create-aot-caches` runs a temporary cluster on loopback and stores 230 MB of ahead-of-time caches beside the jars. Nodes use them automatically, and start up to twice as fast.
Run it again after you update the JDK or change the jars' modification times; until then, a node logs a warning and starts without its cache.

These are the longest requests with those caches at 27,000 requests/s of the main mix, with the cluster and the client on 14 cores of a shared machine (commit f7d28496).
Periods without an event reached 54 ms for reads and 70 ms for writes. No request failed.

| Event | Count | Target for reads; writes | Read, ms | Write, ms |
|---|--:|--:|--:|--:|
| Credentials rotated | 5 | 100; 250 | 89 | 97 |
| A coordinator restarted | 6 | 100; 250 | **120** | 130 |
| A witness restarted | 4 | 100; 250 | **224** | **287** |
| A storage node restarted | 6 | 100; 250 | **166** | **273** |
| A gateway restarted, without a balancer's slow start | 4 | 100; 250 | **106** | 110 |
| All processes killed and started at once | 5 | 5,000; 5,000 | **7,175** | **7,002** |

All misses of the rolling restart come from one of its two runs. The other stayed within 99 ms for reads and 149 ms for writes.

```sh
bin/measure-restarts rolling --rounds 1 --rate 27000 --memory=32GiB   # likewise rotation and crash
```

[The journal](restarts.md) has each run and the causes.
