# A new leader without a storage quorum refused revocations

Known as a limit, and shown on real processes by a model that tested the guards. The second part was a lead from reading, which `DeferredRevocationTest` reproduced.

## How it showed

With half of the metadata replicas down and a new coordinator leader, `key delete` was refused, and the key kept reading the other groups' objects.
A gateway that woke during such an outage could also renew its key lease from a published state, before a heartbeat had brought the pending revocations.

## Cause and fix

Such a leader cannot know that its state is the newest, and a new version could outrank a newer copy. It now commits the revocation beside the state, without a version (`DeferredRevocations`),
and executes it when its recovery completes, before it serves anything else. A gateway without a recent heartbeat response asks the leader for its committed keys
before it renews the lease, and takes away what they lack. They never grant anything.

## What remains

The command still exits with 1, because no storage quorum has the change. A restore of all
coordinators loses the revocation. A gateway that reaches no coordinator [learns it from storage nodes](revocation-through-storage.md).

## Cost

A new component of the coordinators' log entries, a row and a procedure, all at wire version 3. A waking gateway whose coordinators are silent renews its lease up to 0.5 s later.
