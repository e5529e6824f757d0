# Stalls without a fault

## Problem

At 70% of peak, the longest request was sometimes 600 to 1,000 ms when no failover was running. Such stalls made [outage series](outages.md) miss their targets, and
fixed-rate runs end in a backlog. I had blamed restarting JVMs, garbage collection and the host in turn, without evidence for any.

## What the machine showed

Open loop at 163,000 requests/s, 500,000 objects, three replicas on one virtual disk, 32 vCPUs that ran nothing else. A script sampled `/proc/stat`, `/proc/diskstats`, every
thread's CPU time and the JVMs' safepoint logs twice a second, and printed the seconds in which the longest request rose most.

**1. First use of guest memory.** On a fresh virtual machine, the first 70 s of load lost 4 to 6 cores to the hypervisor, with requests of 700 to 900 ms and no fault. I think that the host backs each
page when the guest first touches it. After touching all free memory once (43 to 53 s), five of six runs lost under 0.2 cores, and one lost up to 5 in its second half. Later series touch the memory first, which
changes nothing in Tessera. That was another machine, so it is no controlled comparison, and hosts that are busy for other reasons remain.

**2. The disk.** In a run of 200 s, the longest request rose above 250 ms six times. No safepoint of over 30 ms fell into the listed seconds, and the host took at most 0.25 cores.

| Second | Requests/s | Longest request, ms | Writes in flight | Disk busy with flushes | RocksDB background threads, cores |
|--:|--:|--:|--:|--:|--:|
| Mean | 163,000 | about 80 | 3.0 | 38% | 0.2 |
| 37 | 159,000 | 292 | 5.7 | as the mean | 0 |
| 100 | 102,000 | 531, then 777 | 13.4 | 90% | 2.4 |
| 108 | 166,000 | 432 | 5.7 | 62% | 0.3 |
| 135 | 148,000 | 303, then 410 | 9.2 | 79% | 1.1 |
| 171 | 162,000 | 258 | 8.1 | 73% | 0.5 |
| 178 | 152,000 | 322 | 6.6 | 77% | 0 |

The disk wrote 400 MB/s on average, and no more than 30% above that in those seconds, so its latency rose and not its load. At second 100, 14 cores were idle. Slow writes then delay reads too,
because 16,000 writes/s occupy all 4,096 client connections within 250 ms.

## Tried: a rate limit for RocksDB

The worst stall coincided with a compaction, which the three replicas start at the same moment. So I gave flushes and compactions RocksDB's auto-tuned limiter, at 24 to 480 MiB/s (4077e77).
Alternated runs of 100 s, on another machine:

| | Read p99, ms | Write p99, ms | Longest request, ms |
|---|---|---|---|
| No limit | 12.3, 12.6, 10.0 | 31, 88, 57 | 78, 253, 267 |
| Limit | 13.7, 10.9, 71 (the host took 4 to 5 cores for 40 s) | 35, 95, 113 | 121, 325, 252 |

**No gain, so it was removed (b7a75b5).** On this machine, compactions that used 2 to 4 cores and raised the disk's load to 720 MB/s cost only 67 to 121 ms, and the longest stalls came without them.
The limiter also has a risk: it raises its rate only while over 90% of its refill periods are drained, so it could stay too low during a flood of writes.

My conclusion then was that the stalls are the virtual disk's, and that Tessera can do nothing about them. The first half held. The second was wrong.

## The stalls of 6 s

[Series 6](outages.md#series-6-170831s-70-of-a-peak-of-244045-and-p4-failed) failed P4 when throughput sank to a tenth for 6 s. My two suspects were the disk, and a starvation of reads that had been fixed since.

**Not the starvation.** I limited the write bandwidth of all three storage nodes with a cgroup, at 150,000 requests/s, on the build that had failed and on the fixed one. Neither made a stall longer than it was:

| Limit | Longest request, ms: 5e1e592 | 37ba9cf |
|---|--:|--:|
| 1 MB/s for 0.3, 0.6, 1.0 s | 395, 702, 1,111 | 362, 692, 1,079 |
| 100 MB/s for 2 s | 1,624 | 1,563 |
| 30 MB/s for 2 s | 2,040, at 17,000 requests/s | 2,052, at 11,000 |

**Two kinds of slow period.** With the disk's counters sampled every 100 ms, I saw the disk slow down under an unchanged load, without compaction and without steal:

| | Write latency, ms | Flush latency, ms | Written, MB/s | Requests/s | Longest request, ms |
|---|--:|--:|--:|--:|--:|
| Normal | 0.3 | 0.15 | 345 | 171,000 | about 100 |
| A period of 25 s | 2 to 13 | 1 to 10 | 310 to 390 | about the offered rate | 1,097 |
| The worst second of another | 37 | 32 | **62** | **26,000** | 2,176 |

Such periods came at random times, on the development machine and on a second one, with old and new builds. Three scripts that only wrote and synced, without Tessera, met none in four minutes on the first machine. On a third machine, beside 26 busy loops, their write latency
rose from 0.1 to 1.1 ms for part of five minutes and their rate fell from 388 to as little as 254 MB/s. So I cannot say what the host does, nor exclude that Tessera's load provokes it.

**The second kind was amplified by our own code.** A commit had at most 4 MiB, and went to the disk in pieces of 1 MiB, each after the previous one. At 37 ms for each piece and one or two flushes of 32 ms, that is 19 to 23 MB/s for each node, and
57 to 70 for three: the 62 that I had measured. The disk was slow to answer, but we were not asking it for more. The pieces exist so that large blobs do not delay small ones, which is no reason to cut the small blobs' commits.

The log of small blobs now commits up to 16 MiB with one write (470a8d4). To test it, a preloaded library added a delay to every direct write of all nodes, and twice that to every sync, for 4 s at 165,000 requests/s. Three alternated pairs:

| Delay, ms | Before: lowest rate, thousands/s | Longest request, ms | After: lowest rate | Longest request, ms |
|--:|---|---|---|---|
| 5 | 133, 164, 164 | 951, 199, 212 | 164, 149, 164 | 141, 505, 144 |
| 10 | 89, 97, 96 | 1,926, 1,764, 1,765 | 162, 51, 162 | 263, 1,392, 253 |
| 15 | 66, 68, 67 | 2,613, 2,564, 2,573 | 143, 146, 153 | 742, 620, 606 |
| 20 | 51, 54, 53 | 2,930, 2,909, 2,913 | 112, 118, 117 | 1,433, 1,258, 1,358 |
| 30 | 32, 35, 34 | 3,365, 3,345, 3,362 | 81, 77, 83 | 2,242, 2,119, 2,147 |

The old code at 30 ms reproduces the real period. I take the outliers (951; 505 and 1,392) for real slow periods on top of the delay, but did not record the counters. Series 6 has no counters either, so it is
an inference that its 6 s were such a period: the rate, the slow commits and the sudden end all fit. What remains above 15 ms is the write latency itself: once it exceeds 250 ms, writes occupy all 4,096 connections.

## Deleting a segment blocks the disk

In a run without a slow period, each of the twelve worst 100 ms contained the discard of 64 to 366 MB, which took 29 to 150 ms. The file system is mounted with `discard`, and compaction deleted about four segments a second on the three nodes.
Three writers of 448 KiB with fdatasync, two runs each, in ms:

| New segments | p50 | p99 | p99.99 |
|---|---|---|---|
| New files; old ones deleted | 0.96, 1.04 | 4.1, 2.3 | 26, 36 |
| New files; old ones kept | 0.94, 0.90 | 2.0, 2.1 | 4.2, 5.6 |
| Old files overwritten | 0.59, 0.80 | 1.1, 1.6 | 2.6, 5.3 |

So files are now reused, which I had [rejected](blob-segments.md#decision) when I looked only at its CPU cost. Recovery must not accept a file's old bytes:

- A zero block after each commit needs no new format, but a torn commit could expose a client's old bytes as a record. Rejected.
- The segment ID in each checksum can be guessed by a client. Rejected.
- **A random salt in the first block,** synced before the file is offered. It sits in a padding block, so existing segments read as salt 0.

A reader that still holds the old location gets other bytes, but block checksums include the blob's name, so it looks the location up again. Deletions that remain are followed by a pause of three times their duration; I did not measure that alone.
Three alternated pairs of 130 s at 165,000 requests/s, 37ba9cf against the reuse alone; the disk's figures are those of the last 80 s:

| | Before | After |
|---|---|---|
| Discarded, MB/s | 263, 338, 340 | 51, 46, 46 |
| Time in discards, ms each second | 90, 63, 63 | 15, 12, 19 |
| Written, MB/s | 394, 424, 425 | 390, 390, 390 |
| Longest request, ms | 765, 340, 558 | 561, 87, 766 |
| Requests per server CPU-second | 9,815, 9,602, 9,603 | 9,683, 9,612, 9,672 |

**It removes 85% of the discards, but not the longest requests,** which came from slow periods of the disk without any discard. The remaining discards are probably RocksDB's and the Raft log's. Compaction's reads are still not paced: bursts of 680 MB/s
coincided with fsyncs of at most 34 ms.
