# Incomplete replicas and lost blobs

## Problem

A node that had lost its segment files but kept its index counted as a complete replica, and `status` stayed healthy even when a blob had no
copy left. A machine whose disk was replaced twice left its volumes blocked.

## Where corruption is recorded

| Option | Verdict |
|---|---|
| The existing set in memory | It held 262,144 records, and a restart emptied it while the scrubber's progress was kept. |
| Drop the index entry, and let the comparison with peers copy the blob | If every replica does so, nothing remembers that the blob existed. |
| Two bit masks in the batch's index row, corrupt and lost | Chosen. The update that replaces or deletes a record clears them, so the counters cannot drift. |

A start compares file lengths, one `stat` for each segment, and verifies differing segments in the background. Meanwhile each counts as a
corrupt blob of every volume. Open segments are verified before the start ends, because their length proves nothing. Of a sealed segment of the right
length, the first and the last live block are verified in the background, which finds a zeroed file; the rest is left to the scrubber. Whole records could be megabytes each.

No node can notice a blob that every index lacks. The orphan collector already reads all references, so it sends each to one replica for a lookup.
Counting the marked blobs would be cheaper, but the Bloom filter's false positives would hide single losses.

That round comes every five minutes at best, and a crash leaves the newest blobs unindexed. So a node that finds a missing or corrupt segment scans the references itself. Starting a round early would
need a request to the collector, two grace periods and a fence, and would still skip leased generations. Scanning after every crash would also cover a node that lost only unindexed records, but costs each restart a scan of all metadata.

A segment entered the index only with its first records, so the loss of a new one started no scan (finding 37 of the [independent check](independent-check.md)). It now gets its row before its first commit,
and an open segment without a file counts as missing. The row is not synced at once, so a power loss that also takes the file on all replicas is still left to the orphan round.

Keys come from a scan by the command. A reverse index would add a row to every PUT for an event that should never happen.

## When an old replica may be dropped

The guard counted unreachable outgoing replicas, and waited at two. Counting addresses instead fixes the reported case, but not a machine
that returns at another address. Only the three members that took writes can hold a blob alone, so a volume now records who has joined since. Addresses
are still compared, for volumes that were already blocked before an upgrade.

`VolumeRecoveryTest` runs the failure detector and the planner against a model of the repair protocol, with a fault at every second of a procedure and
two more after it. Each second writes a blob, often with two copies, and reads all. 11 of its 19 cases failed before the fixes:

| Failure | Cause |
|---|---|
| Blocked for good | The guard above. |
| No replacement, ever | Three former identities of one machine were half of six storage nodes, which counted as a mass outage. That now needs two zones. |
| A possible last copy was dropped | A node that failed while draining was treated like one that an operator had given up. |
| The last intact copy was dropped | Reports ignored corrupt records. |
| One lost blob in each of four volumes stopped the repair of all others | Their moves never finished, and held the four copy slots of each node. |

Letting a move finish despite a lost blob was rejected: the mark is up to 10 s old, so an outgoing replica that has just returned with the only copy would be dropped.

After two machines were wiped in turn, the volumes that were not blocked all turned read-only for their repair, and PUTs stalled for the whole copy. A volume in repair counts toward the 12 writable ones,
because otherwise each repair would add volumes for good. So each plan now ends with a check, and creates a single volume if none would take a write.

## Recovery of corrupt segments

`SegmentRecoveryTest` applies eight kinds of fault, with a complete, an outdated and a deleted index. It found that a header whose first byte became `0xFF` passed
as padding, so parsing went on inside a blob and indexed a record that a client had forged. Padding now needs its zeros too. Reading the code showed two ways to fail every
start, a tail of gigabytes and an unreadable sector; both have tests.

A corrupt salt still skips a segment's unindexed records. Deriving the salt from the first record would accept an old record, or a client's bytes, in a reused
file without a commit. Peers supply those blobs, and the reference lookup reports the others.

## Block sizes

The JDK aligns direct I/O to the block size that `fstatvfs` reports. With a preloaded library that reports 128 KiB, the first commit failed, which halts a node.
Padding each commit to such a block would multiply small writes by 32, so those file systems use the page cache. No real one was tested.
