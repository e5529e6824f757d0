# Bucket changes that arrive late

## Problem

Round 5 of the [independent check](independent-check.md) left CreateBucket and DeleteBucket in a gateway that was paused for 32 s. The clients timed out after 30 s, repeated the request at the other gateway, and then
made the opposite change. On waking, the gateway applied the old requests whose sockets were still open: 3 of 4 deleted buckets reappeared, and 4 of 4 recreated, empty buckets were deleted. No object was lost.

Object writes have a deadline on their group's clock for this reason. Bucket changes go to the coordinators, which had no such clock, and four rounds of checks had paused gateways only under object writes.

## Options

| Option | Verdict |
|---|---|
| Compare the request's local deadline in the gateway | Not built. It misses a frozen clock, and a pause just after the comparison. |
| Give the coordinators a logged clock like a group's, which gateways poll | Not built. It repeats that mechanism, and a gateway would close all client connections whenever the coordinators return. |
| Make the command conditional on the state version | Not built. Any change would fail it, unless the state remembered deleted names; and a CORS document can return to its old value. |
| **Read the coordinator's clock, then commit an empty write under the request's deadline, then send the command with a deadline** | Chosen. |

The order matters. The group's verdict proves that the request was still current *after* the clock was read, and the leader refuses the command 5 s after that reading, wherever it has waited. So a bucket change applies at most 5 s
later than an object write could.

The costs are one more coordinator call and one metadata commit for each bucket change, and that bucket changes need the group that owns the start of the key space. The leader uses its wall clock: if leadership moves
within those 5 s to a coordinator whose clock is behind, the deadline grows by the difference, and if it is ahead, the request may get a 503.

With the fix, the same phase left all 16 buckets as their clients had last set them. The commands of `tessera key` and `tessera decommission` pass through no gateway, and have no deadline.

## The first fix was incomplete

I had seen that a started deletion can be finished by any gateway, at any time, and judged that harmless. The check passed once, and failed in its next run (b456a03), which showed that it is not. All storage nodes were killed just after a DeleteBucket
had started its attempt, so the client got a 503. 18 s later, a CreateBucket of that name met the undecided attempt, completed it and created the bucket again; a PUT in between got `NoSuchBucket`. There was no limit on that delay, and
the bucket's CORS rules and open uploads would go with it.

- Let only the DeleteBucket's own gateway complete an attempt, and others abort it. Not built: any concurrent reader would fail the deletion.
- **Store the request's deadline in the attempt, after which the coordinator aborts it.** Chosen. Another DeleteBucket extends it. An attempt that an older build stored has deadline 0, and is aborted.

The cost is that all of a bucket's ranges must close within those 5 s, one commit after another. I did not measure how many ranges that allows.

## Order within the deadline

A client with a short timeout can make its next change within those 5 s. As for [objects](late-writes.md), the leader now compares: its deadlines strictly increase, and one that a higher deadline of the same bucket and document has overtaken is rejected.
Bucket changes are rare, so the loser gets a 503 and its SDK retries. A change with no effect, such as a second CreateBucket, is never rejected, so clients that all create their bucket at start are not affected.
