# Blob segments: how bytes reach the disk

All figures are rough: one 32-core VM (ext4 without a journal, one virtio disk for all three replicas) that others were
building on, with load averages of 10 to 60, and single runs of a few seconds. Trust only large ratios.

## Problem
40,000 to 60,000 blobs/s of 7 KB go to three nodes, with about 10 us of CPU for each blob and replica. An earlier
measurement gave 176 MB/s for buffered writes to a growing file, and 1.6 GB/s for O_DIRECT.

## Options, measured with a C program (write + fdatasync)
| Mode | 3 threads, 512 KiB: MB/s | CPU us per 7 KB | 1 thread, 4 KiB: ms |
|---|---|---|---|
| buffered, growing | 489 | 28.9 | 0.33 |
| buffered, fallocate | 1,510 | 3.8 | 0.30 |
| buffered, overwrite | 2,547 | 1.9 | 0.16 |
| direct, growing | 1,903 | 1.8 | 0.26 |
| direct, fallocate | 1,567 | 2.3 | 0.26 |
| direct, overwrite | 2,330 | 1.4 | 0.16 |
| direct, overwrite, O_DSYNC | 2,590 | 1.2 | 0.16 |

The first row is probably slow because it touches guest memory for the first time, not because the file grows: the second
row ran on the pages that the first had just freed. A page cache that grows by 1 GB/s would pay that all the time. I did
not separate the two causes. Reads of 8 KiB: 2.6 us from the page cache; 33 us of CPU, and 50,000/s in all, from the disk.

## Decision
- O_DIRECT to growing files. fallocate gained nothing, which departs from the design's "preallocated". Reusing files would
  gain 0.4 us for each blob, but old records in a reused file look valid, so recovery would need a nonce in each commit.
  Files were reused later, for [another reason](disk-stalls.md#deleting-a-segment-blocks-the-disk).
- O_DIRECT leaves recent blobs out of the page cache, and the disk cannot serve 60,000 reads/s. So nodes keep recent small
  blobs in the same off-heap ring cache as gateways. Each batch is cached by one replica only, and read there first, which
  triples the effective size.
- **Wrong guess:** from the single-thread column I expected growth to cost a lone write 0.1 ms. With three nodes on one
  disk it was 1.15-1.22 ms against 0.59-0.64 ms for an overwrite, and 137-169 against 59-69 us of CPU. A short commit that
  extends the file now writes 512 KiB of zeros ahead. End to end, a lone 4 KiB write took 1.2 ms before the change at load
  11, and 1.2-2.4 ms after it at load 30-60: the gain is **not confirmed**, and the goal of under 1 ms is not shown.
- Large writes go down in 1 MiB pieces. Beside saturating 4 MiB writes, small writes had p50 25 ms before and 12-15 ms after.
  Cutting the commits of small blobs in the same way [was a mistake](disk-stalls.md#the-stalls-of-6-s).

## Index
An in-memory table needs about 3 GB for 100 million blobs, and a rebuild at each start. I chose RocksDB, with one row for
each batch: the blobs of a write have consecutive IDs, so one get and two puts cover up to 64 of them. It is not
synchronized on the write path. Each update carries the segment's indexed length, so recovery replays the rest; deletes and
the removal of a segment do synchronize it. Later it left the write path altogether ([storage-cpu.md](storage-cpu.md)).

With 100 million one-byte blobs in batches of 8, the index took 1.1 GB of disk. After a kill the store opened in 1.3 s, with
5 MB of heap and 260 MB resident, and a random lookup took 22 us. Single-blob batches were not measured and need more.

## Batching
A profile at 40,000 writes/s and 25,000 reads/s had 40% of a node's CPU in sendto, recvfrom and epoll_wait. Reads return in
0.2 ms, so "batches grow while one is in flight" left them near one read for each request. A queue whose last batch showed
concurrency now waits. CPU-seconds for 3 s, two runs each, 12 client loops; the client's include the generator:

| Load | Pacing | Nodes | Client | p50 ms |
|---|---|---|---|---|
| 50,000 reads/s | none | 5.5, 5.1 | 8.4, 7.6 | 0.24 |
| | 2 ms (chosen) | 4.0, 3.6 | 5.8, 5.7 | 0.76 |
| | 3 ms | 3.8, 3.3 | 6.4, 6.0 | 1.4 |
| 20,000 writes/s | none | 7.5, 7.9 | 4.5, 4.5 | 5 |
| | 4 ms at the gateway (chosen) | 5.7, 6.0 | 3.6, 3.3 | 8 |
| | 2 ms between commits (chosen) | 6.7, 6.0 | 4.0, 4.2 | 7 |

At 40,000 writes/s, with every blob also deleted, a node used 14 to 22 us for each blob; the budget of 10 is missed. What
remains is mostly the fixed cost of a request and a commit. Netty's adaptive allocator cost 11% of a node's CPU under
4 MiB writes, in allocation and page faults.

## Compaction
The first policy compacted segments at 25% live. Under 280 MB/s of uniformly random overwrites that reads nearly every
byte once more, on a disk that was already the limit. The threshold now follows garbage divided by free space. With it,
40,000 overwrites/s ran for 9 s at p50 33-76 ms, and disk use fell from 6.1 GB to 1.1 GB (0.85 GB live) about 10 s later.
The first policy's run had p50 600-970 ms, but with another live size and other neighbours, so that is no clean comparison.
No long run has shown the steady state.

## What failed
Preparing cache chunks on the common fork-join pool hung a test: its workers were blocked on the shard lock whose holder
waited for the pool. Chunks are now prepared on virtual threads.

## Why this is not the Raft log

Both logs append to segments, write zeros ahead and reuse files under a new salt. They share the file operations in `DurableFiles`, and nothing more, because each step follows from a stored format:

| | `SegmentLog`, for Raft | `BlobLog` |
|---|---|---|
| Records | Consecutive indexes; offsets in memory | Named blobs; offsets in RocksDB |
| Removal | A prefix or a suffix | Compaction of any segment |
| Salt | In the file's name | In its first block |
| Writes | Unpadded, through the page cache, on the caller's thread | Padded and direct, grouped on its own thread |
| A corrupt record | Stops the replica | Is skipped, and copied from a peer |
