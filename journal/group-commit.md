# Group commit without timers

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
| **Leader: one batch in flight, and a second only with 64 writes or after 8 ms** | Chosen. The commit latency sets the batch size, so a slow network makes batches larger by itself. |
| **Blob log: an interval in proportion to the rate of deferrable blobs** | Chosen. A blob commit takes only one fsync, which collects too little. The gateway knows whether its clients wait, so it keeps marking its blobs. |

The blob log therefore still has one timer, of at most 4 ms, and none for a lone client or a small closed loop.

## Tests

`GroupCommitTest`, `CommitPacerTest`.
