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
spoil a 10 ms p99. ZGC's four longest safepoints were 2, 4, 7 and 19 ms on the same busy machine, so `bench` first ran on ZGC; it now uses the parallel collector (`gateway-cpu.md`).

Garage's 44 ms GETs come from Nagle's algorithm meeting delayed ACKs. Setting `TCP_QUICKACK` before every read would cost every
store a system call; the client sets it only when a read ends in the middle of a response.

## A cheaper generator
The generator took 30 us per request at peak and 45 at 50,000/s, on the servers' cores. The aim was 18 and 25, and under 1 ms added to the read p99.
All figures are from a shared 32-core machine with a load average of 44 to 120, the main mix on 50,000 objects, and a default cluster in tmpfs.
That load inflates CPU times and rules out latency claims, so single changes are judged by profile shares and allocation.

| Open loop at 50,000/s, alternately, load average 53 to 59 | CPU per request | Allocation per request |
|---|---|---|
| Before | 35.3, 40.2, 30.0 us | about 6 KB |
| After | 29.0, 26.8, 25.8 us | 1.0 KB |

| Change | Its own effect |
|---|---|
| One event loop for each 20,000/s, not always eight. Below 12,000 events/s a loop sleeps in epoll and is woken for each event. | Side by side at 20,000/s on an overloaded cluster, eight loops took 45.8, 45.9 and 42.3 us, and one took 41.3, 36.2 and 37.8. The old build took 51.5, 49.1 and 44.4. |
| A new wrapper for the shared read buffer every 256 uses | Reading its reference count was 6.1% of the CPU, and is now under 0.5%. The probable cause is false sharing, after the collector has put the wrappers of several threads side by side. |
| The timeout scan runs when the oldest attempt can expire, not every 25 ms | From 2.3% to 0 with 4,096 connections; 0.3% to 0 with 128 |
| Requests are signed in reusable buffers, and headers are matched as bytes | Signing from 7.1% to 6.2%, Netty's write path from 3.4% to 1.6%; allocation from about 6 KB to 3.2 |
| Content is generated from a table of offsets, which C2 vectorizes, and compared in blocks | From 1.7 to 0.8 us for 6.7 KB in a microbenchmark; from 4.2% to 2.0 and 2.4% |
| PUT bodies are generated in 4 KiB blocks and never stored; LIST pages are read from a shared array | Allocation from 3.2 to 1.0 KB. No CPU gain: PUTs 7.7% to 7.5%, LISTs 5.5% to 6.5%. |
| The heap is touched at the start, and metaspace no longer triggers a full collection (63 ms) | Not measured by itself. It adds seconds to the start. |

At 300,000/s, 1.0 KB per request means a collection every 3 s. One took 1 ms in a steady state, and 9 to 19 ms at the start or with thousands
of new connections, so pauses should cover under 1% of the time. That is a calculation; the report's *wait in the generator* measures it in each run.

The aim of 18 us was not reached here: a closed loop at 57,000/s took 23.8 us. Of that, `send` is 43%, `recv` 7.5% and epoll 4%, so 13 us are the kernel's.
In another profile, half of `send` was one spinlock release, probably the wake-up of the gateway's event loop; a gateway that is busy enough to poll needs none. Digests of
PUT bodies are 7.5%, LIST checks 6.5%, signing 6.4% and body checks 2.4%.

What failed or was rejected:
- **One loop for each 25,000 or 30,000/s** left a loop 75% busy, and it fell behind whenever it lost its core.
- **A young generation of 640 MB**, to start sooner, would have meant a pause every 0.6 s at the 3 KB per request of that time.
- **A vectorized comparison directly on the `ByteBuffer`** gained nothing (1.2 to 1.8 us). Copying into a `long[]` took 0.6 us, but needs a second loop for generation.
- **Raw sockets instead of Netty channels** could save at most the channels' 4%, and TLS would need its own code. Not built.

## SDK headers, and a second attempt at the C client's cost
Each attempt now has a signed invocation ID and attempt number, as in the SDKs for Java, Go and JavaScript. The IDs do not come from
`--seed`: a second run would repeat them, and the store would take its writes for retries. `chaos` sends none by default, which keeps the
fault tests' workload as it was, and keeps covering clients without these headers.

A C client that checks only the status line takes 17 us at 200,000/s and 23 at 50,000/s. To compare like with like, the generator ran one event loop
with 256 connections in a closed loop, against a throwaway in-memory server on two other cores, with 60,000 objects. The runs alternated, on a
machine with seven other builds, and measured 7 s after 12 s:

| | CPU per request, us | Of that, outside the kernel | Allocation per request |
|---|---|---|---|
| Before | 24.8; 27.3; 29.6 | 11.9; 13.4; 14.5 | 1.37 KB |
| After | 22.1; 24.7; 26.3 | 10.9; 11.7; 11.3 | 1.26 KB |

The noise hides single changes, so these are shares of one profile each, in which the kernel's share rose from 47% to 51%:

| Change | Share of the event loop |
|---|---|
| A header line is built once, for both the request and its canonical form; digests are formatted 8 digits at a time | Signing from 8.9% to 7.8% |
| A listing is tokenized once, and tags are compared as words | From 7.7% to 6.8%. I expected half: finding a tag still takes about 20 ns. |
| Header names are told apart by their first letter, and numbers are parsed in place | From 4.9% to 3.6% |
| A loop sends after it has read all responses of a poll | Not separable from the noise. The compiler's time fell from about 8 to 5 s in these two runs, which had different phases. |

Against a real cluster on 32 cores the gain is smaller. Both generators ran alternately against the same servers, with 6 event loops, 2,048 connections
and 200,000 objects, for 7 s after 6 s. The host stole over 40% of the time during the first run of the old one.

| CPU per request, us | Closed loop, about 190,000/s | Of that, in the kernel | 90,000/s |
|---|---|---|---|
| Before | 52.4; 31.5; 30.0 | 33.1; 15.6; 14.9 | 61.7; 35.9; 36.4 |
| After | 29.9; 28.5; 29.3 | 15.8; 15.1; 16.0 | 35.5; 34.6; 35.0 |

**The aim of 17 us is missed, and a client that checks every answer cannot reach it here.** The kernel alone takes 15 to 16 us, most of it
in `send`, which also delivers the packet to the server's socket. MD5, SHA-256 and generating and comparing bodies take about 3 us more.
No other method has 2% of the profile. With 256 connections, Netty's channels are 6% of it. The time outside the kernel is 2 us higher with 2,048, probably because a channel's
many objects leave the cache between two uses. Raw sockets with one flat record for each connection would be the next step, but TLS would need its own code.

## A slow disk delayed reads in the generator
Reads and writes shared one arrival schedule and one connection limit. At 300,000/s, writes that stall for 140 ms take all 4,096 connections,
and every read then waits. With fsyncs of 450 ms on all three storage nodes, 8,000 requests/s and 512 connections, one run each:

| | Reads served | GET p50 | GET p99 |
|---|---|---|---|
| One schedule | Almost none; 80,110 arrivals unsent | | 8,159 ms |
| Separate Poisson processes and pools; writes take at most 75% of the connections | All | 0.7 ms | 7.0 ms |

So the servers did not make these reads wait. In both runs, nearly every write timed out.

## The SDK as a second client
`bin/sdk-bench` replaces only the `CallSender`, so the workload, pacing, checks and report are those of `bench`. The SDK's retries stay on; an
interceptor counts them, and each counts as an attempt with an unknown outcome. At 2,000/s after 10 s of warm-up it took 920 us per request.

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
