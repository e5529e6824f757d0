# Reads failed when no disk had a free block

**Found by** a model that tested real processes. This bug is partly fixed.

**Symptom.** Another program filled all three disks completely. The metadata replicas stopped, and GETs got 503, although [reads are promised to continue](../docs/design/blob-storage.md#collection).

**Cause.** The reserve of free space binds only Tessera's own writes. Snapshots, the ticks of the clock and even rejected writes need new blocks. Any failed write stops a replica, and it cannot reopen without space.

**Fix.** Reads need no write, so a group now avoids them:

- A disk with less than 4 MiB free is *exhausted*. Its replicas take no snapshot, and report the condition with each Raft message. On a disk that is only full, they skip a snapshot whose directory cannot be created.
- While no majority of the running voters has free blocks, the leader refuses writes and moves, and proposes no tick. Its clock pauses, as it does without a leader. Elections and epoch changes continue.
- An exhausted minority blocks no write. It stops when it needs a block, as before.
- Each log keeps 512 KiB of allocated blocks beyond its last entry, for those entries and the ones that arrive before the leader knows.

Reads are validated as always, and no failed write is ignored.

| Option | Why not |
|---|---|
| A reserve file that a node deletes | A program that keeps writing takes that space too. This was not built. |
| Letting the log wait for space | An election or epoch change would wait too, and the reads with it. |

**Tests.** `DiskPressureTest.servesReadsWhileNoDiskHasSpaceForASnapshot`, `ExhaustedDisksTest`, `SegmentLogTest.keepsAllocatedBlocksBeyondItsLastRecord` and `DirectedFaultTest.servesReadsAndCommitsOnlyEpochChangesWhileTheDisksAreExhausted`.
On real processes, a program refilled three ext4 disks every 0.2 s under eight writers. Before, all nine replicas stopped. Now none did in three of four runs, and one did in the fourth, whose snapshot had just started.
No read through a running gateway failed or was stale, also after both witnesses and a storage node were killed. Writes resumed once there was space.

**Cost.** Deletions stop at 4 MiB instead of at the first failed write.
The fix takes effect after `upgrade finalize`, because the report is an addition to the wire format.

## What remains

- Writes get 503 after 7 s, even deletions. A 507 is a result, which needs a log entry, because an earlier copy of the request may have applied. `DirectedFaultTest.deletesWhileTheDisksAreExhausted` is the expected failure.
- A replica still stops if its last block goes during a flush, a compaction or a snapshot, or if its log needs a new segment or over 512 KiB before the leader knows. A stopped replica or node needs space to start, and two of them stop the group's reads.
  Exhausted quotas and inodes are not detected in advance. `DiskPressureTest.keepsRunningIfTheDiskFillsDuringAFlush` is the expected failure.
