# Small blobs on their key's cell

## Problem
On [96 machines](time-after-shared-queues.md), a missed GET took a second round trip, to a random node: 0.14 calls of `readSmallBlobs` per request, and 5.7 of a typical read's 31 ms.
With 750 blob nodes, each gateway would call all of them, with one item in each packet.

## Design
A gateway writes a small blob to a volume on the three nodes of its key's group. The leader caches it, and attaches it to refills. [The manual](../docs/design/blob-storage.md#small-blobs-and-their-keys) has the rules.

| Choice | Alternative | Reason |
|---|---|---|
| The attached blob goes into the gateway's blob cache, where the download finds it | Passing it to the operation | One more copy, but ranges, retries and cache pools need no second path, and a missing blob is an ordinary miss. |
| One batch for each cell, with a bit for each blob that a node caches | One batch for each leader | That would triple the calls, also in a cluster of three nodes. |
| The reader names the blob and the ETag that it has | Always sending the blob | 37% of the main mix's requests are HEADs or conditional, and a range move refills entries whose blobs are cached. |
| A GET whose record is cached without its blob counts as a miss | Validating, and then reading the blob | One round trip instead of two. Each GET of a cached record decodes it once more: 1.1 µs and 960 bytes in a loop on a busy machine. |
| A refill waits 3 ms for the disk, and not at all while a read is overdue | Attaching only cached blobs | Most objects of a large store are cold. |

## Counts
`FleetPacketTest`: 48 gateways, 24 metadata nodes, four requests for each peer and flush. *Before* is the same test with random volumes and no attached blobs.

| Per request | Before | Before, with 96 blob-only nodes | After | After, with 96 blob-only nodes |
|---|--:|--:|--:|--:|
| Packets of the gateways | 0.48 | 1.00 | 0.48 | 0.48 |
| Calls of `readSmallBlobs` | 0.16 | 0.29 | 0.001 | 0.001 |
| Calls of `writeSmallBlobs` | 0.02 | 0.02 | 0.14 | 0.14 |

So without blob-only nodes it saves a round trip, and no packet or call: a flush now writes one batch to each cell instead of one in all. The blob index gets as many more rows.

With real processes on four cores of an overloaded machine (three storage nodes, two gateways, 64 connections, one run each), `readSmallBlobs` fell from 0.057 calls per request to none, and refills rose from 0.10 to 0.12.
The times of those runs, and of one connection and photo downloads, were too noisy to show a change: a request cost 20 times its usual CPU time.

## What the fleet showed
In the first run on 96 machines, `readSmallBlobs` only fell to 0.06, and the leaders lacked 25% of the requested blobs. I had expected under 5%.

| Cause | Evidence | Change |
|---|---|---|
| Range moves | 34 moves carried 118 MB of rows after an even split. 25 of them fell into the end of the preload or the 20 s after it. As generators finished, the busiest group rose to 16 times the mean, but stayed under 1.5 times the earlier one. | The planner ignores reports while the total is below 0.8 of its recent peak. In its model, such a tail caused 36 moves, and now none. |
| One slow machine sent its whole cell's blobs to random volumes | Six nodes stored only 37 to 70% as many blobs as the median one. | Beside a slow follower, blobs go to other volumes of the leader. |

My first fix compared each load with the peak's mean. That still made 24 moves: the skewed shares of the tail were in the history when the load returned.

With both changes, on other machines, the leaders lacked 13% of the blobs in the last 20 s, and 16% over the whole run. `readSmallBlobs` was at 0.04 to 0.05 calls per request, and a typical read spent 0.3 to 0.6 ms on its blob.
There were still 29 moves, with 150 MB. The slowest generators preloaded for 16 s longer than the median one, beside the others' main mix, so that skew was real and the total was high. Moving a range's blobs with it is not built.

A tenth of the blobs missed the nodes' caches, at about 200 µs of CPU time each. Independent clusters had the same cost.

## Disk space
The planner never moves a cell's last open volume, which could grow to 500 GB, and it gave a cell no volume after three had filled. Both were harmless while writes spread evenly.
A cell's volumes now close at 5% of its disk. In `CellVolumesTest`, cells beside blob-only nodes take 3.5 times their capacity and stay under half full.

The price is repair: a cell's volumes have two sources, where scattered ones have many. A store of only small objects has most of its bytes in such volumes, unless it has blob-only nodes.

## The serial steps of a small PUT
The blob and the commit each wait for a flush, and the blob's acknowledgement waits for the next response packet. I tried two shortcuts in `FleetPacketTest`, with 32 gateways at 15,000 requests/s, a round trip of 2 ms and blob commits of 2 ms.

| Variant | Mean PUT, delay of 4 ms | Packets per request | Mean PUT, delay of 8 ms | Packets per request |
|---|--:|--:|--:|--:|
| As built | 26.3 ms | 0.86 | 41.0 ms | 0.49 |
| The acknowledgement leaves at once | 26.4 ms | 1.04 | 30.6 ms | 0.63 |
| The commit starts beside the blob: unsafe, and only a bound | 17.9 ms | 0.87 | 21.8 ms | 0.49 |

Neither is built. The first gains only at the long delays of an overloaded fleet, where packets are the limit.
The second would gain a third to a half, but a record must not replace its predecessor before its blob is durable. The leader would have to hold the write until all three nodes report the blob,
and the event loops would have to name blobs before the shared loop forms their batch.
