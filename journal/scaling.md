# Scaling out

The figures are in [docs/scaling.md](../docs/scaling.md). Throughput is from d160b9a, and was not measured again. The figures for 10 and 100 million objects are from 94f9b0c with
BoringSSL, the faults of the large cluster from fbd7b41, those of the small one from a66e3fc, and the repair table from 13ee313.
No run used 1,000 machines.

## Goals

| Goal | Result |
|---|---|
| 80% of linear over 16 times the cores | Missed: 77% with bucket affinity (91% at 8 times), and 31% without |
| 1,000,000 requests/s | Missed: 965,000, twice |
| 1,000 processes form in 2 minutes and serve 400,000/s | Met with affinity: 65 s and 657,000/s. Without it, 235,000/s. On 228 cores, 86 s to form and 141 s to be healthy. |
| Coordinator under one core | Met: 0.22 |
| Idle node under 2% of a core per group | Narrowly missed: median 2.2% and mean 2.5%, from 5.9%. Met with 12 gateways: 1.4%. |
| No violation under faults at that size | Met |
| Outage never over 5 s | Met for witnesses, coordinators, storage machines and the loss of a zone. Missed for one client of 31 when the zone reconnected (5.07 s), and during F1 (6.4 s beside it, 17 s in it). |
| The same outage as on a small cluster | Not shown. Between faults the large cluster's worst requests took about 2 s, and the small one's 0.1 s. |
| Repair gets faster with size | From 4 to 12 nodes, 27 s to 18 s (medians); no further at 24 (19 s). The busiest destination sets the time, and the planner gives one up to four volumes while others get none. |
| Not run | 1,000 machines; killing and restarting a zone at that size again; 20 million keys on one shard; reading back the small objects of the large runs |

## Fixed before the large run

Both came from reading the coordinator while planning the run, so neither has a figure of its own.

- **A random bucket ID is a random group.** With as many buckets as groups, about a third of the groups would be idle and some would hold three.
  The coordinator now draws the ID from the range of the group with the fewest buckets.
- **The cluster formed 500 ms after the last arrival,** and only the groups of that moment get key ranges. On 100 machines that would be a
  matter of luck. A longer delay slows every local start and is still a guess, so `expected-storage-nodes` states the number.

## Choosing the unit

| Unit | Server cores | Requests/s |
|---|---|---|
| 3 storage nodes and 4 gateways of 4 cores, 3 generators | 30 | 56,000 to 65,000 |
| 3 storage nodes and 3 gateways of 8 cores, 3 generators | 52 | 76,000 to 81,000 |

I expected the second to reach 100,000. Its machines were half idle, and 2,048 connections gave no more than 1,024, so I take the tunnel
to be the limit; I did not measure it by itself. On a gateway, the tunnel used as much CPU as the JVM. The large machines were chosen
only because fewer of them are needed.

## Fan-out

With the small unit, four units reached 76% to 85% of linear through any gateway and 92% with affinity, so I expected about 70% at
sixteen. It was 31%. CPU per request rose from 210 to 550 µs, and at the witnesses from 3 to 22 µs, which suggests that a batch had
shrunk to about one read. Design section 9 assumes 200 gateways that are bound by bytes, and says nothing about this.

The closed loop makes it worse. The generator picks gateways at random, so its connections collect at the slowest one. With 1,536 connections per
generator, throughput fell from about 400,000/s to 275,000/s as two gateways approached 20,000 sockets, and `accept` failed with `EMFILE`: the gateway's connection limit
follows its heap and ignores the limit on open files. A balancer with `leastconn` would avoid both; none was used.

Options that were not built: one validation message for each witness instead of each group; longer batch intervals as the peers grow;
gateways that forward to an owner. Affinity in the balancer needs no code and also restores the hit rate, so the manual recommends it.

## Faults, first round

At 403,000 requests/s on the 115 large machines (d160b9a; 117 million requests, none failed), the longest request took 0.8 s for one witness killed, 2.6 s for all, 1.4 s for one paused, and 1.6 and 0.8 s for two
storage machines. Killing all coordinators had no visible effect. Two faults were far over 5 s:

- **All witnesses return: 15 s.** The planner gave nearly all shards to the first one that registered. In the second round the nine had 5 to 12 each.
- **A zone killed and restarted: 29 s.** I blamed overload, which was only a part of it. See [zone-loss.md](zone-loss.md).

## Balancing that never settled

About 5 of 3,072 volumes were always moving. A gateway writes to 16 volumes for a minute, so nodes that hold tens of MiB differ by far more than 15% by chance.
A larger weight for every volume, or a minimum difference alone, would also have kept a small data set from spreading to new nodes. So a move now needs either a
difference of 1% of the capacity, or must also even out the volume counts, which writes do not change. `movesNoVolumeForTheNoiseOfWrites` fails without the rule. In the large run no volume moved
from its start until the machines were destroyed. During F1 up to 9 did: 1% of those 8 GiB disks is only 80 MiB.

## Idle cost

I suspected the Raft and witness heartbeats. A local node with 6 groups and 2 gateways uses 0.95% of a core per group, plus 0.65% for the JIT in its first minutes, and its profile is flat: no thread
has over 17%. So most of the 5.9% had to be the 768 polls/s of 192 gateways. A gateway now polls 6 nodes per 250 ms, or a quarter of them if that is more. Clusters of up to 6 metadata nodes
are unchanged, a slow call still triggers an immediate poll, and no timer that detects failures was touched. The result, 2.2%, is from a warmer JVM than the 5.9%, and from other machines, so the
poll change does not deserve all of the credit. Polling each node less than once a second would close the gap, but would use up the margin of the 3 s pause detector. [Polling in zone order](idle-cpu.md) later kept most of that margin.

## Accepting connections

`NettyRpcServer` accepted one connection per pass of a busy loop, as the S3 server once did ([chaos.md](chaos.md)). `rpc` cannot use that module's allocator, so it got a thread for accepting. A test then showed a race
that the slow accept had hidden: a server that resumes can authenticate a replacement connection before it answers on the old one, and the client dropped its calls. It then waited 100 ms before it switched. The gain was not measured by itself, and
unlimited accepting [had a cost](reconnection-storms.md).

## The second large run

The plan was 120 machines with 378 cores. The run had 264 cores with its generators, and 285 s of load. What that cost:

- Gateway machines had 2 cores for 8 JVMs. An unbatched request costs about 3 ms of CPU over all machines, tunnel included, so 16,000/s kept them half busy, and the two slowest were saturated. Slow blob nodes were avoided
  over 1,000 times a minute, and in the first minute overloaded gateways wrongly avoided a zone 116 times, each of which can mean writes with two copies.
- The first fault came 35 s after the load began, before its backlog had drained, so the row for one witness overstates that fault.
- Five of twelve preloads missed their time limit. Their keys were stored but not read.
- Killing and restarting the zone was dropped. On the small cluster the kill cost 0.5 s, the return of storage 1.0 s, and that of its cold gateways 4.4 s (6.9 s in an earlier rehearsal, at 3,500/s with all roles restarting at once).

The two 8-core generator machines then ran `chaos` and the simulation. The first `chaos` run ended after 8 minutes and 34 faults, without a violation, because a restarted gateway could not bind its port. Those machines
take ephemeral ports from 16,384 to 32,767, where `PortAllocator` assumes 32,768 and up, and the generator had read its own requests as responses, so it had connected to itself. The run then lasted only 21 minutes, with Linux's default range.
Seeds 7 and 8 both passed P1 to P5 at 13ee313 (166 faults, 5,765 range moves, 7.6 million requests), and so did 100,000 simulation seeds.

With all coordinators down, the median machine went from 49% to 67% busy. When a third of the nodes reconnected, the leader lost its majority, and 20 s later still missed a status request.
[reconnection-storms.md](reconnection-storms.md) has the causes and the fixes, which have not run on separate machines.

## Open defects

- **Repeated disconnection after a gap.** A gateway that returns from a partition sees each group's clock jump separately, and closed all client connections about 17 times in 2 s. That is the likely cause of the 5.07 s.
  It now closes them once (8ad0e07), which has not run at that size.
- **Cold gateways** take a full share of traffic at once. They need a warm-up before they listen, or slow start in the balancer.
- **One wiped disk of 12 cost 8.4 s** in those runs, against at most 1.1 s for the others. A few percent of the requests, and a range move, stalled while the node rejoined. The cause is unknown.

## Builds of the published figures

The runs on separate machines used builds that lack some of today's mechanisms, and were not repeated:

| Figures | Their build lacks |
|---|---|
| Faults at 1,000 processes, and idle CPU | The limits on [control traffic](../docs/scaling.md#control-traffic); closing client connections only once after a partition; shedding a write flood that is spread over many gateways; telling a gateway's own overload from a failed zone. Its gateways polled each metadata node once a second. |
| Throughput, CPU at 657,000/s, and 10 and 100 million objects | The same, and also standby witness tables and the avoidance of a failed zone. Its gateways polled each metadata node four times a second. |
