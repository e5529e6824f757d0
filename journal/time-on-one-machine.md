# Where the time goes on one machine

The [last section](#after-encryption-and-notifications) has the latest table. The others are from bea600f0.

**The goal of 300,000 requests/s within the latency limits, at 50 µs each, is missed by over half.** One undisturbed run of 60 s held the limits at 125,000/s. Three at 150,000/s had a write p99 of 89 to 188 ms, the worst of them on the busiest disk.
The main mix has SDK headers, 200,000 objects and three fsynced copies. The generator shares the 32 EPYC cores and the one disk.
Free memory was touched once before each series. No run had a violation. [The figures of that build](figures-before-0.3.0.md#the-main-mix) has the runs of 60 s beside 0.2.0.

```sh
bin/benchmark tessera --objects 200000 --threads 8 --connections 4096 --rate 150000,0 --warm-up 8s --duration 10s --no-verify --table
```

| One run, without stolen time | Limit, and how it is counted | 150,000/s offered | Closed loop |
|---|---|--:|--:|
| Requests/s | 646,000 by CPU time: 31 cores at 48 µs, with the generator. **247,000 by the disk:** [450 MB/s](disk-bandwidth.md) at 1,820 B | 149,753 | 213,661 |
| Server CPU time per request, µs | 31: the [roofline](throughput.md) | 87.1 | 79.7 |
| Read p50; p99, ms | 0.1: two round trips | 3.0; 9.6 | 6.4; 26 |
| Write p50; p99, ms | 1.5: five round trips and two fsyncs | 21; 38 | 106; 322 |
| Cores: user; kernel; disk wait; idle | | 38%; 20%; 1%; 45% | 47%; 26%; 7%; 21% |
| Disk: busy; MB/s written; ms per write | | 44%; 330; 0.13 | 88%; **447**; 2.2 |

| µs per request | 150,000/s | Closed loop | Of the first, in the kernel | Allocated bytes |
|---|--:|--:|--:|--:|
| Gateways: S3 loops; shared loops | 45.6; 5.6 | 48.4; 4.0 | 17.6 | 9,556 |
| Storage nodes, all threads | 31.5 | 23.4 | 6.2 | 7,416 |
| Their RPC loops; apply threads; insertions; JIT compilers | 6.9; 6.5; 2.4; 4.9 | 4.9; 5.4; 1.8; 2.5 | | |
| Witnesses; coordinators | 2.1; 1.1 | 1.3; 0.8 | 0.7 | |
| Generator | 30.4 | 28.6 | 16.1 | |

| ms in the gateway, at 150,000/s | Typical | Slowest 1% |
|---|---|---|
| Read | 1.8, of which 0.01 computing and the rest waiting for validation or a refill | 9.5, likewise |
| Write | 20: 8 for the blob, 12 for the commit | 50: 12 and 39 |

In an earlier run at 170,000/s on tmpfs, 1.0% of the reads took over 9 ms. A quarter of those met a collector's pause, and two fifths came in bursts of 40 to 120 ms without one, which were not traced.

## Each change by itself

The hosts differ by more than these gains, so each was measured on one host, mostly once.

| Change | Gain |
|---|---|
| [Twelve tables for each compaction](disk-bandwidth.md#fewer-bytes) | 45% fewer bytes from RocksDB; 4.6 µs per write and replica |
| Four small memtables for each table | 3.8 µs per write and replica |
| [Paced compactions](disk-bandwidth.md#no-bursts) | No burst among the worst seconds; latency not measured |
| [Prefetched old rows](apply-thread.md) | The apply thread takes 20% less time, or 40% with reads of the disk; 2% in the cluster |
| One shared loop instead of two in a gateway with eight S3 loops, **together with** two RPC loops on a storage node | At 195,000/s on tmpfs, from 92.3 to 87.4 µs, of which 2.2 in the shared loops, and from a read p99 of 15.2 to 11.3 ms. The first run lost 0.8 cores to the host. |
| A larger cache on storage nodes | 60% fewer bytes read from the disk, on two hosts |

| Tried and dropped | Result |
|---|---|
| Ten S3 loops | Read p99 10.3 against 11.3 ms; the balancer mostly used eight |
| More inlining; a young generation of 64 MiB, in one of two gateways | 28.5 against 28.4 µs; 25.0 against 24.2 |
| The parallel collector and huge pages on one of two followers | 6% to 8% in its Java threads, for pauses of 8 to 12 ms |
| 60% of the delay; loops 50% busy; twice the polls, at 170,000/s | Read p99 9.4; 9.6; 9.7 ms against 10.7 and 11.1, for 106; 101; 97 µs against 97 and 103 |
| [Spinning loops](spinning-loops.md) | A fifth more with 64 connections, for more CPU time elsewhere |

## A long run

100,000 requests/s for 170 s, with `-Dtessera.test.callRetentionMillis=60000` and `--max-live-size 5GiB`. By that schedule, at least three periods of call rows expired.
**The read p99 was 6.8 ms and the write p99 36 ms,** at 96 µs. The slowest read took 29 ms, and the slowest write 272 ms, while the disk's latency was four times its mean.

| Resident MiB; in parentheses, the heap after a collection | 0 s | 56 s | 112 s | 140 s | 168 s |
|---|---|---|---|---|---|
| A gateway | 6,459 (192) | 9,291 (190) | 10,749 (190) | 10,813 (190) | 10,821 (190) |
| The leader | 3,511 (456) | 5,610 (486) | 5,895 (466) | 5,944 (438) | 6,040 (502) |
| A follower | 1,802 (448) | 2,233 (370) | 2,553 (352) | 2,645 (340) | 2,747 (362) |
| A witness | 457 (172) | 458 (172) | 460 (172) | 460 (172) | 462 (172) |

Heaps are flat, and so are gateways once their blob cache is full. Storage nodes still grew by 3.5 MiB/s, below their caches' limit of about 7 GiB, so **this run does not show that they stop.**

## What stands in the way

1. **The disk.** Three copies of 300,000 requests/s need 650 MB/s, and it sustains 270 to 530.
2. **The kernel's sockets** take 34 µs in the gateway and the generator. 300,000/s at three quarters of 32 cores allow 80 µs for everything.
3. **A flat profile.** No method of the gateway has over 3% outside the kernel. The generator's 17 µs are [below its kernel time and digests](load-generator.md). Neither was changed here.
4. The gateways allocate 9.6 KB per request, against 6.8 KB in a run of 60 s at 19a21162. That was not traced.

## Against 19a21162

Three alternating runs of 19a21162 and cc632cfa, with 100,000 objects and phases of 4 to 8 s, show **no gain on one machine**. No run had a violation.

| | 19a21162 | cc632cfa |
|---|---|---|
| Closed loop of 2,048 connections, thousand requests/s | 196; 227; 234 | 232; 220; 223 |
| 120,000/s: µs of server CPU time per request | 93; 92; 80 | 96; 94; 95 |
| 64 connections, thousand requests/s | 40; 45; 51 | 46; 47; 43 |
| One connection, requests/s | 1,076; 1,046; 1,435 | 1,038; 1,200; 1,077 |

Gateways seemed to allocate 9.6 KB per request instead of 6.8. Allocation profiles at 2,000 requests/s show only 0.5 KB more, all in `ValidatedReads.lacksBlob`, which decodes a cached record a second time.
The rest is probably an artifact: the JVM's counter advances only at a collection, and one more collection of 4 GiB in a phase of 10 s adds 2 to 3 KB per request.

## After encryption and notifications

Three runs of 96683d5f with 7f04d786 and 270539ff, with 100,000 objects and phases of 12 s, [alternating with 1ff1a382](figures-before-0.3.0.md#short-runs). **A request costs what it did, and the goal of 50 µs is still missed.**

| | Limit | 125,000/s offered | Closed loop |
|---|---|---|---|
| Thousand requests/s | 247 by a disk of 450 MB/s | 125 | 197; 259; 256 |
| Server CPU time per request, µs | 31 | 94; 86; 97 | 84; 76; 79 |
| Gateways: S3 loops | 18 | 49; 44; 48 | 51; 48; 48 |
| Gateways: shared loops | | 6.4; 6.0; 6.4 | 4.2; 3.5; 3.6 |
| Of the gateways' time, in the kernel | | 19; 17; 19 | 19; 18; 19 |
| Storage nodes | 11 | 35; 32; 37 | 26; 23; 25 |
| Of that, the optimizing compiler | | 4.5; 4.7; 5.7 | 3.4; 1.4; 2.1 |
| Generator | 17 | 34; 32; 34 | 29; 28; 28 |
| Cores idle | | 50%; 54%; 49% | 23%; 12%; 13% |
| Disk busy | | 45%; 41%; 43% | 98%; 64%; 54% |
| Read in the gateway, typical and slowest 1%, ms | 0.1 | 1.8 and 7.5 to 8.1, nearly all waiting for metadata | |
| Write, likewise | 1.5 | 20 (blob 8, commit 12) and 48 to 57 (commit 36 to 46) | |

Variants ran side by side, as gateways of one cluster at 120,000 or 150,000 requests/s, and changed positions between runs. Equal gateways differ by about 2%.

| Variant of a gateway | Its CPU time | |
|---|---|---|
| A Bloom filter of header names, no header read after the wait, and cache keys compared in place (7f04d786) | −3.6%; +0.7%; −1.3% | Kept: these lookups fell from 13% to 10% of the loop's profile |
| Allocation prefetches 512 bytes ahead | −0.6%; −1.3%; 0% | Within the noise |
| Netty's pooled allocator instead of the adaptive one | +10%; +0.7%; +1.3% | Dropped |
| Huge pages for `malloc`, by `GLIBC_TUNABLES` | −0.7% to −2% in three runs; about −2.4% in six others | Not adopted for 1 µs: its memory under photo transfers was not measured. A follower gained nothing. |

A gateway allocates 8.3 KB per request, and no site has over 9% of that. Sending takes a quarter of its time, and polling and receiving an eighth. On storage nodes, the largest part is the JVM's own threads, with 22% in the first minute.
[io_uring](latency-limits.md) was not tried again, and the generator was not changed.
