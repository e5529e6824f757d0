# Coordinators with old or empty disks

## Problem

After all three coordinators were restored from a copy, a deleted key worked again and a later bucket was gone. Raft cannot detect
this, because its replicas agree. The leader rejected heartbeats with a newer version, but only until its own version passed theirs.
With two or three disks lost, the state could not be rebuilt, although every storage node had a copy.

## Decision

One mechanism covers both cases, since an empty disk is the oldest possible copy. The leader commits a change in Raft, writes it to
a second file on a storage quorum, and only then publishes it. A new leader reads such a quorum, commits the newest copy as one log
entry, and repeats with the quorum of that state. Without a quorum it waits for an operator. A backup file is one more copy.

A version is the leader's wall clock, or the previous version plus one if that is higher. An unpublished change on a minority
therefore ranks below whatever restored coordinators commit later. A clock that is wrong at that moment loses only this ordering.

## What failed

The first design published each change at once, delayed only a command's acknowledgement, and counted nodes. `StatePublicationTest`
and `StateRecoveryTest` reproduced four defects in it:

| Case | Result | Now |
|---|---|---|
| A gateway has a change that one storage node saved. The coordinators are restored, and reuse its version for a key's deletion. | The gateway honors the key indefinitely. | It never gets that change. |
| Six nodes join while the first three are cut off. | They use group and volume IDs that a restore would assign again. | The placement is not published. |
| The coordinators are restored, two storage disks are empty, and the third missed a key's deletion. | The newest remaining copy won, and the key worked again. | The leader waits for `state resume --force`. |
| One machine runs three of five storage nodes, and fails. | No bucket or key change succeeds. | A node's weight is its replica count, so a zone has at most a third. |

On a real cluster, storage nodes that had lost only their state files looked empty, and empty coordinators formed a new cluster
on their replicas and called it healthy. The first guard, which read the nodes' reports, passed in the simulator and failed there:
a node opens no replica without a placement. A heartbeat now says whether the node found replicas on its disk.

## Rejected options

These were rejected by reasoning, not measured.

- A rebuild command: a restore can happen without the operator's knowledge, so the check must be automatic anyway.
- A majority of every group: one lost group would block the coordinators, which its repair needs.
- A majority of the nodes in a majority of the zones: with two nodes per zone, any two failures in different zones block it.
- Writing to storage before Raft: a new leader would adopt commands that had failed long before, and would need ballots to choose
  between two uncommitted changes of one version.
- Skipping a million versions after an adoption: it misses a restore to exactly the quorum's version, where nothing is adopted.

## Cost

Each change costs one more round trip, and a second file write on each node that holds metadata. The latency was not measured.
Changes stop while half of the metadata replicas are down, which implies that some group has no majority. A revocation then reports
an error, but [is enforced](key-revocation.md#without-a-storage-quorum) by the gateways that reach a coordinator.
