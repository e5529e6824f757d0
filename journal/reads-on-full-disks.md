# Reads fail when no disk has a free block

**Found by** a model that tested real processes. This bug is open.

**Symptom.** Another program filled all three disks completely. The metadata replicas stopped after `Fail to create directory` for `snapshots/temp`, and GETs got 503, although [reads are promised to continue](../docs/blob-storage.md).

**Cause.** The reserve of free space binds only Tessera's own writes. On a full disk, a replica takes a snapshot after each segment of entries, or after 10 s with any entry, so that its log can reuse its files.
JRaft reports a snapshot whose directory cannot be created as an error of the state machine, and every such error stops the replica.

**Fix.** None was attempted. Skipping that snapshot would not suffice: a failed write of the checkpoint, the log or the store stops the replica too.

**Test.** `DiskPressureTest.servesReadsWhileNoDiskHasSpaceForASnapshot` is the expected failure. It makes only the creation of that directory fail, and passes without that fault.
