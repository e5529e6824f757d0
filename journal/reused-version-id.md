# A deleted version's ID was issued again after a range move

**Found by** a model that tested the core, on 09c33ce8 and f76dcc0, without a fault.

**Symptom.** Clients wrote and deleted versions while the bucket spread over groups. Within 1,000 PUTs, one got the ID of a deleted version of its key. A GET of the deleted version returned the new bytes, and a repeated DELETE destroyed them.

**Cause.** An ID has a sequence, which is reused once the latest version is deleted, and a nonce from the batch's version and the key. All groups count through the same batch versions.

**Fix.** The nonce also depends on the group's ID, which every request in the log already has. Nothing else that clients see derives from a batch's version: upload IDs are random.

**Tests.** `VersionChangesTest.twoGroupsIssueDifferentVersionIdsAtOneBatchVersion`, and `replaysTheVersionIdOfAnEarlierWireVersion` for old logs. The simulation has the mutant `VERSION_ID_NAMES_GROUP`.
The script saw no repeated ID in 31,094 PUTs and 45 moves.

**Cost.** Replicas of f76dcc0 compute the ID too, so the fix applies only to batches with `ordersTimes`, after `upgrade finalize`.
