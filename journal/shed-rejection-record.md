# A retry of an applied call got SlowDown if its record was shed

**Found by** a model that tested the fixes. Copies applied, their responses were lost, and their source was deleted. Under overload, 15 to 25 of 400 retries got `SlowDown`, which means that nothing was applied.

**Cause.** A gateway [replaced `SlowDown`](rejected-repetitions.md) only for the request's own failure. The write that records a rejection can be shed too.

**Fix.** The replacement is the last step of every write's response.

**Test.** `LostResponseTest.doesNotClaimThatARetryWasNotAppliedIfTheRecordOfItsRejectionIsShed`. In the original case, all 400 get `ServiceUnavailable`, 8 of them because they were shed.
