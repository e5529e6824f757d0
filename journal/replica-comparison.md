# Replicas never compared their rows

Known from [the design of the rebuild](raft-lost-disks.md). A model that tested the operator's tools showed one cause, [the replay of an old log](upgrade-replay.md).

## How it showed

A row that differed on one replica although its checksum was valid stayed there, and was served whenever that replica led.

## Fix

The leader appends an entry at which each replica hashes 1 MiB of its rows, from a RocksDB snapshot and on another thread, and reports the SHA-256. Pages follow each other until the store's end.
A last entry carries the result. This is part of the Raft adapter, so it covers the coordinators too. A wrong verdict would destroy an intact replica, hence these rules:

| Rule | Without it |
|---|---|
| Only a whole pass has a result. | Two replicas are wrong in different pages. One is rebuilt from the other, and they outvote the third. |
| A replica that installed a snapshot has no vote until a pass has found all replicas equal. | A diverged leader and its copy outvote the intact replica. The first version did this on real processes, and lost the object whose row was deleted on the leader. |
| A pass starts again when a voter changes, reopens or installs a snapshot. The result names a store by a random ID of that period. | A rebuilt replica replays its own verdict, or is judged by its former rows. |
| A new difference must show in a second hash of the page. | A memory error during the hash counts. |
| Each voter must report each page. | Silence could pass for a vote. |

The outvoted replica stops when it applies the result, and is rebuilt like a corrupt one. Gateways may have cached its rows, so the group stores that version, and its next epoch invalidates all entries.
Without a majority, `status` reports the nodes, and [an operator decides](../docs/recovery.md#replicas-that-differ).

## Rows that may differ on intact replicas

| Candidate | Finding |
|---|---|
| The store's applied index | Local, and not hashed |
| Results of recent requests | 0.1.0 stored them without a deadline, and an idle group keeps the last ones. Not hashed. |
| The garbage queue | Earlier releases queued over 640,000 blobs in one entry. Not hashed. |
| Expiry, trimming, imports and the clearing of ranges | All are log entries, so they are equal at one index. |
| The row cache | A real cause, [now fixed](stale-prefetch.md) |
| Restarts and snapshots | The simulation now compares the bytes that each replica writes for each entry (`IDENTICAL_ROWS`). |

## Tests

`DivergenceTest`, `ComparisonPassTest`, `ImpairedNodesTest`, and `DirectedFaultTest.invalidatesTheCachesOnceAfterAReplicaIsOutvoted`. The system property `tessera.test.scrubPeriodMillis` shortens the period for runs of real processes.

| Run of real processes | Result |
|---|---|
| Two runs with a pass every second: 404,000 requests, 38 faults, 2,571 range moves and 14 snapshot installations | 8,735 times a replica applied a result, always "equal" |
| A rolling upgrade from f76dcc0 under load | 459 results, all equal |
| An upgrade from 0.1.0 | 453 results, all equal |
| The same by way of f76dcc0, which replayed the log on one node | That node's three replicas had other object rows and were rebuilt. Afterward no object row differed. |
| One row deleted on one replica; then different rows on two | A rebuild; then a report and no rebuild, until the documented procedure |

## Cost and limits

Each replica reads its rows once in 6 hours, and a minute after its start, at up to 7 MiB/s. That needs wire version 3 and all voters.

A diverged leader answers wrongly until the pass has ended. What it has passed on meanwhile is not found: the result of a copy or a condition, or a cluster state that a coordinator has published.
Copies that an earlier release made count as independent.

A [move verifies its rows](move-from-diverged-leader.md) by itself, and [a copy starts a pass at once](unverified-copy-window.md).
