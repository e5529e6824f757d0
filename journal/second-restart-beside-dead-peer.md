# A second restart waited for a dead peer

A regression of 63ce4081, found by a model that tested [that fix](unobserved-old-disk.md).

## How it showed

Four storage nodes lose power, and one never returns. The other three start before the coordinators, and lose power again. Then everything else starts.
All three waited for the dead node, and two of three groups had no leader.

## Cause

Between the power losses, the group without the dead node was verified, so each node stored minor generations. Contacts were not dated by those, so a disk with a minor generation had no last contacts.

## Fix

Until a run is verified for all groups, it records which of its positions each last contact has accepted. The last contacts of a disk with a minor generation are those that accepted that position or the one before.
Such a run can lose last contacts, but gains none, [except for the groups that it has verified](closed-replicas-keep-disk-unverified.md).

| Rejected | Why |
|---|---|
| Keep all contacts of the major generation | The verified groups write. A coordinator that was down meanwhile would confirm a copy from any time of that run. |
| Count every node that responds during the minor generations | An old copy would gain last contacts through a group whose voters know nothing of the lost writes, and pass at its next start. |
| Append a component to the identity file | f76dcc0 could no longer open the file. |

The records are ledger entries with the scope `/last-contact`, so the file's format is unchanged. They name the node's ID and position, so they expire if another version runs on the directory.

## Tests

In `LastContactTest`, `startsAfterASecondPowerLossDuringPartialVerification` fails without the fix. `partiallyVerifiedDiskThatOutlivedItsLastContactsWaits` and
`oldCopyGainsNoLastContactDuringPartialVerification` cover the first two rejected designs.

## Cost

One more ledger entry for each last contact. The [case that cannot be fixed](unobserved-old-disk.md#what-cannot-be-fixed), a copy from within about 2 s of its observers' failure, now includes copies with a minor generation:
they have the same files as the second power loss.
