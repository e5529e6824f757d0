# Repairs and replica copies took the room for metadata compaction

**Found by** reading, by the model that had [added that room](compaction-fills-disks.md).

**Symptom.** A node could fill its own disk until a compaction failed, which stops the metadata replica.

**Cause.** Only metadata writes knew of the room. Blob writes and copies stopped at their own reserve, which can be 7.5 GiB lower, and the repair of corrupt or absent records at a quarter of that.
A snapshot download had no limit, and the coordinators balanced metadata replicas onto full nodes.

A related lead was real too. Before a dead replica of a volume is dropped, each live one must report no corrupt record. A full node that was leaving the volume could not store the blobs that it had missed, and reported them for good.

**Fix.**
- New blobs and copies leave 512 MiB beside the room, and the repair of records 128 MiB. Only blob compaction, which frees space, may go lower.
- A snapshot download fails, and is repeated, while it would leave less than 192 MiB beside the room of the other groups.
- Balancing moves a metadata replica only to a node with twice its size free. A replacement prefers such a node.
- A leaving replica without room discards a corrupt record once a replica of the target has sent it an intact copy.

Other programs' files cannot be kept out. With all three disks (tmpfs) held at 0 bytes for 75 s under load, all nine replicas stopped, and no process exited. The cluster was healthy 5 s after the files were removed, and all 291 keys were correct.

**Tests.** `MetadataReserveTest`, `SnapshotInstallationTest.downloadsASnapshotOnlyOnceTheDiskHasRoom`, `DiskHealthTest` and `PlacementPlannerTest.balancesNoGroupOntoAFullNode`. The run on tmpfs is not part of the suite.

**Cost.** On disks below about 425 GiB, blobs get less room, by up to twice the size of the metadata. Their PUTs already got 507 there. A replica on a nearly full disk waits for space instead of catching up.
