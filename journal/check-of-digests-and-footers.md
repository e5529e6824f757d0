# A check of digests, footers and the audit

A model that wrote none of them read the changes to deletion and repair since 19a21162, and tried to lose a live blob or to get a healthy `status` with a missing copy. It lost none, and found three defects.

## Defects

**A rebuilt index claimed corrupt records.** A rebuild from footers read no record, so `status` was healthy until the scrubber reached the damage: up to an hour, plus 9 hours for each TB.
The last intact copy was not at risk, because a new replica verifies each blob that it copies.

| Option | Result |
|---|---|
| Read the records before the start, as 0.2.0 does | Rejected on paper: the node is down for as long as its disk takes to read. |
| Start the scrubber at once | Rejected on paper: `status` stays healthy meanwhile. |
| Count the volumes as degraded until they are read | Rejected on paper: their moves would wait for hours, also those that repair another node's loss. |
| **Mark each such segment in the index, and read it in the background** | Chosen. The node serves, moves proceed, and `status` exits with 1. The marks survive a restart. |

**The audit could keep a volume from freeing space.** It now finds the blobs that wait in a garbage queue, and each find retained all deleted blobs of the volume for 12 s. With an `orphan-interval` below that and steady deletions, nothing was freed.
The grace period now belongs to the blob's batch. `tessera_blob_orphans_total` still counts those blobs.

**A peer dropped such a blob at once.** The auditing node kept the bytes for a download's lease, but a peer took the tombstone as proof that the 10 s had passed. The download then depended on one replica. Peers now wait too.

## What held

| Question | Answer | Evidence |
|---|---|---|
| Can equal digests hide a live blob? | No. A peer omits a bucket only if the replica has each of its live blobs, also while either table is half built. A missed tombstone only keeps garbage. | Code, the upgrade below |
| Can deleting a moved volume's files lose a blob? | No. A file goes only when no index row points into it, after a sync of the index. | Code, the disk faults below |
| Can a self-copy release or share its blobs? | No. Its mutation names none, and neither a retry nor a rejection is cached as the object. | Code, both runs below |
| Can a cell's volume take a write with two copies? | Only as any volume can. The preference applies while all three replicas are healthy. | Code |
| Can a lifecycle cursor expire early, or skip for good? | No. It holds only a key, and the next hourly scan starts from the beginning. | Code |
| Does a large group skip the comparison after an old disk? | No. The replica that installs a snapshot requests a pass, which no recent result postpones. | One run with the limit set to 0 bytes and the first delay to 2 s: no pass after a restart, and a planted row was found after a snapshot. CI has no test of that branch. |

## Runs

Each is one run on 4 overloaded cores, so the loads were light.

| Run | Result |
|---|---|
| An upgrade from 0.2.0 under load, one node at a time by SIGKILL, with one storage node rolled back and forward. After the finalization that node missed 8 s of writes and some self-copies. Then both peers lost all blobs, and it lost its index. | 1,581 keys right, and equal live bytes on all three nodes before the loss |
| Disk faults under load, before the fixes: a deleted index, a power cut, a kill, an empty disk | No violation in 10,800 requests |
| After the fixes: two deleted indexes, corrupt bytes, a full disk, deleted segments, a power cut of all nodes | No violation in 17,200 requests |

## The tests

- The recovery test had run the scrubber before checking a rebuild from footers, which hid the first defect. It no longer does.
- The tests of the store, of compaction and of disk faults used only the segments from before the finalization. They now run with both formats.
- The test of the watermarks failed once with 33,616 listed references, which is all 50,000 less one chunk: the watermark had been lowered. The likely cause is an orphan that the restarted node copied from a slower peer. The test now waits until no node has one. The failure was not reproduced.
- The simulation accepts `CONTENT_REQUIRED` in any bucket. A wrong one would only cost a copy.
