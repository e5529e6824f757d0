# CPU time of photo downloads and of HTTPS

The goal for photo GETs is twice SeaweedFS's MB/s per server core. Tessera had 1.1 times, and then 1.6: **the goal is missed**.

All figures are from a default cluster (three fsynced copies) on 32 Xeon vCPUs, with 120 photos of 5 MB in the page cache.
Other work kept the load average between 40 and 135, so MB/s mean little, and MB/s per core vary by about 10%.

## Result

`tessera bench --scenario photos --no-main --threads 4 --warm-up 3s --duration 8s --state FILE --no-verify`, alternately, on clusters
that had already served this load for at least 30 s. Every body was checked.

| | MB/s per core | Storage, CPU-seconds per GB | Gateways, CPU-seconds per GB |
|---|---|--:|--:|
| SeaweedFS 4.18 | 488, 571, 551 | | |
| Pooled buffers and frames without copies (e8a2436) | 566, 573, 577 | 0.93 | 0.79 |
| With the four changes below (f271815) | 810, 887, 898 | 0.36 | 0.75 |

After the [changes for slow clients](slow-clients.md), three alternating runs of 5 s on 32 idle EPYC cores, each after 12 s of warm-up on a new cluster:

| | MB/s | MB/s per core | Gateways, CPU-seconds per GB |
|---|---|---|---|
| f271815 | 5,011, 4,903, 4,437 | 778, 786, 721 | 0.80, 0.77, 0.84 |
| With those and other later changes | 6,878, 6,809, 6,756 | 686, 702, 696 | 0.94, 0.94, 0.93 |

The rate rose by 39%, and the rate per core fell by 11%. `TCP_NOTSENT_LOWAT` makes socket writes shorter and may be the cause; I did not test that. SeaweedFS was not run again.

## Changes

A profile of e8a2436 showed four copies of each byte, all in the kernel, and four CRC32C passes: the block checksums and the frame's, on both sides.
On storage nodes, `pread` took 24% of the time, socket writes 27%, and checksums 5%.

Each row is one pair of runs, so a difference below 10% is weak evidence.

| Change | Own gain |
|---|---|
| `sendfile`, with no checksum pass on the node and no frame checksum over the bytes | Storage from 1.29 to 0.96 CPU-seconds per GB. None in total in that pair (403 and 387 MB/s per core), in which the newer gateways were still compiling. |
| Reno instead of the system's congestion control on internal loopback connections | `sendfile` from 48% to 24% of storage time. It sends 64 KiB at a time, and BBR started a timer for each, which is expensive in a virtual machine. No gain is expected where the default is CUBIC. |
| `SO_RCVLOWAT` while a large frame is incomplete | From 511 to 551 MB/s per core in a closed loop; none at 200 requests/s |
| Three slices of 896 KiB ahead instead of six of 512 KiB | From 551 to 609, and from 432 to 464 at 200 requests/s; measured with 960 KiB, which exceeds Netty's pooled size if a range is not aligned |

The gateway verifies every block before a client gets it, as before. If that fails, it repeats the read with the procedure that verifies
on the node, so the node still finds and repairs its corrupt record. The same fallback covers a record that compaction moved before it was sent.

`sendfile` runs on an event loop, which must not wait for the disk. A pool thread therefore first sends the range to `/dev/null`, which fills
the page cache without a copy. In the first second after the segments were evicted, both versions served 1,750 MB/s.

**Connections between machines use TLS, and gain only the larger slices and the three removed checksum passes.** That case was not measured.

## What failed, or was not built

- `sendfile` alone was expected to remove most of the storage nodes' time. It cost nearly as much as the two copies until the pacing timers were gone.
- Huge pages for Netty's buffers (`glibc.malloc.hugetlb=1`): 482, 523 and 407 MB/s per core, against 552, 592 and 523 on a cluster that had run longer. No gain was visible.
- `splice` through the gateway was not built: verification needs one copy anyway, and `sendfile` shows that passing pages costs 0.1 CPU-seconds per GB for each hop.
- `sendfile` from the gateway's buffers is unsafe: on loopback, the client's socket refers to the pages after the acknowledgement, so the gateway cannot know when to reuse them.

## Roofline

CPU-seconds per GB, from the profile's shares of the totals above. The goal allows 0.91.

| Part | Now | Needed by this design |
|---|--:|--:|
| Gateway: receive, of which the copy is 0.19 | 0.24 | 0.19 |
| Gateway: send, of which zeroing new socket pages is 0.13 and the copy 0.06 | 0.32 | 0.19 |
| Gateway: CRC32C | 0.04 | 0.04 |
| Gateway: the rest | 0.15 | |
| Storage: `sendfile` | 0.10 | 0.10 |
| Storage: loading the page cache, `open`, and two thread hand-offs for each slice | 0.11 | |
| Storage: the rest, including idle Raft groups | 0.15 | |
| Coordinators and witnesses | 0.05 | |
| Sum | 1.16 | 0.52 |

The next step is to skip the pool thread when a blob's location and pages are cached, which can save at most 0.11. That alone does not reach the goal.

## HTTPS

The goal is within 20% of HTTP, and it holds without a change. Two fresh clusters ran the main mix at the same time, with
`--threads 3 --objects 20000 --rate 30000 --warm-up 50s --duration 20s --no-verify`. The peak rate was not measured.

| Requests per server CPU-second | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| HTTP | 9,449 | 9,248 | 8,018 |
| HTTPS | 8,767 | 8,222 | 7,646 |
| Difference | 7% | 11% | 5% |

Gateways take 15% to 19% more CPU time, which bounds the loss at 16% even if they were the only cost. They use BoringSSL with AES-GCM,
and a small response is one direct buffer. TLS is 16% of their profile, of which the cipher is 2%; the rest is spread over dozens of
functions of BoringSSL and Netty, none above 1%. Another cipher order could therefore gain under 1%.
