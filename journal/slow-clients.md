# Slow clients and bulk uploads

Unless stated otherwise, a figure is one run on 16 Xeon vCPUs beside other work (load average 50 to 190), with three copies.

## Slow clients

An upload reserved a whole block before its first byte, and a download kept its slices however slowly its client read. A few hundred phones held the whole budget.

| Option | Result |
|---|---|
| Buffer slow uploads in temporary files | Not built: a gateway has no disk. |
| Store fragments, and merge them later | Not built: it doubles the writes just when the gateway is busiest. |
| **Reserve memory as bytes arrive, and end a block early when there is none** | Chosen. Such an object keeps its short blobs; the cost of reading those was not measured. |
| **Discard a slow download's prefetched slices while memory is low** | Chosen, with `TCP_NOTSENT_LOWAT` so that socket buffers do not hide the client's rate. The parts were not timed separately. |

`--scenario slow-clients --no-main --write-rate 5 --max-attempts 1` through one gateway for 7 to 10 s, with fsync; p50 / p99 of the 3 MiB transfers in ms:

| Slow clients | Before: PUT | GET | After: PUT | GET |
|--:|---|---|---|---|
| 2 | 82 / 126 | 22 / 48 | 82 / 117; 62 / 86 | 21 / 40; 14 / 35 |
| 3,000 | 5,767 / 10,289, and 53% got 503 | 4,522 / 12,059 | 100 / 289 | 21 / 173 |
| About 6,500, the connection limit of a 2.7 GiB heap | All got 503 | 9,830 / 9,961, and 76% got 503 | 72 / 171 | 12 / 62 |
| 10,000, with a 5 GiB heap | | | 128 / 266; 102 / 326 | 23 / 163; 16 / 86 |

The 10,000 moved about 155 MB/s each way, and the gateway's resident memory peaked at 4.1 GiB. No run was long enough to complete a slow transfer.

## Read-ahead for slow downloads

A client below 3.5 MB/s got one slice at a time, so each slice added a round trip to storage. [Under saturation](writes-under-saturation.md#a-later-check) that cost 0.5 s for each MB.
It now has at least one slice read ahead, while under a quarter of the budget is in use. In virtual time, with reads of 200 ms and an object of 16 MiB:

| The client's rate, KB/s | Waiting for storage before, s | Now |
|--:|--:|---|
| 32 | 43.0 | The first read only |
| 256 | 11.6 | The same |
| 1,024 and 2,048 | 3.6 | The same |

Read-ahead doubles a slow download's memory, so half as many would fit, and the others would fall back to 64 KiB for each round trip. The slices therefore shrink from an eighth of the budget on, down to 64 KiB.
A gateway with a heap of 4 GiB then reads ahead for about 1,000 slow downloads; that is arithmetic. `ConcurrentTransfersTest` has both cases.

It costs CPU time. In one run of `--scenario slow-downloads` through two gateways side by side, a MB at 1 MiB/s took 1.2 times the CPU time of one at full speed before, and 1.4 times now.
The download that timed out under `run_history.py --flood` was not repeated.

## Bulk uploads

**A burst of 1,024 uploads still gets 503s.** Two rules against late writes limit how long an upload may queue: 10 s unread within its last 16 MiB, and 5 s from its last byte to its commit.
1,024 uploads of `--scenario bulk-upload` are about 11 GB, over half of it in such ends, so no order meets both on a slow disk. The rules were kept.

The first change was one window of bytes in flight per gateway. On an idle machine of 32 EPYC cores, the disk sustained 171 MB/s for each of three `dd`s once its burst allowance was spent.
In three alternating runs, most such 2 s samples were 140 to 185 MB/s at 32, 128 and 1,024 connections, with and without the window, so the collapse that we were looking for did not appear there.
The p99 of small GETs at 32 connections fell from 147 and 268 ms to 63, 79 and 92. Both versions had 503s from 128 connections on. Most runs at 128, and all at 1,024, were cut off before their end, and one filled the disk.

A minimum window of 16 MiB halved the throughput on a machine short of CPU time (104 against 192 MB/s), because it took that delay for a queue. It is now 32 MiB.

The next steps ran on an emulated disk of 170 MB/s per node, which discarded the bytes. MB/s from the first request to the last, and 503s:

| | 32 connections | 128 | 256 |
|---|---|---|---|
| Limited read-ahead; the ends of bodies share the disk equally | 151, none | 167, 1 | 140, 91 |
| + ends are stored in turn | 166, none | 167, 31, all at the deadline | 165, 154, all at the deadline |
| + fully read bodies go first | 168, none | 169, none | 165, 17 |

With the last version, 500 MB/s and too little CPU time, 32 connections stored 209 MB/s without a 503, and 1,024 stored 320 MB/s with 580. Every upload succeeded within five attempts.

### Rejecting before storing

On a slower disk, 1,024 connections collapsed: the disk was busy with uploads that stored all but their last block, and were then rejected for having waited 10 s. A read-ahead of 1 MiB made it worse,
because the end of a body then needs 16 round trips. A model in virtual time ran the real transfer classes with 512 connections for 30 s on 125 MB/s, and five attempts for each upload:

| Option | MB/s of successful uploads | 503s | Uploads that failed every attempt |
|---|--:|--:|--:|
| Neither change | 15 | 2,491 | 479 |
| Reject a short upload whose first block has waited 7 s | 118 | 1,194 | 170 |
| Lift the read-ahead limit near the end, once a block is stored | 115 | 864 | 0 |
| **Both** | 124 | 1,212 | 124 |
| Both, but lift the limit when the block is sent | 124 | 1,240 | 177 |

All rows but the first also put started uploads ahead of new ones. Without that, both changes gave the same 124 MB/s, so it was dropped. Over 200 s, waits of 7, 8.5 and 9 s gave 124, 123 and 123 MB/s, with
231, 119 and 85 failed uploads of about 4,400. The wait is 8.5 s, because at 9 s more uploads were rejected after storing (7 against 1).

Real processes on 14 cores of a shared machine, with the emulated disk. New uploads start for 10 s (15 s at 32 connections); one run each:

| Disk, MB/s | Connections | MB/s | 503s | Uploads that failed every attempt |
|--:|--:|--:|--:|--:|
| 250, before | 1,024 | 103 | 3,525 | 528 |
| 250 | 1,024 | 244†; 245 | 806†; 811 | 0 |
| 500 | 1,024 | 474† | 11† | 0 |
| 170, before | 128 | 165 | 9 | 0 |
| 170 | 128 | 157†; 164 | 17†; 14 | 0 |
| 170 | 32 | 167† | 0† | 0 |

In the model and in runs with †, an upload could read its last byte while earlier blocks still queued. They now pass the queue once the limit is lifted. That did not remove the 503s at 128 connections,
as I had expected it to. They are `ServiceUnavailable`, 5 to 11 s into the run, probably of bodies that were read completely before the backlog formed.

**The 503s remain.** By Little's law, 1,024 uploads with a mean of 11.6 MB take 47 s each at 250 MB/s, and 83% of them are short enough to fall under the limit of 10 s.
Only a weaker bound on late writes would remove them.

### On a real disk

32 idle EPYC cores, with three copies on one disk. Each of three `dd bs=1M oflag=direct` overwrote a file at 680 to 1,280 MB/s while the disk's burst allowance lasted, and at about 180 afterwards. One run each; no upload failed every attempt.

| Connections | Interval | MB/s | `dd` around the run | 503s |
|--:|---|--:|--:|--:|
| 1,024 | Nine throttled intervals of 4 s, by growth of a node's files | 171 to 185 | 180 | 465 in the run |
| 1,024 | Two unthrottled ones of that run | 627, 642 | 961 | |
| 32 | Two unthrottled intervals | 572, 582 | 690 | 0 |
| 1,024, before | A whole unthrottled run, with cold JVMs | 594 | 842 to 973 | 23 |
| 1,024† | Likewise | 648 | 792 to 1,062 | 37 |
| 128† | Likewise | 609 | 680 to 833 | 0 |
| 32† | Likewise | 569 | 817 to 1,056 | 0 |

In the two whole runs at 1,024, the p99 of small GETs was 101 ms before and 223 ms after; it was 122 ms in the first row's run.

**A node stores at most about 650 MB/s.** The likely cause is that one thread copies, writes and syncs each 4 MiB in turn. Two unthrottled samples of 2 s gave 495 and 597 MB/s as it is, 581 and 701 with commits of 16 MiB,
and 608 and 708 with two logs. That is weak evidence of a gain, and in these mostly throttled runs both raised the p50 of small PUTs from 22 and 30 ms to between 44 and 55, so neither was kept.

## Stalled disks and cached reads

A preloaded library blocked every sync, and every read outside the page cache, on all nodes for 2 s. The main mix ran at 5,000/s on 512 connections with small caches.
A second generator read 300 recent objects on its own connections. Two runs each, in ms:

| | Before | After |
|---|---|---|
| Main mix: HEAD p99 | 1,343; 1,303 | 19; 14 |
| Main mix: GET p99 | 1,442; 1,368 | 1,335; 1,343 |
| Second generator: longest HEAD | 20; 16 | 26; 23 |
| Second generator: GET p99.9 | 1,286; 1,131 | 24; 17 |
| Second generator: longest GET | 1,499; 1,597 | 1,810; 1,417 |

The servers never delayed HEAD: GETs that waited for the disk had taken all of the generator's connections. It now keeps a tenth for HEAD and LIST. Its cached GETs still queue behind the uncached ones.
One miss also delayed its batch and all later ones to that node. A node now returns the cached blobs after 15 ms. The second generator's few remaining slow GETs were not traced. The later build also has a new hedge policy.

No run reproduced the exception in `readSmallBlobs` or a closed connection.
