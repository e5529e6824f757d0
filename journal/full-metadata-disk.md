# A full metadata disk, and a healthy `status`

Found by a model that tested the operator's tools.

## How it showed

A node with `only = "metadata"` had 300 MiB left. Every PUT into its groups got 507 for the 80 s of the test, while `status` exited with 0 and no replica moved to the three nodes with room.

## Cause

A group refuses writes by the free space that its Raft hosts measure, but the coordinators knew free space only from the blob service. So a node without that service was never full, and always had room for
another replica. The same held for a node whose `blobs/` is on another file system than its metadata.

## Fix

Each node with the metadata service reports that disk (`NodeReport.metadataDisk`), with the formula by which its groups refuse writes. A full one impairs the node and moves its replicas, and a destination
needs room on each disk that it reports. A thread of its own takes the samples, because a node whose replicas have all left must report when it has room again.

## Tests

`FullGroupHostTest.movesGroupsOffAFullMetadataDiskAndBackOnceItHasRoom`, `MetadataDiskReportTest`, and `FreeBytesTest`.

## Cost

One more component of the heartbeat. A coordinator of the previous release would reject it, so the fix takes effect after `upgrade finalize`.
