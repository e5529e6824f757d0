# Is there a metastable state?

**Problem.** Two open-loop chaos series built a backlog that lasted for minutes ([outages.md](outages.md)). I suspected the host, but a backlog that sustains itself looks the same.

An open loop with a backlog is a closed loop at its connection limit. So the question is whether throughput at that limit falls below the capacity, and whether it stays low after its trigger has gone.

## Found: refills collapsed when storage was slower than their timeout

A refill had a fixed timeout of 400 ms, and a replica queued up to 4,096 batches. Once the queue took longer than that, each answer came too late to be cached, and the retry joined the queue.

To provoke it, all three storage nodes shared one core, gateways had 16 MiB of cache, and half of the requests were LISTs of 500 keys. One run each, on a busy machine:

| Build | Client timeout | 64 connections | 4,096 connections | Failed requests |
|---|---|--:|--:|--:|
| Fixed timeout | 5 s | 1,303/s | **12/s** | 4,000 |
| Fixed timeout | 30 s | 766/s | did not end within the script's 150 s | |
| Adaptive | 5 s | 466/s before, 1,153/s after | 404/s | 0 |
| Adaptive | 30 s | 960/s | 792/s | 0 |

The timeout now doubles after a failure and follows three times the latency, and a replica drops a batch that has waited for half of it. I did not measure the two halves apart. The first lets a slow batch
finish at all; the second keeps the abandoned attempts from using the capacity.

**What remains.** A gateway does not cancel a read whose client has disconnected. Clients whose timeout is shorter than the queue waste work: the third row had 10,777 such timeouts.

This was probably not the cause of the two series. It needs refills to queue for 400 ms, and there the cluster served 55,000 requests/s or more on 4,096 connections, which is 75 ms each.
