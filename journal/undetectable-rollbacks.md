# Rollbacks that no node observes

Three losses that the guarantees had admitted without a test. A model that reviewed those limits listed them.

## A machine that is restored with its memory

It continues the same run, and a report below an earlier one of the same run counted as a reordered message. But a node can compare its own present generation with what another node has seen of that run, which no reordering
makes higher. It now gives up its ID in that case (`LastContactTest.machineThatWasRestoredWithItsMemoryRetires`). The test injects the observation; no virtual machine was restored.

The node is not verified again, because it cannot notice the restore. Until a node that saw its later state answers, usually within a second, it can form a majority with a replica that missed the same writes.
To those two, that is identical to ordinary operation with one node down. The same holds for a snapshot from the last second.
`LastContactTest.machineThatWasRestoredWithItsMemoryFormsNoMajorityBeforeAnObserverAnswers` is the expected failure. It injects the observation too, so it shows the commit, and no lost write.

## The whole cluster

After a rollback of all disks, every file equals that after a stop at the time of the copies, and the cluster must start after a stop. Only a record outside the cluster could tell them apart.
`LastContactTest.rejectsARollbackOfTheWholeCluster` is the expected failure.

## Lost nodes that still run

Two replicas that are cut off with a gateway receive the same messages whether the rest has failed or an operator has restarted the group. They must serve in the first case, because object requests continue without coordinators.
A lease from the coordinators would exclude the second, but make every outage of the coordinators one of all writes. `CutOffLostNodesTest` is the expected failure.
