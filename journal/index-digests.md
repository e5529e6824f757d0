# Digests of a volume's index

After each start and each membership change, a replica listed the whole index of every volume at both peers, and they listed its own. With 2 million rows a node was healthy after 17 s, and a 60 TB node has 20 million.

## Buckets

A difference must be listed as a range of keys, and a key is a volume, an upload generation and a batch ID. The options were compared on paper, and only the last was built.

| Buckets | Why not |
|---|---|
| By a hash of the key | A differing bucket cannot be listed without reading all rows. |
| By generation, or by a prefix of the batch ID | A volume that fills over a year has about two rows in each generation, and a bulk load has millions in one. |
| Ranges that each replica splits at a size | Replicas have different boundaries, so each requested digest scans up to two partial buckets. |
| A boundary at each *live* row whose key has a certain hash | Under many overwrites, a bucket has any number of tombstone rows, and a split reads them under the index's lock. |
| **A boundary at each existing row whose key has a certain hash** | Chosen. Equal rows give equal buckets, of 256 rows on average. A boundary that only one replica has purged costs the listing of two buckets. |

A digest is the XOR of 128-bit hashes of the live blobs' names, so an update needs only the row's old and new slots. Only a new boundary reads rows. All digests are in memory: 80,000 for 20 million rows.

- **Tombstones are not covered,** because replicas purge them at different times. A replica that stores a deleted blob still differs. One that has neither the blob nor its tombstone no longer adopts that tombstone from an equal bucket.
  It may then copy the blob from a third replica that has missed the deletion, and its next orphan round deletes that copy.
- **Deleted blobs that a download retains** are listed from their own table. In the digest, they would make every deletion differ while a restarted node retains everything.
- **A corrupt record counts as live,** as it did in a listing. The table of corrupt records drives its repair.
- **The digests travel in the old request,** so the fence of the old membership is the same code, and a request without digests lists everything.

## Indexes that another release has written

0.2.0 can run between two starts of this release, and changes rows without their digests. The row that numbers each write now holds RocksDB's sequence number after it. Any other program's write breaks that equality, and the next start drops all digests in its first write.
A background task builds them from a durable cursor, at about 1.5 µs of CPU for each row. It also lists the rows that have only tombstones, which 0.2.0 left where no purge found them.
Afterwards the task checks 2,048 rows a second against their digests, because a comparison no longer reads the index's blocks.

## Measurements

Three storage nodes, seven other processes and the load generator shared 4 cores of a machine with a load average of 40 to 100, without ahead-of-time caches. The rows are synthetic: one live blob each, without bytes.
One node was stopped for 5 s under PUTs, overwrites and deletes of 4 KiB (60% of the requests), with three fsynced copies. Times are from the start of its process, and each is one run.

| Rows | Requests/s | Ready, s | Healthy, s | Rows listed by all nodes | CPU of the comparisons and copies, s |
|--:|--:|--:|--:|--:|--:|
| 2,040,000 | 200 | 17.0, 14.9 | 25.5, 21.0 | 7,772; 14,943 | 0.7, 0.8 |
| 20,400,000 | 200 | 21.6, 17.0 | 30.9, 26.6 | 10,352; 15,383 | 1.9, 1.6 |
| 20,400,000 | 1,000 | 19.7, 24.8, 18.7 | 29.7, 35.4, 27.1 | 24,585; 33,448; 24,099 | 1.9, 2.4, 1.9 |

Without digests, the four comparisons list 8 and 82 million rows. The listed rows now follow the missed writes.
On these cores, the process needs 15 s to become ready at either size. Opening the larger index takes 0.85 s of CPU.

The same script on an otherwise idle virtual machine with 16 cores, at 1,000 requests/s and with 1be72fbf, **met the target of 15 s**. The first restart of each row followed SIGTERM, and the others SIGKILL. No run had a violation.

| Rows | Ready, s | Healthy, s | Rows listed by all nodes |
|--:|--:|--:|--:|
| 2,040,000 | 3.8, 3.9, 3.1 | 6.4, 6.4, 5.6 | 33,509; 88,466; 67,872 |
| 20,400,000 | 6.0, 3.9, 3.5 | 9.4, 6.8, 6.1 | 56,048; 133,664; 92,170 |

The synthetic rows have no segments, so these runs omit the second item below.

## What still grows at a start

- Loading and exchanging the digests: 1/256 of the rows.
- The segments. A node loads the state of each, lists their files and compares their lengths before its first report, and then reads two blocks of each in the background.
