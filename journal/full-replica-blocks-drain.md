# A full node blocked repairs, drains and writes although other nodes had room

Found by a model that tested the operator's commands, on 4f0a57f7 and 09c33ce8.

## How it showed

A node lost a segment, and another file filled its disk. Two empty nodes were added, and a healthy node was decommissioned. After 150 s, 12 volumes were still moving with nothing left to copy.
PUTs got 507 for minutes, also without the lost segment.

## Cause

A move ends when each target replica is synced and intact. The planner replaced a full replica only if it was the newest destination, so an older one could neither repair its blobs nor leave.
One that had missed writes had the same effect, and its waiting moves also used up the copies that each node may make at a time.

A group refuses writes while any replica's disk is full, and the planner never moved a replica for that reason.

## Fix

The rule: while enough nodes in enough zones have room, every repair and drain finishes.

- A full replica becomes outgoing if it has corrupt records that are not lost, or holds fewer bytes than another replica and is unsynced with a live one. The conditions for dropping it are
  [unchanged](last-blob-copies.md). If substitutes are scarce, a leaving node gets one first. A move that waits only for space does not count as a copy.
- A metadata replica on a full node moves to a node with room, after the repairs. So does the full destination of an unfinished change.

## Tests

`FullReplicaTest` and `FullGroupHostTest`. On real processes, the drain ended in 60 s, all 80 objects were readable, and PUTs succeeded.

## Cost

The planner knows only that a node takes no new blobs. So it also moves a replica that the node could have repaired within its reserve, and the groups of a node that has only reached `max-blob-size`.
Those groups load the other nodes until that node has room again. No format changes.
