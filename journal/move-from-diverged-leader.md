# A move copied a wrong row from the leader to every replica

Known from [the comparison of replicas](replica-comparison.md), which cannot find it afterward.

The [current copy](range-copy.md) keeps the rule below, and applies it to segments instead of `ReadRange` entries.

## Symptom

With one row deleted from the leader's RocksDB on real processes, a move of its range succeeded. The handoff cleared the two intact rows, and the object got 404 from then on.

## Cause

The copy read the leader's store alone.

## Fix

Each read of the copy is a log entry, `ReadRange`. Every replica runs it on a snapshot at that index, beside its state machine, and hashes the result. The leader sends a page only if a majority of the voters
has its digest, not counting unverified copies, or if all voters have it. Otherwise the move is aborted. Any differing digest starts a comparison, which rebuilds the wrong replica.

| Option | Why not |
|---|---|
| One digest of the range after the seal | A range has up to 1 GiB, and the seal 500 ms. |
| A comparison of the whole group before each move | It takes minutes, and needs all voters. |
| Comparing without a log entry, at the same version | The expiry of calls and the import of bucket rows change rows without a version, and followers have other versions under load. |
| Sending a page while it is verified | The destination merges bucket rows for good, even if the move is aborted. |

The leader asks for a digest after the commit, and a follower that lacks the entry runs a ReadIndex instead of waiting for a heartbeat.

## Tests

`DivergedLeaderTest`, the scenario `DIVERGED_LEADER` and its mutant `MOVED_ROWS_VERIFIED`. On real processes the same move was aborted, the leader was outvoted 5 s later, and the next move kept the object.

## Cost and limits

Each page takes one more commit, and a read on each follower. Two simultaneous chaos runs with about 100 moves each, on an overloaded machine, had no violation and no failed request:

| | Before | After |
|---|--:|--:|
| Epoch change of a handoff, median | 93 ms | 138 ms |
| The same, 90th percentile | 213 ms | 262 ms |
| Moves started, and finished | 111, 109 | 97, 95 |

A round of the copy takes longer, so the seal now starts at 2,048 remaining keys and rows instead of 1,024. The highest write rate at which a move finishes was not measured.

A group moves nothing while one voter is down and another is an unverified copy. Before `upgrade finalize`, moves are not verified.
The generation limit, date limit and version 2 retry results of an adoption still come from the leader alone, and so do the answers to reads.
