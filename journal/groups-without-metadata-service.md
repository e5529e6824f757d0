# Groups stayed at two replicas on a node with `only = "blobs"`

Found by a model that tested the recovery of disks.

## How it showed

One of four storage nodes was restarted with `only = "blobs"`. It was ready and `live`, but all three metadata groups stayed at two replicas, and `status` named no cause. PUTs failed once another node was stopped.

## Cause

The coordinators replace the replicas of nodes that are gone or draining, not those of a live node without the metadata service. Only [the opposite setting](healthy-without-blob-service.md) was refused.

## Fix

A node refuses `only = "blobs"` while its saved map makes it a replica of a group. If it stays down, it is replaced like any other node.
The check needs that map: a node whose copy of the state is missing or corrupt still starts, and `node decommission` then repairs its groups.

## Tests

`DataDirectoryTest.refusesToRunOnlyBlobsOnAReplicaOfGroups`. On real processes, the node did not start, the spare took its replicas, and a PUT passed with another node stopped; one run.

## Cost

A node that already runs in that state does not start after the upgrade until the setting is removed.
