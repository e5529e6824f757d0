# What `status` calls healthy

## Problem

An independent check partitioned all gateways from the storage nodes. No PUT succeeded for 10 s, and `status` printed healthy and exited with 0.
With a storage node partitioned from its peers, it printed "3 of 3 groups have 3 replicas". Health came only from heartbeats to the coordinator, which
all arrived. The failure detectors' suspicions and slow disks were printed as notices, and a full disk was too.

## Options

Only the first and the last were built.

| Option | Result |
|---|---|
| Suspicions as notices | Healthy under 3 of the check's partitions that removed service or a replica |
| Every suspicion and every slow write changes the health | A suspicion starts after about 100 ms, and one write over 300 ms marks a disk for a minute, so a busy cluster would flap. An idle gateway calls no witness, so it would suspect none. |
| A test PUT through each gateway | It needs a key, a bucket in every group and a route to the S3 ports, and succeeds although a replica is cut off. |
| The coordinator counts consecutive reports | One sample a second cannot tell several short suspicions from a long one, and a new leader starts from zero. |
| **Nodes probe the peers that they need, and report 5 s of silence** | Chosen |

## Design

- With each heartbeat a node probes up to 8 peers through its failure detector. A gateway cycles through all storage nodes and witnesses, and those through the members of
  their groups. All pairs would need a connection from each storage node to every other.
- The 5 s equal the coordinator's own timeout. With less, a gateway that was stopped on purpose would be unreachable and live at once, and the cluster briefly degraded.
- Reports carry up to 1,024 node IDs. The former 32 addresses could all be those of dead nodes.
- A gateway serves if it reaches one replica of each group and volume, and two replicas of some volume: one replica relays metadata, but a new blob needs two copies.
  The cluster is unavailable if no gateway serves.
- A gateway's warm-up and shutdown are planned, so they do not count as failed readiness. Nor does a storage node's copying of an additional replica.
- A sealed epoch counts as an outage only 2.5 s after the last report of an open one. Before, any heartbeat that coincided with a range move made the cluster unavailable.
- A disk is slow after 5 s in slow log writes with no second of fast ones between them. A write that never returns counts too; it was not recorded before.

## Results

On a local cluster whose machine had a load average of 90 to 220 on 32 cores, one run each:

| Test | Result |
|---|---|
| The independent check's 8 pauses and partitions under load | The health matched what clients got in all 8 |
| 9 partitions of an idle cluster, 2 of them one-way | All reported, after 5 to 11 s including the start of `status` |
| Delayed fsyncs on each of 3 storage nodes | Reported after 7, 12 and 19 s; in a second run at half the load average, degraded after 3 to 4 s |
| 36 calls without a fault: after the start, after recoveries and under light load | All healthy |
| A closed loop of 512 connections, and about one range move a second | Unavailable in 5 of 28 calls while every seal counted; with the 2.5 s, healthy in all 47 |

## Not covered

A gateway or witness that reaches no coordinator looks like one that was stopped. A node that holds only blobs has no log, so its slow disk is not reported.
