# A viral prefix

The goal: 60,000 writes/s into one prefix for 60 s, 99% accepted, while other prefixes keep a read p99 of 20 ms. **Both are missed.**
No run had a checker violation. The machine and the meaning of *wait* are those of [trade-offs.md](trade-offs.md).

## 60,000 writes/s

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
**Their cause is not traced.** In the second run no log mentioned a stall, a compaction or a snapshot. Compaction of the metadata
or of the blob index, and the disk, are the suspects; a profile of a storage node during one is the next step.

## Splits

Ascending names caused no move, as `MovePlanner` intends: the writes would follow the range. Random names caused two:

| Second | Move | New epoch on the source | On the destination |
|--:|---|--:|--:|
| 4.9 | Group 3 to 1 | 25 ms | 22 ms |
| 29.4 | Group 3 to 2 | 18 ms | 14 ms |

The write p99 was 142 and 169 ms in the two seconds around the first, and 62 ms at the second. **No gain from a split was shown:** the
offered rate is below one group's capacity, all groups share the same three processes and one disk, and the slowdowns continued.
A closed loop with random names was not run.

## Overload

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

## One object, and LIST cost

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
