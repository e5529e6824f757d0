# Faults on separate machines

`chaos` on one machine cannot cut the network, drop the page cache or slow a disk, and its loopback connections have no TLS.

**Set-up.** Three identical clusters took every fault at the same moment. Each had 3 storage nodes and 2 gateways (4 cores),
2 witnesses (2 cores), 3 coordinators (1 core) and a generator, all on their own virtual machines, with a 2 ms round trip through
a user-space tunnel. The load was the main mix on 200,000 objects in one bucket, open loop at 18,000 requests/s: 59% to 74% of the
measured peaks (24,400 to 30,700). Each fault went to every witness or storage node in turn, so it always hit the busy group's
witness or leader. Partitions drop packets silently. A power loss drops unsynced writes. The data set was carried from run to run
with `--state`, and every key was verified after each run.

**Result.** 93 million checked requests in four runs: no violation, no late write, and no request that exhausted its attempts (5 in
the first two runs, then 100). Several outage targets were missed.

## Outage

The longest request in ms, retries included, over all injections. The count is per cell.

| Fault | Target | Count | 4aff029 | 94f9b0c with BoringSSL | 3ea797c |
|---|---|---|---|---|---|
| One witness killed | 250 | 12 | 1,588 | 1,127 | **781** |
| All witnesses killed | 1,000 | 6 | 749 | 1,263 | **687** |
| All witnesses return | | 6 | 1,547 | 1,629 | **1,140** |
| Witness paused | 1,000 | 6 | 1,664 (30 s) | | **1,357** (6 s) |
| Both paused 30 s with frozen clocks | 1,000 | 3 | | **1,527** | |
| Witness cut off | 1,000 | 6 | 1,465 | 1,573 | **1,512** |
| Witness cut off one way, either direction | 1,000 | 12 | **1,672** | | |
| Witnesses cut from storage only | | 3 | **1,782** | | |
| Witnesses cut from gateways only | | 3 | 1,516, every 3 s | | **1,750**, once |
| Storage node cut off | 2,000 | 9 | 980 | | **1,557** |
| Storage node cut off one way | 2,000 | 9 | **1,142** | | |
| Storage node cut from gateways only | | 9 | 9,746 | | **1,129** |
| Storage node paused 30 s | 2,000 | 9 | **999** | **937** (frozen clock) | |
| Power loss of one storage node | 2,000 | 9 | | **967** | |
| Storage node destroyed (9,000/s) | 2,000 | 3 | | **812** | |
| One disk limited to 20 operations/s for 15 s | 1,000 | 9 | | 794 at its start; **1,964** once at its end | |
| Power loss of all coordinators | 1,000 | 3 | | **168** | |
| Wall clocks jump by -1 h to +1 day, and back | | 3 | | **172** | |
| Power loss of all storage nodes, restarted after 1 s | | 3 | | 13,055 (9,000/s) | **11,405** |
| The same, with all coordinators (9,000/s) | | 3 | | **16,825** | |

- The machines are noisy. Without a fault, single requests took 200 to 700 ms, and once 1.6 s, mostly in one of the three clusters. That cluster
  also has the worst figure of most rows. In the last run the other two had 671 ms for a killed witness, 1,212 ms for one cut off,
  and 901 ms for a storage node cut off.
- A storage node that leads the busy group costs 0.8 to 1.1 s, and any other 0.5 s.
- After a power loss of all storage nodes, the first answers came after about 4 s. The rest is the backlog of the open loop, served by cold JVMs.
- Gateway clocks jumped by only 10 minutes, because SigV4 refuses a skew of over 15.
- The frozen clock was a preloaded library that subtracts the pause from `CLOCK_MONOTONIC`, together with `date -s`.

## What was wrong

1. **The first guess, a slow epoch change, was wrong.** The new epoch opened 60 ms after a kill. The standby witness was the
   problem: its JVM had compiled nothing, and each JDK TLS handshake took 100 to 200 ms of its only event loop. BoringSSL halved the
   typical outage. It did not change throughput (three pairs: +8%, +2%, -8%).
2. **The replay outlasts the hold.** Reading the change log took 0.9 to 1.3 s in small sequential pages, and 0.6 s with pages
   of 1 MiB. After 150 ms, reads refill instead. See [cold-witness.md](cold-witness.md). This and the cold JVM are why these runs missed the witness targets. [Standby tables](standby-witness.md) came later.
3. **A leader that gateways cannot reach stays the leader,** because its followers still hear it. Writes stalled for the whole
   partition and took every client connection with them. Gateways now relay writes through another replica.
4. **Gateways retried an unreachable witness with real reads** every 2 s, and each try stalled all reads. They now probe in the background.

## Recovery

- **Power loss during snapshot installation.** One storage node of each cluster was wiped and limited to 100 Mbit/s. It lost power
  while its snapshot directory was filling. During its second attempt all three storage nodes lost power. Each cluster was
  fully redundant within 50 s of the restart.
- **A destroyed machine** was replaced by an empty one at the same address, and had all replicas (1.2 GiB of objects) within 41 s, without load.
  The last run then used those nodes.

## Gateways

A gateway was cut off (both ways, one way, and from the cluster only) or paused for 30 s with a frozen clock, also together with both
witnesses: 15 injections at 9,000 requests/s. No answer was stale, and no write was late. With no load balancer, the
outage is the client's timeout of 10 s plus the backlog, 10.6 to 20.9 s. A gateway that has lost the cluster accepts requests and holds
them for 10 s, so a deployment needs the balancer's health check.

## 30 minutes of chaos

`chaos --duration 30m --seed 7 --move-ranges --rate 3000` at 4aff029, on one 8-core machine: 102 faults, 4,109 range moves and 5.4
million requests. P1 to P5 passed, and no request failed.

| Faults | Count | Longest outage in ms, recovery included |
|---|---|---|
| One witness killed, paused | 4, 5 | 375, 927 |
| All witnesses killed, paused | 9, 4 | 1,508, 1,115 |
| Leader killed, paused | 7, 6 | 945, 866 |
| Follower killed, paused | 13, 8 | 744, 780 |
| Disk wiped, restored to an old state | 9, 10 | 1,031, 1,537 |
| All coordinators killed, paused | 2, 4 | 352, 176 |
| Gateway killed, paused, paused with a witness | 8, 4, 4 | 3,334, 3,175, 3,598 |
| Everything killed | 5 | 26,466 |

Killing everything also produced all 127 late writes, which came after the client's timeout of 3 s. That build accepted one
connection per loop pass ([chaos.md](chaos.md)); the run was not repeated after the fix.

## Repeated with standby tables and the bulk blob index

A smaller cluster: three machines of 2 cores with a storage node and a coordinator each, two witness machines of 1 core, and one of 4 cores with both gateways and the generator. 100,000 objects.
15.3 million checked requests in two runs, each followed by a verification of every key: no violation, no late write, and no request that exhausted its 100 attempts.

**Run 1 (5e1e592), 21,000 requests/s,** 68% of a peak of 30,695 that I measured for only 15 s. Each fault went to every node of its role in turn. The longest request, in ms:

| Fault | Each injection |
|---|---|
| Witness cut off | 96, 640, 616, 624 |
| Witness cut off one way | 607, 601, 617, 113 |
| Witness killed | 173, **295** |
| Both witnesses lose power | 400; then **1,145** about 4 s after their shards had returned |
| Storage node cut off | **4,528, 4,823, 4,367**, 1,348, 434, 757 |
| Storage node cut off one way | 908, 698, 752, 453, 894, 874 |
| Power loss of one storage machine | 464, 1,129, 462 |
| One disk limited to 20 operations/s for 10 s | **2,112, 2,086**, 655, 594, 516 |
| Power loss of all storage nodes and coordinators | 17,727 |

The bold figures from 1,145 to 4,367 are one backlog. It began 2 s before the first partition, on witnesses that had just restarted on one core, grew by 0.1 to 0.7 s each second, and stayed level for half a minute.
Every partition healed and every epoch opened on time in it, so the cluster had no capacity to spare, but I did not find out which machine was the limit. The first two slow disks are a second backlog.
The peak was too optimistic: the last backlog drained only 10 to 35% faster than the offered rate.

After the power loss of everything, the processes had started within 7 s. The busy group needed 8 s more than the idle ones, presumably to replay its log on a cold JVM.

**Run 2 (eaeff79), 6,000 requests/s.**

| Fault | Longest request, ms |
|---|---|
| A storage machine destroyed | 495 |
| Its replacement, limited to 60 Mbit/s, loses power with 1.5 of 57 MiB of a snapshot installed | 121 |
| All storage machines lose power during the second installation; fully redundant 43 s after the restart | 12,869 |
| One disk limited to 20 operations/s for 10 s | 934, 700, 627, 605, 628, 448 |

## Power loss with reused segment files

At 244686c: three storage machines of 2 cores, and one of 4 for everything else. 12,000 objects of 48 KiB, 1,400 requests/s of which 46% were overwrites, so that each node filled a segment about every 2 s.
Two machines lost power alone (0.6 and 0.9 s), and then all three, three times (10.2, 11.4 and 14.4 s). At each of those 11 cuts, the node's three newest segments were reused files. In the first four faults, recovery found up to 273 unindexed records in a segment.
All 475,297 requests and the final verification were right, and no node logged a corrupt record.

## Three zones

Each zone had two storage machines, a gateway and a generator with 4 cores each, and a witness with 2. One storage machine per zone also ran a coordinator. Traffic went through user-space tunnels with a 2 ms round trip, and the processors differed.
The nodes had AOT caches. The load was the main mix in one bucket, with 90,000 objects at first, three copies and fsync.

No rate that I tried met the latency limits. At 30,000 requests/s the generators' read p99 was 38, 78 and 223 ms, so the runs used 15,000. Each generator timed its own zone's gateway, or all gateways in series 3.
A second process on it sent 300 checked requests/s through all gateways, with a timeout of 3 s. Every key was verified after each series.

Faults went to the machines of a role in turn, 4 to 20 s apart, so a few hit no leader or no active witness. Partitions and pauses lasted 2 s, a zone's 3 s, and packet loss and slow disks 4 s.
A machine that loses power resets connections at once. Series 1 and 2 ran f7d28496, and series 3 and 4 ran 76b6e17b. Times are in ms.

| Series | Fault | Longest read | Longest write |
|---|---|---|---|
| 1 | Witness cut off | 247, 73, 118, 62, 55 | 294, 227, 243, 195, 224 |
| 1 | The same one way, in alternating directions | 173, 84, 294, 58, 54 | 264, 174, 320, 172, 165 |
| 1 | All witnesses cut off | 203, 231, 72, 213, 188 | 288, 474, 247, 480, 385 |
| 1 | Storage cut off | 243, 75, 125, 227, 164 | 362, 228, 362, 369, 233 |
| 1 | The same one way | 300, 163, 110, 66, 132 | 506, 244, 304, 262, 255 |
| 1 | Storage loses power | 202, 107, 95, 63, 126 | 462, 281, 366, 386, 365 |
| 1 | Slow disk | 173, 73, 88, 89, 163 | 334, 278, 265, 333, 430 |
| 1 | Storage loses 5% of what it sends | 137, 65, 101, 54, 53 | 176, 91, 233, 152, 110 |
| 1 | A witness does | 134, 94, 195, 61, 78 | 167, 121, 270, 109, 160 |
| 1 | Zone cut off | 213, 346, 291, 194, 221 | 562, 401, 250, 481, 307 |
| 2 | None | 180, 773, 605, 111, 50 | 214, 882, 431, 130, 75 |
| 2 | Witness killed | 71, 212, 695, 431, 46 | 114, 202, 664, 413, 95 |
| 2 | Witness paused | 255, 1,981, 86, 227, 84 | 274, 1,884, 217, 257, 249 |
| 2 | All witnesses paused | 168, 934, 748, 399, 185 | 394, 1,006, 895, 518, 791 |
| 2 | Storage killed | 258, 1,008, 552, 385, 181 | 409, 1,220, 749, 630, 377 |
| 2 | Storage paused | 139, 237, 548, 180, 104 | 158, 382, 727, 304, 274 |
| 2 | Gateway paused | 63, 254, 702, 35, 116 | 145, 269, 682, 55, 258 |
| 2 | Rotation, with prepared files | 494, 645, 686, 150, 76 | 590, 580, 723, 173, 94 |
| 3 | Gateway killed | 239, 310, 5,065, 1,329, 317 | 251, 375, 5,105, 1,255, 426 |
| 3 | Storage machine restarted | 153, 240, 364, 916, 278 | 421, 456, 522, 1,280, 466 |
| 3 | Witness restarted | 163, 188, 123, 171, 195 | 397, 401, 293, 317, 581 |
| 3 | Gateway restarted | 315, 457, 250 | 353, 389, 258 |
| 4 | One zone cut off repeatedly; it had leaders only the first time | 96, 66, 93, 103, 103 | 593, 248, 272, 314, 387 |
| 4 | Storage and coordinators lose power, and the other nodes are killed | 10,957, 11,855, 11,890, 13,150, 13,179 | 10,535, 14,027, 11,467, 17,665, 17,184 |

- **One late write.** In series 1, a DELETE without an invocation ID timed out just as its zone was reconnected, and undid a later PUT. Presumably it arrived before the client's FIN, a case that 76b6e17b [rejects](late-writes.md).
  Five reconnections without one are weak evidence, because the first five had only one.
- **Stolen time.** In the first four rounds of series 2, one gateway mostly lost 30 to 67% of its CPU time, and a generator up to 39%. The last round is the best estimate of the faults' own cost. In series 4 a generator lost up to 54%. Series 1 has no record of it.
- **Reads during a write** of their key or prefix: in series 1, 1,325 took over 100 ms, or 0.03% of all reads. Leaving them out changes no worst figure of that series by more than 2 ms.
- **All witnesses** cost the most even in quiet rounds, with 14 to 17 epoch changes for six groups, their return included. I did not trace it.
- **A killed gateway.** Up to 35 attempts ran into the clients' timeout 5 s after one kill, while other requests stayed under 470 ms. Presumably their connections to the dead process got no reset.
- **Everything.** In one restart, the start command came after 1.5 s, the storage JVMs needed 3 to 4 s, elections and log replay 2.7 s, and the backlog added 3.8 s. Writes then got `SlowDown` and finished up to 4.5 s after the reads.
  An earlier trial on other machines took 8.9 s at 20,000 requests/s.
