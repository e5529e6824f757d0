# The CPU of an idle metadata node

**Problem.** 2.2% of a core per group with 192 gateways, against a goal of 2%, and 1.4% with 12 ([scaling.md](scaling.md)).

**Where it goes.** One node with 6 groups and TLS, two minutes after its start, with 192 polls/s from real `GroupDirectory` instances: 35% of the samples are on the RPC loops, 18% in the JIT compiler, 10% each on the
Raft and metadata loops, and the rest on a dozen JRaft threads and timers with at most 5% each. Without polls the RPC loops use 40% as much. A poll costs over 200 µs, of which building and encoding the
answer is about a third; the rest is the wake-up, TLS and the system calls, all with cold caches. So the number of polls matters more than their size.

| Option | Verdict |
|---|---|
| A smaller answer, with clocks and epoch numbers only | Not built. At most a third of a poll, for a second procedure. |
| Skip a node whose groups were just seen elsewhere | Not built. A lagging replica would count as having been seen, and the gateway would later close its clients' connections for a false gap. |
| Align all gateways' polls, to share wake-ups | Not built. The burst would delay the confirmations that reads wait for. |
| Slower Raft and witness heartbeats | Not built. They set the failover time. |
| **A cycle of 1.5 s instead of 1 s, in zone order** | Chosen. With three zones each group is still seen at least once a second. If only one replica answers, an idle group's clock steps by up to 2 s instead of 1.5 s, against the limit of 3 s. |

Three nodes with 6 groups got the polls that each of 24 nodes gets from 192 gateways: 192/s before and 128/s after. Each pair ran at the same time on a busy machine, for 40 s after 2 minutes, and the newer build
has other changes too. The figures include 0.25 to 0.45 for the compiler.

| Pair | Before, % of a core per group | After | RPC loops before, % per node | After |
|---|--:|--:|--:|--:|
| 1 | 1.92 | 1.67 | 3.9 | 2.4 |
| 2 | 1.77 | 1.60 | 3.9 | 3.1 |
| 3 | 2.02 | 1.77 | 4.3 | 3.1 |

That is 10% to 13% less, which would put the fleet's 2.2% just under 2%. It was not measured there. The same code used 3.7 to 4.0% per group at an earlier time on the same machine, so only the ratio means anything.

**What failed.** Two real clusters of 24 nodes on 14 cores never reached a steady state, and gave no figure.
