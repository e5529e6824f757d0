# The move of a busy range neither finished nor aborted

The copy and its throttle have since been [replaced](range-copy.md).

**Found by** a model that read the code.

**Symptom.** While a range got over 2,048 writes during each round of its copy, it did not move, and its group rejected every other move. On real processes, under 22,000 to 48,000 deletions/s, one move was still running after 2 minutes.

**Cause.** `RangeCopy` repeated its rounds until few keys remained, and nothing slowed the writes down. Its scans had no bound either: they followed keys that were appended to the range.
The scan of calls and versions ended only at an empty page, so one SDK write of an ascending key in each round sufficed.

**Fix.** That scan ends at the first page that is not full. `WriteThrottle` lets the writes make three keys or rows dirty for every four that the copy sends, after a credit of 1,000,000 during the scans and 16,384 afterward.
Without credit, the leader starts no batch. If such a pause lasts 1 s, the move is aborted, or sealed if at most 4,096 keys and rows remain. The copy's work is thus proportional to the size of the range.

| Option | Why not |
|---|---|
| A limit on the rounds or the time | A hot range would never move, and a large one needs many rounds. |
| Pausing only the writes of the range | One request can have keys on both sides, and the queue keeps the order of requests. |

**Tests.** `RangeCopyTest` and `DirectedFaultTest.movesARangeWhoseWritesAreFasterThanItsCopy`. Under the same real load, each of 14 moves ended within 16 s, 10 of them with a handoff, and no acknowledged object was missing.

**Cost.** The throttle slows all writes of the source group, but only while those of the range exceed three quarters of the copy's speed. In that run, the machine was overloaded, 24,000 deletions were in flight, and a move started 1.5 s after each other one.
The write rate fell to 38 to 48% of that without it. With 20 ms added to each fsync, 0.8% of the PUTs got 503, and with 50 ms 16%. Before, none did.
