# Damage to the last log batch passed as a torn write

Known from [the design of the log's recovery](raft-lost-disks.md). A unit test reproduced it; it was not shown on real processes.

## How it showed

With one flipped byte in the last synced batch, the log opened without that batch and without an error. If the node had been killed within a second of the write, its identity file did not know the batch either.
With the other replica that had it down, the group could elect a leader without an acknowledged write.

## Cause

Only the header of a later batch proved that a record had been synced.

## Fix

After each batch's fsync, the writer stores the next index in the file `synced`, and syncs that too, before the batch is acknowledged. A last segment with fewer records is corrupt, and its replica abstains until it is rebuilt.
A torn batch has no such marker and was never acknowledged, so a power loss of the whole cluster needs no operator. A torn marker is ignored for the same reason. Earlier releases ignore the file.

| Failed attempt or alternative | Why not |
|---|---|
| An unsynced marker after the batch, the first fix | A power loss took it, and so did damage to the batch's last block. |
| Abstain after any tail without a marker | That is every replica after a power loss. With one dead machine, the group would need an operator. |
| Write each batch twice, with one fsync | Twice the bytes, and recovery would have to repair from the copy. |

## Test

`SegmentLogTest.reportsDamageToASyncedBatchWhoseMarkerWasLost`, `reportsALastBatchOfWhichNoByteIsLeft` and `keepsEveryRecordIfTheMarkerIsTornOrMissing`. The test of a torn batch restores the marker of the batch before.

## Cost

A second fsync for each log batch, so a commit takes longer by one fsync of the disk. On a 32-core machine with fast fsyncs, that was within the noise of three alternating runs of
`bin/benchmark tessera --objects 100000 --max-live-size 1GiB --rate 30000 --duration 15s`. Slow disks and the peak rate were not measured.

| PUT latency in ms | 7fa829a6 | a7b45918 |
|---|---|---|
| p50 | 20.5, 21.8, 22.7 | 21.8, 22.5, 22.3 |
| p99 | 34.8, 35.8, 37.1 | 35.3, 37.4, 36.1 |
