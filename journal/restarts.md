# The cost of restarts

**Problem.** A rolling restart should cost reads at most 100 ms and writes 250 ms, and a restart of everything 5 s. The latter took 9 to 18 s.

All runs used `bin/measure-restarts` on 16 of 32 shared cores, with 20 to 400 runnable threads on the machine. One storage node's start took between 3 and 19 s depending on that load,
so the runs show causes, but support no comparison of builds by time. `crash` kills processes; the page cache survives.

| Cause | Evidence | Change |
|---|---|---|
| A halting JVM keeps its sockets open | After SIGTERM, peers suspected a witness only by the 150 ms timeout | Every role closes its server first. The worst of 6 witness restarts then cost reads 83 ms. |
| The store has no write-ahead log, so a restart applies up to a memtable of entries | The busy group got its leader 9 s after the first group | A periodic flush. With fewer objects the lag was 1.2 s without it, 2.2 s with a period of 10 s under more foreign load, and 0.8 s with 5 s. Its cost at the peak write rate is not measured. |
| One thread derived the codecs, loaded RocksDB and recovered the blobs | A class-loading log | They run in parallel, for about 15% more CPU time. Two alternating pairs showed no reliable gain on the overloaded machine: 14.2 to 15.9 s, and 18.9 to 12.1 s. |

## Results

The longest read in ms, at 15,000 requests/s unless stated. No run had a failed request or a violation.

| Event | Each injection |
|---|---|
| Rotation, first run; 175 without an event | 230, 132, 87, 114, 96 |
| Rotation, second run; 95 without an event | 78, 135, 132, 93, 68 |
| Witness restarted, two runs | 134, 58, 41, 44; 52, 47, 50, 43, 83, 51 |
| Storage node restarted, two runs | 269, 532, 530, 235, 112, 57; 166, 70, 179, 158, 55, 81, 221, 70, 260 |
| Gateway restarted, two runs | 991, 1,625, 505, 858; 799, 1,105, 654, 741, 527, 1,029 |
| Everything killed | 9,116, 7,442, 6,615, 8,639, 11,997 |
| The same before the changes, at 20,000 requests/s and with larger heaps | 10,007, 8,328 |

Twice a gateway's backlog lasted into the next coordinator's restart; those count for the gateway. The second rotation run retried 72 requests on closed client connections, presumably
after the gateway's idle timeout; the first had none. The logs of the second show no election or epoch change during the rotations.

An AOT cache was tried then and dropped: one that was trained with G1 was rejected under ZGC, and the nodes were killed while they wrote theirs.

## Class loading and fixed waits

These runs had 27,000 requests/s on 14 reserved cores, whose disk and memory bus other work shared, and a warm-up of 7 s. No request failed or was wrong.
One restart of everything at 2b87acd took 8.9 s:

| Step | Seconds | Change | Seconds afterwards |
|---|--:|---|--:|
| The killed processes exit | 0.3 | | |
| ZGC touches 1 GiB of heap, in small pages | 1.1 | 256 MiB, which is never returned | not timed alone |
| A storage node loads 7,300 classes | 3.3 | AOT caches. Under ZGC, lambdas and method handles are still generated. A coordinator's start fell from 1.3 to 0.7 s. | 2.4 |
| Replicas open, and wait one election timeout | 1.0 | A restarted replica without a leader requests pre-votes at once. Disk reports are repeated after 100 ms instead of 1 s. | 0.4 |
| The busy group applies its log | 0.5; up to 1.8 in other runs | None. More frequent flushes would cost throughput, by an unmeasured amount. | |
| Cold gateways fall further behind | 2.4 | They [warm up](gateway-warm-up.md#warming-up-the-real-clients) while they wait. | about 1.1 |

`create-aot-caches` records and assembles in two steps, has a second storage cache for ZGC, and waits for each JVM itself: `cluster stop` killed slow ones on 4 of 12 small machines.
It is a step of the installation, because it takes a minute or two and a service cannot write beside its jars.

The longest read in ms:

| Event | 2b87acd | Intermediate builds | f7d28496 |
|---|---|---|---|
| Everything killed | 9,661; 8,906; 8,458 | 7,865 with 1 GiB of initial heap; 7,371 | 6,181; 4,963; 6,842, 7,175, 5,699 |
| Coordinator | 47, 85, 60 | 45, 47, 48; 239, 140, 61 | 34, 27, 120; 23, 28, 14 |
| Storage node | 199, 180, 145 | 296, 115, 168; 291, 326, 241; 158, 242, 365 | 112, 166, 95; 64, 52, 99 |
| Witness | 116, 81 | 84, 78; 106, 120 | 224, 39; 30, 59 |
| Gateway | 339, 94 | 456, 309; 387, 233 | 106, 87; 49, 51 |
| Rotation | | | 44, 68, 60, 89, 67 |

A storage node is now ready after 3 s instead of 5.5 to 6. The faster start did not shorten the longest requests of a rolling restart; f7d28496 also has other changes to pacing and failover.

## What remains

- **Storage node.** I expected the handover to be the cause, but it takes 50 to 90 ms, or up to 180 ms to a node that has just restarted. Most of the worst seconds came while the new JVM started and caught up.
  Idle time then fell from 33% to 12%, and HEAD suffered as much as GET, so blobs are not the cause.
- **Gateway.** The worst second followed its stop, not its start: the other gateway's load doubles at once.
- **Everything.** A storage node still needs about 3 s before its replicas open.
