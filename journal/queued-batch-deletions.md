# Concurrent DeleteObjects calls got 503 without a fault

**Found** while fixing [contended writes](contended-writes.md), and not traced then.

**Cause.** A parsed body [waits for memory](parsed-document-memory.md), but its deadline started at its last byte. Every failure came after about 4 s, some with part of the keys deleted.
By reading, a large heap has a second cause: it admits more deletions than the 32,768 writes that an event loop queues.

**Fix.** The deadline starts again after that wait. After a wait of over 10 s the request gets `SlowDown` and deletes nothing, which keeps the bound of 20 s on a late write. DeleteObjects calls take at most 32 MiB on any heap.

| Connections that each delete 1,000 keys on one gateway, 15 s on a busy machine | 503s at 09c33ce8 | At 0bb366ee |
|---|--:|--:|
| 96 | 12 of 583 | 0 of 762 |
| 200 | 165 of 964 | 0 of 1,056 |
| 400 | 1,236 of 1,771 | 0 of 1,155 |

**Test.** `QueuedBatchDeletionTest`.

**Cost.** About 15 batches of 1,000 keys run at once on a gateway, whatever its heap.
