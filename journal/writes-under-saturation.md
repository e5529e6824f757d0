# A key's writes while every round trip is slow

**Problem.** With saturated cores, some writes took 5 to 10 s with their retries in a third of the faults ([runs](pool-and-fence-check.md#histories)). Over half had been [overtaken](write-order.md) again and again, and the others got `UNAVAILABLE` for an unknown reason.

## What a trace showed

`run_history.py --seed 1 --duration 200 --move-ranges --flood 900` on 4 cores reproduced it. A temporary log line listed the status and the time of each attempt. The faults hardly mattered: a write's round trip took 0.3 to 2.4 s without one.

| Finding | Cause |
|---|---|
| Most overtaken writes had first been stale. | A stale write reserved its key with the tolerance of 100 ms. It returned over 500 ms old, had only 10 ms by then, and was overtaken by a write that its own reservation had let pass. So the shorter tolerance had made this worse. |
| Others were overtaken on their way back. | The reservation ended after 500 ms, before they returned. |
| Each failure took 2 to 5 s. | The gateway sent an overtaken write five times, although a versioned or conditional one could gain nothing. |
| `UNAVAILABLE` after 4 to 6 s | The write's deadline, which is 5 s after the group's clock at the last poll. These were the same repetitions, or a group without a majority. |
| Round trips of seconds | The moves changed each group's epoch twice a second. By the code, each change failed the batch that was waiting for the witness, and its gateways had to send it again. |

## Options

`SaturatedWriteTest` has the same effect in virtual time. Clients of two gateways send conditional writes of one key, pause for up to 2 s, and retry after 100 ms. Each message of a write takes from a third of a delay to all of it.
The table has the writes over 5 s in 400 s, and in parentheses the attempts that failed. Each cell is one seed.

| Variant | 150 ms, 16 clients | 500 ms, 4 clients | 500 and 10 ms, 8 clients |
|---|--:|--:|--:|
| Before | 65 (531) | 94 (133) | 70 (343) |
| A: repetitions end after 1 s | 7 (600) | 26 (153) | 90 (693) |
| No repetition at all | 0 (778) | 7 (169) | 101 (902) |
| A, and B: a slow write reserves with 10 ms | 0 (2) | 26 (135) | 95 (662) |
| A, and C: it reserves for up to 1.5 s | 11 (611) | 10 (50) | 64 (394) |
| A, and D: after an overtaken write, the key's writes must be as old as it was | 15 (237) | 19 (101) | 66 (302) |
| A, B and C | 0 (2) | 0 (21) | 39 (229) |
| A to D, with longer reservations | not run | 0 (5) | 2 (52) |

Failing at once only shortens each failure. B removes the cause where the gateways are alike, and only D helps a slow gateway beside a fast one. None changes which write may follow which: they only delay writes that the fence would let pass.

Three things changed before all four were kept:

- D first started at one overtaken write. Four existing tests showed that a lone client then waited for a second after a failover, for a write that it had abandoned. It now takes two.
- A strict order can cost a round trip for each waiting write, which a busy key cannot afford. B and D therefore end above 16 waiting writes.
- A client that had left blocked its key for the longer reservation. Its gateway now releases the key.

The gateway also remembers which buckets have returned a version, and fails their overtaken writes at once if a repetition would be slow. A batch that an epoch change interrupts before its proposal now stays in the leader's queue.

## Result

The same test for 300 s, before and after:

| Delays; clients | Median, s | Slowest 1%, s | Writes over 5 s |
|---|---|---|---|
| 150 ms; 16 | 0.6, 0.9 | 5.7, 1.5 | 46, 0 |
| 300 ms; 8 | 1.0, 1.3 | 7.3, 2.5 | 18, 0 |
| 500 ms; 4 | 1.3, 1.6 | 10.6, 3.6 | 72, 0 |
| 500 and 10 ms; 4 | 0.03, 0.7 | 32.8, 3.7 | 25, 3 |
| 40 ms; 400, for 30 s after a stall of 1 s | 0.25, 0.24 | 2.1, 1.3 | 0, 0 |
| 150 ms; 60, the same | 1.8, 2.5 | 15.0, 11.0 | 85, 81 |
| 100 and 10 ms; 200, the same | 0.5, 1.0 | 9.6, 12.0 | 136, 179 |

The median pays for the tail, most of all for the clients of a fast gateway. The last two rows did not improve, and the last became worse. They are KI-91.

When other changes shifted the random numbers, the third row had a write of 5.8 s. It had been overtaken while it held a reservation: the hedge of its first attempt arrived after that attempt's result, and the leader took the copy's stored result for the end of the write.
The fence now recognizes such a copy. Over six seeds of each of the first four rows, the writes over 5 s fell from 9 to none, and the longest took 4.8 s.

On real processes, one run each of the command above, on a machine that other work kept overloaded. The checker exempts one of the six faults, in which a majority may be down.

| Build | Longest write in each of the other five faults, s | Slowest 1% of the probes' writes, s |
|---|---|--:|
| 1ff1a382 | 4.1, 5.9, 4.4, 5.2, 5.2 | 4.4 |
| A to D | 4.5, 3.7, 5.2, 4.8, 2.8 | 4.8 |
| 24d37d84, with the release, the early failure and the queued batch too | 1.7, 2.2, 3.0, 3.1, 2.7 | 2.9 |
| c8223396, with the fix for hedges | 2.6, 2.2, 2.8, 2.9, 2.1 | 2.7 |

The second and third builds also had [small blobs through the leader](bodies-through-the-leader.md). The third run failed because a *read* took 5.2 s: reads through one gateway were repeated up to eight times while the groups kept changing their epochs.
The other runs had 3.5 to 4.6 s at the same point, and only the last one passed.

A run of c8223396 with `--seed 2 --duration 150 --faults kill,pause,cut --roles storage,storage,witness` failed. In one of its six faults, a write took 5.6 s in a single request, 20 s after a killed node's restart; the other five had at most 3.2 s.
A download of a deleted object also reached its client's timeout of 40 s, without an error in the gateway's log. The write was not traced. The slow requests are KI-92.

## Reads between epoch changes

Each new epoch ends a read's refill, and only a late *validation* caused a hedge. So a read whose refill took about as long as an epoch started again and again. It is now hedged at its second failure; a hedge outlasts epochs.
In `SaturatedReadTest`, a range moves twice a second and each message of a refill takes up to 500 ms. The longest of 300 reads fell from 6.3 to 1.9 s, and those over 5 s from 16 to none. The real processes were not run again.

## A later check

A model that did not write these changes checked two of their results.

**A slow gateway beside a fast one.** `SaturatedWriteTest` limits only the 99th percentile of that case, which leaves seven of about 630 writes unchecked. Over seeds 1 to 9, the longest write took 4.0 to 4.8 s with eight seeds, and 5.04 s with seed 7.
So four clients suffice to miss P4. KI-91 now says so, and an expected failure searches the seeds with the limit on every write.

**The download that timed out** had 21.3 MB. Its client sleeps for 25 s in all, and allows 15 s more. No process was paused in that time, and the client's other calls ended at most 0.7 s apart.
The record has no byte count for it, but the four other downloads with that pace under the flood needed 0.45 to 0.56 s more for each MB. This one needed over 0.70 s.

A second run under the flood timed each `recv`, and took the arrival of its data from `TCP_INFO`:

| Size, MB | Total, s | Sleeping, s | Waiting in `recv`, s | Of that, after the data had arrived, s | Waits | Longest wait, s |
|--:|--:|--:|--:|--:|--:|--:|
| 9.5 | 27.9 | 25.2 | 2.5 | 0.04 | 25 | 0.5 |
| 16.8 | 36.1 | 25.3 | 9.7 | 0.4 | 69 | 1.0 |
| 23.2 | 37.9 | 25.6 | 11.8 | 0.7 | 90 | 0.9 |

The client was not starved, and no download stalled: each waited for its gateway many times. By the code, `Download` reads nothing ahead for a [slow client](slow-clients.md), so every slice adds a round trip to storage, which saturation stretches to 0.1 s or more.
The gateway's side of these waits was not timed. This was KI-105, which [read-ahead for slow clients](slow-clients.md#read-ahead-for-slow-downloads) has fixed.
