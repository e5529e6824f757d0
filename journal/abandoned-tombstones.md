# Deletions of an abandoned history destroyed revived objects

Found by reading the [fix for returning peers](peer-returns-after-acceptance.md). Three models that tested old disks each showed another path on real processes. The last paths were found by listing all deletions.

## How it showed

`accept-disk` and `group restart` abandon the end of a group's history, so objects and parts that were deleted there return. They were readable while some replica had their bytes.
When a peer returned with its tombstones, the others deleted those bytes, also of uploads that were completed after the recovery. Where they did not, `status` and `bucket lost-objects` called readable objects lost.

## Cause

Nodes took a tombstone, a queued deletion or the result of a scan as final, whichever history had produced it.

## Failed attempts

Each page of a comparison named the recoveries under which its sender had checked its tombstones. That failed for a new replica (12 to 19 of 40 uploads lost), then for the repair of a corrupt record (16 and 21 of 36),
and after both were patched, for a peer that returns before the cluster map shows the acceptance. The field is removed.

## Fix

The rule: a node gives up a stored blob only if the metadata's current history has no reference to it, or all three replicas have a copy. A peer's tombstone is only a reason to look, and no map decides that.

| Where a node deleted or refused a blob | Now |
|---|---|
| A comparison meets a peer's tombstone of a stored blob | `DisputedBlobs` deletes it only if a scan of leaders and other replicas, started later, finds no reference. |
| The repair of a corrupt record gets `DELETED` | The same. The record counts as lost only if that scan finds a reference. |
| A removed node takes a tombstone as a confirmation | The same. It hands a referenced blob over, and the receiver drops its tombstone. |
| A node's own or adopted tombstone keeps it from copying a blob, and is reported as lost | The [scan for revived references](revived-references.md) asks the other replicas. `BlobRestorer` turns the tombstone into a missing record if one has the blob, and the repair copies it. A move waits for that scan of its new replica. |
| A leader that was paused, or declared lost, drains its garbage queue | It needs a ReadIndex of the last 5 s. Receivers reject an epoch that a restart has replaced, and a request from before an acceptance: it carries the `acceptanceNumber` that the sender's map had before that ReadIndex. |
| A collector that was paused sweeps by an old scan | Just before the sweep it asks the groups again, and stops if an epoch has been skipped. So do the other two scans that delete. A receiver sweeps no further page once its map shows a recovery that it lacked at the round's first marks. |

Two leads ended with the old design. A new replica got no unchecked tombstones while an outgoing peer was down; it now adopts those of all absent blobs.
Volumes counted as verified beyond the limit on suspects; that no longer permits a deletion, and restoration has no such limit. Neither was reproduced.

## Tests

`RevivedBlobTest` and `GarbageDrainTest`. On real processes, the three models' scripts lose nothing, and the returning peer has all blobs again.
A peer that returned while the coordinators were paused destroyed 40 of 40 completed uploads before the fix, and none after it.
The paused leader and the paused collector were shown only in those tests: two real runs with a paused peer lost no bytes before the fix. The simulation has no blob stores and no rolled-back disks, so it has no mutant.

## Cost

- A node that has missed deletions, or leaves a volume while its objects are deleted, scans all metadata twice, in at most a third of the time. The space, and the end of a drain, wait for that, and so for every metadata group. That [kept a full node from catching up](full-node-deadlock.md).
- A node tracks one such batch for each 4 KiB of its heap, and leaves others to orphan rounds.
- Each deletion request of a leader needs a ReadIndex. An orphan round ends without a sweep if a group has lost its majority since the scan.
- Wire version 3 gains `DeleteBlobs.groupId`, `epoch` and `acceptanceNumber`, `BlobOffer.referencedBlobs` and `OfferResult.deletedBlobs`.

## Limits

- Bytes that every replica deleted before the recovery stay lost, and are reported. A node of an earlier release still adopts tombstones.
- A process that is paused between its last check and its request, for a whole acceptance, still sends that request. A receiver obeys it until its map shows the acceptance, which needs the coordinators and a report of the group's new epoch.
  `RevivedBlobTest.rejectsDeletionsFromBeforeAnAcceptanceThatTheMapLacks` is the expected failure. The bytes are lost only if every replica obeys; otherwise the others copy them back. A check by each receiver with the group's replicas would narrow this further, and was not built.
- A node that is paused between its own check and its deletion gives up its own copy, which matters only if that is the last one.
