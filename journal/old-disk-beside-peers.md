# An old disk passed beside an emptied peer, or one that had not opened its replica

Two leads from reading [the rule for old disks](unobserved-old-disk.md). `LastContactTest` reproduced both on real replicas. In each, B starts from an old copy, and C has missed the same writes.

| Case | Cause | Fix |
|---|---|---|
| A starts with an empty directory, for example because its disk is not mounted | Voters counted by address, so all of them had accepted B | A voter counts only with its ID, and a disk that has not rolled back. |
| The copy is from B's last generation, and A runs | A knew a later position of B's replica, but only Raft messages carried that. B and C need none from A to elect a leader. | A node reads what each other node knows of its replicas (`HistoryExchange`), before that node's acceptance counts. |

The first fix alone failed `UnverifiedDiskIT`: a current disk that had outlived the coordinators waited for an operator, because its only last contact had taken a new ID. Witnesses and gateways now remember the last generation
of each verified run. If one has seen the disk's last generation or the one before, a node at a voter's address counts as it used to. A restarted observer knows no such run, and an unverified run gives it none.

## Tests

`oldCopyWaitsBesideAnEmptiedPeerAcrossRestarts` and `copyFromTheLastGenerationIsRejectedByAPeerWithoutAnOpenReplica` elect a leader without their fixes.
`DisklessObserverTest.emptiedPeerCountsOnlyIfAnObserverHasSeenTheLastGeneration` covers the observers' evidence.

`TestGroup.addCoordinator` had accepted each disk as an operator. Its coordinator now observes the nodes until it is a last contact of each, so `LostDiskTest` and `DisklessObserverTest` run with every check.
That exposed no defect. The simulation runs none of the identity code and has no rolled-back disks, so it cannot have a mutant for these rules.

## Cost

Unless a witness or gateway has seen the disk's end, an emptied or rolled-back peer now counts like one that is down. A node that restarts beside it needs the coordinators, and needs an operator if it had outlived its last contacts: its disk looks like the old copy.
Four tests that recovered without coordinators now start one or accept a disk. That recovery was unsafe: the node that recovered had the same evidence as B in the first case,
namely a lagging peer and one that has lost its disk. `LostDiskTest.currentDisksWaitBesideAnEmptyOneWhileNothingElseConfirmsThem` and `LastContactTest.copyTakenWhileTheOthersWereDownWaitsAcrossRestarts` assert the wait.
Each pair of nodes makes one more call per run; a node of f76dcc0 rejects it, and then counts as before.
