# An independent check of the rewritten request path

A model that wrote none of the code read the write fence, the reads without a marker, the shared queues, the call periods and the range export, and recorded histories under faults.
It continues [the earlier rounds](independent-check.md). Everything ran on 4 cores of a machine with a load average of 70 to 95, so times are not measurements.

## Histories

Each run was `run_history.py --move-ranges`, with two additions. 48 clients with SDK headers overwrote three keys and repeated 15% of their successful attempts, and their history was checked for linearizability.
In most runs a flood ran beside it: `bench` with 400 or 500 connections for the batch delay, or 1,500 connections that deleted missing keys in the prefix of a checked key for shedding.

| Run | Commit | Attempts; calls on the three keys | Faults; range moves | Load | Violations |
|---|---|--:|--:|---|---|
| 1 | 9f0cd3a5 | 44,539; 16,084 | 11; 451 | A batch delay in 81 of 148 samples | None |
| 2 | 9f0cd3a5 | 50,398; 13,613 | 8; 414 | 6,694 writes shed, two of them recorded; a batch delay in 27 of 120 samples | One write over 5 s |
| 3 | fbf3ee4a | 59,660; 20,003 | 8; 488 | A batch delay in 104 of 158 samples | None |
| 4 | fbf3ee4a | 47,275; 14,864 | 5; 396 | No flood; the `User-Agent` of the SDK for Rust, and wiped disks | None |
| 5 | 7cc3b2e2 | 33,749; 9,462 | 6; 385 | Both floods: 15,930 writes shed, and a batch delay in 30 of 121 samples | One write over 5 s |
| 6 | d96ae2cd | 25,300; 6,681 | 4; 112 | No flood | None |

In the second run, one PUT to a versioned bucket took 5.5 s with its retries, which misses P4. The groups had new epochs within a second, and other PUTs continued.
Its gateway was flooded, so writes of its key through the other gateway [overtook](write-order.md) two attempts. Each took over 2 s to fail, because an overtaken write is sent five times, although only an unconditional one without versioning can then succeed without an effect.
Failing the others at once, when the leader is certain, would shorten this. It was not built.
The fifth run had the same case with suspended versioning, for 8.1 s. It is KI-91.

## A retry that counted as an overwrite

Reading found one loss, which no history showed: [a retry that changed nothing](write-order.md#acknowledging-an-overtaken-write) let a delayed write succeed without an effect. The simulation's checker had accepted such a retry as an overwrite too.
With that line removed, the mutant `RETRY_IS_NO_OVERWRITE` violates P1.

## How far a delayed write is fenced

A PUT waited for 2 to 3 s in a gateway that was paused, paused repeatedly, or cut off from storage, in the last case also while a storage node was killed. Its connection stayed open, as behind a proxy that hides a disconnect.
A second PUT of its key, through another gateway, was acknowledged meanwhile. Half of the keys had versioning.

| First body | The second PUT began after | Second PUTs undone |
|---|--:|--:|
| 10 B to 3 MiB | 200 or 600 ms | 0 of 72 |
| 10 B or 5 KB | 30 or 70 ms | 50 of 64 |
| 40 MiB, still being sent | 600 ms | 6 of 16 |

So "a delayed write never undoes a later one" holds for a disconnect that the gateway sees. For a hidden one, it holds only beyond the tolerance, and only from the body's last byte, less the gateway's long stalls. The table is of fbf3ee4a, which subtracted only the longest one. On d96ae2cd, the rows were 0 of 76, 47 of 64 and 4 of 16.

## Assumptions

In each row of [the assumptions](../docs/guarantees.md#assumptions), the two histories give a gateway the same bytes. That does not make each harm unavoidable, because a server may refuse a valid write.

| Row | Verdict |
|---|---|
| A request arrives before its client gives up | Unavoidable behind a proxy: every write looks like that. For a direct client it is a choice, because the removed probe told the two apart. |
| A hidden disconnect within 100 ms | A choice. The leader knows that the write is seconds old and that a later one has committed. A smaller tolerance would refuse more concurrent writes. |
| A retry within 35 minutes | Unavoidable with bounded storage. The length is a choice. |
| Forked processes of the SDK for C++; libcurl's repetitions | The requests are equal. Refusing them is safe, and would fail forked jobs without a fault. |
| The marker `null` | The requests are equal. A refusal is safe, and would stop clients that delete what they list. |
| Version 2 overrides | The URLs are equal. Refusing several overrides is safe, and would break boto3's default URLs. |

## A clock that jumps forward

The simulation found a delayed write that undid a later one after a storage node had restarted with a higher monotonic clock. Its checker now counts that as a clock fault, and skips two invariants for the rest of such a run.
But it can happen: a container keeps its address and disk on another machine. A gateway with the old sample then dates its write too early, and the leader refuses only times in the future.
The fix is for each sample and arrival time to name the leader's process, and then to remove that exemption. [Both are done](write-order.md#two-later-changes).
