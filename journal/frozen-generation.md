# A node acknowledged writes while its generation stood still

Found by a model that tested the recovery, on real processes.

**Symptom.** After `state resume --force`, a node returned without the peers of its lost groups, and joined other groups. A copy of its disk from 10 s before the last writes kept its ID,
and formed a majority with a lagging peer: 10 of 30 overwrites were lost.

**Cause.** The lost replicas stay closed, so the run was never verified for all groups. Such a run stores minor generations if a replica is verified, but that test skipped replicas that had started without voters,
which is how each one joins a group. It needs no resume: any run that is not verified for all groups can join one.

**Fix.** One condition now decides both whether a replica takes part and whether the generation advances. Witnesses and gateways record only verified runs,
so their record no longer counts as having seen the end of a disk with a minor generation. That second case was found by reading.

**Tests.** `PartialRunTest.rejectsAnOldCopy`, without a resume, and `HistoryExchangeTest`. On real processes the copy rejoins empty, and all 30 objects are new. The simulation runs none of the identity code.

**Cost.** An unverified run with an empty replica now dates its disk, so it loses the last contacts that are down for more than 2 s.
A disk with a minor generation counts an emptied peer as down, whatever a witness or gateway has seen.
