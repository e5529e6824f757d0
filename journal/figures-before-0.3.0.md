# The performance page before the release of 0.3.0

These runs preceded the release, and each section names its build. [Performance](../docs/performance.md) has the current figures.

On one 32-core machine that also runs the load generator, Tessera serves 125,000 checked requests/s of the [main mix](../docs/benchmarking.md#the-main-mix) for 60 s with a read p99
of at most 10 ms and a write p99 of at most 50 ms. That is the one run at this rate in which the host withheld no cores. The peak is about 230,000. The goal is 300,000 within those limits. [Scaling](../docs/scaling.md) has the figures of many machines.

## The main mix

Alternating runs of 60 s, with the AWS SDKs' headers, 200,000 objects and three fsynced copies. *Steal* is the mean number of cores that the host withheld. No run had a violation.

| Offered | Build | Steal | Served | Server CPU time per request, µs | Read p99, ms | Write p99, ms | One connection afterwards, requests/s |
|--:|---|--:|--:|--:|--:|--:|--:|
| 150,000/s | bea600f0 | 11.9 | 106,300 | 116 | 18,350 | 18,481 | 670 |
| | 0.2.0 | 6.4 | 145,310 | 108 | 5,243 | 5,308 | 670 |
| 125,000/s | bea600f0 | 5.1 | 124,980 | 107 | 97 | 983 | 600 |
| | 0.2.0 | 5.1 | 124,980 | 119 | 99 | 200 | 1,240 |
| 125,000/s | bea600f0 | 0 | 124,880 | 81 | 7.6 | 32 | 1,190 |
| | 0.2.0 | 0 | 124,940 | 105 | 7.6 | 47 | 1,070 |

```sh
bin/benchmark tessera --objects 200000 --threads 8 --connections 4096 --rate 125000 --warm-up 10s --duration 60s --no-verify
```

On another host, without steal, three runs of bea600f0 at 150,000/s took 89, 85 and 84 µs. Their read p99 was 10.6, 9.3 and 8.6 ms, but their **write p99 was 188, 113 and 89 ms.**
A run of 170 s at 100,000/s had p99s of 6.8 and 36 ms. [The journal](time-on-one-machine.md) has it, and where the time goes.

**The disk limits longer runs.** Each request writes 2.2 KB, and these machines' disks sustain 270 to 530 MB/s after a burst of 8 GB. Runs of 60 s at 160,000 and 180,000/s
[saturated them](disk-bandwidth.md), with a write p99 of 274 and 557 ms. With the data on tmpfs, 170,000/s held the limits for 25 s.

### Short runs

Three alternating runs of 1ff1a382 and of 96683d5f with 7f04d786 and 270539ff (*now*), with 100,000 objects. The phases lasted 3 to 12 s. The host withheld under 0.4 cores. No run had a violation.

| | 1ff1a382 | Now |
|---|---|---|
| 125,000/s: server CPU time per request, µs | 95; 88; 91 | 94; 86; 97 |
| Read p99 there, ms | 9.2; 8.1; 8.4 | 8.6; 8.0; 8.5 |
| Write p99 there, ms | 40; 38; 35 | 38; 37; 40 |
| Closed loop of 4,096 connections, thousand requests/s. The disk limits those below 230. | 222; 218; 215 | 197; 259; 256 |
| 64 connections, right afterwards, thousand requests/s | 46; 48; 40 | 43; 41; 48 |
| One connection after that, requests/s | 1,146; 1,356; 1,387 | 973; 1,288; 1,141 |
| One connection on fresh clusters, side by side on 16 cores each | 688; 739; 707 | 665; 747; 710 |
| PUTs of 3 MiB on 32 connections, on tmpfs, MB/s | 1,172; 1,082; 1,085 | 1,303; 1,151; 1,050 |
| Server CPU time for each, ms | 49; 53; 54 | 38; 39; 46 |
| GETs of 3 MiB on 64 connections, on tmpfs, GB/s | 12.9; 12.6; 12.3 | 13.3; 12.9; 10.9 |

```sh
bin/benchmark tessera --objects 100000 --threads 8 --connections 4096 --rate 125000,0 --warm-up 10s --duration 12s --no-verify
bin/benchmark tessera --objects 16 --sizes 3MiB --mix put=1 --read-back 0 --connections 32 --warm-up 3s --duration 3s --no-verify
```

### Encryption and notifications

The first two rows are from three clusters side by side, on tmpfs and 10 cores each, after 42 s of warm-up. Their storage nodes vary by more than the features cost; the gateways alone took 5% to 10% more with encryption.
The others ran on the clusters above. There, the mix had only 7 s of warm-up in each bucket, so it includes any recompilation after a feature's first use.

| | Plain | With the feature | Goal |
|---|---|---|---|
| `--encrypted` at 30,000 requests/s: server CPU time per request, µs | 168; 141; 167 | 163; 150; 182 | At most 10% more: met |
| `--tenants --notifications`, likewise | The same | 178; 160; 162 | At most 15% more: met |
| `--encrypted` at 80,000 requests/s, µs | 105; 91; 89 | 117; 115; 116 | At most 10% more: missed |
| `--tenants --notifications`, likewise | The same | 120; 112; 114 | At most 15% more: missed |
| `--encrypted` PUTs of 3 MiB, MB/s | 1,303; 1,151; 1,050 | 1,269; 1,201; 1,087 | 80%: met |
| `--encrypted` GETs of 3 MiB, GB/s | 13.3; 12.9; 10.9 | 9.3; 9.3; 8.2 | 80%: missed |
| 30,000 overwrites/s of 100 B: p99 from an event to its webhook, ms | | 18; 16; 16 | 1 s: met |

The following sections were measured with earlier builds, which they name, and without the SDKs' headers.

## Real clients

Each [scenario](../docs/benchmarking.md#real-clients) ran beside its control, three times on commit 6520147f, alternating with 19a21162 (*before*), which also lacks unrelated changes. A cluster had one gateway with one event loop, three fsynced copies and 6 EPYC vCPUs, and its generator had 2.
Four such clusters shared an otherwise idle machine and its disk. Each phase lasted 4 s, so these runs do not show rare stalls. No run had a violation.

### A quiet user beside a noisy one

The quiet user sends the main mix at 1,000 requests/s, and got no error. The goal is twice its p99 when alone. The noisy user has 256 connections, or 64 for uploads.

| The noisy user floods | Quiet read p99 alone, ms | Beside the flood | Before | Noisy requests/s | Before | Goal |
|---|---|---|---|---|---|---|
| Listings of 1,000 keys | 5.2; 4.8; 4.6 | 6.7; 6.6; 5.9 | 69; 185; 86 | 1,190–1,270 | 1,260–1,400 | Met |
| GETs of 5 MB | 5.6; 5.9; 5.1 | 5.1; 7.7; 6.0 | 8.2; 9.8; 8.3 | 194–215 | 258–281 | Met |
| Denied PUTs | 3.9; 5.2; 5.0 | 4.2; 4.4; 3.8 | 28; 35; 26 | 32,000–36,000 | 32,000–44,000 | Met |
| GETs of one key | 4.3; 4.1; 3.9 | 6.0; 4.0; 3.4 | 4.7; 6.7; 4.6 | 20,000–24,000 | 31,000–36,000 | Met |
| PUTs of 1 MiB, nodes on separate cores | 4.1; 3.1; 5.8 | 4.2; 4.6; 5.5 | 10.6; 10.8; 8.5 | 318–345 | 301–321 | Met |
| The same, all nodes on 6 cores | 4.6; 4.4; 4.5 | 7.6; 20; 16 | 12; 16; 13 | 253–279 | 192–216 | Missed |

The last two rows compare the change 8f10f69b with its absence, on tmpfs. With separate cores, the gateway has four and each storage node three.

The quiet user's write p99 was 15 to 66 ms beside a flood, and 9 to 61 ms alone, so these runs cannot show a factor of two for writes.
The denied PUTs have an SDK's headers, so the noisy user itself gets 503 once it has used up its [budget of recorded rejections](../docs/design/retries.md#retries-and-late-writes).

### Requests that could cause needless work

The figures are the CPU time of all servers for each request, in µs. At these rates it includes much idle polling, which lowers the ratios.

| Shape | Its control | Control, µs | Shape, µs | Before, µs |
|---|---|---|---|---|
| Previews of 300 KiB; the goal is 1.3 times | 250 KiB | 555; 598; 528 | 581; 583; 543 | 576; 586; 528 |
| Ranges of 16 KiB of a video | Objects of 16 KiB | 331; 343; 347 | 348; 348; 377 | 548; 504; 518 |
| Pages of 1,000 keys of a prefix with 10 writes/s | No writes | 2,174; 2,749; 2,233 | 2,212; 2,219; 2,043 | 2,534; 3,001; 2,554 |
| Prefixes of 100 keys without their final `/` | With it | 650; 671; 573 | 634; 674; 544 | 764; 803; 720 |
| A copy of 128 MiB onto its own key: p50 in ms | 4 KiB | 4.1; 3.7; 3.7 | 3.9; 3.6; 3.4 | 426; 414; 406 |

### Slow links and many connections

| Shape | Control | Result |
|---|---|---|
| 4,000 uploads/s into one prefix, with bodies 100 ms late | No 503 | No 503 |
| 512 such writers of one key | 4,160–4,230/s with a key each | 3,760–3,850/s, no 503 |
| 40 uploads/s of 1 MiB in packets of 1,400 bytes, at c6cb6238: the gateway's cores | 0.27; 0.31; 0.27 | 0.33; 0.32; 0.30 |
| 800 new TLS connections/s: the others' read p99, ms | 5.2; 5.1; 4.7 | 7.9; 6.8; 6.8 |
| New TLS connections through two gateways | | All of 1,536 resumed, in one run |
| 14,500 mostly idle TLS connections, heap of 4 GiB | | No 503. Each takes 3.1 KB of heap and 5 to 13 KB outside it. |

These two ran on 4 cores of a busy machine, so they are rough. The figures are CPU time per request.

| Shape | Control | Result |
|---|---|---|
| The main mix at 8,000/s over TLS with a million sessions, in three steps of 6 s. The goal is 1.25 times. | Plain, one key: 412; 344; 338 µs, of which the gateway 116; 93; 85 | 402; 364; 406 µs, of which the gateway 119; 121; 108. The ratio at the peak of a large machine is unmeasured. |
| Downloads of 4 MiB at 1 MiB/s, one run | At full speed: 28 ms, of which the gateway 5.4 | 30 ms, of which the gateway 7.3 |

The goal of 200,000 idle connections is untested, because a process on that machine may open only 20,000 files. By the figures above they need 0.6 GB of heap and up to 2.6 GB outside it.
Whether idle connections change the others' p99 is unknown too: 12,000 were still opening during the measured phase, in which it was 9.5 to 100 ms against 4.4.

## Twice the peak

The goal is to complete 90% of the peak, reject the rest quickly, and recover within 2 s. **A gateway that is itself the limit misses it:** a rejection costs too much of what a response does ([reasoning](gateway-overload.md)).
These are the clusters of the previous section, with `--scenario overload` on 12,000 connections. The peak is 23,000 to 31,000 requests/s.

| Gateway's heap | Completed share of the peak | Before | The rest |
|---|---|---|---|
| 4 GiB, for 16,384 active connections | 82%; 105%; 84% | 100%; 80%; 110% | Waits in the generator. The p99 is about 2 s. |
| 1 GiB, for 4,096 | 72%; 66%; 69% | 40%; 41%; 44% | 9,000 requests/s get 503, within about 1 s. The others wait in the generator. |

With storage as the limit, the goal is met. In these runs of 76b6e17 and 9520ae7, one generator offers 1.75 times the peak for 20 s on 7,000 connections, and a second a quarter of it throughout on 5,000.
They had one gateway on 14 cores of a shared machine. The two figures refer to closed loops just before and afterwards. No run had a violation.

| Limit | Peak, requests/s | Completed | The rest | Second client's p99, retries included | Normal again after |
|---|---|---|---|---|---|
| One core for each storage node; 90% PUTs of 1 KiB | 18,517; 24,549 | 149%; 112% | `SlowDown` | 0.2 to 0.9 s | 1 s |
| The same, with a longer warm-up | 31,433; 32,053 | 114%; 112% | Waits in the generator | 0.3 to 1.9 s | 1 s |
| One core for all three; the same mix | 5,096; 6,255 | 139%; 113% | `SlowDown` | 0.4 to 2.4 s | 2 s |

In the second row, the generators' 9,000 writes in flight take about 250 ms, which is where shedding starts.

## Restart and memory of a gateway

A gateway that is restarted under 27,000 requests/s on 14 cores is ready after 11 s, most of which is its [warm-up](../docs/design/load.md#warm-up). In the worst second after each of four such restarts, reads and writes
together had a p99 of 65 ms once and otherwise at most 43 ms, against about 30 ms without a restart; the goal for reads is 50 ms. [The journal](earlier-outages.md#what-restarts-cost) has the method.

Resident memory grows until the caches have reached `cache-size`, which can take over half an hour; `tessera_cache_bytes` shows their part. With caches of 768 MiB, full after 7 minutes at
20,000 requests/s, a gateway grew by 14 MiB in the next 13 minutes and not at all in the last 5 ([details](gateway-memory.md#does-resident-memory-stop-growing)).

## Against other stores

This section and the following ones are from 4826e5d, except for the rows on photo GETs, HTTPS, slow clients and uploads of up to 256 MB.
90% reads, 4 KiB median size, Zipf popularity, closed loop. Each figure is the median of three runs, with the range in parentheses.

| | Tessera | SeaweedFS 4.18 | MinIO 2025-01-20 | Garage 2.2.0 |
|---|---|---|---|---|
| Requests/s | 254,296 (219,750–269,117) | 21,350 (11,498–23,463) | 7,219 (5,270–7,542) | 1,268 (1,133–1,289) |
| Requests per server CPU-second | 13,228 (12,642–13,811) | 890 (807–966) | 340 (317–345) | 347 (324–351) |
| Read p99, ms | 51 (41–75) | 11 (10–25) | 126 (102–184) | 70 (67–79) |
| Write p99, ms | 246 (236–319) | 33 (28–69) | 90 (55–184) | 235 (233–254) |
| Cache hit rate | 79% (78–79) | | | |
| Checker violations per run | 0 | 0–1 | 14–19 | 8–10 |
| Preloaded objects | 1,000,000 | 30,000 | 10,000 | 1,500 |
| Connections | 4,096 | 128 | 64 | 32 |
| Warm-up + measured time | 20 + 30 s | 5 + 20 s | 5 + 20 s | 5 + 20 s |
| Processes | 2 gateways, 2 witnesses, 3 storage nodes, 3 coordinators | 1 master, 3 volume servers, 1 filer with S3 | 3 | 3 |
| Redundancy | 3 copies | 3 copies of data, 1 of metadata | 2 data + 1 parity shard | 3 copies, quorum 2 |
| Sync before the acknowledgement | Data and metadata | None | Files, but not the rename | Data and metadata |

The p99 of Tessera and SeaweedFS is that of the slowest read or write operation; the others' is that of GET and of a new PUT.
A busy host slowed the lowest run of both. The first working version, commit eeb7ab9, is compared in [the journal](trade-offs.md#main-mix-against-the-baseline).

## Goals

Below the first three rows, each figure comes from one run of at most 60 s unless it has a range. The SeaweedFS figures of these
paths are from a separate series that a busy host disturbed, so they may be too low.

| Path | Goal | Tessera | SeaweedFS | Result |
|---|---|---|---|---|
| Main mix with p99 of reads, LISTs and writes within 10, 20 and 50 ms | 400,000/s | [125,000/s](#the-main-mix) at bea600f0 | | Missed |
| Requests per server CPU-second | 18,000 | 13,228 | 890 | Missed |
| Peak rate | 10 times the best other store | 11.9 times | | Met |
| Uniform reads of 20 million keys of 100 B, 1% cache hits | 150,000/s | 298,709/s, p99 17 ms | | Met |
| One connection, 4 KiB: GET p50 | 0.5 ms | 0.48 ms | 1.24 ms | At the limit |
| One connection, 4 KiB: PUT p50 | 2.5 ms | 1.85 ms | 4.0 ms | Met |
| Photo GET | Twice the MB/s per core | 696 MB/s per core (686–702) at 6,809 MB/s, on 32 idle EPYC cores | 551 (488–571), on a busy Xeon machine | [Missed](photo-downloads.md) |
| HTTPS, main mix at 30,000 requests/s | Within 20% of HTTP | 5% to 11% fewer requests per server CPU-second | | Met at this rate |
| Photo PUT | 80% of the disk, over three copies | 295 to 402 MB/s: 102 to 108% of `dd` just before, in four runs | 579 MB/s, unsynced | Met |
| 3 MiB transfers beside 10,000 slow clients | Unchanged latency | p50 of PUT 102 to 128 ms instead of 62 to 82, and of GET 16 to 23 instead of 14 to 21, on a busy machine | | [Missed, but no stall](slow-clients.md) |
| Uploads of up to 256 MB on 32 to 1,024 connections | 80% of the disk, no 503 | 92% to 98% of emulated disks of 170 to 500 MB/s. 569 to 648 MB/s on a real one of 680 to 1,060. On the slowest disks, 14 503s at 128 connections and 811 at 1,024; retries succeeded. | | [Rate met up to 500 MB/s; 503s remain](slow-clients.md#rejecting-before-storing) |
| 1 GiB multipart, up and down | As for photos | 587 and 1,952 MB/s | 369 and 2,304 MB/s | Download missed |
| 20,000 requests/s beside photo GETs at half their peak | Read p99 20 ms | 10.4 ms | | Met |
| LIST of 1,000 keys, cached in Tessera | 5 times | 15,875 pages/s | 205 pages/s | Met |
| Recursive LIST of 100,000 keys, three passes | 5 times | 260,000 keys/s (244,000–420,000) | 47,000 keys/s (45,000–51,000) | Met at this size |
| DeleteObjects of 100,000 keys | 5 times | 172,764 keys/s | 2,589 keys/s | Met |
| LIST page of 100 keys in a large prefix | As in a small one | The same in 5 million keys as in 1,000; up to 64 ms for 1.5 s after a mass deletion | | Met, except then |
| 100,000 reads/s of one object that is overwritten | All served | 99,585/s, p99 90 ms, while the host took about 7 cores | | Nearly |
| 60,000 writes/s into one prefix | 99% accepted | 100% with ascending names, 99.8% with random ones; 60% on a busy host | | Met on a quiet host |
| Other prefixes meanwhile | Read p99 20 ms | 27 ms with ascending names, 75 ms with random ones | | Missed |
| Three times the write capacity offered | 80% of capacity; no 503 elsewhere | 83% and 84%; no 503 elsewhere | | Met |
| `cluster start` | 10 s | 5.5–6.4 s; up to 11 s on a busy host | | Met on a quiet host |

## A viral prefix

Writes of 1 to 4 KiB into one prefix, with 5,000 reads/s of it, beside the main mix at 20,000 requests/s; 20 s of warm-up.
*Steal* is the mean number of cores that the host withheld from the virtual machine. No run had a violation, or a 503 for another prefix.

| 60,000 writes/s | Duration | Steal | Accepted | PUT p50 / p99, ms | Other prefixes: GET p50 / p99, ms |
|---|--:|--:|--:|---|---|
| Ascending names, one group | 60 s | 1.2 | 100% | 39 / 132 | 4.2 / 27 |
| The same | 60 s | 8.7 | 60% | backlog of 24 s | 27 / 152 |
| Random names, split once | 45 s | 1.7 | 99.8% | backlog of up to 3 s | 11 / 75 |

**Beside 100,000 requests/s, this release misses both goals on one machine,** which [lacks disk bandwidth and cores](admission.md#one-flooded-prefix-beside-100000-requestss) for that load.
Ascending names, 15 s after 25 s of warm-up, one run each. Other prefixes got no 503.

| Data on | Event loops per gateway | Steal | Accepted | Other prefixes: read p99, ms |
|---|--:|--:|--:|--:|
| Disk | 8, the default | 0.1 | 73% | 258 |
| Disk | 12 | 0.3 | 51% | 40 |
| tmpfs | 8 | 3.3 | 65% | 469 |
| tmpfs | 12 | 0.3 | 87% | 153 |

Through six gateways on 14 cores, beside 10,000 requests/s, 63% were accepted. Other prefixes got no 503, had a read p99 of 218 ms, and waited at most 0.5 s.

| Three times the capacity offered, 8,192 connections | Steal | Capacity, writes/s | Accepted | Last 503 after the overload | Other prefixes: GET p99, ms |
|---|--:|--:|--:|---|--:|
| For 22 s | 0.6 | 78,473 | 83% | within 1 s | 81 |
| For 25 s | 7.1 | 33,251 | 84% | within 1 s | 365 |

Capacity is the rate of a closed loop with 4,096 connections just before. Clients back off after a 503 and hold their connection
meanwhile, so the gateways saw about twice the capacity; the rest waited in the generator. Gateways stayed below 6.5 GiB and storage nodes below 3.5 GiB.

| Other measurements, one run each | Result |
|---|---|
| A split, on six storage nodes whose apply threads get an eighth of a core each, so that one group is the limit | From 9,900 to 15,400 writes/s, on two groups and two witnesses. The slowest write during the move took 1.2 s. |
| Epoch changes of a move, on source and destination together | 100 to 185 ms on a saturated default cluster; 256 ms in the split above |
| LIST of 100 keys at the start, middle and end of 5 million, on a busy host | p50 6.6 to 6.9 ms; 6.9 ms in 1,000 keys. Its parent with a delimiter: 10.1 ms against 6.8 ms. |
| The same right after 99.9% of them were deleted | p50 4.7 to 5.1 ms; 5.0 ms in 1,000 keys. Nine pages in the first 1.5 s took 31 to 64 ms. |
| From 3 to 9 to 4 storage nodes, one at a time, at 10,000 requests/s | No failed request. Blob bytes differed by 4% over nine nodes, and by 2% over four. |

A prefix with ascending names is not split. A cold JVM needs about 10 s under load to reach 60,000 writes/s.

## Method

All servers and the load generator share one otherwise idle virtual machine: 32 AMD EPYC vCPUs, 125 GiB of memory, and
one virtual disk with 0.9 to 2.1 GB/s of direct sequential writes in short bursts, depending on the hour. Traffic is plain HTTP on loopback. Server CPU is the sum over
all server processes. Each run of the main mix with the default data set starts a fresh cluster. Tessera and SeaweedFS alternated on one machine; MinIO and Garage ran on another of the same type.

```sh
# 10 GiB of live data, stored three times in TMPDIR
bin/benchmark tessera --threads 9 --connections 4096 --warm-up 20s --duration 30s
CLUSTER_FLAGS='--node-flag gateway:--cache-size=240MiB' bin/benchmark tessera --threads 9 --connections 2048 \
  --objects 20000000 --sizes 100B --skew 0 --recency 0 --mix get=45,head=25,conditional-get=12 --warm-up 12s --duration 10s
bin/benchmark tessera --threads 10 --objects 100000 --rate 20000 --scenario viral --warm-up 20s
bin/benchmark tessera --threads 16 --scenario viral --no-main --scenario-connections 8192 \
  --warm-up-write-rate 235000 --warm-up 22s --write-rate 39000 --duration 5s
bin/benchmark LAUNCHER seaweedfs --objects 30000 --connections 128 --warm-up 5s --duration 20s --no-verify
bin/benchmark LAUNCHER minio     --objects 10000 --connections 64  --warm-up 5s --duration 20s --no-verify
bin/benchmark LAUNCHER garage    --objects 1500  --connections 32  --warm-up 5s --duration 20s --no-verify
```

`LAUNCHER` is a script that you supply to start the other store; `bin/benchmark` without arguments prints its interface.
[Scenarios](../docs/benchmarking.md#scenarios) lists the flags of the other paths.

## Reading the figures

- In a closed loop, latency is that of each store under its own load, not at equal rates.
- Tessera's peak needs many connections, because it batches: 32 connections give 21,000 to 24,000 requests/s.
- The other stores have small data sets, to keep the preload short. That favors their caches, but puts more contention
  on each key. Their connection counts were chosen once, not tuned, so these may not be their peak rates.
- Garage runs with LMDB and with `metadata_fsync` and `data_fsync` on; both are off by default.
- The checker tests linearizability per key, which Garage does not promise. It reported resurrections and non-monotonic
  reads for Garage, LIST omissions for MinIO, and invalid responses for SeaweedFS. The causes were not investigated.
- Processes on one machine share a disk and have no network delay. The figures do not predict a cluster of machines.
