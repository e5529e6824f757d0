# One batching policy

**Problem.** On 96 machines, one cluster served 60% of what eight independent ones did, and its rate followed the packets of a gateway for each request.
Each event loop had its own queues and connections for each group, so nearly every batch had one item. Ticks on those queues made the fleet slower (250,000/s against 300,000), and ticks on a single event loop made it faster (368,000).
On one machine a write waited in four timers, and whether a gateway paced at all depended on its idle connections.

## Where the queues live

| Option | Result |
|---|---|
| The whole metadata and blob client on one thread | Not built. Cache lookups, copies and decoding cost about 10 µs a request, which would limit a gateway to 100,000/s. |
| Shared connections, with the queues still on each event loop | Not built. It merges packets but not calls, and each loop would have to finish its batches just before the common flush. |
| Shared queues on one of the event loops | Not built. Every call would wait behind that loop's S3 requests. |
| Shared queues on a thread of their own, always | Not built. A lone client would pay two wake-ups for each round trip. |
| **The same classes twice: on a shared loop while there is a delay, and on the caller's loop otherwise** | Chosen. With a delay, items wait in an inbox that the next flush reads, so the hand-off wakes nobody. Without one, there is no hand-off. |

A large gateway has one shared loop for every six event loops. Dividing the *peers* among the shared loops would save more packets, but a hedge or a blob write would then span threads.

## The delay

A request costs up to 2P / (r t) packets and waits in proportion to t, so the sum of both costs is lowest at a t that grows with the square root of P / r.
A fixed r t / P would give 0.2 ms on one machine and 10 ms in a lightly loaded fleet.

The rate alone cannot tell 64 connections in a closed loop from an open loop of the same rate, and a delay only harms the former. The old rule counted idle connections.
The new one uses the peak of the requests in progress: an open loop exceeds its mean after every pause of the collector, and a closed loop never does.
