# Where the time goes with blobs on their cell, and with cache pools

**Question.** Do [small blobs on their key's cell](blob-locality.md), [fewer wake-ups](storage-wake-ups.md) and [cache pools](cache-pools.md) close the gap to independent clusters, and where does a pool win? Only many machines can answer that.

**Answer.** One cluster now serves 64 to 66% of what independent ones do, [up from 54%](time-after-shared-queues.md), and 76% if both have twice the requests in flight. The goal is 90%. Pools lose with 32 gateways, and win with 96.

## Method

The machines and the load are those of [the previous table](time-after-shared-queues.md#method), except that the bucket was split in advance. The *reference* is eight independent clusters of the same build on the same machines.
There were three sets of machines, so compare only within one. Each figure is **one run**, of 12 s unless stated, and no run had a violation. 9a535f2b did not run on these machines.

| Set | Build | Idle round trip | Stolen CPU time | Storage cache |
|---|---|--:|--:|--:|
| A | 177bcedc | 3 ms | 5 to 11% | 2 GiB |
| B | 2c94e967, with properties for the variants | 2 ms | | 4 GiB |
| C | af1b1982 | 4 ms | 14 to 28% | 4 GiB |

## Result

| | Limit, and how it is counted | A | A, reference | C | C, reference |
|---|---|--:|--:|--:|--:|
| Peak with 768 requests in flight on each generator, before and after the open loops | 1,168,000: a trivial server's 36,500/s for each gateway | 432,000; 523,000 | 734,000; 798,000 | 389,000; 459,000 | 625,000; 720,000 |
| Server CPU time per request in the second, µs | 31: the [roofline](throughput.md) | 150 | 99 | 170 | 121 |
| Peak with 1,536 in flight | | 631,000 | not run | 548,000 for 60 s | 721,000 for 20 s |
| µs there | 31 | 153 | | 156 | 115 |
| Read p50, p99 at 200,000/s, ms | Two round trips | 15, 87 | 6.5, 26 | 24, 102 | not run |
| Write p50, p99 there | Five round trips and two fsyncs | 43, 146 | 28, 73 | 69, 210 | not run |
| Read p50, p99 at 400,000/s | | 28, 2,376 | 8.8, 56 | 44, 2,056 | 16, 92 |
| Write p50, p99 there | | 66, 2,540 | 37, 125 | 101, 2,146 | 55, 194 |
| Metadata hit rate | | 29% | 67% | 29% | 67% |

At 400,000/s, one cluster's generators left 1 to 1.5% of the requests unsent, and that backlog is the p99 of seconds. The gateways' own slowest 1% of reads took 127 ms on A.

| Phase on C: generators finished, s | Half | 90% | Last |
|---|--:|--:|--:|
| Loading 1.44 million objects | 30.9 | 34.2 | 38.0 |
| The same, the reference | 23.4 | 34.3 | 36.2 |
| Reading 6.3 million keys back | 41.3 | 50.1 | 54.3 |

### The run of 60 s on C

| Machines | User | Kernel | Other, mostly the tunnel | Stolen | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 25% | 10% | 30% | 14% | 0% | 21% |
| Generators | 9% | 8% | 41% | 15% | 0% | 27% |
| Storage nodes | 21% | 10% | 13% | 20% | 3% | 33% |
| Witnesses | 6% | 3% | 19% | 12% | 0% | 61% |

| Per request | One cluster | Reference |
|---|--:|--:|
| Gateways, µs: total; S3 loops; shared loop | 80; 58; 19 | 65; 51; 10 |
| Storage, µs: total; polling and RPC loops; apply; blob reads | 73; 24; 12; 5 | 48; about 13; 7; 7 |
| Witnesses, µs | 2.8 | 2.0 |
| Flushes of a gateway | 0.16 | 0.068 |
| Raft entries, on all replicas | 0.008 | 0.002 |
| Wake-ups on storage nodes | 0.42 | 0.26 |
| TCP segments that gateways send, the tunnel's included | 8.4 | 6.6 |

| ms in the gateway | Total | Metadata read | Blob read | Blob write | Commit |
|---|--:|--:|--:|--:|--:|
| Read, typical | 39 | 39 | 0.4 | | |
| Read, slowest 1% | 259 | 233 | 26 | | |
| Write, typical | 111 | | | 48 | 63 |
| Write, slowest 1% | 579 | | | 127 | 451 |

**Why the last were last.** The three slowest gateways lost 45 to 48% of their CPU time to their hosts, and their mean request took 106 to 153 ms against 58. The three slowest storage nodes lost 45 to 57%, and synced their logs in 8 to 13 ms against 2.

## Variants with 32 gateways

Only the gateways restarted between these.

| Set | Variant | Peak | µs | Read, write p50 at 400,000/s | Reading |
|---|---|--:|--:|--:|---|
| A | Default | 523,000 | 150 | 28, 66 | |
| A | Each generator uses only four gateways | 677,000 | 146 | | That is the reference's client side, and reaches 85% of its rate. |
| A | Pools of 8 | 426,000 | 173 | 46, 96 | Each miss crosses one more saturated tunnel, and storage became no cheaper. |
| B | Default | 500,000 | 168 | 33, 78 | |
| B | Pools of 4 | 414,000 | 205 | 55, 111 | |
| B | A delay of two thirds | 476,000 | 190 | 29, 65 | More packets cost as much time as the shorter wait saves. |
| B | No validation: each read is a refill | 538,000 | 170 | 25, 66 | At a hit rate of 29%, validating gains nothing here, because a stale entry costs a second round trip. |

With 96 gateways on B, [pools won](cache-pools.md#with-96-gateways). The samples of most gateways were lost in that run, so it has no figure for their CPU time.

## A zone is cut off

On C, at 320,000/s, a zone's 8 storage nodes, 2 witnesses and a coordinator were cut off for 8 s. No request failed, 303 attempts got 503, and all 6.3 million keys were right afterwards.
The generators' longest outages were 1.8 to 6.8 s, with a median of 2.7; the goal is 1 s. Four of the 32 exceeded 5 s. One generator that was inspected had requests of up to 1.9 s before the cut, so these machines add much of that.

## What stands in the way

- **The tunnels.** The machine of a gateway or generator spends about 1.2 cores outside the recorded processes, and the tunnel has one thread. A generator that talks to 32 gateways instead of 4 costs a fifth of the rate, which no change to the servers returns.
- **Small batches.** A gateway flushes 2.4 times as often for a request as in the reference, and storage applies four times as many Raft entries, because all 24 groups are busy. Fewer groups were not tried.
- **A read waits for ticks and queues,** 19 ms at 400,000/s on A, against 5 in the reference.
- **Blobs do not follow a range move.** On B, 16% of the blobs that refills asked for were on other nodes.
- Slow machines still delay every gateway.
