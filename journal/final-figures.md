# The figures of 0.3.0 on one machine

[Performance](../docs/performance.md) has the results and their method. This entry has the runs behind them.

## Connections for each store

One cluster for each store, with 10,000 objects, then 4 s for each number of connections after 2 s of warm-up. The generator was that of d6adafbf for all. The host withheld at most 0.7 cores.
Each cell has the connections, the requests/s, and the p99 of reads and of writes in ms.

| Store | | | | |
|---|---|---|---|---|
| d6adafbf | 1,024: 180,105; 8.6; 40 | 4,096: 264,851; 27; 84 | 8,192: **284,786**; 77; 135 | |
| 0.2.0 | 1,024: 172,370; 8.7; 43 | 4,096: 250,817; 28; 93 | 8,192: **256,169**; 51; 154 | |
| eeb7ab9 | 512: 147,636; 6.5; 29 | 2,048: 233,455; 32; 52 | 4,096: **259,666**; 51; 71 | |
| SeaweedFS | 32: 13,689; 4.5; 13 | 128: **23,693**; 9.9; 27 | 512: 23,451; 122; 63 | 2,048: 15,303; 643; 684 |
| MinIO | 16: 3,656; 8.4; 130 | 64: 6,343; 112; 239 | 256: **6,997**; 340; 408 | 1,024: 5,730; 983; 1,532 |
| Garage | 16: 867; 55; 190 | 64: 1,474; 120; 330 | 256: **1,528**; 395; 680 | 1,024: 1,210; 3,867; 1,475 |

Each Tessera build was best at the highest number that it was given. With 8,192 connections, d6adafbf then served 258,893 and 243,309 requests/s for 15 s. A third run, at 241,766/s, is invalid:
the generator reached the machine's limit of 20,000 file descriptors.

**The peak has hardly moved since the first working version.** On this data set, all three builds write 470 to 550 MB/s to the disk and leave 3 to 5 cores idle.
eeb7ab9 ignores the SDKs' invocation IDs, so it stores no row for each write.

In one run, the checker reported 241 `LOST_WRITE` findings for MinIO, which are 404s for acknowledged objects, beside 148 LIST omissions. The other two runs had only omissions. They were not traced, so they do not show that data was lost.

With 4,096 connections, c7cbc002 served 243,715, 236,428 and 243,787 requests/s, with read p99s of 25, 29 and 31 ms and write p99s of 225, 239 and 103 ms.

## The search for the rate within the limits

Each run lasted 60 s, and a miss lowered the next rate by 25,000/s. These runs followed photo uploads on another cluster of the same disk, which may have used up its burst allowance.

| Build | Offered | Read p99, ms | Write p99, ms | CPU time per request, µs | Stolen cores |
|---|--:|--:|--:|--:|--:|
| f38f4879 | 175,000 | 120 | 565 | 90 | 0.2 |
| f38f4879 | 150,000 | 21 | 287 | 96 | 1.1 |
| f38f4879 | 125,000 | 7.9 | 90 | 96 | 0.3 |
| 0.2.0 | 150,000 | 9.7 | 226 | 106 | 0.1 |
| 0.2.0 | 125,000 | 9.9 | 106 | 115 | 0.2 |

On another machine, steps of 15 s on d6adafbf at 100,000, 125,000, 150,000 and 175,000/s had read p99s of 6.5, 6.3, 8.3 and 9.2 ms, and write p99s of 33, 31, 140 and 36 ms.

The [final series](../docs/performance.md#the-main-mix) missed the write limit in two of three runs even at 100,000/s, without stolen cores and with a write p50 of 21 to 22 ms. **Those tails were not traced.**
A stall of the shared disk would explain them, but its latency was not recorded. 0.2.0 held the limit in its one run at that rate, so a regression is not excluded. No lower rate was tried for 60 s.

## Where the time goes

One run of f38f4879, with phases of 12 s and no stolen time. One generator ran, so half, 90% and all of the generators finished together.

```sh
bin/benchmark tessera --objects 200000 --threads 8 --connections 4096 --rate 150000,0 --warm-up 12s --duration 12s --no-verify --table
```

| | Limit, and how it is counted | 150,000/s offered | Closed loop |
|---|---|--:|--:|
| Requests/s | 646,000: 31 cores at 48 µs, with the generator | 149,614 | 202,019 |
| Server CPU time per request, µs | 31: the [roofline](throughput.md) | 91 | 81 |
| Gateways; storage nodes; witnesses; the generator besides | | 54; 34; 1.8; 31 | 55; 24; 1.3; 29 |
| In the kernel: gateways; the generator | | 18; 16 | 19; 16 |
| Read p50; p99, ms | 0.1: two round trips | 2.9; 8.9 | 5.8; 28 |
| Write p50; p99, ms | 1.65: five round trips and two fsyncs | 21; 36 | 125; 326 |
| Cores: user; kernel; disk wait; idle | | 39%; 20%; 1%; 42% | 46%; 25%; 10%; 20% |
| Disk: busy; MB/s written; ms per write | | 50%; 348; 0.17 | 95%; 446; 3.7 |
| A read's wait for metadata: typical; slowest 1%, ms | | 1.7; 8.4 | 3.5; 13, and 12 for its blob |
| A typical write: blob; commit, ms | | 8.3; 12 | 52; 82 |
| The slowest 1% of writes, likewise | | 12; 35 | 160; 147 |

No gateway or storage node was much slower than its peers.

## What stands in the way

| Missed target | Measurement |
|---|---|
| 300,000/s within the limits | A request writes 2.2 to 2.3 KB, which would be 660 MB/s or more. The disk was 95% busy at 446 MB/s. Below that, the untraced write tails above decide. |
| 50 µs, and 75 µs at 60,000/s | Gateways alone take 54 µs, a third of it in the kernel, and their [profile is flat](time-on-one-machine.md#what-stands-in-the-way). |
| 70,000/s on 64 connections | That needs a mean latency of 0.91 ms. With a read p50 of 0.46 ms and a write p50 of 7.5 ms, the writes take most of the time. |
| A viral prefix beside 100,000/s | The disk wrote 540 to 620 MB/s, with 5 to 8 cores idle or waiting for it. 0.2.0 rejects more of the writes, and its other readers are faster. |
| Flat memory | Storage nodes grew from 1,811–2,285 MiB at 30 s to 2,608–2,776 MiB at 270 s, mostly at a falling rate. A longer run is needed. |
| Outages of writes | Without a fault, the longest write took 92 to 101 ms, against 57 to 69 ms on 0.2.0. That leaves nothing of a target of 100 ms. |

## Runs that decided nothing

- The three outage runs of c58289c4 ended at the first packet-loss fault, because the machine lacked `nft`. So they have no leader fault and no final verification. The repetition on 082253a6 passed P1 to P5, on a host that withheld 14 cores.
- 88665857 against dd23d0b2, with 64 connections, lost up to 11 cores to the host. The only pair that lost under one core used one gateway, and went from 20,954 to 37,482 requests/s.
- Runs of noisy downloads and uploads on f38f4879 shared a state file with noisy listings, and so used that scenario's objects. They were discarded, and c58289c4 separates the data sets.

## Whether the write tail regressed

At 100,000/s, three runs of c7cbc002 had write p99s of 95, 30 and 135 ms, and one of 0.2.0 had 42. So both builds ran five more times in turns, which [the manual](../docs/performance.md#the-main-mix) reports.
The release held the limits twice, and 0.2.0 three times. Both have runs with long tails, and the release's PUT p50 was 18 to 22 ms against 23 to 28. That neither shows nor excludes a regression. The tails were not traced.
