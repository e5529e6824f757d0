# A damaged blob index needed an operator

Found by reading, after a model that tested disk faults had shown the same for metadata replicas on f76dcc0.

## How it showed

With a wrong or missing `CURRENT`, `MANIFEST` or table file in `blobs/index`, the store did not open. A corrupt block failed each lookup that touched it, also after a restart. The documents
told the operator to delete the directory, although corrupt disks are promised to heal by themselves.

## Fix

The segments hold everything that a rebuild needs. RocksDB's `Corruption`, `EIO` and a missing file count as damage; a full disk, a held lock and other I/O errors do not. At the start,
the node deletes a damaged index and rebuilds it. Later, it creates the file `blobs/index-damaged` and exits with status 70, and the next start rebuilds. RocksJava has no
codes for those two errors, so they are recognized by their English messages.

A model that tested this fix found that RocksDB accepts a truncated `MANIFEST`: it forgets a table file but replays the later log, so the counters exceeded the rows, and the node never counted as drained. An
incomplete last record now counts as damage. The handover also clears the counters of a volume without rows.

A cut exactly between two records leaves a valid `MANIFEST`: 200 blobs counted as 264. So each write now adds a row with its number and deletes that of the write before. A forgotten table file leaves
an extra row, or lacks the first one, which counts as damage. Writes of earlier releases have no numbers, so a gap among those alone is not found.

The same cut does no harm to a metadata replica. Its store has no log of its own, so it returns to an earlier applied index and replays the Raft log or a snapshot, or it does not open and is rebuilt.

A rebuild loses tombstones, and skips the records behind a corrupt header or salt. The peers supply both.

## Can a corrupt salt lose a blob?

Not by itself: an acknowledged blob has a second copy, which the comparison after each start fetches. It could together with the replacement of the node that had that copy,
because nothing reported the skipped records. The [reference check](last-blob-copies.md) closes that, and `BlobCollectionTest` has the case.

## Tests

`DiskFaultTest`, and `LostDiskTest.replicaRecoversFromAManifestThatEndsBetweenTwoRecords`. `CompactorTest.syncsTheIndexBeforeItRemovesASegment` now covers the sync that [no test noticed](blob-repair.md#do-the-tests-notice).

## Cost

A rebuild reads all segments before the node serves blobs. A power loss in the middle of a write to the `MANIFEST` now causes one too. Each write of the index has one more row and one more tombstone; not measured.
