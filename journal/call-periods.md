# Call rows by period

## The problem

Each write of an SDK stores a row for 35 minutes. The leader scanned all of them every 2 minutes, and every replica then scanned each page again to delete its expired rows one by one.
That cost about 10 µs per request of the main mix once rows expired. A write also read its row twice from RocksDB, and a new key read a third row for the dates of a deleted object.

## Options

| Option | Result |
|---|---|
| An index by expiry time | Not built. It doubles the insertions, and still deletes each row by itself. |
| A RocksDB compaction filter | Not built. Replicas would drop a row at different times, and so give a late retry different results. |
| One row for each batch, with an index in memory | Not built. At 60,000 writes/s the index has over 100 million entries, and a move would read every batch. |
| **A period number before the row key, and one range deletion for each period** | Chosen. |

A period lasts half the retention, so at most three are live and rows stay for 35 to 53 minutes. Shorter periods would save disk space, but a lookup without filters reads each of them.

## Details

- **One logical table.** `CallTable` translates the finished write set of an entry, and `ExpiringRows` merges the periods for readers. Moves therefore carry the same rows as before.
- **Imports** go to the destination's last period. Choosing the period by the row's remaining lifetime is wrong: a delayed first copy of a row could land in a later period than its second copy, and hide it.
- **Rows of 0.2.0** are period 0, without a prefix. The first `RotateCalls` ends that period. Until then the scan stays, because a cluster may run unfinalized for days.
- **Deleted objects' dates.** Each period records the latest one, which reaches the group's bound when the period goes. The first design had one maximum for each period, so a date from a wrong clock hid all the others. Those now have a range of their own.
- **Disk space.** Unlike single deletions, a range deletion starts no compaction, so an idle group would have kept its last periods on disk. A store with few writes now compacts a deleted range that takes a twentieth of its tables.
- **Filters.** Skipping the lookup for attempt 1 would be unsafe, because a delayed first attempt can follow its retry. So each replica has a Bloom filter of each period, at 2 bytes a row, within a sixth of the heap.
  Beyond that, false positives rise. A filter has no false negatives, so replicas with different filters still write the same rows.

## Result

One state machine on RocksDB applied 2.4 million SDK writes in batches of 200: 70% new keys, 20% overwrites and 10% deletions. Both builds ran at the same time, on a shared machine, before any row expired.

| Per write, in the last three quarters of one run | 9a535f2b | 6ea9e8c5 |
|---|---|---|
| CPU time of the applying thread, µs | 19.1, 20.7, 19.4 | 12.3, 13.0, 14.8 |
| Allocated bytes | 4,860 | 3,930 |

A run of 14.4 million writes over 1.5 million keys, with a retention of 2.4 million writes, dropped about ten periods. No batch took over 16 ms after the start. The tables stayed between 400 and 620 MB from the second retention on, including a garbage queue that the run never trimmed.
Its overwrites of uniformly drawn keys read their rows from tables, and took 15 to 22 µs each.

## Tests

`CallTableTest`, `CallExpiryTest`, `ReplicaDeterminismTest`, the scenario `CALL_PERIODS`, and the mutants `EARLIER_PERIODS_SEARCHED`, `STORED_CALLS_FILTERED` and `ALL_PERIODS_MOVE`.
The simulation builds a filter too quickly to catch a replica that trusts an unfinished one, and drops no period during its faults, so unit tests cover those two rules.
