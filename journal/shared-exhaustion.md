# A shortage of inodes or file descriptors ended all storage nodes

Found by a model that read [the fix for read-only disks](read-only-disk.md).

**Symptom.** With no free file descriptor for 70 s, all three storage nodes exited, and blamed their disks.

**Cause.** Each failed write of the generation counted, unless the disk had no free bytes. Nodes with the same data and limits run out of inodes, quota or descriptors together.

**Fix.** `ENOSPC`, `EDQUOT`, `EMFILE` and `ENFILE` do not count. Java has no codes for them, so they are recognized by their English messages. The launcher sets `LANGUAGE=C` for that.

**Test.** `WriteFailureDetectorTest.exhaustedResourceIsNoDiskFailure`.

**The same mistake elsewhere,** found by a model that tested this fix. Without a free inode, one PUT that needed a new segment halted every storage node; it is now rejected as on a full disk.
A read or scrub that could not open a segment for a lack of descriptors marked its records corrupt; it now fails and is repeated. `DiskFaultTest` has both.

**Cost.** Such a node is not replaced automatically, like one with a full disk.
