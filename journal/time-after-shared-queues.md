# Where the time goes after the shared queues

**Question.** Do in-place parsing, operation objects, shared queues and the new range copy close the gap between one cluster and independent ones, which [the first table](time-at-0.2.0.md) showed? Only many machines can answer that.

**Answer.** No. One cluster serves 1.3 to 1.5 times as much as 9a535f2b on the same machines, but only 54% of what independent clusters of the new build serve. The goal is 90%.

## Method

96 virtual machines: 24 storage nodes (9 with 8 cores, 15 with 4), 6 witnesses and 3 coordinators on 8 machines (3 cores), 32 gateways (4 cores, 3 event loops, 2 GiB cache) and 32 generators (3 cores, 768 requests in flight each).
`deploy/fleet` started the nodes, and `tessera timing` made the tables. The load is the main mix with SDK headers on 1.44 million objects in one new bucket, through any gateway, with three fsynced copies.
The build is 7bf834b0, and its generator measured all variants, one after the other on the same machines. Each figure is **one run of 12 s**, after 10 s of warm-up. No run had a violation or a failed request.

The network is a user-space tunnel with one thread on each machine, and an idle round trip of 2 ms. The hosts withheld 10 to 25% of the CPU time, about twice as much as for the first table, so compare only within this one.
9a535f2b first had 90 s of light load to spread its bucket, in which it made 24 moves. The *reference* is eight independent clusters of 7bf834b0, each with an eighth of the machines.

## Result

| | Limit, and how it is counted | 9a535f2b | 7bf834b0 | Reference |
|---|---|--:|--:|--:|
| Peak, requests/s, before and after the open loops | 1,168,000: a trivial server's 36,500/s for each gateway | 280,000; 253,000 | 363,000; 387,000 | 507,000; 714,000 |
| Server CPU time per request there, µs | 31: the [roofline](throughput.md) | 237; 281 | 247; 195 | 131; 109 |
| Read p50, p99 at 200,000/s, ms | 4: two round trips | 52, 1,044 | 26, 257 | not run |
| Write p50, p99 there | 12: five round trips and two fsyncs | 181, 1,229 | 67, 446 | not run |
| Served of 400,000/s | | 260,000 | 378,000 | 391,000 |
| Read p50, p99 there | 4 | 1,130, 5,636 | 49, 2,834 | 16, 241 |
| Write p50, p99 there | 12 | 1,286, 5,898 | 99, 2,884 | 68, 362 |
| Metadata hit rate at the peak | | 32% | 34% | 72% |

The first peak of 7bf834b0 and of the reference followed the preload at once, while the JIT compiler was still busy. The tables below use the second.

| Phase: generators finished, s | Half | 90% | Last |
|---|--:|--:|--:|
| Loading a new bucket, 9a535f2b | 65.3 | 67.6 | 68.4 |
| The same, 7bf834b0 | 35.8 | 40.5 | 42.2 |
| The same, the reference | 24.5 | 40.3 | 43.7 |
| Reading 3.2 million keys back, 7bf834b0 | 22.7 | 27.7 | 32.1 |

### The machines' time

| Phase | Machines that run | Count | User | Kernel | Other | Stolen | Disk wait | Idle |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| peak | coordinator | 2 | 1% | 0% | 4% | 3% | 0% | 92% |
| peak | coordinator, witness | 1 | 8% | 3% | 23% | 2% | 0% | 64% |
| peak | gateway | 32 | 19% | 8% | 30% | 13% | 0% | 30% |
| peak | generator | 32 | 7% | 6% | 39% | 15% | 0% | 32% |
| peak | storage | 24 | 21% | 11% | 15% | 17% | 3% | 33% |
| peak | witness | 5 | 7% | 4% | 24% | 13% | 0% | 53% |

### CPU time per request, µs

| Role |  | 200,000/s offered | closed loop |
|---|---|--:|--:|
| gateway | total | 121 | 86.6 |
| gateway | in the kernel | 37.1 | 25.3 |
| gateway | threads s3 | 61.0 | 56.1 |
| gateway | threads batch | 44.6 | 24.7 |
| gateway | threads C2 CompilerThre | 2.28 | 1.76 |
| gateway | threads rpc | 5.95 | 2.35 |
| gateway | waiting for a core, besides | 64.5 | 76.2 |
| storage | total | 198 | 104 |
| storage | in the kernel | 63.1 | 34.8 |
| storage | threads rpc | 57.3 | 34.1 |
| storage | threads C2 CompilerThre | 21.4 | 1.63 |
| storage | threads JRaft-FSMCaller | 28.7 | 17.6 |
| storage | threads metadata-read | 14.1 | 6.79 |
| storage | threads blob-read-small | 6.16 | 5.98 |
| storage | threads rocksdb:low | 8.82 | 4.77 |
| storage | threads JRaft-LogManage | 13.9 | 6.68 |
| storage | threads blob-log-small | 8.20 | 4.43 |
| storage | threads blob-compact | 0.21 | 0.13 |
| storage | threads metadata | 8.58 | 4.91 |
| storage | waiting for a core, besides | 284 | 158 |
| witness | total | 8.64 | 4.43 |
| witness | in the kernel | 3.10 | 1.61 |
| witness | threads rpc | 7.70 | 4.12 |
| witness | threads C2 CompilerThre | 0.49 | 0.090 |
| witness | waiting for a core, besides | 2.37 | 1.42 |

### Stages in the gateways, ms

| Phase | Request | Total | blob_read | blob_write | client_body | commit | metadata_read | processing |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| peak | read, typical | 31.4 | 5.71 | 0 | 0 | 0 | 25.6 | 0.016 |
| peak | read, slowest 1% | 185 | 38.4 | 0 | 0 | 0 | 147 | 0.023 |
| peak | write, typical | 77.5 | 0 | 34.3 | 0.25 | 43.0 | 0 | 0.029 |
| peak | write, slowest 1% | 410 | 0 | 77.9 | 0.40 | 332 | 0 | 0.044 |

### Counts per request

| Role |  | 200,000/s offered | closed loop |
|---|---|--:|--:|
| gateway | RPC calls | 1.44 | 0.82 |
| gateway | calls of writeSmallBlobs | 0.062 | 0.032 |
| gateway | calls of confirm | 0.51 | 0.23 |
| gateway | calls of write | 0.087 | 0.072 |
| gateway | calls of read | 0.39 | 0.25 |
| gateway | calls of readSmallBlobs | 0.20 | 0.14 |
| gateway | calls of readGroupMarkers | 0.11 | 0.055 |
| gateway | RPC flushes | 0.63 | 0.30 |
| gateway | thread wake-ups | 0.67 | 0.31 |
| gateway | allocated bytes | 16,784 | 10,613 |
| storage | RPC calls | 0.060 | 0.033 |
| storage | RPC flushes | 0.57 | 0.28 |
| storage | Raft entries, on all replicas | 0.039 | 0.018 |
| storage | fsyncs of Raft logs | 0.071 | 0.034 |
| storage | fsyncs of blob logs | 0.023 | 0.011 |
| storage | thread wake-ups | 1.54 | 0.80 |
| storage | allocated bytes | 14,219 | 9,160 |

### Why the last were last

| Phase | Process | Likely cause | Measure | Value | Median | Work / median | Stolen | Disk wait | Idle | GC pauses |
|---|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| peak | machine 44 gateway-1651 | a slower machine: stolen time | mean request, ms | 103 | 43.3 | 0.43 | 48% | 0% | 18% | 0% |
| peak | machine 53 gateway-1651 | a slower machine: stolen time | mean request, ms | 96.5 | 43.3 | 0.45 | 47% | 0% | 19% | 0% |
| peak | machine 36 gateway-1650 | a slower machine: stolen time | mean request, ms | 88.8 | 43.3 | 0.49 | 49% | 0% | 20% | 0% |
| peak | machine 8 storage-1667 | a slower machine: stolen time | mean log sync, ms | 25.5 | 1.81 | 0.047 | 68% | 4% | 12% | 0% |
| peak | machine 17 storage-1654 | a slower machine: stolen time | mean log sync, ms | 7.95 | 1.81 | 0.093 | 46% | 3% | 12% | 0% |
| peak | machine 3 storage-1693 | a slower machine: stolen time | mean log sync, ms | 7.49 | 1.81 | 0.21 | 52% | 4% | 18% | 0% |
| peak | machine 27 witness-1652 | a slower machine: stolen time | busy cores | 0.37 | 0.26 | 1.26 | 28% | 0% | 37% | 0% |
| peak | machine 28 witness-1651 | a slower machine: stolen time | busy cores | 0.34 | 0.26 | 1.00 | 18% | 0% | 44% | 0% |
| peak | machine 68 generator-1758 | a slower machine: stolen time | read p99, ms | 305 | 183 | 0.64 | 33% | 0% | 26% | n/a |
| peak | machine 67 generator-1758 | a slower machine: stolen time | read p99, ms | 289 | 183 | 0.46 | 57% | 0% | 19% | n/a |
| peak | machine 85 generator-1757 | a slower machine: stolen time | read p99, ms | 255 | 183 | 0.67 | 44% | 0% | 22% | n/a |

## Other runs

| Variant | Peak, requests/s | µs | Hit rate | Gateway flushes per request | Reading |
|---|--:|--:|--:|--:|---|
| 7bf834b0, as above | 387,000 | 195 | 34% | 0.30 | |
| Twice the requests in flight | 433,000 | 193 | 33% | 0.22 | The read p50 rises from 45 to 82 ms, so the closed loop is not what limits it. |
| Each generator uses only four gateways | 448,000 | 180 | 62% | 0.24 | The clients' packets and the hit rate become those of the reference, and the rate does not. The hosts withheld 23% of the storage machines' time, against 17%. |
| 31335ab7, on other machines | 423,000 | 187 | 33% | 0.36 | Their reference served 865,000 at 98 µs, so the share was 49%. |

## What stands in the way

- **Storage nodes cost 104 µs against 47 in the reference, and 95 even at a hit rate of 62%.** So cache pools alone will not close the gap. Each node answers 32 gateways instead of 4, and sends three times as many packets for a request.
  I had expected the hit rate to explain most of it.
- **Every gateway waits for the slowest storage machines.** In the reference, such a machine delays only an eighth of the load. A third of the CPU time is idle at the peak.
- **Leadership left slow machines 25 times in five minutes,** at 41 to 83% of stolen time. Four groups handed over twice within 13 s, just after the start, so that rule can flap. Its gain was not measured.
- **Light loads batch badly:** a gateway flushes 0.63 times per request at 200,000/s, and 1.6 times while the keys are read back.
- Small blobs still take a second round trip, to another node than their key's.

## One machine

[The figures of that build](figures-before-0.3.0.md#the-main-mix) has the alternating runs of 9a535f2b and 7cc3b2e2. At 160,000/s, a request fell from about 113 to 85 µs; the goal is 50, and the roofline 31.
With 64 connections the rate rose by a quarter, and so did the CPU time per request. Both builds have write stalls of 80 to 500 ms in the second closed loop, longer in the new one on a quiet host. They were not traced.
