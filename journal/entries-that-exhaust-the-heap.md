# A committed entry ended all three storage nodes, again at every start

## Symptom
Three models, which tested access control, reads and replication, each found it. Forty concurrent aborts of uploads with 10,000 parts, or the expiry of such uploads,
ended every replica with OutOfMemoryError at a heap of 512 MiB. The entry was committed, so each restart replayed it.

## Cause
An entry was limited by its encoded size, in which an abort has 200 bytes and its key. Applying it kept a deletion with the whole row key of every part on the heap.
A batch likewise decoded the object of every key that it named (up to 10 MB each), the settings of every bucket, and every freed blob reference.

## Fix
Every entry, also one that an earlier release has logged:
- Parts are visited one at a time. After 4 MiB of row keys, an entry deletes the remaining parts by range. Below that it deletes rows one by one, because range tombstones slow RocksDB.
- A batch reads 1 MiB of objects in advance, and holds only one further unchanged object.
- A batch queues at most 640,000 blobs for deletion, and leaves the others to the orphan collection. Splitting the garbage row instead would shift the row numbers that logged `TrimGarbage` commands name.
  The drain sends a row in slices of 50,000, since one row could exceed a frame.

That is not enough for mutations that rewrite large rows, such as 1,000 versioned deletions of 1 TiB objects. From wire version 3, a batch therefore carries a limit of 4 MiB on the rows
that it reads. Later mutations get `BATCH_FULL`, change nothing, and are sent again. Weights at the leader were rejected: it would have to read the store before each proposal, and would miss the batches in flight.

## Test
`SmallHeapTest` applies such entries to RocksDB in a heap of 96 MiB; on f76dcc0 the aborts and deletions end with OutOfMemoryError. `BatchLimitTest` pins where a batch stops.
The simulation runs a quarter of its seeds with a limit of 100 bytes, and has the mutant `FULL_BATCH_IS_CONTINUED`.

A cluster of f76dcc0 expired 36 uploads of 10,000 parts, and all three storage nodes exited, again after a restart. With this fix and the same 512 MiB, it was ready in 18 s,
returned all 400 objects intact, and was then finalized.

## Cost
- `Batch.maxReadBytes` and `BATCH_FULL` need wire version 3. Which rows a mutation reads is now part of the log format.
- A request that reads over 4 MiB takes several round trips, and the writes behind it in a batch take one more.
- Blobs beyond 640,000 in one batch, about 2.4 TiB, are freed after two orphan rounds instead of 10 s. For such an entry alone, the garbage row differs from that of f76dcc0; both name only unreferenced blobs.
- Until the upgrade is finalized, nothing limits the rows that one entry rewrites: replicas of both releases must apply all of it, in one atomic write. Such an entry [spills to disk](spilled-entries.md).
