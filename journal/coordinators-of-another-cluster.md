# Nodes followed the coordinators of another cluster

Found by a model that tested the operator's tools.

## Symptom

All coordinators and storage nodes were moved by the manual. The six old nodes then started again, empty and with their old flags, and formed a cluster with the same credentials and another ID.
Once the real leader restarted, the real nodes stayed with the other leader. It acknowledged CreateBucket, and those buckets were gone when the operator stopped the old nodes.

## Cause

Running nodes keep their configured addresses. The other leader rejected their heartbeats with `INVALID`, after which a node did not try its next address.
Commands, deadline requests and audit events have no cluster ID, so that leader served them.

## Fix

A node that has a cluster ID treats a leader with another one like a follower: it logs a warning, and tries its next address.
Before each attempt of a request without a cluster ID, it requests an empty delta from the same address, and sends the request only if that delta has its own ID.
It also refuses any other delta without its ID. No message changes, so this applies before `upgrade finalize`, and to leaders of the previous release.

## Test

`ForeignClusterTest`. All five cases failed before the fix. On real processes, the steps above lost both buckets in two of two runs before it, and none in one run with it.

## Cost

One more round trip to the leader for each bucket command, deadline and audit append of a node.

## Limits

- A gateway has no stored cluster ID. One that restarts with the old addresses in `--coordinators` joins the cluster that runs there, as on its first start. The same holds for operator commands.
- The check and the request are two messages. They reach different clusters only if one leader replaces the other at the same address between them.
- Nodes of the previous release do not check.
