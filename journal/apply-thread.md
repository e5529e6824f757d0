# One group's write rate

## Problem

One group must apply 60,000 SDK writes/s. It had [reached 28,000](storage-request-cost.md#one-groups-capacity) beside the main mix, before a second thread inserted its batches.

| Share of the apply thread, for ascending names in batches of 600 | |
|---|--:|
| The old object: the row cache, and the Bloom filters of the memtables and tables | 30% |
| Call rows and deleted dates, with their filters | 22% |
| The row cache's update | 8% |
| Encoding objects and calls; decoding the entry | 12% |

Nearly all of it is cache misses, and no method has over 10%. With more data than memory, each overwrite also waits for the disk, one after the other.

## Options

| Option | Result |
|---|---|
| One Bloom filter of all object keys, like those of the call rows | Not built. Each start would scan all objects, and the filter of a large group would not fit the heap. |
| Followers store the leader's write set | Not built. It saves about 2.5 µs per request, but leaves the leader's thread as the limit, and replicas could no longer outvote a wrong leader. |
| Read the rows when an entry is appended, before it commits | Not built. The results would have to be checked against the entries in between. |
| **Three tasks read a large batch's old rows from its end, while the apply thread reads from its start** | Chosen. Nobody waits, and the reads that the log format counts stay the same. |

## Result

One state machine on shared cores, one run each, in µs per write:

| Load | | Apply thread, elapsed | Its CPU time | The tasks' CPU time |
|---|---|--:|--:|--:|
| Ascending names, batches of 600, all tables cached | Without | 15.9 | 15.5 | |
| | With | 12.8 | 12.4 | 4.7 |
| The main mix's writes, batches of 300, direct reads and caches of 20 MiB | Without | 50.2 | 33.0 | |
| | With | 30.2 | 20.7 | 15.8 |

It costs a tenth more CPU time, so it starts at 256 writes, which a batch reaches only when its group falls behind. The main mix has about 80.

On 32 idle cores with the data on tmpfs, `--scenario viral --no-main --write-rate 0 --scenario-connections 4096` gave these writes/s, beside 5,000 reads/s:

| Host | Duration | Without | With |
|---|--:|--:|--:|
| First | 7 s | not run | 72,000 |
| Second, 20% slower | 20 s | 60,200 | 61,700 |

**So the target is met on tmpfs, but the cluster shows no clear gain from the prefetch.** In the second row, each node's apply threads together used 1.1 cores, so a second group was busy too, probably with a move by load; that was not traced.
On the disk, these writes need 450 MB/s for their blobs, which is [all that it sustains](disk-bandwidth.md).
