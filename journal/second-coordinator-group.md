# Former coordinators formed a second group

Found by a model that tested the operator's tools.

## Symptom

All three coordinators were moved by the manual. The old ones then started again, empty and with their old list, as after a reboot. Once the real leader restarted, nodes followed them.
Buckets that they acknowledged were gone when the operator stopped them: 354 of 354 objects got `NoSuchBucket`. It was a race, and 4 of 11 runs lost data.

## Cause

Empty coordinators with one list found a Raft group. It adopted any newer copy from a storage node, because that is how a rebuild works. Nodes still had the old addresses,
and stayed with any leader that answered `OVERLOADED`. Both groups then wrote to the storage nodes, and the later wall clock won.

## Fix

An address has one process. A group therefore adopts a copy only if its voters have more than half of the copy's coordinator addresses, and at least half of the live ones. Draining coordinators do not count (`ForeignCoordinators`).
That also covers restored disks from before a move, and it needs no answer from the other group, which may be down. No format changes, so it applies before `upgrade finalize`.

- Otherwise the leader keeps the copy in memory, and reads that copy's storage quorum: an outdated copy must not block a rebuild at the current addresses.
- It answers heartbeats with `UNAVAILABLE`, so nodes try their other addresses. An empty leader answers a gateway or witness that has a state in the same way. Commands get the reason.
- The copies must show the voters. So a voter is added, or a draining one removed, only after a storage quorum has that change.
- `state resume --force` overrides the rule, for addresses that are lost and for a backup from before a move. It refuses while one of the other coordinators responds.
  It always skips the versions of a resume, so a replaced group that was only cut off cannot save a change, and waits after its next election.

## Rejected

These were rejected by reasoning.

| Option | Why |
|---|---|
| Wait only while the other coordinators respond | They may be restarting. |
| Name the real leader to the second group's callers | Its own members would join the real group one by one, while the rest of their Raft group still sends them entries. |
| A storage node keeps a version that the writer does not know | After an election, the writer's unpublished version has the later clock, and replaces it. |

## What remains

- A group that a forced resume replaced while it was cut off keeps renewing the key lease of a gateway that follows it, until its next election. That gateway honors deleted keys and has outdated buckets. The command warns of this.
- A copy shows registered coordinators, not voters. If new coordinators are emptied and found their own group before all of them are voters, while they are most of those that are not draining, they pass the rule.
  In the simulated cluster, one of three new coordinators had replaced an old one, and the two others had only registered. Once the storage nodes had missed the first group for 10 s, the second one acknowledged a bucket, and the first one's changes failed.
  That test shows two leaders, from which the loss above followed; it shows no loss itself, and was not run on real processes.
  No fix was tried. The copy equals that of five voters of which three rebuild, so a stricter count would block that rebuild. A fix needs the voters in the copies, which changes their format and the order of a membership change.
- Coordinators of an earlier release do not have the rule.

## Tests

`SecondGroupTest`. The rule caused three regressions, which have their own cases: a [forgotten restore](restore-forgotten-at-election.md), a [hidden missing quorum](foreign-state-hides-missing-quorum.md) and a [refused rebuild](rebuild-refused-after-growth.md).
Of the others, nine fail without the fix, three guard the recoveries, and two are expected to fail, for the first two items above.

## Cost

A rebuild at other addresses, with a list of half of the coordinators or fewer, or from a backup that predates a move of most coordinators, needs `state resume --force`.
Adding or draining a coordinator takes about a second longer, and waits for a storage quorum.
