# Replicas diverged when they replayed entries of release 0.1.0

**Found by** a model that tested the operator's tools, in an upgrade from 4826e5d to f76dcc0.

**Symptom.** After the upgrade, a lifecycle rule deleted objects on some replicas only. Once another replica led, they were listed again, without their blobs.

**Cause.** f76dcc0 raised an overwrite's time to its predecessor's, for an existing command. A replica that replayed an old entry stored another time than one that had applied it before the upgrade,
and `ExpireVersion` compared a fingerprint that includes the time.

**Fix.** A batch with neither a wall clock nor origins is one of wire version 1, and stores times as they were sent. Clusters that f76dcc0 has already upgraded keep their differing rows, so no new command compares a time exactly:
a copy's condition leaves it out, and an expiry accepts any time up to half a day after the one that the scan read. An equal object that replaces an expired one is at least a day later.

**Tests.** `LateWriteTest.storesTheTimesOfAWireVersion1BatchAsTheyWereSent`, `LifecycleTest.expiresAnObjectOnAReplicaThatHasAnotherTimeButNotItsReplacement`, `SelfCopyTest.ignoresTheTimeInWhichReplicasMayDiffer`.

With `upgrade finalize` added after the upgrade, the script lists 0 of 300 expired objects again.

**Replicas that have already diverged** are found by the [comparison of replicas](replica-comparison.md) after `upgrade finalize`. One that differs from two equal ones is rebuilt; three different ones are reported.

**Cost.** `ExpireVersion.maxModifiedMillis`, in wire version 3. A leader of this release expires no version until `upgrade finalize`.
