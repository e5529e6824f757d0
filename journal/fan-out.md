# Ticks instead of cells

**Problem.** Neither [cells nor direct access](cells.md) made one bucket scale. At 16 units it served about 300,000 requests/s on machines that were two thirds idle, and with more connections some requests waited for many seconds.
The machines and the load are those of [the figures of 8c49cb3a](earlier-figures.md#method).

## The slowest machine set the rate

A trivial epoll server in C, with 500-byte requests and 3,000-byte responses, showed that we had been measuring the network.

| 48 clients and 48 servers, 768 requests in flight per client | Requests/s | p99, ms |
|---|--:|--:|
| A random server; two sets of machines | 521,000; 270,000 | 2,099; 4,169 |
| A random server, 64 in flight; first set | 439,000 | 78 |
| The server with the fewest requests in flight; second set | 1,756,000 | 63 |

Each machine's tunnel is one thread, which was 92% busy at about 60,000 packets/s. On a machine that loses half its time to the hypervisor it saturates first, and that machine collects all connections.
One such gateway had 16,390 connections and received 29,000 packets/s, over twice as many as the others, while it sent half as many bytes. It dropped none on its interface, so we take it that they queued for longer than TCP's timeout and were retransmitted.
The trivial server has waits of seconds too. This probably explains the earlier waits of up to 19 s without a fault, although those runs cannot be checked. It also produced the [late writes](late-writes.md#requests-that-arrive-before-their-fin):
30 before their fix, with 106,000 failed attempts, and none after it, with 184,000.

Our first series of options ran during such a collapse, and showed nothing. The comparison of cells and direct access had equal shares too, so its peaks say little. `bench --least-connections` now models the documented HAProxy.

## Options

8 units with least connections and 768 connections per generator. The options were switched at run time in one cluster, and each was measured once for 6.5 s. Each row adds to the one above.

| Option | Requests/s | CPU per request, µs | Storage | Gateways |
|---|--:|--:|--:|--:|
| 2b87acd, measured first and last | 350,000; 352,000 | 208; 208 | 102 | 99 |
| **Leaders propose every 10 ms, and drain garbage every 5 s instead of 0.5** | 383,000 | 183 | 84 | 94 |
| **Gateways are paced**, which the old rule denied to any closed loop with spare CPU | 402,000 | 164 | 80 | 79 |
| **Reads and validations leave every 4 ms** | 429,000 | 146 | 70 | 72 |
| Refills and blobs come from the gateway's own zone | 446,000 | 145 | 72 | 69 |
| Storage nodes and witnesses poll every 2 ms | 414,000 | 142 | 70 | 68 |

The leader's tick cut a node's log fsyncs from 691 to 297 a second. The slower drain accounts for 2.7 µs of its row.
Reading in one zone cuts the fan-out to a third, but gained 4% and would make every replica cache every row and blob, so it was dropped.

A second cluster on those machines had one group per cell and one RPC thread per storage node. It served 401,000/s at 163 µs without the ticks, and 380,000/s at 130 µs with them and polling.
So it is cheaper and no faster, and its leaders have three times the mean load.

**What was kept needs no flag.** A read queue's tick is up to a third of its own round trip, so a fast network has none. A paced gateway marks a request of up to three writes as deferrable, and a leader waits for its tick only if all its queued requests are.

## Result

Alternately on the same machines; 8c49cb3a also has unrelated changes. Requests/s in thousands, and µs per request:

| Units | 2b87acd | 8c49cb3a |
|--:|---|---|
| 1 | 87, 87, 99 at 110, 114, 104 | 96, 106, **63** at 97, 95, **121** |
| 4 | 204, 197, 230 at 169, 176, 162 | 220, 229, 247 at 144, 140, 140 |

The slow run was not traced. In the first new run at 4 units, the script stopped the cluster before one generator had ended, which failed 1,021 requests.

On one machine at 95,000/s, alternately for 25 s, 2ee92fe2 served 11,088, 10,559 and 10,753 requests per server CPU-second, against 10,058, 9,872 and 9,651 for 2b87acd. All runs held the latency limits,
but the write p99 rose from 28 to 35 ms, probably by the leader's tick, and the read p99 from 6.2-7.0 to 6.3-7.5 ms.

**I expected 750,000/s at 16 units, and got 487,000.** Twice the machines added 14% to the figure of 8 units, which came from quieter ones. The hit rate falls from 41% to 29%, and with 48 storage nodes a tick of 4 ms rarely collects two reads for one of them.
Ticks only postpone the fan-out. Cells would bound it, and have not been measured with these ticks or with least connections; that is the next design to try.
