# Bounded revocation without a coordinator on the request path

## Problem
Two requirements conflict. A revoked key must stop working within a stated time, also on a gateway that is paused or cut off.
Requests must continue with all coordinators down. A gateway cannot tell "the coordinators are down" from "I am cut off, and
they have revoked a key".

## Options (reasoned; only the last was built)
| Option | Why not |
|---|---|
| A lease from the coordinator | All requests fail one lease after the coordinators do. |
| Keep the keys until told otherwise | No bound for a gateway that is cut off from the coordinators. |
| Carry the key version in every witness validation | Exact, but it puts keys into the epoch protocol and costs bytes on the hottest path. Writes need a second mechanism. |
| Ask any one storage node | It may be cut off together with the gateway. |
| **A lease from the coordinator, or from a majority of any group's storage nodes** | Chosen. |

A gateway that reaches no group's majority can serve nothing anyway, so the lease costs no availability. Storage nodes already
save the cluster state, and report the saved version. `key revoke` succeeds only when a majority of *every* group has saved it, so any
majority that a gateway asks includes a node that has it. That moves the undecidable case to the operator's command, where it is an error message.

## Details that matter
- The lease counts from the request, not the answer. Otherwise an answer that waited in a socket buffer through a pause would renew it.
- The reported version is the saved one. Otherwise a restart of storage nodes during a coordinator outage would undo a revocation.
- A deposed coordinator could renew leases with old keys. A ReadIndex for each heartbeat would cost up to 2 ms of CPU each (library
  evaluation), so the leader runs one every 500 ms and answers for 2 s after it. The gateway's lease is 8 s, and the stated bound is the sum.
- The gateway starts to ask storage nodes when its confirmation is 3 s old, so a coordinator outage delays no request.
- An unknown key ID causes one shared linearizable fetch, so a new key works at once.

A request costs one monotonic clock read and one hash lookup. Unlike the freshness of reads, this bound relies on clocks: a gateway whose clock was frozen
keeps the old keys for up to 8 s of running time, or until its next heartbeat.

## Without a storage quorum
Since a state is [published only after a storage quorum has saved it](coordinator-recovery.md), the leader rejected a revocation while half of the metadata replicas were down. The remaining groups kept serving the key.

| Option (reasoned; only the last was built) | Result |
|---|---|
| Publish a revocation without the quorum | It carries every earlier unpublished change, and a version that restored coordinators may reuse or stay below. Those were the defects that the quorum fixed. |
| Acknowledge it after the Raft commit | A restore of the coordinators would revive the key, and a gateway that reaches only the other storage nodes keeps it. The 10 s bound would be false. |
| **Commit it, name the lost rights in heartbeat responses, and still report an error** | Chosen. |

`PendingRevocations` is the intersection of the published and the committed rights. It grants nothing, changes no version and is stored nowhere, so losing it returns a gateway to a published state, and no command had reported success.
A gateway drops it only after downloading the state that contains it. A leader that is elected during such an outage still accepts no command, because it cannot know that its state is the newest; gateways keep the revocations that they have.

## Tests
`AccessKeyTest` runs the production classes in virtual time: a cut-off gateway, one cut off with a stale storage minority, and one paused with a confirmation in
flight. `AdministrationIT` pauses a real gateway, deletes a key, kills all coordinators, and checks the first request after it wakes.
