# Added coordinators confirmed a coordinator's disk as if they were storage nodes

Found by a model that read the disk verification, and shown in a test, not on separate processes.

A coordinator's disk needs two storage nodes. Every responder outside its configured list counted as one, so two added coordinators, which can come from the same backup, confirmed it.

A coordinator whose disk awaits confirmation now asks each such responder for its role, with `readRole`. The voters on its disk would not do, because an old disk lacks later ones.
A coordinator of an earlier release lacks the method, and counts as before.

`AddedCoordinatorTest.otherAddedCoordinatorsDoNotConfirmItsDisk` shows it. The cost is one more call to each responder during the wait.
