# The load generator and its workload

## Problem
`bench` must offer 400,000 signed requests/s from about 8 cores, so 20 us each, and its workload must not flatter a cache.

## Client
The AWS SDK was ruled out without a measurement: it retries and pools by itself, which hides the attempts that the checker must
see. The client is Netty epoll with a request built by string concatenation, and a parser that reads four headers.

Measured against a throwaway in-memory Netty server, main mix, 100,000 objects, 8 event loops. Eight other builds shared the
machine (load average 13 to 16), so these are rough, single runs:

| Run | Requests/s | Generator CPU per request |
|---|---|---|
| First version, 400,000/s offered on 4,096 connections, under JFR; the server's heap was not pre-touched | 160,000 | 42 us |
| With the ETag cache (`online-checker.md`), closed loop, 512 connections, under async-profiler | 329,000 (best second 389,000) | 24 us |
| The same, open loop at 200,000/s | 200,000 | 32 to 34 us |

The first two rows differ in more than the cache, so they do not isolate its gain. In the second, `send` and `recv` are 39% of the
CPU (loopback delivery runs on the sender), the JIT 14%, signing 8%, building PUT bodies with their three digests 9%, and
comparing bodies 3%. Hand-written byte encoding could save at most the 8%, so I kept the readable signer. Below saturation a request costs more,
probably because each one wakes a thread on either side. The longest G1 pauses were 18 to 22 ms in a 12 s run, which would
spoil a 10 ms p99. ZGC's four longest safepoints were 2, 4, 7 and 19 ms on the same busy machine, so `bench` should run on ZGC.

Garage's 44 ms GETs come from Nagle's algorithm meeting delayed ACKs. Setting `TCP_QUICKACK` before every read would cost every
store a system call; the client sets it only when a read ends in the middle of a response.

## Workload decisions
- **Zipf 0.99 over objects**, the YCSB default, with ranks scattered over the prefixes. Zipf over prefixes would spread the head
  over 30 keys but put it all in one group. Over objects, the hottest of a million keys gets about 6% of the draws: the harder case for a
  per-key lock or a shared refill. A LIST takes the prefix of a drawn object.
- **Overwrites follow popularity.** Uniform overwrites would almost never invalidate a cached entry, and the witness would have nothing to catch.
- **Deletes are uniform or recent, and deleted keys come back.** With Zipf deletes, the top key would die within the first few dozen deletes and
  the run would measure cached 404s. Uniform deletes alone, at 4,000/s, would remove a million keys in minutes. New PUTs
  recreate the oldest deleted key once 1% are deleted.
- **New objects fill about 270 new prefixes at a time.** Adding to existing prefixes would grow a 30-key LIST to 45 in a minute, so that
  the result would depend on the duration. One prefix at a time would be a viral prefix by accident.
- **Read-backs replace later reads**, so the reported mix is the stated mix.
- **A suspected gateway gets only probes.** Otherwise every connection of the pool soon waits on a paused gateway, and the outage
  measures the pool and not the store.
