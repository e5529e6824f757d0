# Gateway CPU and the read tail: the second pass

[throughput.md](throughput.md) ended at 177,000 requests/s, with a read p99 under 10 ms only up to 90,000, and a list of untried redesigns.
This entry tries them. Current figures are in [docs/performance.md](../docs/performance.md); the storage side is in
[viral-prefix.md](viral-prefix.md).

## Method

Run-to-run noise on these machines is larger than most gains. So a throwaway patch made constants adjustable in running processes, and one
warm cluster alternated between settings every 5 s (3 s measured), usually twice. JVM flags and thread counts needed a cluster each.
All runs used an otherwise idle 32-vCPU machine. Cores are gateway + storage + witness, and latencies are in ms. A p99 is the median of
per-second p99s, which flatters it. Steps in which the host took several cores are left out. The patch is not in the history.

## Event loops that poll (679f210, kept for S3 connections only)

On a busy host, 23% of a gateway's samples were in the wake-up of the receiving thread, inside its own `send`. A loop that sleeps on a timer
is woken by nobody. At 150,000/s, two alternations:

| Loops | Cores | Generator cores | Per CPU-second | GET p50 | GET p99 |
|---|---|--:|--:|--:|--:|
| All wait in epoll | 9.8 + 5.4 + 0.8, 10.2 + 6.1 + 0.8 | 5.9, 5.8 | 9,300, 8,700 | 1.7, 2.0 | 12, 9.5 |
| All poll every 250 µs | 9.0 + 4.4 + 0.5, 9.2 + 5.2 + 0.5 | 4.9, 4.9 | 10,700, 10,000 | 3.1, 3.3 | 13, 14 |

At 120,000/s, periods of 500 µs and 1 ms cut the gateways from 8.9 to 8.3 and 7.3 cores, and raised the p50 to 6.4 and 10 ms. At the peak, polling changes
nothing (200,000 against 197,000/s), because nobody sleeps.

We expected 0.6 ms more latency from five hops, and got 1.4. Worse, 32 connections fell from 24,000 to 13,000 requests/s: a witness sees
12,000 events/s long before it is busy. So only the loops of S3 connections poll. That alone saves 0.2 cores in gateways and 0.6 in the
generator at 150,000/s, which is near the noise for the servers, and 32 connections are back at 22,000 to 24,000/s.

## Pacing of reads (removed)

Beside polling it saved nothing (10,600 and 9,800 per CPU-second with it, 10,700 and 10,000 without). Without polling it had cost 32 connections
38% of their throughput. Writes are still paced, because their batches cost fsyncs: without that, GET p99 was 44 and 15 ms, against 13 and 14.

## The metadata cache outside the heap (b59dfdd), and the collector

Caffeine kept gigabytes of small objects alive, which forced ZGC on gateways. Its heap then grew under load, at 19 µs for each page that was new to the host:
those were the "write stalls" of the viral scenario. The cache now shares the blob cache's ring buffer. A lookup touches two places instead of eight,
`--cache-size` limits it, and a gateway's heap holds only requests in flight. It was not measured apart from the collector.

| Gateway and generator | Young pause, median | GET p99 at 150,000/s | Peak/s | Per CPU-second |
|---|--:|--:|--:|--:|
| G1, 512 MiB young (200,000 objects) | 8.5 and 10.4 | 13, 14 | 256,000 | 13,300 |
| Parallel, 512 MiB young (200,000 objects) | 4.5 and 5.4 | 9.3, 7.3 | 278,000, 270,000 | 14,400, 13,900 |
| Parallel, 2 GiB young (1 million objects) | 5.7 and 8.1 | 12 | 253,000, 263,000 | 12,300, 13,300 |
| The same with ZGC on gateways | | 17 | 232,000, 252,000 | 11,500, 12,400 |

G1 also paused for 144 and 385 ms when a backlog made it grow the heap. The last two rows differ in storage threads too (two and one).
Their p99 was set by the *generator's* pauses, of up to 35 ms: its ETag cache held 130,000 young objects. With that cache in a primitive array, a
quiet 12 s at 150,000/s had a read p99 of 8.1 ms over the whole run, and 11.5 with ZGC in the generator.

## Cold state (09b527c, 98898d0)

The profile's leading Java methods were first touches of a request's headers and of Netty's per-connection encoder, after the wait for the witness. The
headers are now read before the wait, and a stateless encoder puts a small response into one buffer. The generator reads into one buffer per loop.
From the profile we expect 5 to 7% of a gateway. **We could not measure that**: it is below the noise.

## What failed

| Attempt | Result |
|---|---|
| A vCPU of its own for each gateway loop; also for generator loops; also for storage loops | 240,000/s became 236,000, 229,000 and 200,000. With five loops, 201,000 became 202,000, 197,000 and 185,000. Run-queue waits were not the limit. |
| Fewer loops, so that each stays warm | A saturated loop costs 50 µs per request whether a gateway has 5, 7, 8 or 9. Five cap the rate at 200,000/s. Eight are the default. |
| Two storage loops instead of one | 253,000 and 263,000/s against 232,000 to 252,000 in other runs, with up to 1 more core. Not adopted. |
| Small blob reads from one replica per loop, for larger batches | 243,000 against 248,000/s, and 1.2 more storage cores: the three caches no longer add up. |
| Two validations in flight per loop | No change in CPU; GET p50 3.3 and 4.3. |
| CUBIC instead of the machine's BBR | No visible difference, in a run that a slow disk disturbed. |
| Huge pages for gateways | 0.3 to 0.7 cores at 120,000/s, confounded with the collector. Kept. |
| Reads that do not wait for a pending write of their key | To bound the gain, a patch capped markers at the last version known to be committed. The checker reported 37,161 violations and the witness processes went idle, presumably replaced by the audit, so the run measured nothing. A safe form needs the leader in every confirmation round, and followers that report to a peer before they serve a refill. Not built. |
| io_uring | Not run: we could not fetch its native library for our Netty version. Before the project it measured the same as epoll. |

## A bug of ours that looked like data loss

006a4f5 also saved two copies of a LIST body in the generator. If the head of a response arrived alone and the body whole, the body was then replaced by an
empty one. Two chaos runs failed P1 and P2 with 620,000 "omitted" keys each. A reproduction had every GET right and a listing that ended after 42 of 640 pages.
e8ab41d fixes it, with a test that splits a response at every byte. The four full listings of 1.6 million keys since then were complete.

## Result

37d95b5 against e8ab41d, alternating on one machine, with 1 million objects, 4,096 connections and 30 s after 20 s of warm-up. This includes the storage
changes, and each commit uses its own generator. *Italics* mark a run that the host disturbed.

| Commit | Requests/s | Per CPU-second | Gateway + storage + witness cores | Read / write p99 | SeaweedFS just after |
|---|--:|--:|---|---|--:|
| Old | *110,072* | *8,375* | *8.7 + 4.1 + 0.3* | *96 / 196* | *11,498* |
| New | *219,750* | *12,642* | *11.4 + 5.3 + 0.6* | *75 / 319* | |
| Old | 205,591 | 10,224 | 12.6 + 7.2 + 0.3 | 61 / 221 | 21,350 |
| New | 269,117 | 13,811 | 13.0 + 6.1 + 0.4 | 41 / 236 | |
| Old | 217,564 | 10,721 | 12.9 + 7.0 + 0.3 | 52 / 147 | 23,463 |
| New | 254,296 | 13,228 | 12.7 + 6.0 + 0.5 | 51 / 246 | |

The undisturbed runs gain 24% in throughput and 29% per CPU-second. The rest of the step from 177,000 comes from the connection count. The write p99 at the peak is worse.
The first 15 s of the two quiet new runs held about 285,000/s; later seconds dip as low as 116,000. We suspect the disk, which gave 1.1 GB/s to `dd` and gets about 0.5 from
the load plus compaction. The same may explain the two fixed-rate runs that ended in a backlog. **Trace that first.**

## What remains

At the peak with 1 million objects, a request costs about 51 µs in a gateway, 24 in storage, 1 in the witness and 30 in the generator; the goal allows
55 for the servers. A gateway's profile at 234,000/s (async-profiler, 49 µs per request, before the two changes of "Cold state"):

| Part | Share | Could go |
|---|--:|---|
| Kernel: sending responses, which on loopback includes their delivery | 26% | On a real network, in part |
| Kernel: receiving, polling and internal messages | 13% | |
| HTTP decoding and encoding, Netty's pipeline | about 13% | Half, with a parser of our own |
| SigV4 and body digests | 9% | A quarter |
| Cache lookups and copies | 6% | |
| The remainder: futures, request state, XML, codecs, metrics | about 31% | Half, with a fused path for GET and HEAD |
| Collector and compiler | 2% | |

The roofline of 18 µs was measured with 64 connections on two loops. With thousands of connections, the kernel's part alone is 19 µs, because each
request first reloads two sockets from DRAM at 200 to 450 ns a line, and this machine's L3 cache gives nothing. A hand-written parser and a second, fused read
path might bring a gateway to 38 µs and the servers to 63. That is still short of the goal, and it would give up the library's parser and write the
read logic twice, so we did not build it. At 400,000/s the generator would take 12 of the 32 cores.

## The cache's own encoding

`MetadataCache` encodes three kinds of result by hand, beside `Codec.of(QueryResult.class)`. A loop over one object record of 120 bytes, on a busy machine (the last of four rounds):

| | By hand | Derived codec |
|---|---|---|
| Decode a hit | 24 ns, 152 B | 76 ns, 360 B around the ring's buffer; 82 ns, 352 B from a copy |
| Encode an entry | 36 ns, 192 B | 194 ns, 336 B |

The time is 0.1% of a request, but the codec allocates 200 B more for each read, and decodes under the shard's lock. The 25 lines stay. A listing's key is now encoded once for its lookups, not two or three times.
