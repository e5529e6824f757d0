# Revived objects were unreadable, and no tool said so

Found by a model that tested the operator's commands, on 09c33ce8.

## How it showed

A metadata replica was down while 40 objects were overwritten and their old blobs collected. After `group restart` from that replica, 19 were listed and got 503.
`status` exited with 0, and `bucket lost-objects` named none. Orphan rounds later revealed the few whose batches had no live blob.

## Cause

The reference checks counted a tombstone as a copy, because a scan can read a reference just before an ordinary deletion. And nothing started a check after a restart.

## Fix

The rule: a blob is lost if a scan that started after its tombstone was seen still finds a reference to it. An ordinary deletion removes the reference before it writes the tombstone.
The scan must not be stale, so it now needs a majority of each group's replicas, and waits for the first epoch of a restart.

| Trigger | Covers |
|---|---|
| The restarts in the map differ from those that the node last checked. Each volume reports one corrupt record until it is checked. | `group restart` |
| A group's `acceptanceNumber` in the map, or the number of resumes in the map's version, has changed. The coordinators take the former from the term of the group's epoch, so the check starts a few seconds after the group serves. | `accept-disk` (after `upgrade finalize`) and `state resume --force`. Both used to wait for the next orphan round. |
| A reference check, such as that of an orphan round, meets a tombstone | Any other loss of metadata history. It is reported only with the next round. |
| The node joins a volume, and a group has ever been restarted | The report moves with the volume. |

The lost blobs are in memory, and each scan replaces them, so the report ends with the reference. A property of the index makes the next process scan again.

A blob that a replica still has is [restored](abandoned-tombstones.md). Any other keeps its tombstone, so the garbage queue, comparisons and handovers treat it as any deleted blob: a second deletion changes nothing, and no move waits for it.
Once the tombstone is purged, it is an ordinary [lost blob](lost-blobs.md).

## Rejected

- Replacing every such tombstone with a corrupt record: a blob without any copy would then block the moves of its volume.

## Tests

`DanglingReferenceTest` and `AcceptancePlanningTest`.

## Cost

- After a group restart, an acceptance or a resume, every storage node scans all metadata, and `status` and the last step of volume moves wait for that. From then on, a node also scans when it joins a volume.
- A node with such blobs spends up to a third of the time on scans, until their objects are deleted or overwritten.
- A node lists one such blob for each 4 KiB of its heap. It finds any others as those are deleted.
- A reference check looks each blob up twice. An orphan round that takes over 10 s from reading a reference to its lookup can cause a needless scan.
