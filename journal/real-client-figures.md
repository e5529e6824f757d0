# Slow links, many connections and noisy users at c58289c4

Each [scenario](../docs/benchmarking.md#real-clients) ran once beside its control, for 4 to 10 s, on c58289c4. Unless a row says otherwise, a gateway had one event loop, and the cluster, on tmpfs, shared four cores of a busy machine with the generator.
So the counts are reliable, and the times are rough. CPU time is that of all servers for each request, and includes much idle polling at these rates. No run had a violation.

| Shape | Control | Result | Goal |
|---|---|---|---|
| 4,000 uploads/s into one prefix with bodies 100 ms late, with ascending and with random names | No 503 | No 503 | No rejection: met |
| 512 such writers of one key | 3,566/s with a key each | 3,291/s, no 503 | |
| 14,500 mostly idle TLS connections: the others' read p99 | 5.7 ms | 3.6 ms, no 503. Each takes 3.0 KB of heap and about 5 KB outside it, without the kernel's share. | 200,000: not run, for lack of file descriptors |
| New TLS connections through two gateways | | All of 4,769 resumed | Over 90%: met |
| 800 of those a second at one gateway: the others' read p99 | 45 ms | 82 ms | |
| The main mix at 6,000/s over TLS with a million sessions: the gateway's cores, in three steps | Plain: 1.03; 0.79; 0.76 | 1.10; 0.91; 0.86 | 1.25 times: met at this rate; not run at the peak |
| Previews of 300 KiB: CPU time | 250 KiB: 1,419 µs | 1,522 µs | 1.3 times: met |
| Ranges of 16 KiB of a video | Objects of 16 KiB: 526 µs | 467 µs | |
| Pages of a prefix with 10 writes/s | No writes: 2,542 µs | 2,756 µs | |
| Prefixes without their final `/` | With it: 541 µs | 716 µs | |
| A copy of 64 MiB onto its own key: p99 | 4 KiB: 8.2 ms | 9.4 ms | |
| Downloads at 1 MiB/s: the gateway's CPU time for each MB | Full speed: 3.0 ms | 4.0 ms | |

## A quiet user beside a noisy one

The goal is at most twice the quiet user's read p99 when alone. It got no error in any run. The first three rows are three runs of 3 s on 32 idle cores, at f38f4879.

| The noisy user floods | Alone, ms | Beside the flood, ms | Goal |
|---|---|---|---|
| Listings of 1,000 keys | 2.6; 3.5; 2.7 | 8.4; 6.9; 8.6 | Missed |
| Denied PUTs | 4.7; 3.3; 2.6 | 5.3; 5.2; 4.2 | Met |
| GETs of one key | 3.7; 4.4; 6.4 | 6.1; 5.4; 3.9 | Met |
| GETs of 5 MB, on four cores | 4.7 | 10.6 | Missed |
| PUTs of 1 MiB, on four cores | 5.3 | 45 | Missed |

## Twice the peak

The goal is to complete 90% of the peak and to reject the rest quickly. **A gateway that is itself the limit meets only the first half:** rejecting all of the excess [would take most of its time](gateway-overload.md).
In two runs of `--scenario overload` on 32 idle cores, at d5e3a236, one event loop with a heap of 1 GiB completed 111% and 91% of peaks of 18,766 and 22,059 requests/s, on 12,000 connections.
Under 1,000 requests/s got 503. The rest waited, in the gateway or in the generator, and the read p99 was 2.3 to 2.9 s after 6 s.
On one core of a busy machine, c58289c4 completed 91%, 113% and 96% with that heap, and 86%, 105% and 96% with one of 4 GiB.

## What is not built

- Storage nodes have no queue for each user. Each event loop of a gateway [limits its heaviest users](fair-sharing.md#the-queues-behind-the-gateway) instead, and a user with many sessions counts as many users.
- Scrubbing, repair and erasure run at fixed rates, and do not yield to clients. The compaction of blobs does.
