# Each full batch cost a probe

**Found** while bounding [the size of a batch](entries-that-exhaust-the-heap.md). LWP's DeleteObjects of 1,000 objects with about 20 KB of metadata got 503, and left 270.

**Cause.** A write that got `BATCH_FULL` had already raised its key in the fence, and so made its own repetition stale.

**Fix.** The writes of a pending batch fence others at once, but enter the table only with their result. The gateway repeats such a write with its stamp and first version.
Stamping it with that batch's version was not built: an abandoned write could then follow a later one of the same batch.

**Tests.** `WriteFenceTest`, `GroupWriterTest`, and the mutants `PENDING_BATCH_FENCES` and `FINISHED_BATCH_FENCES`. The original case gets 200.

**Cost.** One more map entry for each write in flight at a leader, which was not measured.
