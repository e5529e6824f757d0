# Range moves under a drifting load

**Problem.** On 96 machines the balancer made [330 moves in nine minutes](time-with-slow-machines.md) of a steady load, and a cluster without moves served 15% more.

**Cause.** Each of the 32 generators had its own prefix, so a group served about one generator, and its share followed the speed of that generator's machine. The balancer followed each change after a few reports.
The fleet's logs were not kept, so this rests on a model (`DriftingClients`): with speeds that vary by 35% and a time constant of 45 s, it makes as many moves.

The wider margin of 486add4c had two gaps. A pause of the load made every group idle, so the next 20 s counted as a spreading, whose moves are free. And a new leader of the first group forgot the count.

## Options

| Option | Verdict |
|---|---|
| A margin that grows with the recent moves (486add4c) | Removed. It must stay below 0.5, which drifting loads exceed, and it then also keeps a lasting imbalance. |
| A longer average | Not built. A move discards the samples of two groups, so each doubling of a hot bucket would wait for it. |
| **A move waits until the load beyond the margin, summed over the seconds, reaches a limit** | Chosen. A large imbalance reaches it at once, a lasting one in the end, and a short one never. |

The limit is 2 mean loads times seconds, and grows by 60 for each recent correction per group. A move to an idle group, or from one with 2.5 times the mean, does not wait, nor does any move in the next 30 s.

## In the model

24 groups, moves in nine minutes after the first, for two seeds. In brackets is the busiest leader's load over the mean, averaged over the seconds and seeds.

| Speeds vary by | Load | Before 486add4c | 486add4c | Now |
|--:|---|--:|--:|--:|
| 10% | Continuous | 25; 21 (1.17) | 17; 17 (1.17) | 3; 1 (1.21) |
| 20% | Continuous | 116; 107 (1.19) | 16; 24 (1.30) | 8; 7 (1.37) |
| 35% | Continuous | 223; 211 (1.23) | 29; 31 (1.42) | 15; 13 (1.61) |
| 35% | 27 s of every 40 | 346; 277 (1.27) | 48; 51 (1.45) | 11; 10 (1.59) |
| 35% | A new planner every 2 minutes | 236; 216 (1.23) | 89; 84 (1.33) | 24; 20 (1.55) |

**The price is a busier busiest node while loads drift.** The fleet's storage nodes were 40% idle, and it was fastest without any move. A growth of 120 instead of 60 saved few moves.
The first spreading of a bucket is unchanged, because each of its moves has an idle destination. Six real storage nodes on four starved cores all took writes after 14.3 s, against 17.1 s with c76d4c5b, in one run each.

## Ascending names under overload

With [921 processes](thousand-nodes.md), a prefix with ascending names caused 40 moves in 40 s. Its writes probably arrived seconds out of order, which is longer than a sample, so each part of their window had a stable share.
A source now compares the first third of a prefix's sampled writes with the last. If ten of the later keys exceed all earlier ones, and the median rises too, a move must also pay off with all of those writes at the prefix's end.

In the model, with writes that are up to 3, 6 and 12 s late, the moves of 40 s fell from about 26, 133 and 117 to none, on three seeds.
Six real storage nodes on four starved cores, with 2,048 connections, made 2 moves in 25 s against 5 with c76d4c5b, in one run each. So some remain.

- **Replacing the sampled keys failed.** The writes then looked stable, and ascending reads caused moves.
- **A pause after moves whose load vanishes was not built.** It would also delay a new bucket whose load starts as another's ends.
