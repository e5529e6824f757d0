# Outages on one machine

`chaos` with the main mix on 100,000 objects, open loop, cluster and generator on 26 (series 3: 20) of the 32 vCPUs of a shared virtual machine. Series 1 to 3 had no
violation or failed request. Series 4 to 6 have their own set-up, and the last is the current one. [real-machine-faults.md](real-machine-faults.md) has the runs on separate machines.

## Series 1 (96e9667): 105,000/s, 70% of a peak of 150,000

| Fault | Outage of each injection, ms | Of which before the killed node returned |
|---|---|---|
| One witness killed | 268, 384, 531, 104, 417 | 80, 384, 349, 104, 297 |
| All witnesses killed | 780, 349, 408, 541, 359 | 371, 349, 354, 314, 319 |
| A leader killed | 515, 812, 799, 784, 546 | the same |
| All coordinators killed | 103, 352, 98, 95, 96 | 99, 352, 98, 95, 96 |
| None | 1,762 | |

The 1.8 s without a fault came early, while the generator's heap was growing; I did not prove that cause. Not every killed node served the busy group.

The logs showed where a witness failover spends its time. The epoch opened in 25 to 55 ms, but in up to 280 ms on a just-started witness, and replaying 2.5 to 3.7 million hashes took 650 to 810 ms.
Hashes were variable-length integers, decoded byte by byte in a cold JVM, and a new table was 8,192 page faults. Fixed-width hashes and a pre-touched heap cut the replay of 4 million
to 290 to 550 ms. That is still longer than the hold of 150 ms.

## Series 2 (after that change): the same rate, and P4 failed

| Fault | Outage of each injection, ms |
|---|---|
| One witness killed | 3,555, 1,109, **6,935**, 2,401, 291, 140, 333, 161, 367, 247 |
| All witnesses killed | 1,254, 637, 521, 320, 2,673 |
| A leader killed | 2,498, 665, 903, 870, 2,844 |
| All coordinators killed | 517, 386, 257, 263, 645 |

The cluster served only 78,000 to 119,000/s during the warm-up, before any fault, and was 7 s behind. The 6,935 ms built up over the minute after a failover that had itself cost 435 ms. So the
offered rate was at or above capacity for much of the run, and the figures are an open loop's backlog. I believe that the host was the cause and not the change, because the same
processes kept up for two minutes in the middle, and because of the next run. It is not proved, and the series was not repeated.

## Ten minutes at peak

Closed loop, 2,048 connections, 20 vCPUs, beside a test run on the other 12: 63 million requests, no election, no epoch change, no two-copy write, and a longest request of 437 ms.
With nothing changed, the minutes averaged 74, 81, 68, 89, 97, 103, 115, 121, 170 and 136 thousand requests/s. Each node ended with 5.8 GB of segments for 2.1 GB of live blobs.

## Series 3: pauses of 30 s at 74,000/s, abandoned

That was 70% of the ten-minute mean. The host then took 22% of the CPU time, capacity fell to about 55,000/s, and the backlog grew to 186 s. I stopped it after six pauses; it gives no outage figure. The first
paused witness cost about 1.0 s. Through nine minutes of overload, every epoch change followed an injected fault or its recovery.

**Lesson.** On a machine whose speed varies by a factor of two, "70% of peak" needs the peak measured between the faults, not before the run.

## The backlog again, with the host measured

A local run with standby tables at 80,000/s fell to 42,000/s four seconds after a witness kill that had cost 189 ms, and was 30 s behind two minutes later. Then, with the backlog at its largest, it rose to
138,000/s by itself. The host took 1,303 CPU-seconds in those 200 s, against 69 in the run before, which kept up through ten faults. Every epoch change had an injected cause. So this backlog did not sustain
itself. `chaos` now prints the stolen cores for each fault. For series 2 they were not recorded, so its cause stays unproved. The search did find a real collapse elsewhere: [overload-collapse.md](overload-collapse.md).

## Series 4 (1833320, [standby tables](standby-witness.md)): 162,912/s, 70% of a peak of 232,731

A machine of 32 vCPUs that ran nothing else; 500,000 objects. The peak is one run of 45 s; a run of 10 s before it, the first on the fresh machine, gave 189,420. Stolen cores are in parentheses where they exceed 0.2.

| Run | Fault | Held | Outage of each injection, ms |
|---|---|--:|---|
| A | One witness killed | 3 s | 160, 179, **274** (0.4), 122, 94 |
| A | All witnesses killed | 3 s | 118 (0.7), **1,369** (5.8), **1,480** (4.3), 440, 144 |
| A | One witness cut off | 3 s | **1,111**, **1,007**, 662 (0.5), 824, 659 |
| A | All coordinators killed | 3 s | 124, 265, 629, 859, 118 |
| A | None | | 85, 96 |
| B | The leader's disk slow | 5 s | 713, 500, 509, 491, 506 |
| B | The leader cut off | 5 s | 848, 1,021, 887, 783, 781 |
| B | The leader killed | 5 s | 765, 1,553, 793, 846, 828 |
| B | A follower's disk slow | 5 s | 497, 517 |
| C | One witness paused | 30 s | 630, 602, 616, 604, 605 |
| C | The leader paused | 30 s | 941, 725, 877, 948, 758 |

122 million requests, none failed and no attempt retried. Every backlog drained, at 200,000 to 240,000/s once the host allowed it. The misses were not rerun.

- **1,369 and 1,480** are one backlog. It began three seconds after a failover of about 130 ms, when the witnesses restarted: throughput fell to 117,000/s, and the host was taking 4 to 6 cores. I cannot say whether the restart had a part in that.
- **1,111** is a second stall of about 500 ms just after the witness was reconnected, on top of the first one's backlog, which also ran into the next injection (1,007). My guess is that the shard moved back while the
  gateways' connections to that witness were still in TCP's retransmission backoff. I did not verify or fix it. Leaving a witness unused for a few seconds after it answers again would test the guess.
- **274** is unexplained. So are the two stalls of 629 and 859 ms while coordinators were down or returning; no request waits for a coordinator. A [later search](reconnection-storms.md#stalls-while-coordinators-are-down) removed a load on the witness, but did not reproduce them.
- The slow disk is simulated: only fsync is slow, while reads and buffered writes are not. The 1,964 ms of a throttled disk on separate machines was not reproduced or traced.

**Runs A and B failed P1 and P2,** with 631,614 and 609,644 violations, and C passed. My summary had printed only the totals, so I feared lost data and spent three more runs on it, whose outages I did not extract. Two passed. In the third,
all 639,354 final GETs were right, and the final recursive LIST ended after 42 pages, so every later key counted as omitted. The generator's parser dropped a body that arrived whole after its head (006a4f5, fixed with a
unit test in e8ab41d). A and B fit that, but their details were lost and the series was not repeated with the fix. That detour took the time for the ten minutes at peak, and for a closed-loop series.

## Long runs after these changes

- **Saturation (e8ab41d).** The 30-minute run of [docs/performance.md](../docs/performance.md) had a backlog from its third to its fifteenth minute. No epoch opened after the first ones.
- **`chaos --duration 30m --seed 7 --move-ranges --rate 3000` (e8ab41d, 8 cores).** 92 faults, 3,921 moves, 5.4 million requests, none failed; P1 to P5 passed. Worst outages in ms: witness killed 189, paused 730;
  all witnesses 779; leader killed 1,344, paused 1,393; wiped disk 2,229; old disk 1,660; paused gateway 3,404, of which 3,000 are the client's timeout; everything killed 29,032.
- **Power loss with the bulk blob index (e8ab41d).** A whole cluster on one machine lost power just after 10 s of writes at 4,200 requests/s. An unsynced file was gone afterwards, and all 26,070 keys
  read and listed correctly. No checked write was in flight at the cut.

## Series 5 (e89aa4c): 163,000/s, to see when the stalls come

The same set-up as series 4, with the parser fixed. P1 to P5 passed over 39 million requests. I printed each second of each injection, and the epoch changes.

| Fault, held for 3 s | Outage of each injection, ms |
|---|---|
| None | 904 (6.4), 780 (5.4) |
| One witness killed | **767** (4.4), 161 (2.1), **807** (1.6), **418** (0.8), 108, 121, **660** (0.4), **793** (0.5) |
| One witness cut off | 680, 604, 601, 630, 676, 599 |
| All witnesses killed | 107, 231, 192, 121, 106, 171 |
| All coordinators killed | **1,051** (0.4), 406, 95, 252, 251, 277 |

Every new epoch was open 50 to 190 ms after a kill. Most of the large figures came 5 to 10 s later, so they are not the failover: [disk-stalls.md](disk-stalls.md).

## Series 6: 170,831/s, 70% of a peak of 244,045, and P4 failed

The peak is the median of 174,845, 244,045 and 245,577; ebc92fc alternated with it, at 215,169, 246,409 and 214,495. All memory was touched first. Faults were held for 5 s, and pauses for 30 s.

| Run | Fault | Outage of each injection, ms | Of which before the nodes returned |
|---|---|---|---|
| A1 (5e1e592) | None | 675, 1,096 | |
| | One witness killed | 225, 110, **5,855**, **3,253**, **850** | 140, 110, 80, 960, 86 |
| | All witnesses killed | **3,553**, 171, **3,047**, 282, 918 | 1,088, 171, 644, 282, 257 |
| | One witness cut off | **1,165**, 599, **6,601**, 599, 606 | 677, 599, 2,547, 599, 606 |
| | All coordinators killed | 641, 87, 175, 245, 68 | |
| A2 | The leader's disk slow | 879, **1,119**, 655, 611, 493 | |
| | The leader cut off | 785, 1,329, 911, 725, 971 | |
| | The leader killed | 775, 1,003, 814, 833, 1,163 | |
| | A follower's disk slow | 956, 513, 504, 600, 720 | |
| A3 | One witness paused | 639, 598, 609, 638, 814 | |
| | The leader paused | 860, 823, 736, 795, 864 | |
| B (b85fa82) | None | 194, 224 | |
| | One witness killed | **273**, 245, 246, **282**, **452** | 273, 243, 246, 238, 452 |
| | All witnesses killed | 260, 191, 311, 360, 330 | 187, 159, 240, 130, 167 |
| | One witness cut off | 655, 810, 652, 591, 699 | the same |
| | All coordinators killed | 132, 135, 252, 218, 169 | |

200 million requests; none failed, and P1, P2, P3 and P5 passed in every run.

**A1 failed P4.** The 5,855 ms began 8 s after a failover of 80 ms: throughput sank from 171,000 to 8,000/s over six seconds, and then returned at once. The 6,601 ms are two such periods, the first while the witness was still cut off
and its successor had been serving for 3 s. The host took no CPU time. No epoch change lacked an injected cause, but those that fell into such a period took 100 to 430 ms instead of 10, so commits were slow.
Two explanations fit, and they do not exclude each other:

- The virtual disk stalled, as it [does for shorter times](disk-stalls.md). The same run lost 1,096 ms before its first fault. I had not recorded the disk's counters.
- That build [starved reads](overload-collapse.md#reads-that-starved-behind-slow-commits) once commits took over 300 ms. The independent check found this while the series ran, and it is fixed in eaeff79.

To separate them, I repeated A1 with the fix and with the disk's counters. The first attempt met a host that withheld 9 cores on average, reached my time limit of 15 minutes, and printed nothing. The second is run B, on the development machine,
which lost about one core during the witness kills. It had no such period, so it neither confirms nor excludes either explanation. Its 282 and 452 ms coincided with the disk writing 570 to 650 MB/s and reading 420 to 470, against means of 420 and 260: blob compaction, I think.

## Long runs at b85fa82

- **Ten minutes at peak.** Closed loop, 4,096 connections: 134 million requests and no violation, at 196,000 to 240,000/s by the minute, and 12,748 per server CPU-second. The longest request took 1,254 ms. No log shows an election,
  an epoch change or a transfer from a slow disk. Gateways avoided a storage node as slow 15 times; I did not count the writes that got two copies.
- **`chaos-isolated --duration 15m --seed 7 --move-ranges --rate 3000`,** on 8 cores beside the test suite. 64 faults, 2,214 moves, 2.7 million requests, none failed; P1 to P5 passed. Worst outages in ms: witness killed 606,
  cut off 699, paused 597; all witnesses killed 615, paused 1,654; leader 825; coordinators killed 1,099; wiped disk 1,627; old disk 1,093; all gateways killed 11,553; everything killed 18,268.
- **The viral prefix,** after the changes to admission: 60,000 writes/s for 20 s, alternated with ebc92fc. Accepted: 99.89%, 100% and 100%, against 99.93%, 100% and 100%. Other prefixes' read p99: 32, 7.7 and 12.4 ms, against 86, 11.5 and 6.5.

## Series 7 (98d5bde): 189,294/s, 70% of a peak of 270,421

The first series after [the two changes to blob segments](disk-stalls.md#the-stalls-of-6-s). The peak is the median of 273,622, 245,303 and 270,421; 37ba9cf alternated with it, at 258,312, 270,350 and 271,138, so the peak did not change.
`chaos` now times its own fsyncs, which are in parentheses where they exceeded 40 ms. The host took no CPU time during the faults.

| Fault | Outage of each injection, ms |
|---|---|
| None | 73, 62 |
| One witness killed | 159, 99, 101, 114, 120 |
| All witnesses killed | 161 (86), 132, 119, 101, 118 |
| One witness cut off | 615, 601, 598, 598, 590 |
| One witness paused | 681, 605, 598, 600, 613 |
| All coordinators killed | 100, 85, 128, 101, 83 |
| The leader killed | 696, 708, 800, 1,561 (59), 837 (43) |
| The leader cut off | 780, 782, 750, 741, 797 |
| The leader paused | 770, 866, 862, 787, 805 |
| The leader's disk slow | 577, 502, 514, 520, 495 |
| A follower's disk slow | 528, 513 (42), 538, 517, 497 |

162 million requests, none failed or retried, and no promise failed. This host was also quieter than that of series 6, so the series alone does not show what the changes gained; the injected latency does.

**Ten minutes at peak** followed on the same machine: 171.7 million requests at 278,000 to 297,000/s by the minute, and 14,325 per server CPU-second. The longest took 153 ms. There was no election, epoch change, slow node or write with two copies.

**Two trials on the development machine,** at 165,000/s, with file reuse but still with commits in pieces:

| Fault | Outage of each injection, ms |
|---|---|
| One witness killed | 155, 131, 98, 127, 192 |
| The leader's fsync takes 450 ms; a follower's | 589, 568, 504, 510, 528; 521, 507, 512 |
| The leader killed | 874, 692 |
| The leader limited by a cgroup to 20 reads and 20 writes a second | 619, **2,176**, **1,018**, 512, 505, 494 |
| A follower limited likewise | 501, 502, 517, 535 |

The two misses were 509 and 784 ms until the limit ended. Their maxima came seconds later, in the slow period of the shared disk that exposed the commits in pieces. That trial was not repeated.

**`chaos-isolated --duration 30m --seed 7 --move-ranges --rate 6000`** (470a8d4), on 12 cores that builds and another cluster used at times. 131 faults, 4,818 moves, 10.9 million requests, none failed; P1 to P5 passed. Worst outages in ms: witness killed 160,
cut off 622, paused 888; all witnesses killed 957, paused 1,007; leader killed 996, cut off 1,432, paused 817; slow disk 706; coordinators 421; old disk 844; wiped disk 2,705, at about the time of those builds; one gateway killed 1,938, paused 3,474, of which
3,000 are the client's timeout; all gateways killed 12,684; everything killed 17,915.

## Series 8 (9c40c1d): 176,776/s, 70% of a peak of 252,537

Series 7 again on another machine, because one pass on a quiet host says little. The peak is the median of 229,922, 252,537 and 259,101. This disk was less even: eight of the 50 injections met an fsync of over 40 ms, against four.

| Fault | Outage of each injection, ms |
|---|---|
| None | 83, 46 |
| One witness killed | 130, 92, 101, 104, 140 |
| All witnesses killed | 98, 99, 348 (103), 87, 81 |
| One witness cut off | 620 (63), 601, 603, 604 (93), 910 |
| One witness paused | 676, 611, 621 (47), 583 (79), 613 |
| All coordinators killed | 89, 79, 307 (59), 100, 78 |
| The leader killed | 761, 767 (45), 866, 809, 839 |
| The leader cut off | 951, 1,223, 736, 780, 811 (73) |
| The leader paused | 766, 753, 795, 747, 795 |
| The leader's disk slow | 658, 507, 496, 518, 493 |
| A follower's disk slow | 514, 506, 496, 520, 502 |

152 million requests, none failed or retried, and no promise failed. Every target was met in both series. The 348 and 307 ms show that a slow period of the disk during a witness kill would still miss its 250 ms.
