# Moves abort on slow disks

**Found by** a model that read the code. This entry describes a partial fix. The [next copy](range-copy.md) removed what remained.

**Symptom.** On real processes with light SDK writes, on an overloaded machine:

| Delay of each fsync | Handoffs and started moves, before | After |
|--:|--:|--:|
| 0 | 31 of 33 | 37 of 38 |
| 60 ms | 5 of 12 | 10 of 13 |
| 100 ms | 3 of 9 | 6 of 9 |
| 150 ms | 0 of 7 | 1 of 7 |

**Cause.** The tail of a copy must end within 500 ms of the seal. It took three commits in sequence: the [verified read](move-from-diverged-leader.md), the import of the keys, and the import of the rows of calls and versions.

**Fix.** Both imports are now one chunk. This has no cost, and needs no new format.

**What remains.** A move aborts if two commits take over 500 ms. Nothing is lost, but the range stays in its group. A longer timeout was not adopted, because it bounds the time for which a move stops the group's writes.

**Tests.** `RangeCopyTest.sendsTheKeysAndRowsOfTheTailInOneChunk`. `DirectedFaultTest.movesARangeWhileEachCommitIsSlow` is the expected failure.
