# A check of the erasure and of many disks

A model that wrote neither change read the code of 1d9e731f behind [erasure](../docs/erasure.md) and [disks](../docs/disks.md), and looked for a way to damage a live blob or to count an empty store as a copy.
Reading found three bugs, and the runs found none. Each fix has a test that failed before it.

## Fixed

| Sequence | Effect | Fix |
|---|---|---|
| A disk that goes offline fails some reads first, and its index on the `metadata-dir` marks those intact records as corrupt. The disk returns after its volumes have rejoined. | The handover discarded marked records unread. With the other two copies gone, **the returning disk deleted the last one.** | The handover reads each marked record again, and offers it if it is intact (7699d106). |
| A disk is unmounted between the read of its label and the write of the next one. The node repeats those two steps every second on a read-only disk. | The empty mount point got the label, and served as that disk. | The node compares the label and the device again once its lock file keeps the disk mounted (7699d106). An empty `lock` can remain on the mount point. |
| A lack of space or descriptors interrupts a patch, and its segment is compacted during the repetition. | The repetition held no lock, so it overwrote live records of the segment that had reused the file. | It takes the compactor's lock (867fe6df). |

## Open

- A record that is unreadable during the handover itself is still discarded without a confirmation, as in 0.2.0.
- KI-131 now has a test. The check also found that an unknown time of one part hid that of an old disk, which is [fixed](erasure.md#one-rule-instead-of-four-gaps).

## Read without a finding

| Question | Why it holds |
|---|---|
| Can a patch hit a record that the index needs? | It is built under the compactor's lock, for a sealed segment, and after a sync of the index. A record of a sealed segment never becomes live again, and a blob that is stored again gets a new one. |
| Can a rebuild serve zeros? | The new footer omits the record, and without a footer its checksums fail. |
| Segments of 0.2.0, and the time before `upgrade finalize` | A segment without a footer is compacted. The map has no deadline before version 4, so no pass starts. |
| Can a pass abort the uploads of an existing bucket? | The group must have closed the bucket, and the coordinators' leader must lack it. A lost cluster state alone leaves it open. |
| Can the audit delete what the sweep would keep? | Both use `BlobResolver`. |

## Runs

Three storage nodes each had their own directory and two ext4 loop devices, with a deadline of 300 s, on 4 cores of a machine at a load average of about 100. A client put, overwrote, deleted and checked
plain and SSE-S3 objects of 30 bytes to 900 KB, and `tessera bench` added 60 requests/s for the first 240 s. The faults followed each other over 10 minutes: a kill, a drain with a kill,
a power cut of the loop devices of one node and of all three, I/O errors, swapped disks, a frozen disk, an old copy, a replaced disk, and deleted indexes.

| Check | Result |
|---|---|
| 5,802 PUTs, 484 deletions and 11,226 GETs | No wrong answer. 10 requests got 503, during the power cut of all nodes. |
| All 5,491 keys, read before and after the last passes, and an upload that stayed open throughout | Intact |
| Corrupt records, with a scrub every 20 s | None. Each node had 460,993,930 live bytes at the end. |
| 1,285 removed names and markers of removed content, searched in all files | 257 matches when the load ended, and none once the reported time had passed the removals, 3.5 minutes later |

The search cannot see encrypted bytes. Neither power cut met a patch, so a second run on 7699d106 waited for the file `patch` before each cut.
Its three cuts left four such files. After each, the cluster became healthy without a corrupt record or a wrong answer. These cuts lose unsynced writes but tear no block, which only `SegmentEraserTest` does.

Not run: real processes with a `metadata-dir`. [A later check](promise-check.md#release-030) ran a group restart and volume moves beside an erasure.
