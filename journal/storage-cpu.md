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

## Photo uploads

They are limited by the disk, which gave half of its earlier 2.1 GB/s. Three parallel `dd oflag=direct` ran just before each run of 6 s:

| Logs for large blobs | `dd`, MB/s | PUT, MB/s | Three copies, against `dd` | Flush, ms |
|--:|--:|--:|--:|---|
| 1 | 866 | 295 | 102% | 0.7 to 0.9 |
| 3 | 877 | 358 | 122% | 2.6 to 3.2 |
| 1 | 1,118 | 402 | 108% | 0.4 to 0.5 |
| 3 | 986 | 368 | 112% | 2.1 to 2.9 |

Three logs (9aac6f1) may gain a tenth, and make every small commit on the disk wait several times as long. They were removed in a15d520.

## The second pass

The aim was 14 us per request at the peak and 30 at 50,000/s, from 24 and 100. **Neither was shown.** The machine was busy throughout, at load averages of 30 to 125 on 32 cores, which makes batches large
and latencies meaningless. So the old and the new build ran *at the same time*, in two clusters at the same fixed rate, and we compared the threads' CPU time over 12 s, without the compiler's.
Two clusters of one build then differed by 0.5 to 2.5%. Figures are us per request, for three nodes together.

| Change | Load | Before | After | Pairs |
|---|---|--:|--:|--:|
| Refills from cached rows and listings, on the event loop | Main mix, 30,000/s, 100,000 objects | 37.6; read pool 5.7 | 30.8; 1.3 | 1, in which the gateways' time also fell by 15% |
| Of that, the event loop instead of the pool | Main mix, 20,000/s | 74.5, 48.3 | 69.9, 45.7 | 2 |
| Small blobs commit every 4 ms while gateways have many clients | 4,000 PUT/s | 467, 495 | 400, 422; gateways 7 to 9% less | 2 |
| The same | Main mix, 20,000/s | 82.8, 50.0 | 69.9, 45.7 | 2 |
| Followers apply every 15 ms | 4,000 PUT/s | 538; apply threads 128 | 515; 104 | 1 |
| The lookups of a batch in methods of their own | 4,000 writes/s | 25 to 32 s of C2 on each node in its first minute | 26 to 28 s | 1 |
| Large responses: 512 KiB slices, no copies in frames | 280 MB/s of photos; per MB, gateways and storage's data threads | 3,180, 2,860 | 2,370, 2,130 | 2 |
| Everything from 4b0c6bc to e597a7a, other changes included | Main mix, 30,000/s | 55.1, 37.6 | 40.9, 31.9 | 2 |

**Listings.** The row cache now keeps the complete listing of a prefix, up to 32 KiB, as encoded entries with their offsets, and each batch splices its changes in. Only a scan that a query needed anyway fills it, so a large prefix
costs nothing extra, and gains nothing. A fill is dropped if a later batch has entered. A deletion below a common prefix drops the page, and so do 64 batches without a read. The splices take about 2% of the CPU time that remains.
A refill first runs against a view that aborts it at any miss, and only then on the pool, so there is still one evaluator.

**Pacing.** A storage node cannot tell 64 connections in a closed loop (about 3,000 blobs/s, by estimate) from 50,000 requests/s of many clients (4,000), so the gateway says which it has. The median PUT took 6 to 7 ms longer on the busy machine.
**Reads were slower with it too,** in both pairs of the main mix: GET p50 5.0 and 23 ms against 3.7 and 19, p99 27 and 175 against 25 and 126. No read waits for a commit, so we suspect that longer bursts get preempted on a busy machine; that is unconfirmed.
With 64 connections in a closed loop, the log's threads woke as often as before, and the throughput was no lower (10,300 against 8,600/s).

**Photos.** A slice of 1 MiB and its checksums exceeded the largest buffer that Netty pools, so three buffers were mapped and zeroed for each: a sixth of all samples. That is a third more MB/s per core, not twice. What remained was almost all in the kernel:
the read, and two TCP hops that each allocate and zero pages and copy twice. These figures precede `sendfile` (f271815).

**Witness pauses.** G1 copied what the start had allocated in each of its first 15 pauses. With `MaxTenuringThreshold=0`, the last pauses of a run took 3 to 26 ms instead of 11 to 38. ZGC's took under 0.1 ms, but without huge pages for shared memory a killed witness closed its
sockets after 51 to 74 ms instead of 13 to 46, and that grows with its heap. G1 has a hazard too: it touches the pages of a larger heap inside a pause, which took up to 2.3 s when we forced it to grow with a young generation of 8 MiB.

**No gain:** huge pages for the heap of storage nodes (44.2 against 43.5), and for `malloc`.

**A slow disk,** by reading the code: a refill or small blob read that the caches answer takes no lock that is held across a write or a sync, and no pool thread. One miss still delays the rest of its batch.

**What remains,** in the main mix at 30,000/s: the RPC loop 29%, a third to half of it in the kernel; applying 21%, of which insertions into the memtable are a third; the blob log 13%; Raft's other threads and the leader's loop 19%. Below the peak, most of it is paid
per message and per Raft entry (800 a second at 4,000 PUT/s), so the senders' pacing is the lever.
