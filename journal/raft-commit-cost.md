# The cost of a Raft commit, and of reading the store

All figures are rough: they come from a 32-core virtual machine (ext4, fsync on, loopback) shared with other builds at load
averages of 10 to 50. Threads' CPU times are more stable than totals, and latencies vary by 2x between runs.

## Log storage
One thread, one synced write at a time, 600 writes, median of 3 runs. CPU / p50 in us:

| Method | 1 KiB | 25 KB |
|---|---|---|
| RocksDB with a synced WAL, as in JRaft's log (flushes not counted) | 130 / 261 | 245 / 476 |
| Append to a file, fdatasync | 127 / 260 | 178 / 415 |
| **Overwrite written blocks, fdatasync** | 76 / 164 | 73 / 160 |
| The same with O_DIRECT | 62 / 134 | 64 / 149 |
| O_DIRECT and O_DSYNC | 58 / 141 | 64 / 156 |

An overwrite needs no journal commit. So the log extends its segments with zeros and then recycles them; a salt in the file name
invalidates the old records. O_DIRECT would save another 15 us, but needs aligned buffers and reads lagging followers' entries
from the disk. The stronger reason for our own log is that it tells corruption from a torn write (`raft-lost-disks.md`).
JRaft reads a whole entry to learn its term, so the newest 4 MiB stay in memory.

## Thread hand-offs
Three JVMs, 500 entries/s of 1 KiB, an empty state machine. CPU per entry in us:

| Thread | Before (3 runs) | After |
|---|---|---|
| Leader: pool threads that wake the replicators | 130-159 | 0; the appending thread rises from 58-100 to 94-119 |
| Leader: event loop | 212-304 | 243-308 |
| Follower: append thread | 58-86 | 0; the event loop rises from 127-199 to 169-225 |
| Log thread, each replica | 184-284 | 206-303 |
| All three replicas, alternating runs | 1602, 1667, 2115 | 1572, 1646, 1940 |

An earlier pair gave 2067 and 1705. I expected the removed threads' whole cost back (about 17%); alternating runs show 1-8%, as
the work moves to the remaining threads. Commit p50 was 1.1-1.7 ms in both versions. In a follower's profile, 43% of the samples are
in the kernel's context switch and wake-up paths. What remains is one wake-up each for JRaft's append, log and apply threads, which
its API does not let us merge. Spinning would trade CPU for latency, and CPU is what we count, so it was not tried. The lever is
fewer, larger entries: with 100 rows of 250 bytes (read, then written), an entry costs 5,570 us over all replicas, or 56 us a row,
half of it on the apply threads. Commit p50 is then 2.6 ms.

**What failed.** Running *every* append callback on the event loop. With a 450 ms fsync injected, a response with a higher term
synced the vote file on the loop, and another group's leader lost its quorum. Now only callbacks that need no disk run there.

## Idle cost
JRaft's timer wheels tick every millisecond (7% of a core for 3 groups in the library evaluation). With plain scheduled executors,
one idle group costs 2.7-2.8% of a core on its leader and 1.2% on each follower after warm-up (5.5% and 3.3% before the JIT has
run), including the node's generation fsync. The goal of 2% is missed on the leader: each of its 20 heartbeats a second passes
through three threads. Fewer heartbeats would shorten the pause that a leader survives.

## Failover
The election timeout is 600 ms. JRaft checks it only once every timeout or more, so detection could take over twice as long; our
timer checks every 40-240 ms. At 3,000 requests/s, a new leader started 0.60-0.74 s after SIGSTOP (5 trials) or SIGKILL (1), and the
slowest request took 783 ms. A cluster pinned to 4 contended cores ran 270 s of closed-loop load (512 connections, load average up to
86) without an election; the full ten minutes were not run.

A leader hands over when a majority of the *other* replicas has acknowledged an entry that its own disk has not synced 300 ms later.
An absolute threshold would move leaders whenever load slows all disks. With 450 ms added to each fsync of one node, the handover
came after 0.4 and 0.7 s (2 trials; commits continue meanwhile) and the slowest request took 451 ms. For 60 s after a slow write a node
advertises that, and no transfer targets it.

## Store
One million random 50-byte keys, 200-byte values, us per operation, 3 runs:

| Variant | Put | Get, block not cached | Get, cached |
|---|---|---|---|
| LRU cache, 64 MiB memtable | 3.4-4.5 | 7.5-11.5 | 4.5-7.7 |
| **HyperClockCache** | 3.0-3.9 | 5.7-8.5 | 3.9-4.8 |
| Hash index in data blocks | 2.4-4.2 | 7.0-9.5 | 4.8-7.6 |
| Batch sorted first | 3.2-4.1 | 8.8-10.3 | 7.2-8.0 |
| No LZ4 on the last level | 3.1-3.8 | 7.7-9.9 | 5.2-6.6 |
| 16 MiB memtable | 2.0-2.4 | 6.7-7.4 | 4.9-6.1 |

With 2.5 million keys, memtables of 16, 32 and 64 MiB cost the writer 3.7-4.0, 4.3-4.7 and 5.0-5.3 us a row, and the process 7.4-8.2 us
in each case. We use 32 MiB, since the write amplification of a smaller one is unmeasured for a 20 GB group. Building a batch
through JNI costs 0.3 us a row, so serializing it in Java was not worth trying. Readers share one RocksDB snapshot until the next write.

**Tombstones.** After deleting 999 of every 1,000 of 5 million keys, a page of 1,000 rows near the end of the range took 220-570 ms,
against 0.5-0.8 ms before, and still did 6 s later. Compacting tables that are half tombstones left it at 160-260 ms, because the
newest tombstones are in the memtable. Now a scan above 1 ms is repeated in the background with RocksDB's counters, and a stretch
that is mostly tombstones is compacted: the first two pages took about 760 ms, and later ones 0.5-2.2 ms. Time alone would not do as
the trigger, because an overloaded node would then compact all the time.

## JRaft behavior that the adapter works around
- A new snapshot drops the log below the previous one, so under steady writes a follower that needs minutes to install a snapshot
  would never catch up. The leader postpones snapshots for it, up to 4 GiB of log. Not measured with a large group.
- `maxLogsInMemoryBytes` also counts uncommitted entries, and then refuses the append that would commit or replace them. Our limit
  applies only while committed entries wait.
- A replica that starts as a learner gets no election timer after its promotion. It is reopened.
- A follower learns of a commit only with the next append or heartbeat.
