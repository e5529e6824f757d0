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

## Where settings live

The coordinators' bucket record reaches gateways within a second or so, and a paused gateway later. A revision check in the groups would close that gap, but leaves
two copies to reconcile, and a restored coordinator backup could turn a lock off. So the groups hold the only copy, in the row that each batch already reads to see whether the bucket is closed.
The cost: a change writes to every range of the bucket, and gateways do not know the settings, so responses have no `x-amz-expiration`.

The simulation has mutants for a change that skips the other ranges, a move that drops the settings, and a move that skips written version rows.

## Which clock

The group's own clock stands still without a leader, so it cannot be compared with a date. The gateway's and the leader's clocks may be the same machine's, and lifecycle
rules have no gateway. The leader therefore polls its three replicas every 500 ms and uses the second highest reading.

The first version used that reading as it was. Two ceph/s3-tests then failed, because they delete a version just after its date and the reading was up to
500 ms old. The time now advances between polls by the smaller of the leader's wall and monotonic progress, and by at most 1 s.
