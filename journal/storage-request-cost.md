# What a request costs on storage nodes

Unless a section says otherwise, figures are from four cores of a shared 32-core machine, at load averages of 15 to 60, and the variants of one table ran at the same time.

## The compiler

At 16,000 requests/s, the JIT compiler was the largest thread of a storage node 70 s after the load began, and each node had spent 32 s in it. A benchmark of a minute, and a node after a restart, pay most of that.
The slowest compilations were the record codecs, whose method handles inline every buffer access.

| 1.6 million writes on one state machine | Compiler, s | Applying, µs per write |
|---|--:|--:|
| Default (two runs) | 15.7; 14.5 | 17.6 to 18.7; 16.2 to 19.5 |
| **`InlineSmallCode=1000`** | 9.1 | 17.0 to 19.8 |
| `InlineSmallCode=500` | 7.3 | 17.3 to 19.4, with a fifth more allocation |
| 1000, and `FreqInlineSize=60` (second run) | 6.6 | 20.4 to 21.1 |

In one cluster at 14,000 requests/s, one gateway and the leader had the option, and the other nodes did not:

| | Without | With |
|---|--:|--:|
| Gateway: compiler in 155 s, s | 28.6 | 20.2 |
| Gateway: S3 and batch loops in the last 25 s, s | 14.9 | 14.9 |
| Storage: compiler in 155 s, s | 29.9; 27.5 | 24.1, although the leader runs more code |

So every process has it.

## Applying a write

Of about 17 µs, the insertions into RocksDB's memtable take 38%, and the read of the old object 16%. The filters of calls take 6%, and codecs 9%. No other part exceeds 4%. Flushes and compactions take another 5 to 10 µs on their own threads.

| Tried | Result |
|---|---|
| Varints read and written eight bytes at a time, and unpooled buffers for encoding | 1.6 µs per write in the codecs, against 1.5 to 1.8, with half as much allocation again. Removed. |
| Not inlining the varint methods | The compiler's time for the codecs fell by a third, and the codecs took half as long again. |
| Huge pages for `malloc`; the parallel collector with huge pages | 13.2 to 16.6 and 13.6 to 14.5 µs, against 14.5 to 16.3. Within the noise. |

## One group's capacity

I had expected 60,000 writes/s from those 17 µs. Three runs of 4e063fb7 on an otherwise idle machine of 32 cores, with the generator, showed otherwise:

| Load | Result | The leader's applying thread |
|---|---|---|
| Main mix, 200,000 requests/s offered | 173,000, 179,000 and 199,000/s; the host withheld CPU time in the first two | 54 to 66% busy, or about 33 µs per write |
| 60,000 writes/s into one prefix, beside 100,000 other requests/s | 28,200, 27,500 and 28,500 writes/s, and about 7,000 of the others' | 71 to 79% busy, or about 22 µs per write |

Two RPC loops for each storage node, instead of one, changed neither beyond the noise, and cost a fifth more CPU time in those loops.

So a batch of at least 128 changes is now inserted into the memtable on a second thread. That saves no CPU time, and an uncached read now waits while RocksDB stalls that insertion.
Publishing the batch only after its insertion would avoid the wait, but JRaft counts an entry as applied when the state machine returns.

| 2 million writes on one state machine, last three quarters; equal rows afterwards | One thread | Two threads |
|---|---|---|
| Elapsed time per write, µs | 16.6, 16.9, 16.0 | 10.6, 13.3, 12.3 |
| CPU time of the applying thread, µs | 16.5, 15.8, 16.0 | 9.8, 11.3, 9.5 |

That suggests about 45,000 writes/s in the second load; it was not run again. A group on three nodes split only at 45,000 writes/s, which it could not reach, so it now splits at 32,000.
What remains on the applying thread is the read of the old object, with over a quarter, and many small parts. That read could run on several threads before the batch is evaluated.

## Costs that do not depend on the rate

At 14,000 requests/s, three nodes used 1.4 cores. A blob commit cost 270 µs on each node, and a Raft entry 330 µs in each replica's log, which [syncs twice](damaged-last-batch.md).
Most of both is in the kernel, so their number is what counts, and [group commit](group-commit.md) bounds it.
