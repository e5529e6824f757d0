# A replica whose disk is empty, old or corrupt

## Problem
Raft assumes that a disk keeps what it has synced. The library evaluation showed what happens otherwise: commit on A and B
while C is down, stop A, replace B's directory, and B and C elect a leader without the writes (the *voting test*). Reading
SOFAJRaft 1.4.1 and RocksJava showed more ways to forget silently:

- JRaft's vote file has no checksum, and a missing one means term 0. A snapshot's log ID and configuration have none either.
- Its log is a RocksDB instance with default recovery, which stops at a damaged WAL record and drops what follows.
- Its snapshot download closes files with `closeQuietly`, which swallows a failed flush or fsync.
- RocksJava's `multiGetAsList` returns null for a key that fails. We loop over
  `get` (1.5 against 0.85 us for an absent key), and a test reads a corrupt block through every read method.

## Decision
| Damage | Detection | Response |
|---|---|---|
| Empty disk | No identity file | New node ID. The ID is part of the JRaft peer ID, so it is another replica. |
| Old disk | A peer or coordinator has seen a higher generation, or a later vote file | New node ID. Data lives in `node-<id>/`, so one atomic write sets it aside. |
| Both copies of the vote record damaged | Checksum | New node ID |
| Log, store or snapshot corrupt | Checksum at open, on read, on installation, or by the scrub (8 MiB/s, 6 h between passes) | Rebuild under the same ID |
| End of the log missing | A peer has seen a higher durable index | Rebuild under the same ID |
| Failed write or fsync, state machine exception | The exception | The replica stops and is reopened; nothing is discarded |

**Rollback.** A node syncs a generation once a second and reports it to its Raft peers and the coordinators. A replica also has a
*position*: (writes of its vote file, last durable log index). It never falls, because the vote file is rewritten before a
truncation. Every Raft message carries the sender's generation and position, as found at start and as of now, and what the sender
has recorded about the receiver. A run that started below what an earlier run reported has lost state; both sides drop the
message. Only durable values are reported, so an honest power loss cannot look like a rollback. The generation stands still until
another node has accepted it, so an old disk that runs alone cannot overtake the real one.

The design asked for one peer's answer before start-up. We ask the coordinators and up to 32 remembered nodes and wait at most
1 s, but require no answer: no vote or acknowledgement reaches a peer without passing that peer's check.

**Wrong guess.** At first only the position travelled in Raft messages. The voting test failed at once: two followers never
exchange Raft messages, the old disk did not yet know the other follower's address, and the election (0.6 s) beat the next
generation report (1 s). Hence the generation in every message.

**Rebuild.** Options:
1. A new node ID. Simple, but one bad metadata block would recopy all of the node's blobs.
2. Remove, wipe and re-add the replica. It needs the group's epoch protocol, and the same again in the coordinator.
3. Keep term and vote, discard the rest, and abstain from elections until the log is complete. Chosen.

When is it complete? A ReadIndex is not enough: with five voters, an acknowledgement from before the wipe can count toward a later
commit. Instead the replica raises its term by one. Any leader of that term or later was elected without it and has every committed
entry, so the replica votes again once it holds an entry of such a term. The rule is local and survives restarts; it costs one
election. A destroyed replica likewise keeps its vote file and last log ID, so that after a re-add a member with an outdated
configuration cannot win its vote. The damaged files stay in `<group>.corrupt` until the rebuild ends. A sole voter is never wiped.

## Evidence
- `LostDiskTest` (three replicas over sockets) and `DiskLossIT` (real processes; storage nodes and a coordinator) run the voting test.
  With the rollback comparison removed, both old-disk tests elect a leader. With abstention removed, the corrupt-log test still
  passed: an empty replica has no configuration and refuses pre-votes. A test that asks for the vote itself now fails instead.
- A throwaway run of 282 random steps (restarts, transfers, remove and re-add, deleted logs, stalled disks) under steady writes
  kept all 77,499 acknowledged writes on all replicas and retired no node ID.
- Real ENOSPC pressure (900 MiB tmpfs for each storage node): blobs got 507 at 512 MiB free, inline objects at 256 MiB, the deletion
  of the blobs succeeded and freed their space, and no replica failed. The second limit exists because inline objects bypass the
  blob reserve, and a replica that hits ENOSPC cannot serve DELETE either.
- Not tested: real power loss. The order of fsyncs is argued from the code.

## What stays undetectable or needs an operator
- **Nobody who knows is reachable.** If only A and the coordinators saw B's later state and all of them are down, old B and C
  can elect a leader. B retires when a node that knows returns, but the writes are gone by then. Likewise a copy of a *running*
  node that is under about 2 s older than its last report, when the only peer that saw its later acknowledgements is down.
- A node stores its knowledge of others once a second, so its own crash forgets the last second.
- Damage to the *last* synced batch looks like a torn write. Only a peer that saw its acknowledgement can tell, with the same limits.
- A virtual machine restored together with its memory continues the same run, until [a node that saw its later state answers](undetectable-rollbacks.md).
- A rollback of all nodes to one instant is a consistent, older cluster.
- A rollback or corruption of a majority stops the group. That includes disks that lie about fsync in a common power loss, and
  backups of running nodes taken at different times. The old files remain, but no command yet forces a group to restart from one replica.
- A damaged identity file stops the node from starting. Deleting it makes the node rejoin empty.
- Rollback of blob files alone, with a current identity file, is left to the blob replicas' comparison.
- The scrub reads through the page cache, so it finds damage under cached pages only after their eviction. Corruption in memory
  before a checksum is computed is not detected, and replicas do not compare contents.
- A rollback noticed after start-up ends the process; its supervisor must start it again.
