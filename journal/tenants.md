# Changes, usage and quotas for each tenant

## Problem

A photo service needed a database beside the store. A phone with 30,000 photos sent 30 listings to learn that nothing had changed, and racing uploads stored 51 MB under an application's limit of 15.

## Decisions

Only the chosen designs were built, so the rejected ones have estimates and no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| What is stored | Each key's latest change, by (tenant, sequence), and a row that finds it from the key | An append-only log: 100 billion rows after 30 days at the target rate. The sequence in the object row would save a lookup, but a gateway could no longer cache the object that it has just written. |
| Deleted keys | A table of their own | One table, in which a first listing and each purge would pass the other kind |
| "Nothing changed" | One cached point read of the tenant's last position, which all of its devices and prefixes share | Cached pages: one entry for each token. A page below the tenant also depends on more than its own prefix's marker, which the audit would report as a corrupt witness. |
| Waiting | Each event loop polls the markers of its waiting prefixes in bulk, every 400 ms. A marker is only a hint, so it needs no confirmed epoch. | A validated read for each device would be 250,000 reads/s that pacing and the balancer take for load. Following the groups' change logs costs each gateway the cluster's write rate. Subscriptions would need state that survives failovers and moves. |
| Counting beside writes | A cursor over row keys in the tenant's row. A write counts if its row is before the cursor. | A cursor over object keys has no bound for a key with a million versions. Progress only for each range would have to be split and merged correctly by every move. |
| A forced recovery | Delete the group's derived rows, and count again. The new rows have new incarnations. | An incarnation for each range keeps counters that an unfinished copy may contradict. |
| Range boundaries | The state machine rejects a move that divides a tenant, and counts no tenant that is divided | Sums over several groups would make the quota a distributed transaction. |

Counting and purging are mutations in a batch, and no commands of their own, because they change cached results and so must advance the tenant's marker.
Counting reads the rows from before its batch. Two rules follow from that: tenants start with the batch after the one that enables them, and the batch's earlier writes are replayed when the cursor passes their rows.

The token of a tenant without objects is valid in every incarnation. So the row of an emptied tenant, which names its user, can be removed without a 410 for devices that are up to date.
The retention of deleted keys is at most 28 days, and each purge carries its own cutoff, so an erasure deadline can always be the earlier one.

## Measurements

The first four rows are from 10 processes on 4 cores of a shared machine with a load average of about 100, three replicas with fsync, objects of 1 byte, and a Python client.

| | Result |
|---|---|
| "Nothing changed" beside a cached HEAD; 2,000 tenants, 128 connections, three alternating runs | 50 to 52 µs of gateway CPU time, and 45 to 61 µs |
| A page of 1,000 changes, and the usage, of a tenant with 100,000 objects and one with 1,000; medians of 150 | 6.4 and 6.2 ms; 2.5 and 2.5 ms |
| 14,000 waiting connections, each for its own tenant | 0.06 cores above the idle gateway. 500 writes were reported after a median of 0.21 s, and at most 0.46 s. |
| Counting | 101,000 objects of two tenants in 3.0 s. 14,000 tenants took 7.2 s with 64 in a step, which is now 256. |
| 100,000 waits for distinct tenants, on one event loop of the gateway's metadata client, without HTTP | 0.10 cores above idle, and 0.17 at the witnesses. Reported after a median of 0.21 s, and at most 0.60 s. |

The machine's limit of 20,000 file descriptors allowed no 100,000 connections. At that number, `wait=20` adds 5,000 requests/s.

The main mix ran at 80,000 requests/s on 32 cores (AMD EPYC, a virtual machine with stolen time), alternately and each time on a new cluster:
`tessera bench --objects 150000 --max-live-size 2GiB --rate 80000 --warm-up 16s --duration 14s --no-verify [--tenants]`.

| | Without tenants | With tenants |
|---|---|---|
| Server CPU time for a request | 136.9, 126.7, 117.9 µs | 135.7, 136.2, 118.6 µs |
| One storage node's apply threads, over the whole run with its preload | 12.5, 12.2, 9.8 s | 20.3, 17.9, 19.1 s |
| Its threads that insert into RocksDB | 4.0, 4.1, 4.1 s | 8.8, 8.5, 8.3 s |

The medians differ by 7%, which is below the target of 15%, and also within the noise. The threads' times are clearer: a write makes two more lookups in RocksDB and up to four more changes, so one group's highest write rate is probably about a third lower.
That rate was not measured. The next steps would be to keep the tenants' rows in the row cache, and to skip the lookup of a new key in a tenant without stored deletions.

A second measurement used 2850fe18, with 9 processes and the client on 3 cores of the same busy machine:

| | Result |
|---|---|
| Gateway CPU time for a cached HEAD and for "nothing changed", µs; five alternating runs of 80,000 requests for 2,000 tenants | 49 and 40; 32 and 35; 27 and 29; 29 and 30; 41 and 61. The storage nodes' time also rose threefold in the last pair. |
| A tenant with 2,000 objects and one with 200,000, after a write, so that nothing is cached; medians of 150 in the last of four runs | A page of 1,000 changes: 3.7 and 3.6 ms. One change: 2.6 and 2.5 ms. Usage: 1.8 ms for both. |
| 14,500 waiting connections, each for its own tenant | 0.09 cores of the gateway, which takes 0.06 when idle |
| 13,500 of them get a write, at 2,100 writes/s | Told after a median of 0.24 s, and at most 0.66 s |

## What went wrong

- The first design started tenants in the middle of a batch. A write before the settings would have been missing from the rows that the next write counted. Reading the code found that; `TenantBatchTest` now does.
- A waiting request first gave up its share of the active connections whatever its size. A parsed head of 16 KiB needs many times the heap that an idle connection is allowed.
- The early quota check first refused SDKs that number no attempts. Their retry of an applied call then got 503 instead of its result.
- The simulation needed 343 seeds to find that a source keeps a moved tenant's rows, so `TenantPropertyTest` asserts that directly.
