# New groups made every gateway unready

Found by a model that tested the operator's procedures. f76dcc0 has it too.

Adding three storage nodes creates groups. All gateways were then unready for 0.3 to 1.7 s, and the manual's HAProxy failed about 25 GETs. A new group without a leader kept them unready.

Readiness needed the clock of every group in the map, and a group has none before its first election. It now needs only those of the groups that own a range.

`ReadinessTest.isReadyWhileANewGroupHasNoLeader` shows it. The fix has no cost.
