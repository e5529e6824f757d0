# Outages on one machine

`chaos` with the main mix on 100,000 objects, open loop, cluster and generator on 26 (series 3: 20) of the 32 vCPUs of a shared virtual machine. No series had a
violation or a failed request. [real-machine-faults.md](real-machine-faults.md) has the runs on separate machines.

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
