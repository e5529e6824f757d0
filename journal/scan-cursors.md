# Cursors for the metadata scans, and estimates for `bucket list`

Three routine events read all objects of a group or a bucket: a new leader started the lifecycle scan again, a new leader or a restarted voter started the comparison of replicas again, and `bucket list` counted every object.
At 7 MiB/s, the comparison of a group of 100 GB takes four hours, so it might never finish in a cluster whose leaders move.

## The lifecycle scan

The leader stores each bucket's position and start time in the group's rows, with one log entry for all changed buckets every 5 s. A cursor in each page's write would lose no work, but most pages expire nothing and so write nothing.
The cursor names only a key. Its versions are read again from the newest, because the list of newer versions that a rule counts could have changed. The resumed scan uses the current time, so a stored time decides when to scan, and never what expires.

## The comparison of replicas

A pass can destroy a replica, and its result holds only for the stores that hashed all of its pages. A store's ID is random for each process.

| Option | Result |
|---|---|
| Durable store IDs | Rejected on paper. A rebuilt replica that kept its ID would replay the result that outvoted it, and stop again. |
| A cursor in the state machine's rows | Rejected on paper: the coordinators' group needs it too, and the entries of a comparison change no row. |
| **A cursor in each page's log entry, which every replica keeps in a file** | Chosen. With the same stores, a new leader continues with full authority. After a store has been reopened, the pass can only confirm equality. It starts again at a difference or an unverified copy. |

The file also has the time of the last equal result. A group of 256 MiB or more skips the pass after its start if that result is recent. Damage to the rows of a stopped node is then found within 6 hours, not within a minute of its becoming leader.

## `bucket list`

Exact counters for each bucket would have to be split whenever a range moves, which needs a scan of that range. Instead a group counts up to 16 MiB of rows. Of a larger range it reads 16 samples of 512 KiB, spread evenly over RocksDB's estimate of the stored bytes.
It scales their totals by the estimate for the samples' own key ranges, so compression and replaced rows cancel out.

| Sample positions | Objects | Estimate | Time on a saturated core |
|---|--:|--:|--:|
| The balancer's boundaries, at the starts of prefixes | 300,000 | 338,713 | 1.8 s |
| The same, after deleting a third | 200,000 | 225,244 | 8.1 s |
| **A bisection that stops at 1/128 of the range** | 200,000 | 202,972 | 1.5 s |
| The same, after deleting a quarter | 150,000 | 150,672 | 0.5 s |

These are single runs of `RangeEstimatorTest`, whose objects all have one size. The size of a bucket with a few huge objects can be far off, and `bucket info` stays exact.
