# Back references instead of scans of all objects

## The problem

A storage node could learn whether a blob is referenced only by scanning every object of every group, twice. Five classes did so, each on every affected node:
for orphan rounds, for a peer's tombstones, after a corrupt segment, after a recovery, and before a removed volume was handed over. Extrapolated to 3 billion objects,
a node that had missed a minute needed 18 hours, and an orphan cycle a week.

## The design

Each group keeps a row from (volume, generation, blob) to the key. One `VolumeReconciler` selects the blobs that the index and these rows disagree about,
and one table, `BlobDecision`, decides about them. The rule of [abandoned tombstones](abandoned-tombstones.md) and its evidence (majorities, epochs, the second replica, the last check before a deletion) are unchanged; only the reading differs.

The hard part was a range move. Its rows are ordered by key and go in one range deletion, while their back references are scattered. These options were compared on paper, and only the last was built:

| Option | Why not |
|---|---|
| An exact table: the source deletes the moved rows page by page, with their back references | The rows of a range would outlive its handoff, so a move back, and a restart that claims the range, would have to wait or see them. |
| An exact table at the destination: a chunk that replaces a row removes the old blobs' back references | **It loses data.** A blob moves between the rows of its key, from a part to the object or from the object to a version. If the chunk that adds the new row comes first, the chunk that replaces the old row removes the only back reference. |
| The same with a count in each row | Two more reads for each imported row, in the step that limits how fast a hot bucket spreads. |
| A stamp in each row, and a list of the ranges dropped since | Exact for handoffs, but it still needs the counts for imports. |
| **A superset whose rows are checked when they matter** | Chosen. Imports only add. A lookup reads the rows of the key, so it answers exactly what the old scan did. A stale row costs 40 bytes until it is pruned. |

Three things follow from the superset:

- A listing can be wrong in either direction without harm, because it only selects blobs. So it reads leaders only, and no object.
- A deleted blob's row goes with the trim of the garbage queue, not in the client's batch. Aborting an upload of 12 million blobs then needs no 12 million deletions in one entry.
- The leader only proposes rows to prune, and each replica checks them against its own rows. Otherwise a leader that has lost a row would remove its back reference everywhere.

An orphan round now starts at a watermark, so an older blob becomes garbage only through the queue. That needed three changes: the queue takes every blob of a batch,
a group keeps a backlog for each node that misses deletions, and any blob that enters an index lowers the watermark to its generation. Tombstones were purged by the full sweep; the index now lists the rows that have nothing else.

The backlog is dropped after a recovery. An operator can give a range back to a group that still references those blobs, and the returning node may have their last copies.

Until every group has built its table, a scan answers the same two queries. Orphans wait for that: a sweep by scans on every node would cost more than the old round on one.

## Measurements

`growth.py`: three storage nodes and the load generator on 4 cores of a busy machine, objects of 1,025 bytes, three fsynced copies, one run each. Times are noisy, and the newer build also has a new request path; the counts are exact.

| | Objects | 0.2.0 | With back references |
|---|--:|--:|--:|
| A node misses a minute of 2,000 writes/s: its space is free after | 100,000 | 16.4 s | 15.9 s |
| | 1,000,000 | 57.7 s | 17.9 s |
| Bytes that it receives, of which 100 to 109 MB are missed blobs | 100,000 | 168 MB | 130 MB |
| | 1,000,000 | 421 MB | 147 MB |
| An orphan round: references read | 100,000 | 2 x 170,000 | 19,312 on each node |
| | 1,000,000 | 2 x 1,070,000 | 19,365 on each node |
| Its duration | 100,000 | 5.2 s | 0.14 s |
| | 1,000,000 | 21.7 s | 0.08 s |
| A restart, until ready and until healthy | 100,000 | 4.8 s, 9.7 s | 7.0 s, 10.6 s |
| | 1,000,000 | 3.6 s, 7.5 s | 7.5 s, 11.0 s |

The node's start takes 13 to 15 s of the first rows' new figures, and its space was free when it became healthy. The old round's references are the cluster's blobs, not a counter.
Of the new round's references, 16,384 are the audit's. A node's first round reads all references to its volumes once: 1,071,449 in 3.4 s.
The clients' p99 in the second of a new round was 12.4 ms against a median of 10.2 ms at the larger size; during the old scan it was 60 ms against 17 to 22. One sample does not show that it stays within 20%.
These restarts show no gain, because small blobs share index rows, and the start of the process dominates.

**The index lock, by itself.** A comparison took the index's fair lock for each row, and the peer synced for each page. It now reads a page sequentially and syncs once.
`node_size.py rows` gives each node synthetic rows, as large blobs would, and restarts one node; one run each on the same cores.

| Index rows | Healthy after: 0.2.0, now | CPU time of the comparing threads: 0.2.0, now |
|--:|---|---|
| 204,000 | 15.0 s, 7.8 s | 7.6 s, 1.5 s |
| 2,040,000 | 86.8 s, 16.9 s | 87.3 s, 6.9 s |

The peers' listing now costs most (19 s of CPU time), and still grows with the rows. So 20 million rows will take about 100 s, not the 15 s that are the target.
These rows have only tombstones, so the list of such rows doubled this index, from 34 to 64 MB.

**The cost of the extra row.** One state machine on RocksDB applied 640,000 PUTs with one blob each, in batches of 64, three times with the table and three times without, alternately and after a warm-up.

| For each such PUT, on each replica | Without | With |
|---|--:|--:|
| CPU time of the applying thread | 6.7 to 7.3 µs | 10.1 to 11.0 µs |
| CPU time of the process, with flushes and compactions | 7.7 to 8.1 µs | 13.5 to 14.5 µs |
| Allocated | 1,710 B | 1,856 B |
| Stored, by RocksDB's estimate, for keys of 40 bytes | | 43 B more |

It adds no read, no log byte and no fsync. Inline objects and reads pay nothing. Sorting a batch's rows, and one row for all blobs of a write, were not tried.

**Deletions.** A leader still drains every 500 ms, because a longer period [broke the documented 10 s](late-blob-deletion.md), and it calls only nodes that store some of the blobs.
With 750 nodes, a longer period would merge almost no calls anyway. The fsyncs were the cost, so a node now shares one among all groups, at most every 200 ms.

## What the tests found

The simulation showed one fault. The first version let the second read use any replica that the first had not used, as the old scan did. A group that gained its first range between the two reads was then read at its leader,
and a blob was deleted whose row both leaders had lost. The second read now avoids leaders (`ReferenceIndexTest`).

An upgrade from 0.2.0 under load, with a rollback before its finalization and an orphan round every 10 s, lost nothing (`upgrade_by_manual.py --rollback`).

## What remains

- A comparison after a restart still lists the whole index; it needs digests.
- Each query goes to every group. After a recovery, all nodes list their volumes at once through one scan thread on each metadata node. That was not tried with more than a few nodes.
- An object with 262,000 blobs and a key of 1 KiB writes 270 MB of back references, as one table file, in the entry that completes, imports or indexes it.
- A key with over 128 MiB of versions and parts is not checked, so a stale row of it counts as a reference.
- `FullNodeDeadlockTest.deletesBlobsWithoutARestart` still fails as expected. A backlog frees the paused node's space only if the group that queued the deletions has a majority.
