# A viral prefix

The goal: 60,000 writes/s into one prefix for 60 s, 99% accepted, while other prefixes keep a read p99 of 20 ms.
**The first is met when the host leaves the machine its cores. The second is missed (27 ms).** The tables of final figures are in
[docs/performance.md](../docs/performance.md); they come from 13ee313, one run each.

*Steal* below is in cores, from `/proc/stat`. It moved between 0 and 18 within minutes, and decided more than any change did. Eighteen spinning
processes saw 0.1 about a minute after a run that saw 9, so it may mostly be the host's delay in waking an idle vCPU. Development runs also shared
the machine with four builds; they show causes, not gains.

## The stall every 2 million writes

We suspected RocksDB, snapshots and the disk. **All three were wrong guesses.** A per-second record of each thread's CPU time and page
faults, beside disk statistics and GC logs, showed this (37d95b5):

| Seconds | Writes/s | Page faults/s of each gateway | Gateway heap in use (ZGC, 2 GiB initial) |
|---|---|---|---|
| 3 before | 21,000 to 24,000 | 5,000 to 19,000 | |
| 3 | 15,000 to 19,000 | 80,000 to 128,000 | new maximum of 3.0 GiB |
| 7 | 21,000 to 33,000 | mostly about 10,000 | below it |
| 8 | 12,000 to 21,000 | up to 137,000 | new maximum of 5.9 GiB |

ZGC postpones collections while the heap has room, so each new maximum made the event loops touch gigabytes of fresh pages. The guest
returns free pages to the host after 2 s, and one that comes back costs up to 19 us. Written objects entered the on-heap cache, which is why the
interval followed the number of writes. Disk writes took 0.3 to 0.5 ms throughout, and a group had at most four table files.
The cache moved off the heap in b59dfdd ([gateway-cpu.md](gateway-cpu.md)).

**The fix made a second stall.** With G1 and `AlwaysPreTouch`, frequent pauses made G1 grow the heap from 1 to 2.2 GiB, and touch it inside
a pause: 240 to 890 ms. `GCTimeRatio=0` did nothing, because G1 replaces 0 by its default. Gateways now use the parallel collector with a fixed young
generation, and paused 3 to 13 ms in the final run. Storage nodes paused 9 to 57 ms with G1, every 2 s, and now use ZGC with a soft maximum equal to the pre-touched size.

Thousands of accepted writes in each second afterwards: ascending names at steal 1.2, the same at 8.7, and random names.

```
62 59 57 63 60 61 59 60 60 61 59 61 60 60 60 59 62 59 60 60 60 60 59 60 58 61 60 58 62 60
61 59 60 61 59 61 60 59 61 60 59 62 61 60 60 60 58 61 61 59 60 60 60 60 61 59 60 60 61 60

59 53 54 54 42 47 59 54 56 49 48 40 51 55 59 39 18 19 19 24 34 36 37 35 24 38 38 41 46 48
42 20 25 23 19 22 21 21 25 32 26 25 25 24 28 31 24 32 31 36 33 39 33 37 38 35 30 34 37 34

61 60 53 64 60 47 35 36 31 34 36 48 56 60 59 58 64 63 68 73 69 63 59 61 67 70 72 69 62 72
70 71 61 65 68 69 58 56 63 72 69 66 61 61 55
```

The dip of the last run is exactly the seconds in which steal rose from 0.1 to 7.5.

**What remains.** One apply thread costs about 9 us a write with ascending names, so 60,000/s keep it over half busy. Its profile is flat: lookups 31%,
memtable 25%, row cache 9%, encoding and decoding 17%. A read of a key with a pending write waits for that thread, and so do the refills batched with it.
That is our explanation of the read p99; no run isolated it. Untried: lookups of a batch on several threads, and reads that do not wait for a pending write.

## Admission

| Defect | Evidence | Change |
|---|---|---|
| Prefixes were counted in 4,096 slots | 2 to 23 503s per run for other prefixes | Exact hashes; none in any later run |
| The limit fell to 32 writes per loop | With slow commits the batches shrank, and 14,000 to 23,000 writes/s were accepted among 23,000 to 41,000 503s a second | The lowest limit is 256, and it falls only after three slow windows |
| The quickest write decided | Found by reading: a DELETE waits for no blob, so it hides that queue | Three quarters of the hot writes decide |

Halving a batch to 256 KiB, to shorten the wait of reads, left two batches of 900 writes in flight. Throughput then stayed at 35,000 to 45,000/s under steal with no
thread busy. Four full batches may now be in flight. None of these was measured alone.

Thousands accepted, and of 503s, at three times a capacity of 78,473/s; then at half of it:

```
17 34 65 71 73 76 74 82 62 57 50 79 85 77 72 76 77 54 43 61 75 65 | 46 39 39 39 39
 1 21 42 53 71 40 48 56 83 89 99 71 64 70 72 64 61 97 88 76 75 68 |  5  0  0  0  0
```

The first two seconds are the generator's JIT; without them 88% is accepted. Other prefixes got no 503, but did not keep their latency (GET p99 81 ms).

**A false alarm.** With 16,384 connections the checker reported PUTs that returned another object's ETag, and keys missing from LISTs: 3 violations in one run, 15 in another.
The generator had run out of file descriptors. Netty reports a socket that cannot be created on its global executor, where our listener changed the
connection pool of an event loop. After 1833320 the same load had none in 40 s, nor did two overloads within the descriptor limit. It has no regression test.
Two attempts to reproduce it with `--history` failed, probably because the history file slowed the generator.

## Splits

A fixed threshold never splits a group whose nodes saturate below it, so a mean of 30 ms in the leader now counts as busy too.
**That rule alone was harmful:** on an overloaded machine it made four moves in 11 s among the same three nodes, and cost the main mix 2.5 cores.
Below 35,000 writes/s the destination must now share no node with the source.

| Configuration | Result |
|---|---|
| Default, closed loop, steal 7 and 11 | No usable comparison: the host was the limit |
| Each storage node pinned to one core, and a sixth node added to create a second group | 15,000 to 20,000/s before, 12,000 to 15,000 after. Blobs, repair and steal shared those cores. |
| Six nodes, `--groups 1`, each node's apply threads pinned to a core beside seven spinning processes; steal 0.5 | The timeline below: +56% |

```
hundreds of writes/s: 92 101 105 96 69 72 | 104 134 130 134 124 138 150 139 143 138 148 153 151 160 156 158 158 148 149 159 159 139
```

The copy ran in the two slow seconds, and the range went to a group with other nodes and the other witness. The handicap is artificial, and the gain is
less than double; we did not trace why. The two epoch changes took 213 and 43 ms, and the slowest write 1.2 s against 0.3 s before, so **the 250 ms bound on a move is missed
on a saturated group**. On default clusters they took 64 + 36 and 119 + 66 ms, also saturated; the delay of a request was not isolated there.

## LIST in 5 million keys

Through the S3 API, one Python connection, 400 interleaved pages per case with a fresh `start-after`, each compared with the expected keys. Steal was 3, and
others were building, so compare only within a row. p50 / p99 in ms:

| | 1,000 keys | Start | Random | End | Small parent | Large parent |
|---|---|---|---|---|---|---|
| Full | 6.9 / 18 | 6.9 / 22 | 6.6 / 19 | 6.9 / 22 | 6.8 / 20 | 10.1 / 26 |
| At once after deleting 99.9% in 49 s | 5.0 / 17 | 4.7 / 13 | 5.1 / 13 | 5.0 / 36 | 4.5 / 13 | 6.8 / 20 |
| 20 s later | 5.1 / 17 | 5.0 / 17 | 5.1 / 15 | 5.3 / 15 | 4.5 / 15 | 7.1 / 21 |

Compaction keeps up with the deletion, so only pages over the last tombstones are slow: nine of 31 to 64 ms within 1.5 s. The large parent costs
half as much again, with or without its keys; we did not check whether it spans two ranges.

## From 3 to 9 to 4 nodes

The first run at 10,000 requests/s **killed both witnesses**: their heaps were sized for three groups, and nine with standby tables did not fit. Storage nodes took over and
no request failed. The launcher now lets the heap grow (8f99e0a), and a witness bounds its tables (b9b672d). Two more runs had no failed request or violation, and verified
93,655 keys. Their longest requests took 226 and 542 ms. Live megabytes per node were 223 to 232 and 225 to 235 on nine nodes, and 458 to 474 and 475 to 486 on four.
In both the load ended during the last drain, 17 and 5 s before it finished.

## The first round

These runs predate everything above. None had a checker violation. *Wait* is defined in [trade-offs.md](trade-offs.md).

### 60,000 writes/s

After 17 s of the main mix on a fresh cluster: `bench --threads 10 --objects 100000 --rate 20000 --scenario viral --warm-up 0s`.
The first seconds therefore include the generator's own JIT warm-up. A write fails after five attempts.

| Names | Commit | Wait | Accepted | Failed | Unsent | 503s | Write p50 / p99 ms | Its read p99 ms | Other prefixes: read p99 ms, 503s |
|---|---|--:|--:|--:|--:|--:|---|--:|---|
| Ascending | d160b9a | 60 (disturbed) | 97.27% | 20,897 | 77,363 | 257,759 | 83 / 3,211 | 1,016 | 225, 0 |
| Ascending | dc23228 | 19 | 97.65% | 24,658 | 59,796 | 288,453 | 27 / 2,720 | 45 | 59, 8 (one request failed) |
| Random | d160b9a | 6 | 96.38% | 29,861 | 100,284 | 286,810 | 29 / 2,048 | 38 | 40, 3 |

Thousands of accepted writes in each second, in the same order:

```
10 13 14 16 47 59 77 73 80 70 62 75 79 79 79 75 73 76 66 62 61 60 49 71 59 58 54 69 61 60
60 60 60 60 61 59 60 59 61 60 60 60 60 60 60 59 60 60 61 57 58 53 55 58 49 67 46 29 45 56

43 76 59 58 62 60 60 60 59 60 61 60 60 60 60 59 60 58 60 61 60 46 29 44 42 30 39 40 44 44
76 70 91 77 93 96 80 60 60 60 60 59 60 60 58 61 60 60 60 60 60 61 59 61 59 45 43 58 22 65

48 71 60 60 54 65 61 60 60 61 60 60 60 60 61 60 59 56 38 36 35 13 40 79 79 87 91 84 62 59
61 60 60 60 59 61 60 59 59 61 59 61 59 60 59 56 64 60 60 60 33 20 32 62 47 65 47 68 57 55
```

One group sustains the rate, and catches up at over 90,000/s. The misses come from slowdowns near 20 s and 50 to 55 s, with either name order.
**Their cause was not traced then.** In the second run no log mentioned a stall, a compaction or a snapshot. Compaction of the metadata
or of the blob index, and the disk, are the suspects; a profile of a storage node during one is the next step.

### Splits

Ascending names caused no move, as `MovePlanner` intends: the writes would follow the range. Random names caused two:

| Second | Move | New epoch on the source | On the destination |
|--:|---|--:|--:|
| 4.9 | Group 3 to 1 | 25 ms | 22 ms |
| 29.4 | Group 3 to 2 | 18 ms | 14 ms |

The write p99 was 142 and 169 ms in the two seconds around the first, and 62 ms at the second. **No gain from a split was shown:** the
offered rate is below one group's capacity, all groups share the same three processes and one disk, and the slowdowns continued.
A closed loop with random names was not run.

### Overload

d160b9a, wait 4 s, ascending names, 12 generator threads. A closed loop with 4,096 connections (6 s + 10 s) averaged 76,947 writes/s:
`120 109 111 128 103 59 80 65 9 6`, so it ended in a slowdown, and understates the capacity outside one.
Then three times that rate was offered for 20 s on 16,384 connections, while a second generator ran the main mix at 10,000/s.

| | Result | Goal |
|---|---|---|
| Accepted writes | 58,950/s, 77% of the average above; 2,256,068 503s | 80% |
| Per second, thousands | `13 104 144 117 59 60 52 47 44 55 47 47 51 44 54 30 46 54 52 66` | |
| Other prefixes | Read p99 142 ms, two 503s, no failed request | No 503 |
| Their p99 after the overload | From 176 to 10 ms in the next second | 2 s |
| Largest resident size | Gateway 11.0 to 12.0 GiB, storage 2.8 to 3.6 GiB | Bounded |

One range moved at 15.8 s (epochs of 73 and 21 ms). Storage nodes were marked slow for blob writes five times on this cluster.
The hot prefix's own recovery was not measured here.

### One object, and LIST cost

100,000 reads/s of one key for 15 s (16 threads), overwritten 181 times a second: 99,973/s served, p50 2.7 ms, p99 8.6 ms, 11,952 per CPU-second.

After the first run above, one connection listed 400 pages of 100 keys per case, interleaved, each with a different `start-after` so that
none was cached. The times include a Python client.

| Page | p50 ms | p99 ms |
|---|--:|--:|
| Prefix of 1,000 keys | 0.80 | 3.2 |
| Prefix of 2.8 million names: start | 0.81 | 4.0 |
| Random position | 0.89 | 4.5 |
| End | 0.80 | 3.8 |
| Parent of the small prefix, with a delimiter | 0.65 | 3.8 |
| Parent of the large prefix, with a delimiter | 0.65 | 4.4 |

Five million keys, and pages after a mass deletion, were not measured here.
