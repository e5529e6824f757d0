# Copying a range out of an overloaded group

## Problem
On a fleet of 24 storage nodes, the first move of a new, hot bucket took 148 s. On one machine with 12 storage nodes and 4,096 connections of small SDK PUTs, 0.2.0 finished no move in 25 s, in three runs of three.

The copy had one page of 256 KiB in flight. Each page took a commit on the source, a follower's digest and a commit on the destination, in sequence, and the source's commits waited behind its writes.
Every key that was written meanwhile was read again on three replicas, 2,048 in each such round. So the copy was slowest exactly when it was needed.

## Options

| Option | Result |
|---|---|
| Larger pages in a pipeline, and the sets of changed keys as before | Not built. Each write would still cost a read of its object and of its call row on three replicas, and the tail two commits. |
| One snapshot for the whole scan, and the changes afterwards | Not built. The changes of a long scan must be buffered, or an older page overwrites a newer change. |
| A split in place from a checkpoint | Not built. It adds only the three nodes of the same cell. |
| Ingesting table files on the destination | Not built. It bypasses the write set, from which the destination derives its back references and the periods of its calls. |
| Several outgoing moves from one group | Not built. The recovery of ranges after a restart assumes one, and [doubling](spreading.md#spreading-in-seconds) needs only five moves in sequence for 24 groups. |
| One stream in log order, of changed rows and of pages | Chosen |

Every replica records the range's changes from the write sets that it applies. An `ExportSegment` entry ends a segment and adds the next page, read at that entry's index. Applying the segments in order is then enough:
a page is newer than all earlier changes, and older than all later ones. Changes of rows that the scan has not reached are dropped.

This removed the sets of changed keys, the credit throttle, and the rule for failed proposals, because the state machine sees exactly what has committed.
The seal ends the last segment, so the tail needs no entry on the source. That fixed the [aborts on slow disks](moves-on-slow-disks.md).

[Verification](move-from-diverged-leader.md) now also covers the changes: a write that a diverged leader has computed from a wrong row gives another digest.
A follower that has restarted during the move has no digests, so the move then needs the other one.

An upgraded leader starts no move until the upgrade is finalized. Keeping the old copy for that time would have doubled the code.

## Measurements
One thread's CPU time, on RocksDB, with 300,000 objects and their call rows, after one round of warm-up. The machine was shared.

| Objects | Size | Export | Import |
|---|--:|--:|--:|
| 100 bytes inline | 84 MB | 101 to 103 MB/s | 93 to 100 MB/s |
| One blob | 58 MB | 73 to 80 MB/s | 66 to 70 MB/s |

Those are the limits of a move. In a profile of the import, RocksDB took 44% and the rewriting of the calls' expiry times 24%.

Whole moves take longer, because each needs about nine commits in sequence, and its threads compete for the cores:

| Setting | Moves | Duration | Speed |
|---|---|---|---|
| 12 storage nodes on one saturated machine with 32 cores, in the first seconds of cold JVMs | 42, of 1.4 to 8.7 MB | 0.3 to 1.5 s | At most 9 MB/s |
| 24 storage nodes on 24 machines, in the same seconds | 1 to 5 MB | 0.4 to 2.3 s | About 1 to 4 MB/s |
| The same fleet two minutes later, under reads | Up to 18 MB | 0.2 to 1.7 s | Up to 27 MB/s |
| Between three warm nodes, during or just after a preload | 5, of 21 to 65 MB | 0.5 to 1.1 s | 36 to 67 MB/s |
| Among 12 nodes, 9 of them cold, while 4,096 connections saturate the machine | 13, of 17 to 51 MB | 1.0 to 4.4 s | 7 to 18 MB/s |

The first three rows had the fixed window that is described below. **The goal of 50 MB/s out of an overloaded group is met only while cores are free.** A hot new bucket does not need it, because its ranges move while they are small.

## What failed

- **A fixed window of 8 chunks.** On starved machines, the destination's leader fell 400 ms behind a follower, handed over, and counted as slow afterwards. With 6 storage nodes on 4 cores, that happened in 3 of 5 moves, and 3 nodes then led everything.
  The window now starts at 1, and shrinks while calls take 120 ms longer than the fastest. The same run then had no handover in 11 moves.
- **Sealing as soon as at most 4 MiB remained.** In that run one move was then aborted after 7 s, apparently by the timeout of its tail. A tail that is expected to take over 250 ms now gets further segments first, as long as each halves it.
- **Aborting at the first failed call.** On the fleet, 19 copies failed beside 201 that finished, nearly all because the failure detector briefly suspected the destination, and the planner chose the same one next. A chunk now has 8 attempts, and the planner avoids that destination for 3 s.
- **The simulation's redelivery of old requests** followed 15% of the commits of a move. With many small chunks, each redelivery caused more than one further one, and a run never ended. A repeated chunk no longer triggers it.

## Tests
`RangeExportTest` compares all rows after random writes between random pages, and `RangeCopyTest` covers the pipeline. In the simulation, a quarter of the runs have pages of 100 bytes. `MoveRule` has a mutant for each rule of the stream.
