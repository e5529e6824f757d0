# The documented rebuild was refused after growth

Found by a model that tested the coordinators' recovery. It was a regression of the [rule against a second group](second-coordinator-group.md).

## Symptom

Three coordinators grew to five or six, and the founders kept their lists. After a rebuild of all with those lists, the founders served nothing and named the added coordinators, which had no group. `state resume --force` was refused. No data was lost.

## Cause

The founders form a group of three, which has too few of the copy's coordinator addresses, or of its live ones. The added coordinators respond, so they count as a running group. The manual's "same list" could mean each coordinator's own.

## Fix

The refusal stays. The message and the manual now say to rebuild with one list that names all coordinators.

Ignoring a coordinator whose initial voters are this group was rejected by reasoning: after a move, the current coordinators have the same initial voters as restored disks of the former ones.

## Test

`SecondGroupTest.refusedRebuildAfterGrowthNamesStepsThatRecover` fails without the new message, and follows it.

## Cost

A rebuild after growth can need a changed `--coordinators` list, which it did not before the rule.
