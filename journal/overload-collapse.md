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

At that time a gateway did not cancel a read whose client had disconnected: the third row had 10,777 such timeouts. See the next section.

This was probably not the cause of the two series. It needs refills to queue for 400 ms, and there the cluster served 55,000 requests/s or more on 4,096 connections, which is 75 ms each.

## Reads that nobody waits for

A read now asks its connection before it joins a refill batch, before a retry, and before it returns its metadata, which also saves the blob read or the XML. Blob reads that are already queued still run, because
several requests may share one. The rows above were not measured again. In `ValidatedReadsTest`, a new read behind 5,000 abandoned ones finishes within two refills.

**A second source of such work, found by reading.** When a validation failed, the read started a new attempt 10 ms later, but the old attempt's refill stayed in the queue. With a cold cache, each retry during a witness
outage added another copy of every waiting read. In the test, 5,000 reads, refills of 100 ms and an outage of 500 ms made reads fail. The same check drops those refills.

## Found: writes collapsed when the leader was slower than their timeout

The large run's flood of one prefix had a write of 17 s, and a request of 6.4 s from another client. I looked for starvation in `WriteAdmission`. It has none: it keeps no queue and no order. There were two other defects.

To provoke them: one group, two gateways with 24 event loops each, and `bench --objects 5000 --rate 500 --scenario viral --write-rate 18000 --scenario-connections 12000 --duration 35s`.
After the warm-up, all three storage nodes were pinned to one core. The machine was shared and very busy, so only the large differences mean anything.

| Build | Viral writes/s | Seconds without a write | Longest viral write | Other prefixes: longest request, failed |
|---|--:|---|--:|---|
| Before | 1,643 | From the 9th on | 50.9 s | 25.4 s, 1,476 |
| Before, second run | 4,014 | 9 | 29.3 s | 23.0 s, 0 |
| A limit on waiting commits | Not finished | Most | Over 25 s | Over 25 s, some |
| That limit from the last byte, and kept while nothing finishes | 4,225 | 3 | 12.7 s | 6.7 s, 0 |
| Also an adaptive write timeout | 9,428 | 0 | 2.9 s | 1.7 s, 0 |

The last two rows shed most attempts, and 280,000 viral writes failed after five `SlowDown`s. The timeout was not measured without the limit.

**Admission did not apply.** A prefix was hot above 500 writes/s on one event loop. 60,000 writes/s over 192 loops are 312 on each, and a closed loop offers even less once its latency rises.
`FleetAdmissionTest` offers three times the capacity of a first-in, first-out group. The longest wait in the first 8 s, and in the next 10 s (with the limit on commits, the third row above):

| Event loops | Before | With a second limit |
|--:|---|---|
| 8 | 0.4 s, 0.1 s | 0.4 s, 0.1 s |
| 48 | 0.8 s, 0.6 s | 0.8 s, 0.4 s |
| 192 | 5.3 s, 12 s, and growing | 1.4 s, 0.4 s |
| 768 | 5.3 s, 12 s, and growing | 1.5 s, 0.6 s |

Lowering the rate threshold would shed slow uploads, whose latency is the client's. Lowering the first limit's minimum had cost two thirds of the capacity ([viral-prefix.md](viral-prefix.md)). So a second limit counts only
the time in which a write waits for the cluster, and has a target of 250 ms, which small batches alone do not reach.

**The model passed and the real cluster still collapsed.** The first version counted only commits, and returned to its maximum after a second without a sample, which is exactly what a long queue looks like. I changed both at once.

**The timeout.** Three empty seconds remained, and in every run the rate fell to zero when the latency passed about 1.5 s, long before any client's timeout. A write request had a fixed timeout of 1 s. Once the leader
was slower, each verdict arrived too late, and the repeated request joined the queue: the refills' defect, which we had fixed without looking for its twin. Both now use `AdaptiveTimeout`.

With the same pinning and 16,000 requests/s, 90% of them PUTs to many prefixes, the last build served 6,646/s and failed none. Nothing sheds such a load, so its backlog grew. One gateway wrote about 4% of its PUTs with
two copies, because on the shared core one node is at times three times slower than the others.

**What remains.** A small blob may wait 15 s in a gateway's queue, but its commit must follow within about 4 s. A blob stage that is overloaded that far by many prefixes would store blobs that nobody commits. No run showed it.

## Reads that starved behind slow commits

The [independent check](independent-check.md) slowed all three disks to 400 ms per fsync. Writes then took 1 to 4 s, but a LIST of a prefix that was being written took 9 s, until the disks recovered.
Its marker named a batch that had not committed yet. The replica gave up after a fixed 300 ms, the gateway validated again, and the new marker named the next uncommitted batch.

- **Keep the first marker, and retry only the refill.** Not built. Refills are batched under their highest marker, so the old read would still fail together with newer ones.
- **Wait as long as the request allows, and fail with `OVERLOADED`.** Chosen. That code already doubles the gateway's read timeout, so one constant and no new mechanism was involved.
