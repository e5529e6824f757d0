# A successful `state resume --force` said that nothing had waited

Found by a model that tested the operator's tools.

**Symptom.** After it had discarded any later state for good, the command printed `The coordinators do not wait for a copy of the state`, as it does when it changes nothing.

**Cause.** The coordinator's response is the same in both cases.

**Fix.** The command first asks without `force`. If that succeeds, it says that nothing was changed. Otherwise it forces the resume, and prints `The coordinators have resumed`.

**Test.** `CoordinatorRecoveryIT` checks the message. Both messages were seen on real processes. The cost is one more call.
