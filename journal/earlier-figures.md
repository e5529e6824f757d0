# Figures of earlier builds

The manual had these until 0.3.0. Their generators sent no SDK headers.

## The rate within the latency limits

Open loop, 60 s, the default data set, commit 5754c8d. Each p99 is that of the slowest read or write operation. No run had a violation or a failed request.

| Requests/s | Read p99, ms | Write p99, ms | Requests per server CPU-second | Runs within the limits |
|--:|---|---|---|---|
| 70,000 | 6.2; 8.0 | 29; 29 | 8,184; 9,123 | 2 of 2 |
| **95,000** | 9.9; 6.5; 6.8 | 48; 28; 39 | 9,046; 9,234; 10,155 | **3 of 3** |
| 120,000 | 91; 6.8; 6.8 | 220; 59; 46 | 9,468; 10,128; 11,006 | 1 of 3 |
| 170,000 | 270 | 377 | 11,187 | 0 of 1 |

The host withheld 1.2 cores in the first run at 95,000/s, and 0.5 in the first at 120,000/s. Those two rates ran on fresh clusters, and every other run of this section followed one of them.
The [other mixes](../docs/benchmarking.md#other-mixes) and the [AWS SDK](../docs/benchmarking.md#https-sessions-and-the-aws-sdk) had one run of 40 s each:

| | Requests/s | Read p99, ms | Write p99, ms | Requests per server CPU-second | Peak of 8 s with 4,096 connections |
|---|--:|--:|--:|--:|--:|
| `--preset uuid` | 70,000 | 9.0 | 28 | 9,411 | 295,694/s |
| `--preset archive` | 70,000 | 7.2 | 62, over the limit | 8,039 | 137,581/s |
| Main mix through the SDK for Java, which took 11 cores | 25,000 | 6.7 | 18 | 3,063 | |

## Closed loops

Requests/s of the main mix, alternating. The first row is from 5d4efe7, with 200,000 objects. The others are from 2ee92fe, with 100,000 objects for 15 s and each commit's own generator; the host disturbed their first pair.

| Connections | 4826e5d | Later build | Change of the median | The same per server CPU-second |
|--:|---|---|--:|--:|
| 64 | 43,336; 41,004; 39,515 | 42,838; 42,157; 41,042 | +3% | |
| 512 | 95,650; 147,262; 157,207 | 127,756; 142,571; 147,583 | -3.2% | +8% |
| 4,096 | 209,721; 242,539; 235,689 | 247,367; 250,479; 255,528 | +6% | +7% |

## The cost of the fixes in 0.2.0

Three runs each, alternating, on an otherwise idle machine, with the commands of the [method](figures-before-0.3.0.md#method). No run had a violation.

| | f76dcc0 | 0.2.0 | Its commit |
|---|---|---|---|
| Main mix, 100,000 objects, 512 connections, 20 s: requests/s | 132,000; 146,000; 153,000 | 114,000; 137,000; 147,000 | 6be77a07 |
| Requests per server CPU-second there | 8,740; 10,338; 10,268 | 7,879; 8,934; 9,868 | 6be77a07 |
| 60,000 writes/s offered to one prefix for 30 s: accepted | 78%; 92%; 80% | 79%; 79%; 57% | c8db2339 |
| Other prefixes meanwhile, which got no 503: GET p99, ms | 41; 22; 30 | 24; 23; 20 | c8db2339 |

The generator sends no invocation IDs, so these figures exclude the row that each write of an SDK leaves for 35 minutes.

## Against the first release

Three runs each, alternating, with one generator. The servers of the later build had the changes up to 4e476e7, except the pacing of storage nodes. The host withheld much CPU time in the first two pairs, and little in the third.

| | 4826e5d | Later build |
|---|---|---|
| Closed loop of 4,096 connections, requests/s | 170,266; 183,742; 229,475 | 156,175; 260,404; 244,856 |
| Requests per server CPU-second there | 10,718; 10,765; 13,077 | 10,627; 15,001; 13,934 |
| 50,000/s, 200,000 objects, 15 s: CPU time per request, µs | 250; 229; 224 | 155; 90; 92 |
| Read p99 there, ms | 3,981; 885; 62 | 9.0; 7.7; 8.8 |
| Write p99 there, ms | 3,981; 885; 71 | 30; 28; 114 |
| 80,000/s for 60 s: read p99, ms | 11,731; 635; 97 | |
| 150,000/s for 60 s: read p99, ms | | 2,089; 35; 975 |
| One connection, requests/s | 767; 772; 1,584 | 759; 1,648; 1,517 |

The next figures are from b3e8d9a, with small data sets and runs of 6 to 15 s, again three each and alternating.

| | 4826e5d | Later build |
|---|---|---|
| 4,096 connections and 100,000 objects, requests/s | 242,029; 274,644; 278,804 | 229,836; 244,670; 299,434 |
| Requests per server CPU-second there | 12,133; 13,672; 13,917 | 12,224; 12,706; 15,196 |
| Then a versioned bucket, as a share of the next unversioned run: rate | | 92%; 99%; 96% |
| The same: requests per CPU-second | | 83%; 96%; 89% |
| 100,000/s while a lifecycle rule expires another bucket: GET p99, ms | | 6.9; 6.9; 6.4 |
| PUT p99 there, ms | | 29; 160; 28 |
| 64 connections, requests/s | 36,386; 41,382; 44,962 | 36,862; 41,900; 39,890 |

With 100,000 objects on a Xeon machine, 200,000 requests/s had a GET p99 of 9.7, 9.3 and 25 ms in three runs of 12 s.

**30 minutes at 120,000 requests/s** on that machine had no violation and no failed request, at 10,313 requests per server CPU-second. GET p90 was 4.4 ms, but five stalls of up to 2.2 s raised its p99 to 281 ms, and that of overwrites to 373 ms.
Storage nodes leveled off at 4.9 GiB of memory. Gateways reached 12.2 GiB, of the 12.6 GiB that they take with full caches. [The journal](latency-limits.md) has the cost of each part.

# Many machines, at 8c49cb3a

## Method

A *unit* is 3 storage nodes and 3 gateways with 8 cores each, and 3 generator machines. Clusters of 1, 4 and 16 units have 1, 2 and 6 witnesses with 4 cores. Each
generator runs the [main mix](../docs/benchmarking.md#the-main-mix) below its own prefix of one bucket, through all gateways. It preloads 200 MB and grows to 1 GiB; a gateway's cache has 768 MiB.
Writes have three fsynced copies, and internal connections use TLS. The build is 8c49cb3a. CPU is that of the Tessera processes, and percentiles are those of the median generator.

The machines are virtual, and the worst lost 3 to 4 of its 8 cores to the hypervisor. Their network is a user-space tunnel with one thread per machine, whose round trip is 2 ms when idle.
A trivial server in C shows its limit between the 48 generators and 48 gateways, without any internal messages. No run had a violation.

## Throughput

Closed loops of 15 to 25 s, with 1,024 connections per generator, or 384 for equal shares:

| Units | Server cores | Choice of gateway | Requests/s in each run | CPU per request, µs | Metadata cache hit rate | Trivial server, requests/s |
|--:|--:|---|---|---|--:|--:|
| 1 | 52 | Least connections | 96,000, 106,000, 63,000 | 97, 95, 121 | 78% | |
| 4 | 200 | Least connections | 220,000, 229,000, 247,000 | 144, 140, 140 | 54% | |
| 16 | 792 | Least connections | 487,000 | 232 | 29% | 1,756,000 |
| 16 | 792 | Equal shares, at random | 289,000 | 297 | 28% | 270,000, and 521,000 on other machines |

With equal shares, the slowest machine sets the rate. Otherwise fan-out does: each cache sees less of a key's traffic, and a gateway's batches for each storage node shrink
([alternatives](fan-out.md)). At the peak of 16 units, storage nodes used 117 µs per request, gateways 108 and witnesses 6.

## Open loop

One run each at 16 units, with least connections. Times are in milliseconds. The latency limits for this network, 18 ms for reads and 62 for writes, are missed by far.

| Case | Requests/s | GET p50; p99 | PUT p50; p99 | Longest request | CPU per request, µs |
|---|--:|--:|--:|--:|--:|
| 5 minutes, then all keys verified | 400,000 | 59; 175 | 91; 313 | 1,475 | 240 |
| One key has 20% of the reads, and is offered 19 overwrites/s; 20 s | 397,000 | 55; 164 | 84; 294 | 803 | 275 |
| A gateway is killed; 20 s | 396,000 | 58; 173 | 102; 358 | 2,392 | 268 |
| 192 gateways with one event loop each, on the same machines; 20 s | 192,000 of 200,000 | 53; 163 | 72; 285 | 1,843 | 613 |

No request failed. In the 5 minutes no range moved, and the busiest leader and witness had 1.13 and 1.04 times the mean load.
With the hot key, its witness had 1.8 times the mean load and 1.1 times the mean CPU time, and no machine used over 3.4 cores. With 192 gateways, the metadata hit rate was 9%.
