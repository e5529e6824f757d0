# Erasure by a deadline

## Problem

Fifteen minutes after every version of a user's 21 objects had been deleted, all of them were still on all three nodes, and no rule would ever have removed them.
Compaction leaves a segment that is 95% live alone, RocksDB leaves a cold table alone, and the Raft log recycles its files.

## Inventory

`ErasureIT` writes random texts as keys, tenants, bucket names, user metadata and bytes, and searches every file of a real cluster for them. It found them in blob segments, in the tables of stores and snapshots, in the logs of
metadata groups and coordinators, and in both copies of the cluster state on storage nodes. A search sees only the files of one moment, so the rest of the [list](../docs/erasure.md#what-is-covered) came from reading the code of each table and file.
Tests then confirmed the manifests, the spare files, and the ends of reused segments.

The test of a replica found one more: **JRaft never closes the reader of a downloaded snapshot**, so that snapshot stayed on disk until the next start. That also wasted its space in 0.2.0.

## Blobs: overwrite, or compact

The requirements give 15 PB in 3 billion objects, and no rate of deletions. With three copies, 13 objects in a segment, and independent deletions, the cluster writes:

| Removed in 30 days | Overwrite | Compact each affected segment once in 30 days | The same, daily |
|--:|--:|--:|--:|
| 1% | 15 TB a day | 180 TB a day, and reads as much | 195 TB |
| 5% | 75 TB a day | 700 TB a day, and reads as much | 970 TB |

On 750 nodes of 60 TB, 5% is 1.2 MB/s for each instead of 22. Overwriting also costs the same daily as monthly, so a pass runs every day. One store gave these counts, from one run each, with passes in the order of the rows:

| Blobs | Deleted | Overwritten | Copied | Compaction alone would copy |
|---|--:|--:|--:|--:|
| 1.5 GiB, of 1 to 4 MiB each | nothing | 0 | 0 | 0 |
| | 9.8 MB | 9.9 MB | 0 | 194 MB |
| | 60 MB | 60 MB | 0 | 956 MB |
| 512 MiB, of 1 to 14 KB each | 0.6 MB | 1.3 MB | 0 | 540 MB |
| | 5.1 MB | 1.8 MB | 402 MB | 535 MB |
| | 26 MB | 14 MB | 326 MB | 508 MB |

Small blobs fall back to compaction for two reasons. Each record counts as a seek of 256 KiB. And a deletion splits a run of the footer, which soon needs another block. Growing the file was not built, because its length and the index
cannot change together, and the check of the lengths would report a fault. These blobs are a small share of the bytes.

| Detail | Chosen | Rejected |
|---|---|---|
| Blocks that a dead record shares with live ones | Saved in a file first, and repeated at the start | Writing them directly is safe only if a power loss leaves each sector old or new. No other write of a segment assumes that. |
| What a rebuild of the index sees | A new footer without the erased records | With the old footer they would be corrupt, and then lost. Zeros with valid checksums could be served after a recovery had revived the object. |
| Which segments need work | Those whose live bytes differ from the count at their last erasure | A list of dead records would add a row to every deletion. |
| Freeing the space | Left to compaction | Punching holes [blocks the disk](disk-stalls.md). |
| Encrypted blobs | Overwritten like the others | Their key's row is erased anyway, but a storage node cannot tell which blobs are encrypted. |

## Metadata

Each pass rewrites all tables: by an estimate of 1 TB of rows, 3 to 6 TB a day for three replicas. That is not in proportion to the removals. A table holds tens of thousands of keys, so nearly every one loses a row each day.
An idle group pays it too. Fewer passes would shorten the change listing's 28 days.

RocksDB 11.8 can change `max_manifest_file_size` while it runs, but RocksJava cannot, and reopening a store would interrupt its replica. So every flush and compaction starts a new manifest. That adds a small file and its fsyncs to each.

Call rows name their keys, and dropping them early would let a retry apply twice. So the deadline has a minimum of 6 hours, and does not shorten them.

## A time that is never early

| Option | Result |
|---|---|
| Rounds in which the coordinator takes all nodes through each phase | Simple to prove, but a node that is down would stop the erasure on all others. |
| Each part works by itself and reports a time, and the coordinator takes the minimum (chosen) | Data that travels between two parts can escape the minimum, so each way of travel needs a rule. |

- **A range move** lowers the destination's time to the source's. Restarting the destination's pass at each import would starve it while ranges move, because a pass waits 53 minutes for its calls. It ends with the source's time plus the retention instead.
  That was not enough: in a chaos run with 354 moves, the groups kept lowering each other, because each then began a whole new pass. A pass for a cutoff that the group has reached before now waits for nothing.
  That helps only while the cutoff stands still for longer than a pass. With two moves a second and deadlines of 200 and 300 s, the time still did not rise in 5 to 6 minutes (KI-131).
- **A snapshot** resets the receiver's time before its download.
- **A repair** can copy a blob whose deletion its source has missed. So a copy lowers the receiver's time to the source's, durably and before the bytes arrive, until an orphan round has checked the volume's copies against their keys' rows.

The garbage queue proves nothing about a disk: its backlogs are dropped after a day, and an old disk or a rebuilt index brings blobs back. So the audit looks up every blob, three times in a deadline.
For 20 million blobs on a node, that is 23 lookups a second on average, beside the 53 of the orphan rounds' audit.

### One rule instead of four gaps

The first version left four ways to an early time (KI-130 and KI-132). In each, data was somewhere that its time did not follow. The rule is now that **data carries its time, and files of an unknown age count as the oldest.**

| Gap | Fix | Rejected |
|---|---|---|
| The cluster agreed that all audits had passed a time, and each disk then swept once more. A blob could be copied twice around those sweeps, and a sweep trusted stale back references. | The rule for repairs above. It replaced that last sweep. The time travels for each volume, so that the many copies of a large fleet do not keep lowering each other. | Withholding the report of each node that copies stops the time in a fleet where one always does. Asking the groups before a copy makes repairs depend on all of them. |
| A pass trusted the source of a move for all of its calls, also for those that had only passed through it, from a group that had been down. | A call's row gets the time of its group when it first moves. | One inherited time for each group never rises while ranges keep moving; that of a row expires with it. Expiring calls by the wall clock lets wrong clocks apply a retry twice. |
| An audit kept the parts of a deleted bucket's uploads, which a group that had been down had not aborted yet. | A reference says whether its key has an upload in a closed bucket. If the coordinators also lack that bucket, the audit waits. | Aborting before each raise of the generation fence misses a range that moves in between. Marking every key of a closed bucket stopped the audits for good at an object that a recovery had revived, as a model that checked the change found. |
| A time of 0 meant both "new" and "unknown", and hid the times of the node's other parts. | A report has a second time, to which the stored time must fall. It is 0 for a rebuilt index and for a former directory. A replica without a time gives the cluster's time from the state copy on its own disk. | Falling for every replica that is new or closed would raise the alert at each restart. |

The simulation has mutants for the rule of copies. The other three rules have directed tests, each of which fails without its rule.

KI-131 remains. A group's time is one number, so while every group imports several times during each pass, the lowest one passes from group to group without end. A time for each moved row would end that, as it does for calls,
but a boundary and the rows of a deleted bucket have none. With a permitted deadline, the cutoff stands still for longer than a pass, so a lowered group repeats only its scans.

The price of the rule is a false alarm after a damaged index: the time falls until that disk's audit, which then runs without pauses. The reports are a heartbeat old, so the time falls that much after an old disk has opened.

## Measurements

`ErasureIT` has a deadline of 64 s, on 4 cores of a shared machine. With one storage node down, the other nodes' disks were clean 106 s after the removals, and the reported time passed them 51 s after that node's return.
Fixed waits dominate at that scale: a leader keeps its log for a minute for a voter that has stopped, and an audit waits for two upload generations.
