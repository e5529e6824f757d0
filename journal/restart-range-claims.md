# `group restart` erased writes that a survivor had

Known from reading the code, and shown on real processes by a model that tested the operator's tools.

## How it showed

A range moved from group 1 to group 2 while a replica of group 1 was down. Both groups then lost two disks. After the restart, 50 of 50 objects that
the survivor of group 2 held were 404.

## Causes and fixes

The rule: each key gets one owner, the group whose surviving state owned it last.

| Cause | Fix |
|---|---|
| Of two restarting groups that owned a range, the lower ID kept it, and the other cleared its newer rows. | `MoveState.sequence` is a Lamport clock that each adoption raises above the source's. The claim with the higher value wins. |
| A handoff whose import the destination had lost was never adopted, so the range had no owner. | A handoff is a claim of its destination, which takes the range in the restart and then acknowledges the source. |
| An old source could hand off a range again that a third group owned by then. | The destination keeps its import only if no later claim overlaps it. |
| The lowest ID took every unclaimed range, although another survivor had its copied rows. | It leaves that range to the other group. |

The destination's `lastImports` alone was rejected as the order: it also records moves that were aborted, and says nothing about a range that passed through a third group.

## Tests

`RestartHistoryTest` makes random moves on real state machines, cuts the ends off their logs, and restarts them in random order, on 3,000 seeds.
`RestartRangesTest` has the single cases. The simulation does not restart groups.

## Cost

The group's state row, `Adopt`, `Replace` and the description of a replica have new components, which need wire version 3.
A move that was made before `upgrade finalize` has no sequence, and is [ordered by other evidence](restart-before-finalize.md). A restart can wait for that of another group.
