# Twice the peak on a gateway that is the limit

**Goal.** Complete 90% of the peak, and reject the rest quickly.

If a response costs *c* and a rejection *r*, a gateway that answers all of twice its peak completes the share *x* with *x c* + (2 − *x*) *r* = *c*. For 90%, *r* must be under 0.09 *c*: about 4 µs, where the sockets alone take about 15.
So a client that never backs off must either wait, or take the time of the others. With *r* = 0.3 *c*, answering everything completes 57%.

Below the limit on active connections, requests wait, and 80 to 110% of the peak completes. At that limit, a rejection closed its connection, and most reconnections were closed without a response.

| At the limit of 4,096 active connections, with 12,000 open | Completed | Failures in 4 s |
|---|---|---|
| A rejection closes its connection | 40%; 41%; 44% | 55,000 to 65,000, of which about 10,000 got a 503 |
| **It keeps the connection, and rejections are 125 µs apart, but at most 1 s late** | 72%; 66%; 69% | About 37,000, all with a 503 |

These runs had no TLS, which makes each reconnection far more expensive. The two changes were not measured separately.

Shedding below that limit with paced rejections was not built. By the same arithmetic, a rejected client would wait longer than all wait now.

**What remains.** The goal is missed. With 12,000 requests in progress instead of 1,024, a request cost the gateway from 11% less to 15% more. A new connection at the limit is still closed.

**A later profile** of one loop at that limit, on a busy machine, put a rejection at about 30 µs: 10 in the gateway's code, and an equal share of the sockets' time for the rest. That is about half of a response, so answering everything at once would complete almost nothing.
Even free code would leave five times the 4 µs. Two undisturbed runs near 31ea742f completed 66% and 57%, on tmpfs and with a peak of 33,000 to 34,000/s. Nothing was changed.
A request at the limit could wait for a permit instead of for its rejection, which costs nothing. That was not built: it rejects less, not sooner, and a waiting write would need its deadline before it starts.

## The arrival queue

Everything above describes the code before a65d2c2a. The following runs had one event loop, a heap of 1 GiB and 12,000 connections, on tmpfs.
Unless stated otherwise, the gateway had one core of a busy machine, where one build's peak varied from 13,000 to 22,000/s.

**Causes.** A response cost about 60 µs.

1. The `send` call alone took 12 to 13 µs, for a 503 as for a response. Rejections were paced at 8,000/s, and that pace ended once 8,000 waited. They took about a quarter of the loop.
2. They ignored users. Beside one session that listed on 6,000 connections, 36% of a quiet session's requests got 503.
3. An iteration of the loop handled thousands of requests, and each call to another node takes an iteration. Writes then spent 0.8 s in their commit, and some reached the client's timeout of 5 s.

| Option | Completed share of the peak | Notes |
|---|---|---|
| Paced rejections, as before | 81%; 86%; 71%; 87%; 81% | 4,000 to 7,000 rejections/s |
| Wait for a permit, in one queue for all loops | 98%; 85% | Not committed. Iterations stayed long, and 4 to 6 requests of each run timed out. |
| A queue for each loop, and reject all of the excess at once | 21% | 28,000 rejections/s, so *r* is about 0.44 *c*. An earlier run with a cold gateway had too low a peak to compare. |
| That queue, 256 starts in an iteration, and 2,000 rejections/s | 58% to 126% in eight runs, some with a cold gateway | Side by side on one core, it lowered the peak itself by 11 to 13%. |
| **1,024 starts, and 1,000 rejections/s** | 91%; 113%; 96% | With a heap of 4 GiB, which has permits for all: 86%; 105%; 96% |

On 32 idle cores, the build before completed 85%, 80% and 73%, and d5e3a236 111% and 91%. A share above 100% is probably the compiler's progress since the control, or noise.

Side by side with the earlier build on one core, the bound of 1,024 changed the rate of a closed loop of 1,024 connections by −7% and +2%. With 3,500 connections it cost 3 to 4%, and the write p99 fell from 1.8 to 2.0 s to 0.9 s.
Beside the flood on 6,000 connections, the quiet session got no 503, and its p99 was 27 to 42 ms instead of 270 to 295.

**A wait counted twice.** The write fence subtracts the time for which a gateway has not read a large body. With the whole wait subtracted, 3 to 9 uploads of a run got 503, probably because they seemed older than their key's previous write.
The wait now counts only until the kernel has received the last byte. None of the six final runs had such a 503.

**What remains.** The second half of the goal is missed, by choice: about 1,000 of 16,000 excess requests a second are rejected at once. The others wait, for about 1 s in the gateway and then in the generator.
Both halves together need *r* under 0.09 *c*, and the `send` call alone is 0.2 *c* on loopback. The queue knows only the user of a connection's previous request, which behind a proxy may be another one.
