# The stalls of long runs are the disk's bandwidth

## Problem

At 150,000 requests/s, runs of 10 s held the latency limits, and runs of 60 s had a read p99 of 0.9 to 5.3 s. Closed loops had write stalls of 155 to 262 ms. The suspects were range moves,
RocksDB's write stalls, Raft snapshots, garbage collection, the garbage queue and blob compaction. [An earlier search](disk-stalls.md) had found slow periods of the disk, but not their rule.

## Method

Otherwise idle virtual machines with 32 EPYC cores and one virtual disk, a new one for each series. Their free memory was touched once beforehand, because a first touch shows as stolen time.
A script sampled every thread's CPU time, `/proc/diskstats` and the metrics, read the safepoint logs, and printed the slowest seconds. The hosts differ by 15% in CPU time, and more in their disks.

## Cause

Three writers of 512 KiB with `O_DIRECT` and `fdatasync`, without Tessera, in MB/s:

| Seconds 1 to 4 | 5 | 6 to 25 |
|---|---|---|
| 1,529 to 1,819 | 1,271 | **406 to 532** |

So the disk takes about 8 GB at once, and then about 450 MB/s. That looks like the host's limit on dirty pages, which a guest cannot see. Under Tessera, other hosts gave as little as 270 MB/s while the disk was always busy.
A short run stays within the burst, and so did the `dd` from which the earlier figures of 0.9 to 2.1 GB/s came.

| Bytes per request of the main mix, three copies on that one disk | 19a21162 |
|---|--:|
| Blobs, which are incompressible and have almost no padding | 1,820 |
| Raft logs, flushes and compactions | 490 |

**450 MB/s therefore carry at most 247,000 requests/s, and carried about 195,000 with that overhead.** The goal of 300,000 needs 550 MB/s for the blobs alone.

| 19a21162 | Requests/s | Longest write, ms | Disk: MB/s, ms per write | Other |
|---|--:|--:|---|---|
| 150,000/s for 60 s: mean | 150,000 | | 347, 0.2 | 13 idle cores, 0.1 stolen |
| Its second 30 | 150,000 | 122 | 303, 0.7 | No compaction |
| Second 32 | 118,000 | 555 | 326, 3.9 | 0.6 cores of compaction |
| Closed loop: mean | 215,000 | | 497, 0.5 | |
| Its second 19 | 92,000 | 480 | 484, 7.3 | 1.9 more cores of compaction, which wrote about 300 MB/s |

No range moved, RocksDB logged no write stall, and no pause exceeded 21 ms. The read p99 of that open loop was 277 ms, of which 272 were a wait in the generator: slow writes held three quarters of its 2,048 connections, and the GETs lacked some.

## Fewer bytes

Each flushed table spans all keys, so every fourth flush rewrote the whole next level. One state machine on RocksDB applied the writes of the main mix, on shared cores. The figures are per write, over the last three quarters of one run.

| Writes | Options | Written bytes | Compaction, µs | Insertion, µs | Uncached LIST and GET, µs |
|---|---|--:|--:|--:|--:|
| 3 million | As before: 4 tables of 32 MiB start a compaction | 1,002 | 8.2 | 10.0 | 131 |
| | **12 tables** | 549 | 3.6 | 9.1 | 155 |
| | 4 tables of 96 MiB | 535 | 3.8 | 12.3 | 118 |
| | 12 tables, LZ4 on all levels, blocks of 16 KiB | 525 | 4.5 | 11.2 | 119 |
| | 12 tables, a file for each row table, no LZ4 | 620 | 3.6 | 10.4 | 161 |
| 6 million | As before | 1,374 | 11.0 | 13.2 | 153 |
| | 8 tables | 1,074 | 9.0 | 13.5 | 175 |
| 2 million | 12 tables | 551 | 3.5 | 13.1 | 185 |
| | **The same, each from four memtables of 8 MiB** | 551 | 3.9 | 9.3 | 184 |

Larger memtables would not fill, because a store flushes every 5 s to keep its restart short. LZ4 with larger blocks more than doubled the time of applying a write.
A quiet store returns to 4 tables. Otherwise it would keep 11 for good, which slow its reads, and whose deletions would not free a full disk. In the cluster, the overhead fell to about 360 bytes per request.

## No bursts

The three replicas compact at the same moment, and the compactions were now larger: at 180,000/s, the four worst seconds of 60 were one of them, with 2.1 to 2.8 more cores and writes of up to 815 ms.
RocksDB's [auto-tuned limiter](disk-stalls.md#tried-a-rate-limit-for-rocksdb) had gained nothing, and also slows flushes. `CompactionPacer` limits only the compactions' reads, to four times the rate of the writes, or to a sixtieth of the backlog per second.
It doubles the rate for each table beyond 20, and lifts the limit for a compaction that removes tombstones for readers. In a run at 160,000/s, none of the six worst seconds then had over 0.5 more cores of compaction.
That host's disk was saturated by the blobs alone, so **the gain in latency is not measured.** One prefix still took 61,700 writes/s, against 60,200.

## One connection after a load

The 4 busy cores were mostly the compactions' backlog, with 1.9 cores and 190 MB/s, which raised that client's write p99 to 36 ms. With the pacer they take 0.4 to 0.8 cores and 60 MB/s, for longer, and that p99 was 13 ms, on another host.
The rest are the first comparison of replicas, a minute after the start, and the JIT compilers, because a lone client takes other branches than a load.

## Reads of the disk

Since the leader returns small blobs with its refills, the caches of the three storage nodes no longer add up, and a batch of refills waits up to 3 ms for its misses. A local cluster on a large machine now gives each storage node a sixth of its share of the memory
as its cache, instead of a sixteenth. The disk's reads fell from 190 to 75 bytes per request. That helps only while the working set fits.

## Not done

- A gateway's [delay](batching.md) follows the mean latency of all requests, so by its formula slow writes raise it from 1.1 to 1.75 ms. With a saturated disk, the read p50 was 4.4 ms instead of 3.1.
- Call rows are about a third of the rows that compactions rewrite, although none is ever replaced. A column family of their own would change the checkpoints and the comparison of replicas.
