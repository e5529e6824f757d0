# An added coordinator's disk was never confirmed

Found by a model that tested the operator's procedures. f76dcc0 has it too.

After a coordinator was added or moved, a power loss with one dead machine left the cluster down. The new coordinator waited for the dead one, and `accept-disk` had no effect.

A coordinator's disk needs two storage nodes, and it asked only those that had reported to an earlier run. Storage nodes reported only to their configured coordinators.

They now also report to the coordinators of the cluster map, and a waiting coordinator also asks the nodes that report during its wait. `AddedCoordinatorTest` covers both.
On real processes, the cluster then served 12 s after the power loss.
The cost is one more call per second from each storage node to each added coordinator.
