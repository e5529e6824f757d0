# Sharing a gateway and the storage nodes among users

**Problem.** The [window of a heavy user](admission-rule.md#a-saturated-event-loop) counted only requests that waited for metadata, and followed only the event loop's utilization. Beside floods, a quiet user's read p99 rose from 4 ms
to 69 to 185 ms with listings, 26 to 35 ms with denied PUTs, and 15 to 37 ms with uploads. [The figures of that build](figures-before-0.3.0.md#a-quiet-user-beside-a-noisy-one) has all figures.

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

**What remains.** Storage nodes have no queue for each user. Each event loop decides by itself, and a user with many sessions counts as many users.

## Uploads

A flood of uploads still raised the quiet p99 to 2.1 to 2.9 times. The guess was that their sockets are read outside the quanta. It was wrong.
In a profile of the gateway's loop, reading was 9%. Copying, checksumming and sending three replicas of each block was about 40%, in one piece of milliseconds, which every hop of a small read waited for.

One gateway loop served `--scenario noisy-uploads` on tmpfs, for 4 to 6 s in each run. The quiet read p99 was 3 to 6 ms alone, and once 8.

| Option | Cores | Quiet read p99 without it, ms | With it |
|---|---|---|---|
| Only two fast uploads read in each iteration (c6cb6238, removed in 270539ff) | 6 for all nodes | 19; 17; 15 | 16; 16; 15 |
| The smallest window for the heavy user at all times | The same | 16; 16; 15 | 17; 19; 18 |
| A window that shrinks from 1.5 times the baseline | The same | The same | 15; 18; 15 |
| **Large blobs leave from an upload loop, and their frames share one buffer** (8f10f69b) | The same | 12; 16; 13 | 7.6; 20; 16 |
| | Separate for each node | 10.6; 10.8; 8.5 | **4.2; 4.6; 5.5** |
| The first option on top of that, in six pairs | Separate | 4.4 to 6.2 | 4.5 to 7.3 |

With separate cores, the quiet p50 fell from 1.7 to 2.1 ms to under 0.8. On 6 shared cores the flood became about 30% faster instead, and the nodes' threads probably wait for each other's cores.
The upload loop and the shared buffer were not measured separately. On 32 cores, an upload of 3 MiB takes 38 to 46 ms of server CPU time instead of 49 to 54, between builds that also differ otherwise.

## Bytes that nobody takes

A probe of 13 request shapes compared their CPU time, in one run on a busy machine. The worst against its control was a video player that requests `bytes=N-` and closes after 128 KiB: 5,570 µs against 1,360 for a closed range, because three slices of 896 KiB were read ahead.
Such a download now starts with 256 KiB, which the gateway may cache, and reads ahead as much as it has sent: 920 µs against 1,090 in a second run. Photos keep the full read-ahead, since each further read would add to their cost.
The next costliest was ListObjectVersions, which no cache holds.

## Floods that the window did not see

A probe flooded one gateway with 14 further shapes, each from one session on 256 connections, or 64 for copies and deletions. A quiet session sent GETs, listings of a prefix that it overwrote, and PUTs.
The gateway had one core and all other nodes two, on a busy machine. Each run lasted 5 s, so the medians are given. Alone, the quiet user's were 1.1 to 2.2 ms for GET, 1.2 to 2.8 for LIST and 5 to 10 for PUT.

| Flood | The quiet user's p50 before, ms | Cause | Change | After, ms |
|---|---|---|---|---|
| Listings with a delimiter, of 1,000 common prefixes | LIST 844; 1,003; 959 | Scans queue apart from point reads. The quiet user's many quick GETs hid its one slow listing in their mean. | All users' listings are samples too | 7.5; 6.0; 2.9; 38 |
| ListObjectVersions | LIST 39, PUT 63; GET p99 167 | They took no permit, so they were neither counted nor shed | They weigh as a listing | 5.2, 15; 15 |
| ListMultipartUploads | LIST 24, PUT 70; GET p99 257 | The same | The same | 4.6, 13; 16 |
| ListParts | LIST 39, PUT 45; GET p99 120 | The same | The same | 12, 26; 21 |
| DeleteObjects of 1,000 keys | PUT 428 | A body over 32 KiB starts at once, and its batch then waited for no window | The batch waits as a blob write does | 50; 52 |

The first change failed twice. Scans finish in batches, so most periods had no sample and let the window grow: 350 ms. A verdict now lasts until the next scan ends.
Then the median varied from 3 to 173 ms, probably because a period without arrivals counted as uncontended, and a draining backlog raised the baseline. A user's cost now carries over into the next period.

**What remains.** None of these is within twice the quiet user's p99 on so few cores: its LIST p99 beside the first flood is 52 to 91 ms against 11, because four scans of 1,000 seeks are still in progress.
A flood takes about 2 s to be throttled. Copies of 4 MiB raised the GET p50 to 14 ms, and small PUTs of one key or of one prefix the PUT p50 to 27 ms. Nothing was changed for those.
AssumeRole, missing keys, missing buckets and unknown access keys kept the GET p50 under 5 ms.
