# Changing the wire format without downtime

**Problem.** The handshake accepted exactly one version, so the step from version 1 to 2 needs a stop of every node. The record codec already lets an
old node read a record until it uses an appended component, but nothing told a node when it may use one.

| Option | Result |
|---|---|
| Each connection uses the highest common version | Not built. A Raft command is encoded once, stored, and sent to replicas that the leader is not connected to yet. |
| One version for the cluster, raised by the coordinators as soon as all nodes support it | Not built. The restart of the last node would end the possibility of a rollback. |
| One version for the cluster, raised by an operator's command | Chosen. The handshake only requires overlapping ranges. |

The version is part of the cluster map and never decreases, so a stale map only delays the use of a new message. The hello keeps its 24 bytes, and a range of one
version has the old encoding, so 4826e5d still names the right version when it rejects a new node.

No second version exists yet, so `RollingChangeIT` compiles one, with a new component in a Raft command.

**A wrong guess.** I assumed that a listener on the cluster map would stop a downgraded storage node. The test showed it running for three minutes: the listener ran
before the saved map was loaded, and no later map arrived, because every peer rejected the node. It now checks the saved map before it opens a replica.

## From 4826e5d to c33a91b

A local cluster of 4826e5d was loaded with 150,000 objects and 20 s of the main mix at 15,000 requests/s. It was then stopped and started with the new build, as the changelog says, under 3,000 requests/s.

- A witness of each release was rejected by the other's coordinators. Both sides logged both versions.
- All 171,267 keys, and the 9,592 of the load that ran through the upgrade, were read back and listed without a violation.
- The longest request took 25 s, on a machine with a load average near 100. [Restarts](restarts.md) has the causes.
