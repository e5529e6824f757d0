# Closing connections once after a gap

**Problem.** A gateway that returned from a partition closed all client connections about 17 times in 2 s ([scaling.md](scaling.md)). Its polls reach the groups one after another, each group's clock had jumped, and each jump
must be followed by a close before the new time is used.

| Option | Verdict |
|---|---|
| Close once, and accept the other groups' jumps if they are as large as the first | Not built. A second pause with a frozen local clock looks the same. |
| Accept a jump if another group's clock shows no gap since the close | Not built. That group may have had no leader, or its replica may lag. The argument for one group is exact; this one is not. |
| Keep old connections, and give their writes the old clock | Not built. The accept backlog must still be discarded, and each connection needs its own clocks. |
| **Collect the jumps, then close** | Chosen. |

After a gap, the gateway keeps observing but keeps using the old time, until every group's clock has advanced or 2 s have passed. Then it closes, and uses what it had observed before the close. The safety argument is unchanged: no time
from after a gap is used until a close that began after its observation has finished. The wait only chooses when to close.

The cost is that writes to the groups that jumped get a 503 during the wait, as they did during the partition. Reads continue. A group that stays unavailable makes the wait last its full 2 s, and its return causes one more close.

`GroupClocksTest` has 17 groups report 100 ms apart, and sees one close. A real gateway that was paused for 5 s closed once. The simulation passes, and still fails without the rule. The large cluster was not run again, so
it is not known whether this removes the 5.07 s.
