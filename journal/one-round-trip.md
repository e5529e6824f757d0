# Reads in one round trip

**Problem.** On [96 machines](time-with-cache-pools.md), a read took 19 ms in its gateway at 400,000/s, against 5 in independent clusters. With 32 gateways, a third of the reads found a stale entry, and so waited for two flushes: a validation's, and then a refill's.
Refilling every read had been faster (538,000 against 500,000/s), but sends a viral key's reads to storage.

**Result.** Reads with a second round trip after their validation fell from 32% to 1%. **That did not make the fleet faster,** because its storage nodes were the limit, and other causes of second round trips grew at the same time. So a busy group now keeps its validations, and a busy follower gets no share of the refills, which [gained more](#the-second-run).

## Which reads skip the validation

| Option | Verdict |
|---|---|
| All, or none | Either is wrong for some key: a photo that never changes should never reach storage, and a listing of an active user is stale nine times in ten. |
| One hit rate for each gateway | Not built. A busy key would send its idle neighbors to storage. |
| The entry's age against its last lifetime | Not built. It needs two clock readings in each entry. In the main mix each key has 41 reads for each overwrite, so by an estimate it could spare storage only half of the needless refills. |
| **A byte of history in each entry, and the measured share of stale entries for each class of history** | Chosen. Validations and refills both show the outcome, so it needs no probes. |

`FleetReadTest` with 32 gateways at 12,000 requests/s, 28,800 objects, a delay of 7 ms and a round trip of 2 ms. With validations only, it has the fleet's hit rate.

| Least stale share that skips the validation | Hits | Second round trips | Mean read, ms | Storage's queries per request | A gateway's packets per request |
|---|--:|--:|--:|--:|--:|
| Never | 31% | 32% | 8.0 | 0.52 | 0.66 |
| **Three quarters, for a busy group** | 29% | 28% | 7.8 | 0.53 | 0.66 |
| A half | 10% | 4.2% | 6.0 | 0.66 | 0.64 |
| **A quarter, for the others** | 3% | 1.1% | 5.8 | 0.71 | 0.59 |

## How a refill becomes conditional

| Option | Verdict |
|---|---|
| The entry's version, compared with that of the replica's cached row | Not built. A row that was filled later, or a page of a large prefix, has no version of its last change. It would also need the rules for moved ranges. |
| **128 bits of the result's SHA-256** | Chosen. It needs no state, and holds across epochs and groups. It was 2% of the time of the storage nodes' event loops when every read was conditional. |
| Holding the cached result while the read waits | Not built. Each reader of a viral page would hold a copy. The gateway looks the digest up again, and repeats the refill if the entry is gone. |

The first version resolved "unchanged" by each reader's own digest, which was right only if all readers of a query had the same one. The simulation did not find that mutant within three minutes, so the batch now remembers what it sent, and the rule is gone.

## Bytes and packets

Per request, with frame headers and without TLS. The calls and bytes are from the run above, with a quarter. Its bodies are short, so they are counted, and multiplied by an estimated 6.3 KB.

| Between a gateway and the cluster | Calls | Bytes sent | Bytes received |
|---|--:|--:|--:|
| Blobs of refills: 0.29 | | | 1,840 |
| Blobs of writes: 0.09, in three copies | 0.12 | 1,700 | 2 |
| Listing pages: 0.07 | | | 158 |
| The rest of refills | 0.27 | 57 | 44 |
| The rest of writes, without SDK headers | 0.07 | 14 | 2 |
| Confirmations | 0.24 | 7 | 5 |
| Validations | 0.03 | 1 | 1 |

Real processes with the main mix exchanged 1,180 and 3,730 bytes with their clients. So of about 8,700 bytes in a gateway's network, objects' bytes are about four fifths. Sending a body once, through the leader, cost storage too much. I built none of these:

| Idea | Most that it could save |
|---|---|
| A changed page as a delta | 2% of the bytes |
| Shared key prefixes in requests | 0.3% |
| Fewer response headers | Each one is in S3's documented responses. |
| Confirmations inside refills | No packet. A quarter of the calls, whose cost was spread thinly over a flat profile. |

Bare ACKs, counted on the sockets of real processes on one machine:

| Per request | Median latency of 14 ms | Overloaded, about 50 ms |
|---|--:|--:|
| Gateway to client | 0.12 | 0.83 |
| Client to gateway | 0.19 | 0.29 |
| Gateway to storage | 0.02 | 0.07 |

So most of the 0.85 of the fleet are probably the gateway's, and follow from responses that take longer than Linux's delayed ACK of 40 ms. No socket option raises that time.

The delay rule does what it states. At the fleet's peak it is at its limit of 10.5 ms, which gives 30 socket writes for 180 requests, or 0.17. An independent cluster has 4 peers and 1.4 ms.
Halving the delay on the fleet lowered the peak by a tenth.

## What storage pays for each batch

One cell on four shared cores, with three busy groups whose leaders stored the bodies, at 2,500 and 8,000 requests/s. One run each, so these are proportions.

| For each | CPU time, µs | Rate on a fleet's node, per second |
|---|--:|--:|
| Append to a Raft log, mostly its `fdatasync` | 300 to 430 | 180 to 220 |
| Entry applied, apart from its writes | about 380, by a fit with the fleet's figure | The same |
| Commit of the blob log | 250 to 330 | 170 |

That is about 0.2 of a node's 1.7 cores. One tick for the Raft traffic of a pair of nodes is not built: each node leads one group, so a pair has one stream of appends in each direction, and only an acknowledgement could join one, by waiting for it.
Raft's calls are 0.014 per request, beside 0.9 of the gateways.

## On the fleet

96 machines as [before](time-with-cache-pools.md#method), one run of 12 s each, at 400,000/s. The second build also has leaders that store bodies, and a first version of the reaction to slow machines, so this compares no single change.

| Per request | 1ff1a382 | 8598a804 |
|---|--:|--:|
| Read p50, ms | 25 | 26 |
| Peak, requests/s | 552,000 | 498,000 |
| Hits | 0.25 | 0.01 |
| Refills after a validation | about 0.27 | 0.005 |
| Storage's queries | 0.66 | 0.93 |
| Refills that were sent to followers | 0.09 | 0.20 |
| Blobs that took a second round trip | 0.05 | 0.14 |
| Range moves per second | 0.6 | 0.9 |
| Storage CPU time, µs | 102 | 118 |

Later on that cluster, with 31 generators, always validating gave 422,000/s and a read p50 of 39 ms, against 416,000/s and 34 ms. It omitted about as many blobs.
The storage nodes with four cores had 0.2 to 1.2 idle ones, and their threads waited twice as long for a core as they ran. That led to four changes:

| Finding | Change |
|---|---|
| Needless refills went to saturated nodes. The comparison of latencies did not notice, because a validation also waits for those nodes' confirmations. | A refill tells whether its node is over 60% busy. Such a group, and one whose followers serve, skips a validation only from a stale share of three quarters. |
| Each move emptied its destination's row cache, and the read pools took 14 µs per request. | The cache survives an adoption, unless the group has owned that range before. |
| Blobs do not follow a move or a slow node's replacement. | A node fetches a copy into its cache when a second refill asks for it. Rewriting the records was not tried. |
| A follower lacks the last write of a busy key. | An entry that was stale within the last four batches goes to the leader. |

A GET also decoded its cached record to find its blob, and again for its response. The first decoding, and that of the replica, now end after the blob's reference. That gain was not measured.

### The second run

270539ff, which has those changes, on slower machines. Only the gateways restarted between the columns, in one cluster whose data grew. Each is the second peak of one run of 12 s.

| Per request | As built | Followers only probe | Busy groups skip validations too | As built, again |
|---|--:|--:|--:|--:|
| Peak, requests/s | 397,000 | 421,000 | 372,000 | 354,000 |
| Read p99; write p99, ms | 163; 378 | 134; 271 | 186; 490 | 197; 535 |
| Hits | 0.17 | 0.12 | 0.01 | 0.16 |
| Refills after a validation | 0.14 | 0.09 | 0.007 | 0.14 |
| Refills that were sent to followers | 0.12 | 0.02 | 0.21 | 0.12 |
| Refills without their blob, of those that asked | 16% | 12% | 28% | 31% |
| Storage CPU time, µs | 116 | 97 | 142 | 158 |

The cluster got slower from run to run, so the third column shows neither a gain nor a loss. The second is the best, although it ran after the first.
A follower's refill needs a marker, often a disk read for its blob and a scan for its page. Between nodes that are all busy, [shifting refills](follower-refills.md) therefore only adds work, and a follower that reports busy cores now gets only probes.
**That rule itself did not run on a fleet.** The copies of remote blobs did not bring the share of omitted blobs below the earlier 15%; their own gain was not measured.
