# Versions, locks and lifecycle rules

Any key that could upload could also destroy. Versioning had to cost an unversioned bucket nothing, keep the stored format, and hold against a gateway
with outdated bucket state and against one wrong clock. The options below were compared by argument; only the chosen ones were built.

## Where versions live

| Option | Why not |
|---|---|
| All versions in the object table | A LIST would pass every old version and delete marker, and stored rows would need a migration. |
| The latest version is the first row of the key in a version table | Each PUT of a new key needs a seek, which no Bloom filter answers. |
| **The current object in its row; a latest delete marker in a row with a fixed suffix** | Chosen. A write needs at most two point lookups. |

A version ID contains the version's sequence within its key, so a read needs no index and a listing can continue from a deleted version. Sequences are reused
after the newest version is deleted, so the ID also has a nonce from the batch's version. The gateway cannot choose the ID: a repeated request must return the first one.

Range copies and the orphan scan never divided a key between pages, and a copy sent a written key again in full. With 100,000 versions, that cannot fit into the
500 ms for which a move seals its group. Version rows are therefore copied by row. The orphan scan pages by sequence instead, because deleting the current object
moves its predecessor between the tables, where a scan by row would miss it.

That scan first read a key's parts with its last page. An upload that completed between two pages of its key was then in neither: its parts were gone, and its
version was above the page's sequence, so its bytes counted as orphans. The page that has a key's latest version now has its parts too.

## Where settings live

The coordinators' bucket record reaches gateways within a second or so, and a paused gateway later. A revision check in the groups would close that gap, but leaves
two copies to reconcile, and a restored coordinator backup could turn a lock off. So the groups hold the only copy, in the row that each batch already reads to see whether the bucket is closed.
The cost: a change writes to every range of the bucket, and gateways do not know the settings, so responses have no `x-amz-expiration`.

A change first built on the bucket's first range alone. A group restart can set that range back, after which other ranges ignored the next changes and then accepted
one without the lock. Reads and changes now start from the highest revision in any range.

The simulation has mutants for a change that skips the other ranges, a move that drops the settings, and a move that skips written version rows.

## Which clock

The group's own clock stands still without a leader, so it cannot be compared with a date. The gateway's and the leader's clocks may be the same machine's, and lifecycle
rules have no gateway. The leader therefore polls its three replicas every 500 ms and uses the second highest reading.

The first version used that reading as it was. Two ceph/s3-tests then failed, because they delete a version just after its date and the reading was up to
500 ms old. The time now advances between polls by the smaller of the leader's wall and monotonic progress, and by at most 1 s.

## Measurements

One local cluster with 3 storage nodes and 2 gateways, three fsynced copies, on a 32-core machine that was overloaded by other processes (load 30 to 85). Only ratios mean anything.

| Main mix at 10,000 requests/s, alternating runs of 15 s after one pair as a warm-up | Requests per server CPU-second |
|---|---|
| Unversioned bucket | 2,751, 2,927, 3,026 |
| Versioned bucket | 3,334, 2,948, 2,989 |

| Median latency of boto3, each after a write that invalidates the cache | Before | After |
|---|---|---|
| GET of a key that gains 100,000 noncurrent versions (delete markers) | 3.7 ms | 3.8 ms |
| LIST of that key's prefix | 4.2 ms | 5.5 ms |
| LIST of a prefix that gains 1,000,000 delete markers of keys that never existed | 3.8 ms | 5.7 ms |
| LIST past 1,000,000 objects that were just deleted | 5.1 ms | 31 ms; 4.7 ms after 20 s |

The 31 ms are probably RocksDB's tombstones in the object table, which any deletion leaves until a compaction.

A range with one key of 100,400 versions moved in 1.4 s while a client added and removed versions of that key, and its listing was identical afterwards. A rule expired
40,800 delete markers in its first 30 s.
