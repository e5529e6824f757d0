# 100 million objects with blobs

**Question.** Do a restart and a missed minute cost the same at 10 and at 100 million objects, and what does the main mix cost on data far larger than the caches? One machine's disk is too small to answer that.

**Answer.** A restart took 17 s at 10 million, and 16 s and over 28 s at 100 million; the goal is 15 s. A node that missed a minute was healthy after 23 s and after 46 s; the goal is 30 s at any size. Both are missed.
The main mix reached 351,000 requests/s. No request failed, and no answer was wrong.

## Method

104 virtual machines with an idle round trip of 2 ms: 48 storage nodes (3 cores, 12 GiB, a cache of 1 GiB), 8 for witnesses and coordinators (2 cores), 24 gateways (4 cores, a cache of 256 MiB) and 24 generators (3 cores). The build is f8b6af35.
Objects have 1,100 B, just above the inline limit, so each has a blob with three fsynced copies. One pre-split bucket got 10.1 million, and then a second one 91.2 million, at 295,000 PUTs/s for 310 s. A storage node then held about 6 million blobs, in 6.8 GB, and 2.8 GB of metadata and logs.
Each figure is **one run**. The generators checked every response, but did not read all keys back.

## Events

The main mix ran at 72,000 requests/s. The times are from the start of the process until `tessera status` printed `healthy`. That command took 2 to 10 s on its busy machine, so they are upper bounds.

| Event | 10 million | 101 million |
|---|--:|--:|
| SIGTERM and a restart | 17 s | Not within 28 s, when the next fault came. A second node took 16 s, with a status every 1.5 s. |
| SIGKILL, and a start 60 s later | 23 s | 46 s |
| Of that, until the process served | 5 s | 8 to 9 s |
| The generators' longest outage, median and maximum | 1.1 s; 1.8 s | 1.5 s; 2.3 s |

In the restart of 16 s, the volumes were compared within 6 s after the process served, and a metadata group had its leader back after 7 s. The slower events were not traced. Compactions after the load still took a quarter of the storage nodes' CPU time at the run before them, and the hosts took over 35% from eight nodes.
In each of the two longer runs, one status said `unavailable` although at most one node was down and no request failed. That was not traced either.
Only the first orphan sweep ran, at an empty watermark, so its cost at the two sizes is **not measured**. Nor are decommissioning and an index rebuild.

## Where the time goes

The page caches were dropped first. Keys are Zipf-distributed over the 91 million objects, and each phase has 20 s after 15 s of warm-up.

| | Limit, and how it is counted | Closed loop, 24,576 in flight | 144,000/s offered |
|---|---|--:|--:|
| Requests/s | 876,000: a trivial server's 36,500/s for each gateway | 351,000 | 142,000 |
| Server CPU time per request, µs | 31: the [roofline](throughput.md) | 280 | 592 |
| Read p50; p99, ms | 4: two round trips | 40; 412 | 18; 83 |
| Write p50; p99, ms | 12: five round trips and two fsyncs | 84; 412 | 49; 256 |
| Generators finished: half; 90%; last, s | | 20.4; 21.0; 21.0 | 20.1; 20.3; 20.3 |
| Hits in the gateways: metadata; blobs | | 7%; 64% | 5%; 69% |
| Storage machines: user; kernel; tunnel and other; stolen; disk wait; idle | | 36; 15; 21; 9; 1; 17% | 33; 14; 21; 8; 2; 23% |
| Gateway machines, likewise | | 21; 7; 30; 11; 0; 31% | 13; 5; 27; 11; 0; 44% |
| Storage, µs: total; compactions; apply; reads and listings; group loops | | 202; 27; 29; 40; 24 | 467; 124; 60; 45; 62 |
| Flushes of gateways per request | | 0.30 | 0.92 |
| A read in the gateway, ms: typical; slowest 1% | | 28; 611 | 14; 88 |

The storage nodes' cores are the limit, and not their disks, which read 6 MB/s. Reads of rows cost 40 µs per request, against 15 on a data set that fits the caches.
With 48 metadata nodes and 6,000 requests/s in a gateway, nearly every request has a flush of its own, so fewer and larger metadata nodes would be cheaper.
The slowest gateways lost 37 to 53% of their CPU time to their hosts, and the slowest storage nodes 45 to 61%.
