# Spreading one bucket

## Problem
A bucket started in one group and split only at 50,000 writes/s or 1 GiB. Reads did not count, and a range without sampled writes was merged back after a minute.
With 12 storage nodes, 3 did the metadata work. The goal: within 60 s, no node or witness above 1.25 times the mean, and then no more moves.

## Decisions

| Question | Chosen | Alternatives |
|---|---|---|
| Who plans | The leader of the first group, with one call per storage node and second | Each leader for itself, as before: 48 times the calls, and sources compete for a destination. The coordinator has the reports already, but moves would stop with it. Neither was built. |
| Keys of cache hits | 1 in 13 reads, attached to the next refill or audit, so no message is added | The audits alone are at most 20 a second per event loop, for all groups. Refills alone miss the hot keys. The witness has only hashes. |
| Objective | The sum of the squared loads of leaders and witnesses. Each move lowers it, so moves end. | One figure per group cannot balance both roles if reads and writes go to different prefixes. |
| A node's load | The reads and 10 times the writes of the groups that it leads. The factor is an estimate. | **Counting 6 for each write on a follower failed:** during a bulk load, one of 12 nodes kept leading 1.55 times the mean. Refills are not counted, because a move raises them. |
| Merges | Only empty ranges, or beyond 16 ranges in a group | Merging idle ranges undoes the spread every night. Never merging makes DeleteBucket visit every range that the bucket ever had. |
| Gateway entries of a moved range | One refill each | Keeping them needs a second validation at the source's witness, which costs a message as a refill does. Not built. |
| Row cache on storage | Ends when a range or a bucket fence arrives | It ended at every imported chunk and at the handoff. The gain was not measured. |
| Cells | Derived from the current replica sets, so the planner keeps no state | |
| Volumes on a cell | 3 of 12, and later at most a tenth of a node's | **3 of every 12 failed** the test with 1,000 nodes: under 90% of a node's repairs could start at once, because a cell's volumes share two sources. |

## Measurements
One machine with 32 cores, of which a run could use 16. Other work kept its load average between 55 and 200, so only ratios mean something. Objects have
100 bytes and three replicas, on tmpfs. Each line is one run; figures are the busiest process over the mean, in 5 s windows. No completed run had a checker violation.

| Storage nodes, witnesses | Load | Balanced after | Leaders' reads | Witnesses | Moves |
|---|---|---|---|---|---|
| 9, 3 | Bulk load, then 12,000/s, 97% reads | 10 s of reads | 1.08 to 1.25 | 1.02 to 1.11 | 20 |
| The same, grown to 12, 4 | The same | Last move within 45 s of the new nodes' start | 1.09 to 1.16 | 1.04 to 1.06 | 25, then none for 70 s |
| 12, 4 | 15,000 GETs/s shift from three prefixes to one | 15 s | 1.03 to 1.18 | 1.02 to 1.06 | 14, then none for 45 s |
| 48, 16, scaled, without the noise margin | Bulk load, then 5,000/s, 97% reads | Witnesses: 20 s after the first write | 1.09 to 1.18 | 1.05 to 1.20 | 244, about one a second without end |
| The same with it | Only about 1,500/s were served, below the minimum load | Not balanced | 2.1 to 3.1, any failovers included | 1.13 to 1.59 | 64, then none for 50 s |

The machine served only about 7,000 requests/s with 48 storage nodes, at which the load is meant to stay in a third of the groups. The *scaled* runs therefore divided the
minimum load and the sampling interval by 13. Two more attempts with 48 nodes were starved into continuous elections.

**The leaders' figures leave out failovers.** In each of the balanced runs the starved machine caused some, and a node then led two groups, at twice the mean,
until the leadership returned, [then](#returning-the-leadership) 60 s later. The planner follows the placement, so it moved nothing for that.

**Noise caused endless moves.** A group's rate in the scaled runs varied by an estimated 15% from second to second, and each needless move kept the narrow margin in force.
The margin is now at least five standard errors of the measured noise. In the planner's model with that noise, the moves of a steady minute fell from 71 to 1,
and the busiest node rose from 1.05 to 1.12.

**These runs did not show read latency to stay within twice its usual value** ([later work](move-latency.md)). Each move sealed both groups, for 15 to 124 ms on this machine.
After the shift, the p99 of single seconds was 16 to 142 ms during the moves and 8 to 94 ms after them, apart from the generator's first two seconds. The hit rate fell from 94% to 87% and was back after 15 s.

### Three storage nodes
Three default clusters ran at the same time on the same cores, each offered 12,000 requests/s of the main mix on 10,000 objects for 40 s. Server CPU per request, in µs:

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before (6124455) | 254 | 233 | 176 |
| With sampling and the planner, one active group (3bdf774) | 255 | 235 | 177 |
| The same, spread over all three groups | 368 | 338 | 220 |

Only in run 3 did all three sustain the rate. Spreading lowered the busiest storage node from 1.27 to 1.02 times the mean CPU there, by raising all three above it. A cluster of one cell
therefore splits only near a group's capacity. Larger clusters pay that price for even leaders; `--groups 1` avoids it. It should shrink as batches grow, which was not measured.

## Spreading in seconds
The runs above had a light load. Under a heavy one, [the copy](range-copy.md) did not finish, and each doubling also waited for three reports. The goal: all leaders take writes within 15 s.

| Change | Gain by itself |
|---|---|
| The end of a move starts the next round, with loads that are predicted from the source's sample | It saves the three reports of each doubling. Not timed alone. |
| An idle group gets a whole multiple of the mean | Not measured alone |
| While a group above 1.6 times the mean is moving, lesser imbalances take no idle group | In the model with 24 groups, the first spread fell from 25 to 27 moves to 23, the minimum, and the busiest node after it from about 1.6 to between 1.1 and 1.2. |
| A sample halves its rate when it fills within 2 s, and survives a handoff | A group that jumps to 30,000 writes/s would have sampled only the last 0.1 s. |
| The noise of an idle group counts as small | On 4 starved cores, the last two groups had waited 21 s for a range. |
| Reports count by their weight, and one report needs 3.2 times the mean | On the fleet, the first second of each load phase had started about ten moves, because ten idle reports counted as ten samples. In the model, clients that start a second apart now cause none. |
| Load above 1.2 weighs more | With one hot key, the busiest witness fell from between 1.25 and 1.27 to between 1.21 and 1.23, on 8 seeds of the model. |

`bin/measure-spreading` with 12 storage nodes on one otherwise idle machine with 32 cores: 4,096 connections send SDK PUTs of 100 bytes to new prefixes, with three fsynced copies, on cold JVMs.
The builds alternated, and the new one also has other changes of the request path. Times are in seconds, from polls every 1.1 s. A node takes part once it leads a quarter of the mean.

| Build | Half of the nodes | 90% | All | Busiest below 1.5 | Moves in 25 s |
|---|---|---|---|---|---|
| 0.2.0, three runs | Never | Never | Never | Never | 0, 0, 0 |
| 970e6ac7 | 5.6, 6.8, 6.7 | 7.9, 7.9, 9.1 | 9.0, 9.0, 9.1 | 9.0, 9.0, 13.4 | 13, 11, 18 |

On 96 machines with 24 storage nodes (31335ab7, one run), 32 generators each loaded their own prefix. By the logs, half of the groups had a range after about 9 s, 90% after 12 s, and all after 13 s, against 297, 318 and 341 s before.
**Moves then continued for minutes,** over 200 in all. The generators ran at different speeds and ended at different times, each phase of the run had another skew, and moves to briefly suspected nodes failed. The last two rows of the first table and the retries of chunks came later.

Other layouts on the machine with 32 cores, at 9f0cd3a5, one run each:

| Layout | Half | 90% | All | Moves |
|---|--:|--:|--:|--:|
| New prefixes, as above | 5.7 | 9.1 | 9.1 | 13 in 20 s |
| Prefixes that fill one after another, on 512 connections | 4.4 | 5.5 | 5.5 | 18 in 20 s |
| Random names in one prefix, 2 KiB each | 8.7 | 11.1 | **18.8** | 15 in 20 s |
| New prefixes beside 800,000 objects, which 8 groups held at the start | | 8.1 | 10.3 | 10 under the load |
| The main mix on 800,000 objects, which 6 groups held at the start | | 9.8 | 12.0 | 12 under the load |
| Ascending names | Never | Never | Never | **23 in 12 s** |

With random names, one node stayed below a quarter of the mean until its load had been measured. I did not trace why the predictions were wrong.

**Ascending names caused needless moves,** which the model had not shown. Under overload, late requests give a range behind the newest name a few percent of each period, so its move seemed worthwhile.
A range's share must now be similar in all three periods. Both it and the rest must also have a fifth of the share that crosses any one position during the sample.
With a fifth of the requests late, the model's moves in 30 s fell from 3, 30 and 37 to none, for three delays. The first rule alone left 0, 9 and 28. This fix has not run on real processes at that size. With 6 storage nodes and 2,048 connections on 4 starved cores, where a request took about as long as a sample, 4 small ranges still moved in 25 s.

### Splitting in advance
`tessera bucket split` requests ordinary moves. The balancer would merge their empty ranges within a minute, so each of their groups stores a time until which it keeps them.
A flag in the bucket's settings would have moved with the ranges, but never expired, and each split bucket would have added ranges to every group for good.

## Returning the leadership
A fixed 60 s as leader limited the handovers to a flapping node, but left one node at twice the mean for the whole time that the goal allows.

| Option | Result |
|---|---|
| Plan by the current leaders | Not built. Every failover would move ranges twice. |
| A shorter fixed time | Not built. A flapping node would cause an outage each time, and a node would lead as soon as it returns from a longer failure. |
| 10 s from the end of the suspicion, doubled up to 40 s if the replica takes over again within 2 minutes | Chosen. |

With 12 storage nodes and 6,000 requests/s, a leader was paused for 1.5 s, twice, 24 s apart. The busiest node led 1.9 to 2.0 times the mean.
The leadership returned 11 and 21 s after the failovers, and the busiest node was then at 1.14 to 1.23, without a move. That was one run.
While a node stays down, another still leads twice the mean, until the coordinator changes the placement.

## One hot key
`bench --scenario shared-key` gives all generators one key. A single writer would need synchronized clocks for the other generators' checks, so each writes, and checks only the order of its own requests.

The [measured run](../docs/scaling.md#spreading-one-bucket) needed no change in the servers: an event loop already sends one query for all reads of a key in a batch, and one request for a small blob.
The key's leader counts 2.4 times the mean reads, but the gateways' caches serve them. Its witness must validate 20% of all reads, which would be 3.2 times the mean of 16 witnesses; that size was not run.
Storage CPU was at 1.2 to 1.4 times the mean, except for two windows at 2.0 and 2.4, in which the busiest node stayed at 1.2 to 1.3 cores while the mean fell. I suspect JIT compilation, and did not trace it.

**An earlier run failed.** It offered 9,000 requests/s on up to 12,288 connections to cold JVMs, and one generator had 6,036 failed requests in the first 20 s, probably at the gateways' connection limit.
Its three writers offered 30 overwrites/s each on one connection, and achieved 21, 20 and 7. The leader's write count suggests repeated attempts, as the [stamp check](late-writes.md) causes on a contended key.
The highest rate of concurrent overwrites of one key, and the cause of that unfairness, were not measured. Neither run had a violation.

## Round trips of a cached read
The kernel had no netem, so a TUN device in a network namespace delayed every TCP packet of the default cluster and its client. `bench` read five cached objects of 4 KiB, for 4 s per row.

| Load | Measured round trip, ms | GET p50, ms |
|---|---|---|
| One connection | 0.2, 4.5, 10.7, 20.6 | 1.0, 10.9, 23.6, 44.0 |
| 200 reads/s | 4.6, 10.7 | 10.3, 22.8 |
| 3,000 reads/s | 4.8 | 26.2 |

The slope of the first row is 2.1 round trips. **The last row has 5.5,** where I expected 3. A gateway with over 1,000 reads/s leaves the confirmation to the witness, and a read also waits
for the validation and the confirmation round that are in flight. Queueing in the Python forwarder may have added to it.
