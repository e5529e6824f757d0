# A gateway without coordinators honored a key that was revoked without a storage quorum

Left open by [the fix of deferred revocations](revocation-after-election.md), and shown by `DeferredRevocationTest` on the production classes.

## Cause

Such a gateway renews its key lease from a majority of one group's storage nodes, and read only their published state. Their heartbeat responses had already named the pending revocations.

## Fix

A storage node counts toward that majority only once it has also returned its pending revocations. The gateway enforces their union. A restarted storage node has none, so only a coordinator's
response or a published state that includes them removes one. A storage node whose state is behind the gateway's returns none, because a later state may have granted the right again.
A new leader without a storage quorum rejects heartbeats, so storage nodes then ask it for its committed keys every 3 s.

## What cannot be fixed

If the gateway and those storage nodes are all cut off from the coordinators, they receive exactly what they would in an outage of the coordinators, through which they must serve. The command exits with 1 for that reason,
and the bound of 10 s starts only at its success. `DeferredRevocationTest.gatewayThatIsCutOffWithItsStorageNodesStopsHonoringTheKey` is an expected failure.

## Tests

`gatewayThatReachesNoCoordinatorStopsHonoringTheKey`, with and without a new leader, `gatewayKeepsRevocationsThatTheStorageNodesHaveForgotten` and `gatewayThatReachesNoCoordinatorHonorsALaterGrant`.

## Cost

A procedure at wire version 3, and a second round trip for each renewal without coordinators.

A model that tested the fix found that a deferred revocation, which has no version, outlived a later grant. A storage node now gives it the version after its own state's.
