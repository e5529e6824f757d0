# `group restart` erased newer objects after a move from before `upgrade finalize`

Left open by [the fix of range claims](restart-range-claims.md), whose sequence numbers need wire version 3.

## How it showed

A range moved from group 1 to group 2 while a replica of group 1 was down, and both groups then lost two disks. Without sequences, the lower group ID kept the range, and group 2 cleared its newer rows.

## Fix

The rule: a survivor gives up a range only to a claim that is provably later. Otherwise both groups wait, and erase nothing. Records that every release writes give these proofs:

| Evidence | Why it orders the claims |
|---|---|
| One group has seen a move of the other whose number, a log index, is beyond the other's surviving log | Its state arose after the other's last entry. That holds for an aborted move too. |
| One group has ended the import of a move that the other is still copying | The same. |
| A group has never seen an import | It has owned the range from the start. |
| An intact group is still importing a handoff | No later owner exists yet. |

The end of the surviving log is the first index with a term above the restart's `lastTerm`, because the log grows during a restart. Compaction can only raise that index, which loses evidence but proves nothing false.
A group that has restarted before gives no evidence: it has repeated its move numbers.

A node of f76dcc0 would still prefer the lower ID, so the command refuses to restart several groups while one runs. A new procedure carries the evidence to upgraded nodes before `upgrade finalize`.

| Rejected | Why |
|---|---|
| Wait for `upgrade finalize` | It adds no sequence to earlier moves. |
| The minimum upload generation, which an adoption raises | An earlier restart of a group in between lowers it. |
| The time of the survivor's last append | A lagging replica receives old entries late. |

## Claims that nothing orders

If the range passed through a third group, or the earlier owner has restarted before, no record may order the claims. Those groups stayed sealed, and no command chose between them.

Another run of `group restart` now names the range, and offers two plan IDs, one for each group as its keeper. The confirmed one adds the range to the other group's `GroupRestart.yieldedRanges`, which the audit log records.

- The command names both groups' restarts, so the coordinator rejects the opposite choice afterwards.
- A yielded range applies only to claims without a sequence, so it cannot affect a later adoption.
- A decision from before a choice can still commit. In a random history, the keeper had decided to drop the range, by evidence that ended with a third group's restart, and the range was erased on both sides.
  So each restarting group commits the number of choices in its map (`AcknowledgeChoices`) before it decides, which puts every earlier `Open` behind it. No group decides until all of them report that number.
- A group gives a yielded range up only to a remaining claim with fewer yields. If the keeper has dropped it, the yielding group keeps it; if two of those remain, the operator chooses again.
- A leader also decides again if a choice arrives before it has proposed its `Open`. That alone left the race open while the choice travelled to the leader.
- The new component needs wire version 3, so `upgrade finalize` no longer counts nodes that a restart has declared lost.

| Rejected | Why |
|---|---|
| Choose by group ID once the operator accepts | It is wrong half of the time, although the nodes' logs name the last owner. |
| Let the yielding group wait until the keeper has the range | Opposite choices for two ranges of the same groups would wait for each other. |

## Tests

`RestartHistoryTest` runs 3,000 random histories without sequences. With two groups, every restart finishes with the latest owner. With four, some wait and none erases the latest owner; the old rule fails at the fourth seed. With an operator's choices, all finish, and pending decisions survive each choice; without the acknowledgements and the count of yields, seed 1811 leaves a range without its one owner.
`RestartRangesTest` has the single cases, `VoterResetTest` the index, `RestartPlanTest` the refusal and the choices, `DecommissionTest` two opposite choices, and `WireVersionCommandsTest` the lost node. The simulation does not restart groups.
The former expected failure `keepsARangeThatItHasAdoptedBeforeWireVersion3` has the same assertion, but the other group now reports the end of its surviving log. With its former input, which lacks that, the restart waits.

## Cost

`GroupRestart.yieldedRanges`, `AcknowledgeChoices`, `MoveState.choiceCount`, and the wait for an operator, where the old rule served and was wrong whenever the later owner had the higher ID.
