# An entry without a read limit exhausted the heap at each start

**Found by** the model that bounded the memory of log entries, as the case that its read limit cannot cover.

**Symptom.** Before `upgrade finalize`, a versioned DeleteObjects or concurrent tag changes of dozens of 1 TiB objects ended every replica with a heap of 512 MiB. The entry was committed, so each start replayed it.
A batch of reads whose results exceeded 1/32 of the heap was refused as a whole, again at each retry, with the small reads in it.

**Cause.** Replicas of f76dcc0 apply all of an entry in one atomic write, so this release must too. It kept every changed object decoded, and then encoded, on the heap.

**Fix.** A batch keeps one changed object decoded, and 16 MiB of encoded values. Further values go to a file with checksums. The store then writes the entry as one table file, a value at a time, and ingests that, which is atomic too.
The rows are the same, so old logs replay to the same state. A replica refuses an oversized batch of reads with `ABORTED`, and the gateway sends its halves one after the other.

| Option | Verdict |
|---|---|
| Keep the values outside the heap | A write batch and the memtable would each still hold all of them, without a bound. |
| Apply the entry in several writes | Readers and checkpoints would see a part of it. |

**Tests.** `SmallHeapTest` rewrites, and deletes with versioning, 100 objects of 40,000 blobs in one entry and a heap of 96 MiB. `RocksDbStoreTest` compares ingested writes with a model. `LargeReadsTest` has the split.
No cluster with objects of 1 TiB was run.

**Cost.** Such an entry needs twice its size on disk for a moment, flushes the memtable, and empties the replica's row cache. Gateways of f76dcc0 do not split a refused batch.
