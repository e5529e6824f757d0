# Reads that waited for pending writes

**Problem.** The witness has a write's marker before the write is proposed. A read of that key, or a LIST of its prefix, then waited until a replica had applied it: a Raft commit with its fsync.
That looks rare, and is not. With Zipf popularity the hottest key gets 7% of the overwrites, 400 a second at 300,000 requests/s, so it always has one pending, and it also gets 7% of the reads. The read p99 therefore followed
the commit latency, and reached 1 s when the disk [stalled](disk-stalls.md). So it was the servers that made cached reads wait.

A read may return the old value as long as nobody has seen the new one. The difficulty is that any replica could show a write as soon as it had applied it.

| Option | Result |
|---|---|
| Advance the witness after the commit, and before the acknowledgement | Not built. Every refill could then be ahead of the witness, and rows have no version by which a gateway could tell. |
| The leader reports its applied version in each confirmation round, and markers are capped at it | Not built. Every validation would wait for the leader, the busiest of the three replicas, and the hot key still needs a refill after each batch. |
| **No client sees a write before the epoch's leader has applied it** | Chosen. |

Under that rule the leader's present state has everything that anyone has seen in this epoch, and the witness's confirmation shows that no later epoch had begun when the read arrived. So the leader answers a refill at once, whatever the marker.
It must be the leader *of that epoch in its term*, because a restart can take its applied state backward.

The price is paid when the leader is unreachable. A follower's result needs a second validation, which tells the gateway what the leader had applied at its last advance. A read of a key that was written in the 50 ms before
the leader died waits for the next epoch.

In the simulation, a follower's result without the second validation violates P3 at seed 18, and a replica that skips the marker without leading violates P2 at seed 3. The first needed a new fault, which stalls the leader's state machine
while one gateway reads from followers. [Latency within the limits](latency-limits.md) has the measurements.
