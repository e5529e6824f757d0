# The move of a busy range neither finishes nor aborts

**Found by** a model that read the code. This bug is open.

**Symptom.** While a range gets over 2,048 writes during each round of its copy, it does not move, and its group rejects every other move with `cannot move a range`. Requests are still served.

**Cause.** `RangeCopy` repeats its rounds until at most 2,048 keys and rows remain, or 1,024 before `upgrade finalize`. An SDK's write counts twice, for its key and the row of its call.
Nothing slows the writes down, and the rounds have no limit. The copy fails only if the changed keys and rows exceed a million or a sixteenth of the heap, which overwrites of a fixed set of keys need not reach.
`RangeMover` runs one move at a time.

**Fix.** None was attempted. A limit on the rounds would free the group for other moves, but must let a large backlog drain. To move the range, the leader would have to slow down its writes.

**Tests.** `RangeCopyTest.finishesWhileEachRoundHasMoreWritesThanAChunk` and `moveThatCannotFinishDoesNotBlockOtherMoves` are expected failures, with 2,049 keys for 500 rounds. With 1,000 keys, both pass. It was not run on real processes.
