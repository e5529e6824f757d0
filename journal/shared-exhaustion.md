# A shortage of inodes or file descriptors ended all storage nodes

Found by a model that read [the fix for read-only disks](read-only-disk.md).

**Symptom.** With no free file descriptor for 70 s, all three storage nodes exited, and blamed their disks.

**Cause.** Each failed write of the generation counted, unless the disk had no free bytes. Nodes with the same data and limits run out of inodes, quota or descriptors together.

**Fix.** `ENOSPC`, `EDQUOT`, `EMFILE` and `ENFILE` do not count. Java has no codes for them, so they are recognized by their English messages.

**Test.** `WriteFailureDetectorTest.exhaustedResourceIsNoDiskFailure`.

**Cost.** Such a node is not replaced automatically, like one with a full disk.
