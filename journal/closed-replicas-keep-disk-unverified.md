# Closed replicas made a node wait after every power loss

Found by a model that tested the recovery, on real processes.

**Symptom.** A node kept closed replicas of groups that `state resume --force` had lost, and served other groups. After a power loss that one peer did not survive,
it waited for an operator although all coordinators ran: 7 and 13 of 20 buckets were unavailable.

**Cause.** The closed replicas are never verified, and a run that is not verified for all groups [gains no last contacts](second-restart-beside-dead-peer.md). The disk's last contacts were gone for good.

**Fix.** With each minor generation, a run stores the groups that it has verified, and the nodes that accepted the generation before. At the next start those nodes count as last contacts, but only for those groups.
The records are ledger entries with the scopes `/verified-group/GROUP` and `/partial-run-contact`. They name the node's ID and position, so they expire if another version runs on the directory.

| Rejected | Why |
|---|---|
| Count the disk as verified without its closed replicas | They may be old copies, and their groups can be reopened. The new generations would pass those that the lost peers remember. |

**Tests.** `PartialRunTest.contactsConfirmOnlyTheJoinedGroupAfterEachPowerLoss` fails without the fix. `diskThatOutlivedItsContactsWaitsAcrossRestarts` covers the refusal. On real processes all 20 buckets are readable.

**Cost.** One ledger entry for each group and each contact of such a run. The [case that cannot be fixed](unobserved-old-disk.md#what-cannot-be-fixed) applies to these contacts as to others.
