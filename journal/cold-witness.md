# A cold witness for 20 million keys (F2)

**Goal.** After a witness is replaced, extra storage reads stay under 5% of the client read rate in every second, and the
outage does not depend on the number of keys.

**Set-up.** Separate virtual machines with a 2 ms round trip and internal TLS: 3 storage nodes (8 cores), 2 gateways (8 cores,
24 GiB heap), 2 witnesses (2 cores), 3 generators with one bucket each. Objects have 100 bytes. Every key was first read
through each gateway. Then the main mix ran with `--skew 0 --recency 0` at 36,000 requests/s, of which 32,400 are reads. Storage reads
are `tessera_metadata_reads_total` over all storage nodes, sampled each second. Each row is one event, not a worst of five.

## First measurement (4aff029)

Without a fault, storage served 6,200 reads/s with 20 million keys and 4,300 with 1 million: LIST pages and keys written since.

| Event | 20 million: extra reads, worst second | Outage | 1 million: extra reads | Outage |
|---|---|---|---|---|
| One witness killed (two events) | 3,100 (10%), 14,800 (46%) | 185, 522 ms | 7,200 (22%), 7,900 (24%) | 505, 556 ms |
| Both killed (two events) | 6,100 (19%), 7,000 (22%) | 356, 327 ms | 3,700 (11%), 2,400 (7%) | 533, 307 ms |
| One returns and takes shards (two events) | 9,800 (30%), 7,200 (22%) | 895, 646 ms | 4,800 (15%), 7,400 (23%) | 1,090, 859 ms |
| Both return | 31,700 (98%) | 1,143 ms | 19,000 (59%) | 1,237 ms |
| Both return with a build that only sets its floor | 25,000 (77%) **in every second** until the run ended | 969 ms | 26,900 (83%), 16,900 after 30 s | 1,340 ms |
| Both killed after 440 s of load | 16,000 (49%) **in every second** until the run ended | 1,064 ms | | |

- The outage does not depend on the number of keys, and the replay works: the extra reads ended within 3 s, where the
  floor-only witness (a local patch that skips `ChangeLogReplay`) has to refill every entry of every gateway.
- **The 5% bound was missed.** A fresh witness holds validations for 150 ms, but the replay took 0.3 to 1.3 s: up to 128
  sequential pages of 512 records, each a round trip, on a JVM that had compiled nothing. Meanwhile most reads refill.
- **The last row was the real defect,** and a short test hides it. The log was sized for 4 million hashes, but each record also
  weighed 64, and at 1,200 writes/s per group a batch has about 11 hashes. So it held 65,000 batches, 0.7 million hashes, and
  roughly 200 s. With uniform reads an entry is revisited every 20 minutes, so most entries were older than the log.

## With merged records (3ea797c)

Consecutive small batches now share a record, and pages have 1 MiB. The same test with 20 million keys, with all faults after 420 s of load:

| Event | Extra reads, worst second | Outage |
|---|---|---|
| One witness killed (two events) | 4,700 (15%), 8,500 (26%) | 318, 442 ms |
| Both killed | 9,100 (28%) | 527 ms |
| One returns and takes shards (two events) | 7,200 (22%), 5,700 (18%) | 633, 557 ms |
| Both return | 10,900 (34%) | 511 ms |

Each replay covered 4.0 million hashes. After a kill, the extra reads lasted one second, and the lasting cost fell from 49% to about 1%. The
5% bound is **still missed in that one second,** because the replay takes longer than the hold. A longer hold would trade it for outage.

Without any fault, storage reads rose from 6,000 to 9,200/s during those 420 s. Presumably more and more entries had been written or
shared a slot with a written key; I did not separate the two. An entry that is older than 4 million hashes is not saved by the replay.

## With standby tables (8d574eb)

See [standby-witness.md](standby-witness.md). `bin/measure-cold-witness` on one quiet machine of 32 vCPUs: one group, 50,000 requests/s, and a baseline from the 4 s before each event.

| Event | 20 million: baseline reads/s | Extra, worst second | Outage | 5 million, two rounds: extra | Outage |
|---|--:|--:|--:|---|---|
| None | 6,389 | 0.1% | 21 ms | 0.2% | 23 ms |
| One witness killed | 6,416 | 0.2% | 73 ms | 0.4%, 0.5% | 89, 45 ms |
| It returns | 6,507 | 0.4% | 22 ms | 0.3%, 0.6% | 24, 61 ms |
| Both killed | 6,596 | 0.3% | 52 ms | 0.5%, 0.8% | 60, 46 ms |
| Both return | 6,760 | 0.6% | 62 ms | 0.5%, 1.1% | 71, 65 ms |

No request failed, and there was no violation. The bound is met. The extra reads are mostly the drift of the baseline. With one group, a single returning witness takes no shard. This set-up has no network delay or TLS,
the comparison is with 5 million keys and not 1 million, and the floor-only witness and the cold gateways were not run again.

## Cold gateways

Both gateways were killed at once and restarted 1.5 s later, with 20 million keys. Storage reads peaked at 77,000/s while the
backlog drained, and settled at 32,000/s. Storage did not collapse: no epoch changed and no request failed. The longest request took
12.6 s (15.1 s with 1 million keys): 4 s without a gateway, and then cold JVMs that barely exceeded the offered rate.

## Side findings

- A move by size, at 210 s of the long run, invalidated the moved range in every gateway. Storage reads rose from 7,000 to
  11,700/s and stayed there. An arrival version has no replay.
- Four of twelve warm-up runs of the long tests reported wrong LIST answers, 14,561 in all. They were my scheduling mistake, made twice: the measured generator began to write the same
  keys while a verification with a copy of the state file was still listing them. Only runs that overlapped it had findings, all in their LIST phase, and every recorded example is later than its start.
  The measured runs had no violation.

## Cold gateways, repeated

Three runs on 14 cores of a shared, busy machine, so the figures are rough. Both gateways were killed at once, with 2 KiB objects. No run had a violation or a new epoch.

| Load | Storage reads/s before, peak | Storage CPU | Without a gateway | Longest request | Backlog gone after |
|---|---|---|--:|--:|--:|
| Main mix, 300,000 objects, 40,000/s | 6,500, 17,400 | 4.3 cores before, at most 3.7 after | 3 s | 5.3 s | 23 s |
| Uniform, 60% GET and 40% LIST, 60,000 objects, 20,000/s; all storage nodes on one core | 150, 11,500 | That core was full | 7 s | 8.6 s | 28 s |
| `chaos`, below | Not sampled | Not sampled | 7 s, of which 5 are the fault | 8.3 s | 13 s |

In the first two, 26,949 and 49,086 requests used up their attempts while no gateway listened; once the gateways were back, none failed and none got a 503. In the first, the gateways' JIT is the limit, and storage works less than before. The second was
made to let storage be the limit, and it still drained the backlog at up to 45,000 requests/s. Nothing needed a fix. `chaos` retries longer, and had no failed request:

```sh
bin/tessera chaos --faults pause-gateway,kill-all-gateways --fault-duration 5s --rate 20000 --objects 200000 --sizes 2KiB \
  --max-live-size 1GiB --threads 3 --warm-up 20s --no-history -- --cores=14 --memory=48GiB
```

## All three on one set-up (9c40c1d)

`bin/measure-cold-witness` on one machine, one run after another. The first two columns are the worst of three rounds. The floor-only witness is a local patch that gives each new shard an empty table; it had one round.

| Event | 20 million: extra reads | Outage, ms | 1 million: extra reads | Outage, ms | Floor only, 20 million: extra reads | Outage, ms |
|---|--:|--:|--:|--:|--:|--:|
| None | 0.4% | 15 | 1.0% | 18 | 0.2% | 10 |
| One witness killed | 0.5% | 79 | 1.0% | 77 | 86.4% | 131 |
| Both killed | 0.9% | 58 | 0.8% | 71 | 3.1% more | 89 |
| They return | 0.9% | 55 | 0.7% | 51 | 1.0% more | 101 |

19.7 million requests, none failed and no violation. With the floor only, storage reads rose from 6,400 to 44,000/s at the first kill and stayed there. The real witness's baseline drifted from 6,300 to 9,000/s
over the 160 s, about as smoothly between events as across them; I did not run 160 s without events to separate the two.
