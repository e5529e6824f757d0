# Group commit on storage nodes

## The problem

A write of the main mix spent 12.7 of its 19.7 ms in four timers. Two were on storage nodes, with eight constants between them.
The leader spaced batches of 16 writes 3 ms apart, and held smaller ones for a 10 ms tick. The blob log chose among three intervals.

## Options

The difficulty is that the rate does not identify the load. 64 connections in a closed loop and a fleet's gateways can both send a node 5,000 single writes a second.
Each millisecond of delay costs the first some throughput, and saves the second many commits.

| Option | Result |
|---|---|
| An interval in proportion to the total rate | Not built. It would delay the closed loop by over a millisecond at each of two stages, and leave a fleet's groups, at 1,600 writes/s each, unpaced. |
| Two batches in flight, without a timer | Not built. The entry rate would be twice the inverse of the commit latency, at any load. |
| Leader: one batch in flight, and a second only with 64 writes or after 8 ms | Built first (b9496701). It needs no timer, but on a fast network a busy gateway's flushes would start about 450 entries a second. At [1.6 ms of CPU time each](raft-commit-cost.md), that is an estimated 12 µs per request at 60,000/s. |
| **The same, but deferrable writes wait for those limits even if no batch is in flight** | Chosen. A batch is due after 8 ms up to 8,000 writes/s, and sooner above that. |
| **Blob log: an interval in proportion to the rate of deferrable blobs** | Chosen. A blob commit takes only one fsync, which collects too little. The gateway knows whether its clients wait, so it keeps marking its blobs. |

So each stage keeps one timer, which counts from its previous commit and applies only to busy gateways. Busy clients pay for lower CPU time with a mean of up to 4 ms at the leader and 2 ms in the blob log.

## Tests

`GroupCommitTest`, `CommitPacerTest`.
