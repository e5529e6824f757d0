# Revived rows of a deleted bucket kept the cluster unavailable

Found by a model that tested the operator's tools.

## How it showed

A metadata replica was down while six buckets were emptied and deleted. After `group restart` from that replica, `status` reported 22 lost blobs for good, `bucket lost-objects` named no object,
and the decommissioning of a healthy node did not finish.

## Cause

The replica revived the rows of bucket IDs that the coordinators no longer had. The reference checks read the whole key space, and counted their collected blobs as lost. No request can delete such rows.
`accept-disk` and `state resume --force` can leave them too.

## Fix

The rule: a blob is not lost if the coordinators lack its bucket's ID in a linearizable read that started after its row was read. IDs are never reused, and a bucket exists before its first row.
`BucketFilter` applies it to the three scans that report blobs. If the read fails, the blob counts as before.

The absence of an ID deletes no row and no stored blob, because a later restore can bring the bucket back. Such references still mark their blobs in every sweep, and a last copy is still restored to replicas with tombstones.

A node may have recorded such a blob as absent already: while the bucket existed, while the coordinators were down, or for a collector of the previous release. That index entry points to no segment. Once it counts as lost,
the node scans the references, and removes the entry without a tombstone. If the bucket returns, the scan after that resume, or the next orphan round, reports the blob again.

## Rejected

- Deleting the rows, or sweeping their blobs: a state can be older than the rows.
- Using the node's copy of the state: it can lack a new bucket, whose lost blobs would be hidden.
- Subtracting such blobs from the reports: each node would hold all of them in memory, and scan for them forever.

## Tests

`DeletedBucketTest`, of which five cases fail without the rule. On real processes, `status` still exited with 1 after 150 s, and a decommissioning timed out after 60 s. With the fix, `status` exited with 0
in three runs, and a node drained within 17 s in the two that tried it. One of them kept three buckets, whose five lost objects were listed.

## Cost

- The rows, and those of their blobs that still exist, keep their space for good, and are moved and repaired like any others.
- A reference check reads the buckets from the coordinators' leader, and again for each page with an ID that it has not seen. Without a leader, it waits for that once, for up to 10 s.
- A node scans all metadata once more after a record has become lost, and at a start with lost records. It repeats that, for up to a third of the time, until the coordinators have responded.

## What remains

If such a blob is stored, and then every copy becomes corrupt, it counts as lost for good and blocks its volume's moves. Its records stay indexed, because their other blocks may be intact, so ending that report would
delete stored bytes. `DeletedBucketTest.corruptLastCopyEndsItsReport` is the expected failure.
