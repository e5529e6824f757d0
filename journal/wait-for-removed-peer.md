# A returning node waited for a removed peer

A consequence of 63ce4081, found by a model that tested [that fix](unobserved-old-disk.md).

## How it shows

A storage node loses its network for 5 s and is switched off. Its replicas are replaced, and one of its former peers is decommissioned. When it returns with its intact disk, it waits for that peer
until an operator creates `accept-disk`. No data is lost and no request failed, but `tessera status` exits with 1.

## Cause

The disk ran on without its observers, so it has no last contacts and needs all voters of its stored configurations. Those name the removed peer, and `DiskVerification` keeps them after the stale replica has been destroyed.

## Fix

The voters are kept by group, and dropped with the replica. That is as safe as a start without that replica, because its leader has confirmed that it is no member.

The planner can also place the group on the node again before the stale replica is destroyed. That replica then rejects every message, and the leader confirmed no removal of a placed node.
After 10 s without a verified disk, the node now asks for a confirmation that ignores the placement. A voter or a member of the fence set never gets it.

| Rejected | Why |
|---|---|
| Waive a peer that the cluster map has forgotten | Restored coordinators would then let an old copy vote with a replica that has the same old configuration. |
| Place no group on a node that reports a stale replica | Its first heartbeat can precede the opening of that replica. |

`status` had also said that the node's readiness check fails, although `/health/ready` answered 200. That line now names the unconfirmed disk as a cause.

## Tests

`LastContactTest.removedReplicaDoesNotWaitForARemovedPeer`, and in the simulation `DirectedFaultTest.destroysAnUnverifiedReplicaThatIsPlacedAgainButNoVoter`, which fails on all 20 seeds without the second fix.

## Cost

`RemovalRequest.ignoresPlacement` needs wire version 3. Until `upgrade finalize`, a replica that is placed again still waits for an operator.
