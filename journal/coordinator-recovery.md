# Coordinators with old or empty disks

## Problem

After all three coordinators were restored from a copy, a deleted key worked again and a later bucket was gone. Raft cannot detect
this, because its replicas agree. The leader rejected heartbeats with a newer version, but only until its own version passed theirs.
With two or three disks lost, the state could not be rebuilt, although every storage node had a copy.

## Decision

One mechanism covers both cases, since an empty disk is the oldest possible copy. A command is acknowledged after a majority of the
group replicas' nodes has saved it. Each new leader reads such a majority, commits the newest copy as one log entry, and repeats
with the nodes of that state. It then skips a million versions, so that a node with later, unacknowledged versions gets a snapshot.

## Rejected options

These were rejected by reasoning, not measured.

- A rebuild command: a restore can happen without the operator's knowledge, so the check must be automatic anyway.
- Skipping versions at each adoption, as first written: an outdated node that answers first would outrank the newest copy.
- Reading a majority of every group: one lost group would block the coordinators, which its repair needs.

## Cost and remaining gaps

Commands and a new leader need a majority of the storage nodes. The added latency was not measured.

Placement changes are published without waiting for that majority. If only unreachable nodes have one, and the restored state equals
the majority's, the leader adopts nothing and reuses that version number.
