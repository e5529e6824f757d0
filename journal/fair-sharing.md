# Sharing a gateway and the storage nodes among users

**Problem.** The [window of a heavy user](admission-rule.md#a-saturated-event-loop) counted only requests that waited for metadata, and followed only the event loop's utilization. Beside floods, a quiet user's read p99 rose from 4 ms
to 69 to 185 ms with listings, 26 to 35 ms with denied PUTs, and 15 to 37 ms with uploads. [The manual](../docs/performance.md#a-quiet-user-beside-a-noisy-one) has all figures.

## The event loop

| Option | Result |
|---|---|
| A smaller window | Not built. A denied request is never in progress, and fewer requests in flight leave the loop idle. |
| A token bucket for each heavy user | Not built. It needs a rate, and wastes what the others do not use. |
| A time slice for heavy users as long as the others have had | Not built. Parsing and sending happen outside the slice, so a heavy user's own work would lengthen its next slice without bound. |
| **Heavy users' responses leave in quanta of cost, with a poll of the sockets between two** | Chosen. A client sends its next request after a response, so this also spaces out the work before it. |

Denied PUTs show this change by itself: 3.8 to 4.4 ms. A listing waits before its XML is written, and now gives 5.9 to 6.7 ms. Netty runs a plain task before it polls again, so the quantum is a timer of 0 ns.

The flood of one key completes about 35% fewer requests, probably because its batches are smaller, although its quiet neighbor already met the goal. A quantum above 8 was not tried.
A user that is alone never waits. Requests without a valid signature count as one user, but do not make the only real one wait, or a load balancer's health checks would.

## The queues behind the gateway

| Option | Result |
|---|---|
| Fair queues on the storage nodes | Not built. Calls are batches of many users, and wait in the gateway's queues and in the connection too. Each of those would need the user. |
| A window from the heavy user's own lowest latency | Not built. A user with cache hits and writes has no meaningful minimum. |
| **The window also counts blob reads and writes, and shrinks while the light users' mean latency exceeds twice its baseline** | Chosen. The baseline is learned while the window is at its smallest, so a slower cluster throttles nobody for good. |

In `StorageSharingTest`, in virtual time, a quiet read takes at most 10 ms instead of 256, and storage stays over 90% busy. On real processes, the downloader lost about 25% of its rate and the uploader 16%.
Beside many cheap requests the tolerance is 10 ms instead of 1, because a busy gateway delays its calls on purpose. A blob write waits for at most 1 s, because its deadline may be running.

**What remains.** Uploads miss the goal, at 2.1 to 2.9 times; their sockets are read outside the quanta. Each event loop decides by itself, and a user with many sessions counts as many users.

## Bytes that nobody takes

A probe of 13 request shapes compared their CPU time, in one run on a busy machine. The worst against its control was a video player that requests `bytes=N-` and closes after 128 KiB: 5,570 µs against 1,360 for a closed range, because three slices of 896 KiB were read ahead.
Such a download now starts with 256 KiB, which the gateway may cache, and reads ahead as much as it has sent: 920 µs against 1,090 in a second run. Photos keep the full read-ahead, since each further read would add to their cost.
The next costliest was ListObjectVersions, which no cache holds.
