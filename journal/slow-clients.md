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
