# Standby witness tables

**Problem.** A killed witness cost up to 531 ms (target 250), and 15% to 34% extra storage reads for a second (bound 5%). The epoch change was not the cause. The successor
needed 290 to 550 ms for the 4 million hashes of the change log, held validations for 150 ms, and then sent nearly every read to storage
([outages.md](outages.md), [cold-witness.md](cold-witness.md)).

## Options

| Option | Verdict |
|---|---|
| A faster replay: raw bytes, a tight loop, code warmed at start | Not built. Both bounds together leave about 150 ms for 16 MiB from RocksDB and the network, for every group of the dead witness at once, on one thread. Two earlier rounds of tuning had gained a factor of two each. |
| A longer hold | Meets the read bound by missing the outage bound. |
| The leader also sends each advance to a second witness | Not built. It doubles the messages on the write path, and needs its own rule for gaps. |
| **A second witness follows the change log** | Chosen. It is the existing replay with one more stop condition, off the write path, and no witness state is copied. |

The leader's own node keeps a table too, because it takes the shard when all witnesses die. The cost is two more tables of 32 MiB for each group, and four calls a second.

## What each change gained

Local runs at 80,000 requests/s beside other builds, so rough. [outages.md](outages.md) has the final series.

| Change | Effect |
|---|---|
| Standby tables | The replay after a grant takes 1 to 25 ms. Three kills cost 172 to 231 ms, where no fault cost 225 ms. |
| Huge pages for the witness heap | The peer of a killed witness sees the connection close after 31 ms instead of 113 (two kills each, 360 MB resident). |
| Changing only to a ready witness | A returning witness no longer causes a replay under load. |
| Exact versions in merged records | See the second mistake below. |

I had not expected the second row. The logs showed 100 ms between the kill and the leader's first failed advance: Linux frees a dying process's memory before it closes its sockets,
and the pre-touched heap, which an earlier round added to speed failovers up, made that slow.

The detection timeout for a silent witness stays at 500 ms. With the replay gone it meets the target of 1 s, and a shorter one would turn stalls of the host into replacements.

## Witnesses that return together

At 1,000 processes the first returning witness got most of 48 shards. Two parties did that: the planner assigned every group without a witness at once, and every leader left its own node for the first
witness that answered. Now the planner gives a witness one such group per round, and a witness starts at most four tables a second and refuses the rest, whose leaders then ask another.

## Mistakes

1. **Memory.** I checked the launcher's heap for three groups only. Growing a cluster to nine killed both witnesses with `OutOfMemoryError`. Tables are now bounded by the heap. A grant
   beyond the bound gets a table of 256 KiB, since a small table is safe and a refusal would only move the failure.
2. **Merged records were not harmless.** A record of several batches raised all its markers to its last version. That is safe, but a writer caches its object under the batch's own version, so each such
   entry became invalid at a failover. In a small rehearsal, storage reads stepped from 530 to 750 a second at the first kill, 5% of the client reads, and stayed there. Records now keep their batch boundaries.
3. **Suspicion by address** would have kept a restarted witness out for up to a minute after repeated kills. It now applies to the process.

## A defect that the long simulation found

Seed 1317 at b9b672d (one of 4,000) destroyed a voting replica. It had nothing to do with witnesses; the new messages only changed the timing. A node had been removed from a group and was being
added back. Its map was stale, and it acted on a leader's answer from before the addition. The node now closes the replica, which stops any addition, waits 1 s and asks again. An addition
that takes longer than that to commit can still lose the copy. No write is lost then, because a destroyed replica does not vote until it has caught up.

## A witness that is not yet reconnected

Twice in five injections, a witness that returned from a partition caused a second stall of about 500 ms. My first guess was the gateways' connections, but reading the code ruled that out: a gateway
relays through a storage node until its own probe succeeds. The timing fits the witness's connections to the followers instead. A standby counted as ready once it had read the log from the leader, and
a validation waits 500 ms for a majority of confirmations. A standby is now ready only when a majority of the fence set has answered it. That also keeps a shard away from a witness that reaches the leader alone.
The stall did not recur in six injections before the change, so the cause is inferred; the unit test covers the rule only.
