# A full node that had missed deletions could not catch up

Found by a model that tested the [fix for abandoned tombstones](abandoned-tombstones.md) on real processes. That fix caused it. It is partly fixed.

## How it showed

Three disks filled, one node failed, and the large objects were deleted. Then the metadata grew by 400,000 small objects, or another program took 340 MiB of the failed node's reserve.
That node returned while a second one was down. It kept 1,680 MiB of deleted blobs, and all requests got 503 until the second node was back.

## Cause

A cycle. The node had no room for a metadata snapshot. It freed the blobs of a peer's tombstones only after a scan, the scan needed a caught-up majority of every group, and that majority needed the snapshot.

## Fix

The scan needs the majority to rule out an abandoned history. Raft gives the same evidence without a commit: a voter that downloads a leader's snapshot follows that leader, and every majority of three voters includes one of the two.
So the scan for a peer's tombstones reads a group at the sender of the snapshot, and needs no caught-up majority of it, if all of this holds at its start and just before the deletion:

- The disk has had no room for that snapshot, and the last request for it is at most 15 s old (`BlockedDownloads`).
- The voters other than this node and the sender are no majority.
- No replica that responds has a later epoch than the sender, and the map shows no restart that replaces that epoch.
- The sender's epoch follows every acceptance that the Raft term of this node's replica shows.
- The sender has caught up since it started, or the map shows no recovery at all. A restarted replica may not have applied the entries that created a revived object.

Such a scan deletes only blobs that a peer has deleted and the sender does not reference. Orphan rounds and all other scans are unchanged.
An earlier scan may have read the node's own lagging replica, so the blobs that it kept are scanned again while a snapshot is blocked.

| Option | Why not |
|---|---|
| Adopt tombstones without a scan on a full disk | That destroys revived blobs again. |
| Let the snapshot use the rest of the reserve | A larger snapshot still does not fit, and it would stop the node's other replicas. |
| Scan the replica with the highest epoch among those that respond | That can be a peer with the abandoned history, while the accepted disk has restarted and not applied its new epoch. |

Only the chosen design was built. Its first version learned of acceptances only from the map, which lacks one whose leader has committed nothing yet.

## Tests

`BlockedSnapshotTest`, `BlockedDownloadsTest` and `SnapshotInstallationTest.namesTheSenderOfASnapshotForWhichTheDiskHasNoRoom`. `RevivedBlobTest` is unchanged.
On real processes, both cases now serve with the second node still down, 17 to 32 s after the full node starts, also if the sender has restarted. The simulation has no blob stores, so it has no mutant.

## Cost

For a group with a blocked snapshot, the scan reads one replica twice instead of two replicas. A node remembers one kept batch for each 4 KiB of its heap. No format changes.

## What remains

- If the cluster has had a group restart, an accepted disk or a forced resume, and the sender has restarted without a majority since, the cycle remains. `BlockedSnapshotTest.deletesBlobsBesideARestartedSenderAfterARecovery` is the expected failure.
  Start the group's third node, or give the full node more disk space.
- Two more forms were found by a model that tested this fix on real processes. Each left groups without a leader in 2 of 2 runs, until the stopped node returned after about a minute. **No fix was attempted for either**, for lack of time to test one.
  - The full node was paused instead of restarted. It kept 584 MiB of deleted blobs. By reading, only an index comparison shows it a peer's tombstones, and one follows a start, a membership change or a missed write, but not a missed deletion. The code before the fix for abandoned tombstones fails too.
    `FullNodeDeadlockTest.deletesBlobsWithoutARestart` is the expected failure. Restart the full node, or start the group's third node.
    Untried: compare the index with all peers when a snapshot becomes blocked.
  - Two full nodes of one zone, in a cluster of four, have blocked snapshots of different groups. Each kept about 440 MiB of deleted blobs, because a scan waives the majority only for the groups that are blocked on its own node. This is a regression of the fix for abandoned tombstones: the code before it served after 17 s.
    `FullNodeDeadlockTest.deletesBlobsIfTwoNodesHaveBlockedSnapshots` is the expected failure. Start the groups' third node, or give one of the full nodes more disk space.
    Untried: report the blocked snapshot's sender and term in `GroupStatus`, so that every node's scan has that evidence.
- An unconfirmed lead, from reading: a restarted sender can still show a range that it has since moved to another group. If that group accepts a disk, as the cluster's first recovery and before the map shows it, the scan could miss a revived object of that range.
- A replica that has [stopped because its disk has no free block](reads-on-full-disks.md#what-remains) requests no snapshot, so its node still waits for a majority.
