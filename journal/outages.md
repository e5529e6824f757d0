# Outages on one machine

`chaos` with the main mix on 100,000 objects, open loop, cluster and generator on 26 (series 3: 20) of the 32 vCPUs of a shared virtual machine. Series 1 to 3 had no
violation or failed request. Series 4 has its own set-up, and is the current one. [real-machine-faults.md](real-machine-faults.md) has the runs on separate machines.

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
