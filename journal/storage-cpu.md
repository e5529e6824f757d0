# CPU time of storage nodes

The aim was to halve it in the main mix. **It fell by about a sixth**: 6.3 to 5.2 cores at 60,000 requests/s with 1 million objects (37d95b5 against 13ee313, one run each,
22 + 12 s, steal 1.6 and 5.5 cores). That includes the event loop changes of [gateway-cpu.md](gateway-cpu.md), and the JIT, which still took about 0.3 cores a node in other runs of this age. The old build also split
its bucket, which costs CPU and may explain much of the difference, and had a backlog of 2 s. No comparison was made at the peak, or with the data set at its size limit.

The host was too unsteady for alternating runs, so each change's own gain comes from profiles of different runs, and is rough.

## The problem

At 80,000 requests/s, three nodes used 5.6 cores. RocksDB point operations were over a quarter of that. With cold processor caches a lookup costs 10 us and an insertion 5 to 6 us, and
each of three replicas did both for every object, every batch of blobs and every deleted blob.

## Options that gained nothing

1.2 million rows, batches of 150 random keys, the L2 cache cleared between batches; all variants ran at the same time. us per row:

| Variant | Lookup | Insertion | With compaction |
|---|--:|--:|--:|
| As it was, keys unsorted | 10.9 | 5.8 | 19.7 |
| Sorted | 10.4 | 5.3 | 19.7 |
| `multiGet` | 10.5 | 5.4 | 20.3 |
| Hash index in data blocks | 11.4 | 6.0 | 21.4 |
| No compression | 11.1 | 5.7 | 20.5 |
| 8 MiB memtable | 13.2 | 4.4 | 27.0 |
| Huge pages for `malloc` | 11.2 | 5.7 | 20.8 |

Insertion hints changed nothing either (1.7 and 1.6 us with ascending keys). I had expected huge pages and `multiGet` to save a quarter each. So operations had to go.

## Changes

| Change | Before | After |
|---|---|---|
| Blob commits are indexed in bulk, every 500 ms or when a lookup needs them, with one row that lists their batches (14218b9) | 9.3% of storage CPU, before the acknowledgement | Below 1%, after it |
| Off-heap cache of the last written object rows (b4b5eeb) | Lookups were 34% of the apply thread | 13%. With new keys it is a loss: it costs 16% of that thread, and few lookups hit. |
| The same for blob index rows, and deletions in key order | 14 us per deleted blob and replica | 8 us |
| Segments stay open for reads (8129d3b) | `open` was a quarter of a read from a file | Not in the profile |
| Commits of 48 blobs or more are 4 ms apart, not 2; background reads go in 1 MiB pieces | | Not measured |

The row cache is safe for old snapshots because an entry carries the version that wrote it, and enters before the store has it. Anything but a batch that changes objects
starts a new generation. The simulation runs it with 8 KiB, so that it evicts.

**The bulk index had a defect that could lose a replica's blobs.** It took commits off its queue before RocksDB had them. If that write failed on a pool thread, only one request failed,
and the next commit moved the segment's indexed length past the lost ones. Before, the same failure halted the node ahead of the acknowledgement. The independent check found it by reading
and reproduced it; my tests never made the index fail. Since 8b0a8e0 commits leave the queue only after the write.

Skipping `statvfs` in busy commits would save 0.7%. A test rightly expects a full disk to refuse the very next write, so it stayed.

## Why a large data set costs more

With small caches and a limit on disk space, compaction copied 40 MB/s for 0.05 cores a node, so it is not the cause that we guessed. A small blob that no cache has cost about 200 us at low load, of
which 60 were the read and the rest the `open`, two thread wake-ups and the response. That was not confirmed at full size.

## What remains

On the leader: refills 27%, of which listings are two thirds (a seek through memtable and tables, then four JNI calls a row); the RPC loop 19%; applying 10%; blob reads 9%. Untried: one decoded group state
per snapshot (3% of the leader), a cache of LIST pages on storage, and recycled segment files.

## Photo uploads

They are limited by the disk, which gave half of its earlier 2.1 GB/s. Three parallel `dd oflag=direct` ran just before each run of 6 s:

| Logs for large blobs | `dd`, MB/s | PUT, MB/s | Three copies, against `dd` | Flush, ms |
|--:|--:|--:|--:|---|
| 1 | 866 | 295 | 102% | 0.7 to 0.9 |
| 3 | 877 | 358 | 122% | 2.6 to 3.2 |
| 1 | 1,118 | 402 | 108% | 0.4 to 0.5 |
| 3 | 986 | 368 | 112% | 2.1 to 2.9 |

Three logs (9aac6f1) may gain a tenth, and make every small commit on the disk wait several times as long. They were removed in a15d520.
