# Read latency during range moves

## Problem
A move sealed its source and then its destination, for 15 to 124 ms each. Reads of the other ranges fell back to ReadIndex after two failed validations.
Those of the moved range waited for two commits of the destination, a poll and a retry tick. The goal: read p99 within twice its usual value.

## Options

| Option | Result |
|---|---|
| Hedge at the first failed validation, and follow the range to its destination, which holds the read until the adoption | Kept (`596c610e`). |
| The destination seals while the source commits the handoff | Kept, in the same commit. The range has no owner for one commit instead of two. |
| Confirm a sealed epoch until its fence, and fence only after the tail is copied | Kept (`eefa215a`). Caches stay in use for all but the last commit. Writes pause for one more round trip. |
| No fence if the witness stays, because its grant ends the old epoch | Not built. No read would leave the cache, but a witness could validate an epoch after the next one has opened, which P5 forbids. |
| Ranges that change within an epoch | Not built. Routes, confirmations and write stamps all assume one record per epoch. It is the next design to try. |

## Method
The default cluster ran on 14 cores of a shared machine, with three fsynced copies on one disk. It served the main mix on 20,000 objects at 6,000 requests/s in an open loop.
After 18 s with seven moves, three seconds without a move alternated five times with three seconds of one move each. A move took an eighth of the keys.
Latencies are from `--history`, so they exclude waits in the generator. The builds alternated. The new one also has an hour of unrelated commits.

## Results

| Milliseconds, three runs each | Before | After |
|---|---|---|
| Read p99 of the seconds without a move | 11.0, 6.0, 9.4 | 8.9, 6.5, 13.1 |
| Read p99 of the seconds with one | 22.4, 11.7, 13.5 | 14.8, 11.9, 16.6 |
| Their ratio | **2.04**, 1.95, 1.44 | 1.66, 1.83, 1.27 |
| Read p99 of 250 ms just before a move; median of 15 moves | 6.4, 3.2, 6.3 | 4.5, 5.0, 5.6 |
| The same from the start of a move, for the moved range | 54, 33, 36 | 23, 20, 27 |
| The same for the other ranges | 25, 12, 14 | 18, 12, 16 |
| Write p99 of the seconds with a move | 50, 32, 47 | 35, 36, 48 |

No run had a violation. **The goal holds for whole seconds, and not for the 250 ms around a move,** in which the p99 of all reads is 2.9 to 4.0 times the usual one.
Only the moved range's gain exceeds the noise.

**I expected the other ranges to gain too.** Their slow reads now start about 10 ms before the source's epoch opens, and continue for 30 ms after it.
Candidates are rarely run code in JVMs under a minute old, refills of the moved range, the destination's new row cache and the 10 ms retry tick. They were not separated.

**The gain of each option alone is unknown.** In one run each at 12,000 requests/s, the moved range's figure was 37 ms before, 28 with the first option and 31 with the first two.
Other work on the machine raised the p99 without moves to between 21 and 36 ms in those runs.
