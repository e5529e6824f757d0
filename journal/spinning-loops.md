# 64 connections: spinning and more batches in flight

## Problem

A closed loop of 64 connections gets about 46,000 requests/s, against a goal of 70,000. A read takes 0.5 ms and a write 8 ms, so writes hold over half of the connections. Of those 8 ms, 7 are the commit: the batch in flight, and then the write's own.
A request costs 300 µs of CPU time, mostly for wake-ups, and half of the 32 cores are idle.

## Options

One warm cluster on an otherwise idle machine changed its settings every 5 or 6 s. The first row covers four hosts, and each other figure is one such step.

| Setting | Thousand requests/s | µs per request | Other loads |
|---|--:|--:|---|
| As it is | 43 to 48 | 282 to 353 | |
| Two, or three, batches in flight for writes that cannot be deferred | 49; 51 | 324; 310 | The disk is 86%; 91% busy with 19,000; 21,000 writes/s, against 77% |
| Event loops poll for 100 µs before they block, while most idle gaps are that short | 55 | 295 | 170,000/s: 6 µs more in the shared and RPC loops |
| The same with 200 µs: in the S3 loops; the RPC loops; all | 51; 50; 59 | 336; 302; 326 | |
| The same with two batches in flight | 61 | 342 | |
| 200 µs while the mean gap is under 100 µs | 53 | 404 | 150,000/s: no change |
| 200 µs while it is under 150 µs (18637200) | 56 | 375 | 150,000/s: 4.5 µs more. 512 connections: 134,000/s against 124,000. An open loop of 15,000/s: 601 µs against 405. |

## Decision

Neither stays (c53513dc). No rule separated a closed loop, which gains, from an open one of a similar rate, which only pays; and CPU time per request is a goal too.
Even both together miss 70,000/s. Nine logs share one disk here, which serves one request at a time, and a Raft entry needs four of those on each replica. That disk is the next limit.
