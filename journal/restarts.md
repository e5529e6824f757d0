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

## What remains

- **Storage node.** A handover takes about 35 ms to a warm node and 90 ms to one that has just restarted, and the new epoch another 35 to 65 ms.
- **Gateway.** The client gives a cold JVM its full share at once.
- **Everything.** In one run, ten JVMs needed 3.5 s to start, elections and log replay 1.7 s, and cold gateways 2 s more for the backlog.

**An AOT cache** shortened one start of a witness from 1.7 to 1.3 s, and of a storage node from 3.2 to 2.7 s; a dynamic CDS archive did about the same. The cache must be trained on the installed JDK and jars, and
one that was trained with G1 was rejected under ZGC. Training a whole cluster produced only one of four caches before the nodes were stopped, so the effect on a full restart is unknown. Neither is used.
