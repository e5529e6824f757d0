# Reads that waited for a failover

**Problem.** A silent witness or leader held every read of its groups for 0.6 to 1.6 s, until a timeout fired or the next epoch opened. The gateway had
five ways to avoid a node (`Reachability`, `NodeHealth`, `ZoneHealth`, adaptive timeouts, and the blob read queue's own), each with its own probes and backoffs, and only blob reads had hedges.

## Options

| Question | Option | Result |
|---|---|---|
| A silent replica | Shorter timeouts | Not built. A timeout discards the call, so a wrong guess under overload [delivers nothing](overload-collapse.md). |
| | **A hedge, with a 5 s timeout behind it** | Chosen. The first call continues, so the timeout no longer needs to adapt. |
| A follower that lacks a write | It waits for the version, as before | A batch has one bound, so a pending write held up the other recently written keys of its batch. |
| | **It responds at once, and the gateway repeats that read alone** | Chosen. The gateway already checked the version. |
| A silent witness | The leader computes markers | Not built. It would keep the cache in use, but needs a second current table on the write path. |
| | The leader's state, with a confirmation by the fence set | Not built. It fails from the seal until the gateway knows the next epoch. |
| | **ReadIndex at the leader that opened the epoch** | Chosen. A follower or a new leader could show a write that the epoch's leader still omits from its refills. |
| The budget of those reads | **A tenth of the reads of about 10 s** | It covers about 1 s of all reads. With 10,000 reads/s and no witness for 3 s, storage got fewer than 5,000 of 30,000. |
| A lost zone | **The failure detector probes the zone of a node that failed a write** | It passes the tests of the [sampling](zone-loss.md) that it replaces. At first 256 lost nodes cost 10,300 heartbeats in 10 s; suspected peers now share 40 a second. |
| Three round trips for a cached read | **An idle gateway asks the fence set beside the witness** | Two round trips. It takes four calls for each batch instead of one, so it stops at 1,000 reads/s for the gateway. |

## Results

`HedgingTest`, in virtual milliseconds: the worst of 20 seeds, with crashes, pauses and one-way partitions, and up to 2 ms for each message. The later build also has the faster failover,
which takes over 150 ms for a silent node, so it does not explain these figures.

| | Before | After |
|---|--:|--:|
| Longest read while all witnesses fail | 706 | 62 |
| Longest read while the leader fails | 460 | 60 |
| From the commit of the next epoch until a waiting write reaches its leader | 58 | 18 |

One `chaos` run with the hedges alone, and the old timeouts for failover. It had 15,000 requests/s of the main mix, three copies with fsync, and 16 cores that it shared with other
work (load average 100). Each fault lasted 3 s, or about 42,000 reads. A *written key* had a write in flight during the read, or from 100 ms before the fault.

| Fault | Longest write, ms | Longest read of other keys, ms | Such reads over 100 ms | Reads of written keys over 100 ms |
|---|--:|--:|--:|--:|
| None | 104 | 93 | 0 | 0 |
| A witness killed | 103 | 65 | 0 | 0 |
| A witness paused | 727 | 113 | 1 | 6 |
| All witnesses paused | 743 | 92 | 0 | 5 |
| The leader killed | 739 | 111 | 4 | 165 |
| The leader paused | 821 | 103 | 2 | 115 |
| The leader cut off | 958 | **319** | 715 | 514 |
| The leader's fsync takes 450 ms | 280 | 66 | 0 | 0 |
| A follower's fsync takes 450 ms | 307 | 70 | 0 | 0 |

In the cut-off, one gateway stalled for 250 ms for all prefixes, while the other's metadata reads had a p90 under 40 ms. The cause was not found. A similar stall came while a storage node restarted.
A second run, at a load average over 150, had reads of up to 700 ms between its faults as well, and shows nothing.

A third run had the faster failover as well, and ended at a load average of 38:

| Fault | Longest write, ms | Longest read of other keys, ms | Such reads over 100 ms | Reads of written keys over 100 ms |
|---|--:|--:|--:|--:|
| None | 43 | 38 | 0 | 0 |
| A witness cut off | 197 | 31 | 0 | 0 |
| All witnesses paused | 214 | 33 | 0 | 0 |
| A witness loses packets | 90 | **111** | 20 | 20 |
| The leader loses packets | 266 | 52 | 0 | 0 |
| The leader killed | 219 | 87 | 0 | 3 |
| The leader paused | 247 | 88 | 0 | 29 |
| The leader cut off, twice | 276; 298 | **147**; 53 | 223; 0 | 116; 21 |
| The leader's fsync takes 450 ms | **440** | 37 | 0 | 0 |

The 147 ms were a stall of both gateways and all prefixes, 0.7 s after the cut and so after the failover. Its cause was [found later](failure-detector.md#tracing-the-misses).

A write that was acknowledged just before its leader failed also delays its readers until the next epoch, because the followers have not heard of the commit.

## Wrong guesses

- Markers without a confirmation looked harmless. But a held request could read a table that had passed to the next epoch. Its marker then exceeded `highWatermark`, and the
  gateway reported a correct witness as corrupt. One of 400 simulated seeds found that. An ended shard now returns no markers.
- Only calls older than 100 ms were compared with the latest epoch. A hedge is younger than its request, so a write reached the new leader 96 ms late.
- Hedges hide defects. The mutants without a floor and without a first heartbeat almost stopped failing, because ReadIndex responded first. Half of the simulated runs now drop those responses.
- The gateway's code did not shrink. It lost 870 lines and gained 1,071, which include the ReadIndex path and the parallel confirmation.

## A backoff that never reset

The wait for full redundancy grew with each slow-disk fault. Ten faults in 50 s, spread over all three nodes, did not show it (0.8 to 3.9 s). Slower faults of mostly one node did.
The policy forgot a backoff only in its tick, which runs while it watches a call. Blob writes report overdue calls themselves, so their policy had no tick, and each slow commit doubled
a node's backoff for good, up to 12.8 s. Meanwhile that event loop wrote two copies. The policy now also forgets before it doubles.

Faults of 2 s, 5 s apart, at 20,000 requests/s with 45% writes, on 14 cores of a shared machine. Seconds until `status` was healthy, one run each:

| | Successive faults |
|---|---|
| Before; bold ones are of the same node | **2.2**, **2.4**, 3.5, **5.3**, **11.5**, 4.5, **16.4** |
| After | **3.0**, **2.1**, 2.3, **2.2**, **3.2**, 2.2, **3.2**, 3.3, 3.4 |

The 70 s at 100,000 requests/s were not reproduced. At the longest backoff, one slow commit every 13 s in any event loop would explain them.
My other suspect was that each comparison lists a whole upload generation. That remains, and may be the small rise in the second row.
