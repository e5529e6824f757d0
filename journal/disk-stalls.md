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

## Conclusion

The stalls follow the latency of the virtual disk, which differs between hosts and from minute to minute. Background writes may make a slow period worse, but I could not show it. Three replicas on
one disk also stall together, whereas a cluster writes around a single slow disk.
