# A frozen clock extends the bound of a revocation

**Found** in the documented limits. Narrowed, as the last section says. `AccessKeyTest.gatewayWhoseClockWasFrozenNeverAuthorizesAfterWaking` shows it on the production classes in virtual time, and passes if the clock runs during the pause. No virtual machine was frozen.

**Cause.** A gateway trusts its access keys for 8 s of its monotonic clock after it asked for their confirmation. If that clock stands still, the rest of this lease remains when the machine resumes.
A gateway that is connected learns of the revocation with its next heartbeat, which it sends every second. One that is cut off honors the key until the lease ends.

## Why no lease can fix it

A request arrives 100 ms after a confirmation, by every clock of the gateway's machine, and no other message has arrived:

1. Those 100 ms have passed. The key is valid.
2. The machine was frozen for 30 s, in which the key was deleted.

The gateway cannot tell these apart without asking another machine after the request has arrived. No change was built:

| Change | Why not |
|---|---|
| End the lease by the wall clock too | It helps only if that clock is corrected before the first request. |
| Let a revocation wait for every gateway | One failed gateway would block all revocations. |
| Confirm the keys for each request | That would be correct. It adds a round trip to the coordinators or a storage majority to every request, or needs the keys' version in each validation and commit, which changes both protocols. |

## Ending the lease after a freeze

A gateway now samples the storage nodes' monotonic clocks, to [order writes](write-order.md). When one has gained over 100 ms on its own, it ends the lease, and no confirmation that it requested earlier renews it.
That shortens the exposure from 8 s to one poll. A gateway that reaches no storage node serves no object. A write is refused even before that poll once its group's clock has advanced by 5 s, because its deadline has passed.

Reads before the poll remain. Closing that needs the keys' version in every response of a witness or a replica, and a second authorization after each read. It was not built.
