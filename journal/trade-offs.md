# Trade-offs, and the runs behind docs/performance.md

All runs used an otherwise idle 32-vCPU virtual machine and `--threads 10` unless noted. None had a checker violation. *Wait* is the
time that the vCPUs waited for the host during a whole run; above about 30 s the run is disturbed, and its figures are in italics.
A p99 is that of the slowest operation of its class. Latencies are in ms.

## Design choices

The collector and the pacing have changed since: see [gateway-cpu.md](gateway-cpu.md).

dc23228, 200,000 objects, a fresh cluster per row: a closed loop with 2,048 connections (15 s + 7 s), then 80,000 requests/s
(5 s + 5 s). Three rounds were planned. Time allowed two, and the host disturbed most of the first, so **each variant has one usable
run**. The two runs of the 4 KiB threshold differ by 15%; smaller differences in peak rate show nothing.

| Variant | Wait | Peak/s | Per CPU-s | Read / write p99 | At 80,000/s: gateway + storage + witness cores | GET p50 | Read / write p99 |
|---|--:|--:|--:|---|---|--:|---|
| Default | 4 | 188,184 | 9,507 | 28 / 50 | 8.1 + 4.9 + 0.6 | 2.7 | 7.2 / 18 |
| | 137 | *97,463* | *5,794* | *64 / 97* | *8.1 + 4.5 + 0.5* | *4.0* | *12 / 36* |
| No witness | 2 | 194,065 | 10,057 | 20 / 38 | 7.5 + 6.5 + 0.1 | 2.5 | 8.1 / 20 |
| | 181 | *121,863* | *7,303* | *33 / 62* | *7.3 + 5.4 + 0.1* | *6.6* | *18 / 36* |
| G1 on gateways | 3 | 209,758 | 10,823 | 35 / 58 | 7.5 + 4.8 + 0.6 | 2.6 | 25 / 42 |
| | 232 | *106,013* | *7,598* | *45 / 88* | *7.6 + 5.4 + 0.5* | *4.6* | *30 / 53* |
| No pacing | 2 | 199,259 | 10,093 | 26 / 45 | 8.2 + 5.8 + 0.9 | 1.6 | 8.2 / 18 |
| | 105 | *140,458* | *8,290* | *36 / 73* | *8.0 + 5.4 + 0.7* | *3.0* | *10 / 30* |
| Inline threshold 0 | 19 | 189,053 | 9,967 | 28 / 49 | | | |
| Inline threshold 4 KiB | 1 | 201,896 | 10,116 | 24 / 46 | | | |
| | 15 | 175,691 | 9,193 | 32 / 51 | | | |

Then on the same clusters, 3 to 5 s each, so with a warmer JIT than above:

| Load | Variant | Requests/s | Per CPU-s | GET p50 | Read p99 | Disturbed run, requests/s |
|---|---|--:|--:|--:|--:|--:|
| Uniform popularity | Default (81% hits) | 193,476 | 10,070 | 8.1 | 29 | *102,939* |
| | No witness | 192,763 | 10,401 | 9.5 | 20 | *120,201* |
| 32 connections | Default | 14,871 | 2,148 | 1.87 | 3.6 | *14,084* |
| | No pacing | 24,098 | 2,650 | 0.94 | 2.0 | *23,080* |
| 4,096 connections | Default | 229,608 | 11,751 | 14.9 | 41 | *182,827* |

**The witness saves no total CPU on one machine.** The variant is the patch of adf6fa7: no validation, no metadata cache, and one
Raft ReadIndex per batch of reads; the blob cache stays. We expected it to be much slower, and it is as fast. The witness moves work
off the storage nodes (4.9 cores against 6.5), and gateways and witnesses spend most of that again. The setting favors the variant:
the metadata fits in memory, and a ReadIndex crosses only loopback. Metadata on disk and real round trips were not compared.

**ZGC stays on gateways.** G1 costs 5 to 12% less CPU per request, but its read p99 at 80,000/s is 25 ms against 7, and the goal is 10.

**Pacing starts too early.** The variant makes `BatchPacer` never wait; the group commit of `SegmentLog` is unchanged. Pacing saves
8% of the CPU per request at 80,000/s and nothing at the peak. It costs 1 ms of median latency, and 38% of the throughput with 32 connections,
in both rounds. It is unchanged, because no time remained to test new thresholds. Try a larger `ReadQueue.BUSY_BATCH_READS` (now 2) first.

**The inline threshold stays at 1 KiB.** Neither 0 nor 4 KiB differs measurably in 22 s. Compaction over a long run was not measured.

## Main mix against the baseline

1,000,000 objects, 2,048 connections, 30 s, alternating. The warm-up was 15 s for eeb7ab9 and 25 s for 98b1217.

| Commit | Wait | Requests/s | Per CPU-s | Gateway + storage + witness cores | Read / LIST / write p99 | Preload PUT/s |
|---|--:|--:|--:|---|---|--:|
| eeb7ab9 | 156 | *120,562* | *6,989* | *9.8 + 6.6 + 0.8* | *60 / 57 / 135* | *22,094* |
| | 4 | 173,631 | 8,650 | 11.1 + 8.1 + 0.8 | 50 / 52 / 75 | 26,344 |
| | 7 | 161,245 | 7,953 | 10.9 + 8.6 + 0.8 | 52 / 53 / 86 | 32,252 |
| 98b1217 | 33 in 235 s | 177,308 | 9,086 | 11.6 + 7.4 + 0.4 | 29 / 29 / 60 | 24,195 |
| | 13 | 176,840 | 8,853 | 11.8 + 7.4 + 0.7 | 31 / 31 / 107 | 32,805 |
| | 7 | 182,004 | 9,258 | 11.9 + 7.3 + 0.4 | 28 / 28 / 127 | 29,716 |

[baseline.md](baseline.md) has 112,818 requests/s, with 512 connections and 8 generator threads. Most of the step to 177,308 therefore
comes from the load settings. Against the two undisturbed baseline runs the code gains 6% in throughput and 9% per CPU-second, and
cuts the read p99 from 51 to 29 ms. The write p99 is worse in two of three runs.

The fixed-rate runs followed on these clusters: 120,000, 90,000 (8 s, p99 45 / 46 / 59) and 60,000 on the first, 80,000 on the second, and 90,000
on the third, which then verified 1,598,385 keys. Storage used 7.2 to 7.7 cores at every rate, against 4.9 with 200,000 objects;
reclamation at the data set's size limit is a guess. The largest resident sizes were 12.6 GiB for a gateway and 3.6 GiB for a storage node.

## Other paths

d160b9a, one run each, 5 to 8 s or to completion, default generator threads; the results are in docs/performance.md. The wait was 16 s for Tessera and
*626 s* for SeaweedFS, mostly in its LIST and photo runs; `dd` then wrote only 1.2 GB/s. The LISTs and DeleteObjects used 100,000 objects
of 100 B, 1,000 per prefix; the LIST of 1,000 used 64 connections. Photo PUTs left the servers almost idle (3.7 cores, p99 1.5 s).

Uniform GET, HEAD and conditional GET of 2 million inline objects of 100 B, 2,048 connections, 15 s + 10 s:

| Metadata cache | Wait | Hits | Requests/s | Per CPU-s | Read p99 |
|---|--:|--:|--:|--:|--:|
| 9 MB (patched dc23228) | 2 | 1% | 359,814 | 18,954 | 10.3 |
| Default; `--cache-size` does not limit it | 570 | 78% | *251,844* | *17,368* | *18.6* |

A read costs 53 us even when it misses. Three recursive LISTs of these keys gave *211,000, 372,000 and 231,000* keys/s.
Not measured: 20 million keys, thread and group counts, 30 minutes at 70% of the peak, and small reads beside photo uploads.
