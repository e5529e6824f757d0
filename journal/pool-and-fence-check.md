# An independent check of cache pools, pacing and the stricter write fence

A model that wrote none of the code read cache pools, refills with blobs and from followers, the paced loop, the pages of busy prefixes, metadata-only copies and the write fence, and recorded histories under faults.
It continues [the previous check](request-path-check.md). Everything ran on 4 cores of a machine with a load average of 40 to 110, so times are not measurements.

## A lone client got 503 after a leader's failure

One client wrote a key of a quiet group through one gateway. The leader was paused at the acknowledgement, and the client wrote the key again through the other gateway.
A follower converted the old leader's times by when it *applied* an entry. It applies a term's last entry after the election, so the first write seemed to have arrived after the second.
Frequent writes hid that, because the least delay of the term counts. The tolerance of 100 ms also hid some of it, until a write of 500 ms had only 10.

| Build | Second writes refused |
|---|--:|
| 19a21162 | 6 of 24 |
| With the tolerance of 10 ms | 13 of 24 |
| **A follower converts by when it began to append the entry** | 0 of 24 |

A majority appends an entry before its acknowledgement, so that time precedes the client's next write. A follower outside that majority can still be late, if it was for the whole term.
Giving converted times the full tolerance was not built: it would have kept the first row's errors, and weakened the fence after each failover.

Before the fix, eight busy clients, each on its own key, had no error in 33,978 writes through 24 faults, although 134 of them took over 500 ms. After it, they had none in 14,040 writes through 9 faults and 187 moves.

## A held body passed at a restarted leader

In the simulation, seed 305 of `DELAYED_WRITES` on 5665d567 violated the order with all rules. A large body waited in a paused gateway while its key was deleted, and a replica restarted and became the leader.
That leader did not know the deletion, and compared its own start with the body's *latest* arrival. It now uses the earliest, against every write that it does not remember. Limiting that to restarts would spare the slow uploads of a very busy group a 503, but would let them undo a write.
The rule has a unit test and no mutant.

## How far a delayed write is fenced

The method is [the previous one](request-path-check.md#how-far-a-delayed-write-is-fenced), with a delay of 1.5 to 2 s. A first run with 2 to 3 s is omitted, because the gateway closed over half of the waiting connections.

| First body | The second PUT began after | Second PUTs undone | Before |
|---|--:|--:|--:|
| 10 B or 5 KB | 200 or 600 ms | 0 of 128 | 0 |
| 10 B or 5 KB | 30 or 70 ms | 0 of 128 | 47 of 64 |
| 10 B or 5 KB | 15 ms | 2 of 64 | |
| 10 B or 5 KB | 2 ms | 58 of 64 | |
| 3 MiB | 200 or 600 ms | 4 of 64 | 0 |
| 40 MiB | 600 ms | 6 of 16 | 4 of 16 |

The last two bodies exceed the socket's buffer, so their last bytes arrived after the second PUT, which the first assumption excludes. All ten cases had a paused gateway, and seven a repeatedly paused one. They were not traced.

## Histories

`run_history.py --flood` now adds the load that starts batching, and each run prints the paths that it has used. All runs moved a range every 300 ms.

| Run | Attempts; faults; moves | Active paths | Wrong answers | Faults with a write over 5 s |
|---|--:|---|--:|--:|
| 6068c37b, a pool of 3, 900 connections | 53,910; 9; 603 | Forwarded: 160,485 reads, 15,035 blobs and 6,496 write requests. 3,617 overdue and 21,143 declined tasks. 66,848 attached blobs, 12,308 follower refills. | 0 | 5 |
| bea600f0, 6 witnesses, 400 connections | 46,272; 9; 270 | A delay of 2 ms or more, which selects the paced loop, in 70 of 252 samples. 22,755 confirmations by chosen replicas, 44,473 attached blobs, 20,848 follower refills. | 0 | 2 |
| cc632cfa, like the first | 57,776; 12; 642 | Forwarded: 260,215 reads, 23,963 blobs and 11,203 write requests. A delay of 2 ms or more in 145 of 385 samples. 80,019 attached blobs, 18,057 follower refills. | 0 | 4 |

All three runs therefore fail the limit of 5 s, with up to 10.4 s. The cores were saturated, and no read took over 3.7 s. Most of these writes began before their fault or after its end.
Over half were overtaken, which is KI-91, and the others got `UNAVAILABLE` after 4 to 6 s, which was not traced. The second run's load on 19a21162 had one such write, of 5.2 s, so these single runs do not exclude that the shorter tolerance has made KI-91 worse.
The pages of busy prefixes have no metric, so these runs do not show how often they served.

`chaos` on 798c90d3 ran a closed loop of 300 connections, `--scenario busy-listings`, 169 moves and eight faults of witnesses and leaders, with a delay of 2 ms or more in 31 of 62 samples.
It passed P1 to P5 with 514,081 requests. The longest took 4.3 s, while a witness and a gateway were cut off; in the other faults, 0.8 to 2.7 s.

A copy onto its own key now keeps a multipart ETag without versioning, so the checker's model changed. It still demands one exact ETag, and compares the bytes with the upload's MD5.
Directed requests found no fault in such copies: conditions, retries by four kinds of SDK, versioning that was enabled meanwhile, dates, parts, and reads after the collection.
