# The coordinator's state, and how nodes get it

## Problem
Requests must continue with every coordinator down, yet each needs the map, its bucket and its access key. At the target
size 1,000 nodes send a heartbeat each second and the map has 30,000 volumes; the coordinator should use under one core.

## Options
1. **Look keys and buckets up on demand, and cache them.** Rejected on paper: a gateway that has not yet seen a bucket
   could not serve it during a coordinator outage, and each cache needs its own invalidation.
2. **Three versioned sets (map, keys, buckets) with a protocol each.** The first sketch. It needed three delta formats.
3. **One immutable state with one version, copied to every node.** Chosen. A `StateChange` is the Raft entry's payload, the
   stored row and the wire delta, and `ClusterState.apply` is the only code that interprets it. The price: witnesses and
   storage nodes hold secrets that they do not use (they hold the cluster credentials anyway, which can read them), and keys,
   buckets and their documents need limits.

The leader decides each change and proposes the resulting delta with its base version. The state machine is then trivial, and
planner code can use randomness and unreplicated heartbeats. Commands commit one at a time, which suits their rate.

## Exactly-once commands
The first idea was to let the gateway draw the bucket ID, so that a retry recognizes its own bucket. It fails when another client
deletes the bucket between the two attempts: the retry would revive an ID that the groups have closed. The state machine instead
remembers each request ID for 16,384 entries. A command that changes nothing (the name is taken) is committed too, or its
delayed duplicate could succeed later; such an entry does not raise the version, so it causes no traffic to nodes.

## Founding
Node IDs are random and live on disk, so an address list does not name the voters. Letting every coordinator found the group once it has
heard all IDs is unsafe: if one is wiped between two others' rounds, they found different configurations. So only the lowest
address decides, and only if all others say that they know no founders. A wiped coordinator learns the old list, which lacks its new ID, and
joins as a new replica. If all are wiped they do found a new cluster; the cluster ID in every heartbeat keeps the old
storage nodes out of it, since its planner would otherwise reuse group and volume IDs.

## Measured
Three coordinator processes (`-Xmx1g`, 4 processors), and a throwaway driver with 1,000 connections that sent the heartbeats of 750 modelled
storage nodes, 234 gateways and 16 witnesses and fetched every delta. One run, loopback, on a shared machine with a load average near 40,
so the figures are rough.

| Phase | Leader CPU |
|---|---|
| first 4 s: 1,000 handshakes, cold JVM | 3.4 cores |
| the map grows to 29,847 volumes, about 750 a second, each sent to 1,000 nodes | 0.7 to 0.8 cores (1.25 in the first 5 s) |
| steady, 1,000 heartbeats/s with 120 volume reports per storage node, a full plan every second | 0.16 to 0.20 cores, after 25 s of decline |

No heartbeat failed. A snapshot is 2.05 MB. I had planned to cache encoded deltas and to report volumes incrementally; neither
was needed. Snapshots are limited to a million rows a second, which by arithmetic serves 1,000 cold nodes in about 30 s.
The next limit is probably that each storage node rewrites its whole state file on each change.

## Two defects found by reading

- **Receipts held whole buckets.** Each of the 16,384 receipts included the bucket's CORS document of up to 64 KiB, so about 2,000 such requests would have filled a local coordinator's heap of 128 MiB, and again at
  each restart. That is arithmetic; I did not run it. Results now omit the configuration, which no caller read.
- **A delta had to start at exactly the node's version.** When a heartbeat's download and a linearizable read raced, the second delta was refused and its request failed. Changes replace whole rows, so a delta may overlap.
