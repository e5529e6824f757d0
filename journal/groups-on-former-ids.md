# Groups that were founded on former IDs made `group restart` refuse

Found by a model that tested group restarts.

Two of four storage nodes started again at once with empty disks. Their former IDs stayed live for 2.5 s, so the planner counted six nodes and created groups. One had both former IDs as voters and never got a log.
`group restart` needs an intact log of every group, so it also refused for those with data.

The planner now creates and balances nothing while two live storage nodes have one address. `MembershipTest.createsNoGroupOnTheFormerIdsOfEmptiedNodes` fails without that.
A group that is created just as two of its real voters are lost blocked the command too, and [now restarts empty](restart-of-empty-group.md).
