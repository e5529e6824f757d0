# Small blobs through the group's leader

**Built in e459baed and b90924e3, measured, and removed in cbf1991a.**

**Problem.** A small PUT takes two serial steps from its gateway: 48 ms for the blob and 63 ms for the commit [on a fleet](time-with-cache-pools.md). The gateway also sends the bytes three times, and its network was the limit.

## Options

| Option | Verdict |
|---|---|
| Put the bytes into the Raft log | A commit needs only two copies, and every byte would be written twice. |
| The gateway sends the blob to three nodes and the mutation to the leader in one flush. The leader waits for a report from each node. | Not built. It saves no bytes, needs blob names before their batch exists, and adds reports between the nodes. It would add no bytes to storage nodes, so it is the one to try next. |
| **The gateway sends the bytes once, inside the mutation. The leader stores them, and then proposes the mutation with that blob.** | Built, for up to 32 KiB, which is 98% of the main mix's objects. |

The leader ran the gateway's own blob writer, so the volumes, copies and retries were the same. If that took over 1 s, the group committed a refusal, and the gateway stored the blob itself.
An error would not have done, because another copy of the request may have applied. The simulation had a scenario and three mutants for it: an early acknowledgement, an uncommitted refusal, and two copies of a request that got different blobs but shared one result.

## Counts

Real processes on one machine, overwrites of 4 KiB with 64 connections, three alternating runs. The machine was overloaded, and the rates of the two orders overlapped: 645 to 1,056 and 536 to 1,552 a second.

| For each PUT | Blob first | Through the leader |
|---|--:|--:|
| Bytes from gateways to storage nodes | 12,600 | 4,300 |
| Data segments between them | 1.3 to 1.4 | 0.4 to 0.7 |
| The same with one connection | 7.8 to 9.0 | 2.8 to 4.1 |
| Bytes between storage nodes | 600 | 8,800 |

`FleetPacketTest`, in virtual time, in which computing costs nothing:

| Gateways | Mean PUT, ms | Packets of gateways per request | Packets of storage nodes | Calls of `writeSmallBlobs` |
|---|---|---|---|---|
| 32 | 26.5, 22.8 | 0.86, 0.83 | 0.75, 0.85 | 0.21, 0.04 |
| 32 in pools of 8 | 39.6, 31.3 | 0.65, 0.64 | 0.13, 0.26 | 0.06, 0.04 |
| 100 in pools of 8 | 39.8, 29.5 | 0.65, 0.64 | 0.14, 0.16 | 0.06, 0.01 |

## On 96 machines

8598a804, with a property that selected the order. Each row is one run of 12 s at each load. The last two followed the first on the same cluster, and had 31 generators instead of 32.

| Order | Peak, requests/s | Write p50, p90, p99 at about 400,000/s, ms |
|---|--:|---|
| Through the leader | 498,000 | 74, 165, 338 |
| Blob first | 507,000 | 72, 118, 211 |
| Through the leader | 416,000 | 79, 272, 565 |

| Per request in the last two rows, at that rate | Blob first | Through the leader |
|---|--:|--:|
| Mean PUT; mean DELETE, ms | 75; 46 | 115; 101 |
| TCP segments of gateways; of storage nodes | 9.1; 3.2 | 8.7; 4.4 |
| CPU time of gateways, µs | 99 | 100 |
| CPU time of storage nodes; their wait for a core, µs | 99; 125 | 119; 259 |
| Of that CPU time, the threads that receive, send and log blobs | 37 | 40 |

The blob's step did halve, from 28 to 14 ms by the difference between PUT and DELETE. But the storage nodes had become the limit, and the commit grew by more.
I had expected the gateways to save CPU time, and they saved none: their cost is in packets and in S3, and a flush sends its packets with or without a blob.

The comparison is not clean. Only 3 of the storage nodes' additional 20 µs were in the threads that handle these bytes, and volumes were being copied in both runs with the new order.
Still, three further runs with the new order and other variants had a write p90 of 189 to 272 ms, and the previous build with the old order had 113. b90924e3 then stored the leader's own copy without a socket, which no fleet measured.

## Decision

Removed. It moves work from gateways, which are easy to add, to leaders, which are not, and no run at the target's load showed a gain.
Sending bodies only to idle leaders would have kept two write paths, and the pools' own, for an estimated sixth of a write's latency at low load.

On one machine it cannot help either: the gateway's round trip to the followers only becomes the leader's, and the two fsyncs stay serial.
