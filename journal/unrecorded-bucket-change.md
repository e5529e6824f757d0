# A bucket change applied twice if its gateway failed after the commit

**Found** as a limit of [an earlier fix](retry-applied-twice.md). A retry recreated a bucket that another client had deleted meanwhile.

**Cause.** The call was recorded in a group after the change had committed elsewhere.

**Fix.** The call is stored by the change's own log entry. The coordinators keep it in that entry's receipt, and give its result to a retry. A change of versioning, lock or lifecycle rules already had a row, which now counts whatever revision the retry has read.
A record of the intent before the change was not built: a retry could not tell whether the change had followed, so every failover would fail the call.

A model that tested this fix killed gateways, and saw 8 of 15 retried DeleteBucket calls get 404 for a bucket that they had deleted: the retry found no bucket, and sent no command. It now asks the coordinators first.

**Tests.** `BucketRegistryTest.doesNotRepeatTheChangesOfAnSdkCall`, and three tests of `LostResponseTest` in which the gateway cannot record the change.

**Cost.** `BucketCall` needs wire version 3. An SDK's DeleteBucket that fails with 404 or 409 takes one coordinator entry. A receipt lasts for 16,384 entries, and does not survive a rebuild of the coordinators; the group's record remains for both cases.
