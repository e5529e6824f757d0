# One failure detector per process

A silent witness held writes for 0.6 s and a silent leader for 0.8 s: the fixed timeouts of an advance and of Raft's election.

## Design

A heartbeat every 25 ms for every pair would be 32,000 a second from a gateway with 800 storage nodes (calculated). So responses count as heartbeats, and only a silent peer that is in use gets one.
JRaft has no call that starts a pre-vote. The replica reports an election timeout of 0 while it suspects the leader, and fires the election timer.

## What failed

The first runs were on a machine with a load average near 100 on 32 cores, at 20,000 requests/s.

| Attempt | Result | Change |
|---|---|---|
| Timeout of three times the last stall | After a cold witness had stalled for 400 ms, its pause was suspected after 900 ms | Twice the stall |
| Tables allocated on the event loop | Two stalls of 275 and 300 ms, each when a standby table was due, moved shards | One table is allocated in advance. The next run had no such move. |
| JRaft's pre-vote | A replica woke from a pause and granted an old pre-vote, which deposed a working leader. A new leader also grants pre-votes against itself. | Both are rejected |
| Any closed heartbeat connection is a failure | Peers were suspected again just after a partition healed | Ignored if the peer has responded since. Some such suspicions remain. |
| Return to a witness once it is ready | It still suspected the storage nodes, and lost the shard after 18 ms | It must reach a majority, and be ready twice |
| Adapt only to past stalls | On 2 saturated cores, one stall of 400 ms in 157 s moved two shards and back | The timeout follows the mean lateness of the timer: 4 to 5 ms there, and 0.1 to 1.1 ms in samples at 100,000 requests/s on 32 cores. Then 118 s of a closed loop had no suspicion, election or epoch change. |

With 5% packet loss I expected to need a handover. With `TCP_RTO_MIN_US` at 20 ms the longest request took 367 ms, so there is none. A kernel without that option was not measured.

## Outages with a timeout of 150 ms

32 cores, 100,000 requests/s, in ms. Both series reached their time limit before the last injections and the final verification. Series 1 held faults for 2 s, and
series 2 for 1 s. In series 2 the host withheld up to 5.6 cores during the first two rounds, and at most 0.4 later.

| Fault | Series 1, any request | Series 2, reads | Series 2, writes |
|---|---|---|---|
| None | 191 | 43 | 73 |
| Witness killed | 439, 90, 74, 82 | 97, 74, 44, 63, 63 | 212, 150, 79, 119, 93 |
| Witness paused | 736, 291, 278, 280 | 73, 55, 45, 49, 53 | 369, 349, 327, 319, 292 |
| Witness cut off | 368, 260, 284, 283 | 98, 220, 215, 210, 56 | 282, 322, 246, 266, 269 |
| Witness cut off one way | 416, 271, 265, 255 | 107, 91, 57, 47, 50 | 243, 288, 235, 264, 239 |
| All witnesses paused | 307, 256, 267, 256 | 109, 93, 93, 93, 97 | 258, 251, 254, 248, 283 |
| Lossy witness | 197, 164, 204, 156 | | |
| Leader killed | 588, 303, 258 | 275, 225, 226, 221, 238 | 390, 303, 292, 289, 311 |
| Leader paused | 501, 355, 425 | 201, 244, 213, 239, 240 | 329, 302, 282, 303, 295 |
| Leader cut off | 326, 288, 285 | 336, 324, 265, 332 | 387, 522, 348, 488 |
| Lossy leader | 367, 187, 227 | 71, 77, 95, 62, 110 | 165, 209, 214, 160, 299 |
| Slow leader disk | 281, 326, 277 | 185, 139 | 324, 278 |
| Slow follower disk | 294, 267, 311 | | |
| Zone cut off | 464, 423, 332 | 422, 450 | 430, 442 |

- On the loaded machine, a killed storage node sent no reset within 150 ms, so a kill cost as much as a pause. The kernel frees the heap before it closes the sockets.
- I did not trace the other misses.
- The wait for full redundancy after a slow disk grew from about 7 s to over 70 s in three rounds of series 1: [a backoff never reset](hedged-requests.md#a-backoff-that-never-reset).

## Tracing the misses

Runs at 63,000 requests/s on 32 cores, with every request over 55 ms recorded beside all logs, safepoints and deoptimizations.

| Symptom | Cause or attempt | Result |
|---|---|---|
| Reads of 160 to 260 ms when a leader fails | Their keys had a write in flight or just acknowledged. The generator had free connections. | `chaos` reports them apart. Serving a just-acknowledged write without a leader needs a further round trip in every write, so that is not built. |
| Both gateways stall 0.7 s or 1.2 s after a leader fails | First guess: deoptimization | Wrong. With both trap limits at 0, the read still took 140 ms. |
| | 500 ms after its election, the leader replays the change log into its standby table, on an event loop that also confirms epochs | Tasks of 4,096 hashes. The longest other read of a run's leader faults fell from 125, 140 and 102 ms to 68, 83 and 66. |
| A witness pauses for 22 ms, once 112 ms under a profiler | A new table starts a G1 cycle, whose remark pause unloads classes | Unloading is off. Not timed alone. |
| Writes after a kill | The reset comes after about 185 ms, so the timeout decides | 100 ms instead of 150, an immediate pre-vote by the better candidate, and relaying to Raft's leader. Not timed apart. In 12 kills, suspicion came after 115 to 158 ms, the leader 19 to 66 ms later, and writes took 173 to 280 ms, once 398. |
| A paused witness suspected after 675 ms | Probably an earlier outage of just under 1 s, counted as a stall | A sample counts as at most 500 ms |
| Single reads of 210 to 220 ms, and some PUTs 200 ms late, around a cut-off | Guesses: a rule change drops client packets; `SO_RCVLOWAT` stalls a frame | Both wrong: 346 cuts caused no retransmission, and the reads remained without the option. **The cause is unknown.** 20 cuts at 22,000/s had no such read. |

Also not traced: reads of 110 to 145 ms with a lossy witness, and of about 145 ms in two leader faults of the series below with under 0.5 stolen cores.
A killed witness's reset takes about 60 ms, which leaves too little of 100 ms for an epoch change and two commits.

The backoffs of `HedgePolicy` and `WitnessSelector` stay, because they cover nodes that respond to heartbeats. Six timeouts became one.

## Starvation

The detector adapted, but the timeouts of Raft's followers, quorum check and votes, of advances, fences and confirmations did not. They now share its margin.
Each cell is one run of 50 to 80 s on tmpfs, beside other work: new Raft terms, then witnesses replaced after a failure.

| Cluster | Before, started on those cores | After, likewise | After, confined once ready (two runs) |
|---|---|---|---|
| Default, 2 cores, closed loop of 4,096 connections | 0; 0 | 0; 0 | 0; 0 and 0; 0 |
| Default, 8 cores, 8,000/s, each process stopped for 50 ms after 200 ms (exponential means) | 1; 2 | 1; 0 | 0; 0 and 2; 0 |
| 12 storage nodes and 9 other processes, 2 cores (3 in the last column) | 110; at least 10 | 6; 0 | 2; 0 and 2; 0 |

Four of the 6, and one in each last run, were transfers. One replaced leader had been silent for about 450 ms. The largest cluster barely got beyond its preload, and the
saturated default cluster rejected thousands of requests with 503. 48 storage nodes were not run again.

## Outages with a timeout of 100 ms

Commit 2b08938, 63,000 requests/s, a new cluster for each round. Each cell has reads, reads after a write, reads during a write; writes, in ms (stolen cores).

| Fault | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| None | 65, 68, 65; 119 (6.6) | 253, 257, 269; 314 (11.6) | 32, 36, 34; 90 (3.4) | 58, 49, 59; 92 (7.8) | 33, 31, 27; 73 (4.1) |
| One witness killed | 75, 73, 74; 116 (6.8) | 111, 111, 112; 219 (5.6) | 51, 49, 45; 125 (0.8) | 65, 62, 58; 154 (7.6) | 55, 52, 52; 160 (5.0) |
| One witness paused | 63, 63, 63; 248 (4.1) | 74, 70, 72; 303 (4.8) | 71, 67, 66; 210 (0.4) | 95, 96, 101; 297 (7.0) | 56, 62, 55; 239 (5.2) |
| One witness cut off | 42, 41, 38; 218 (1.9) | 45, 44, 46; 230 (2.0) | 43, 47, 37; 193 (0.8) | 49, 46, 48; 233 (6.7) | 53, 51, 52; 221 (4.8) |
| One witness cut off one way | 54, 63, 53; 200 (3.1) | 43, 40, 40; 208 (2.0) | 431, 422, 432; 735 (12.1) | 56, 45, 56; 251 (6.5) | 51, 47, 46; 213 (5.0) |
| All witnesses paused | 41, 37, 39; 198 (1.6) | 47, 47, 46; 201 (2.7) | 490, 429, 480; 1106 (13.6) | 63, 59, 63; 291 (4.9) | 52, 54, 42; 192 (1.2) |
| A witness loses 5% of its packets | 133, 121, 125; 127 (1.2) | 118, 120, 114; 127 (6.8) | 309, 283, 298; 515 (13.6) | 145, 161, 146; 111 (1.6) | 116, 113, 108; 97 (0.3) |
| The leader killed | 153, 214, 208; 420 (4.2) | 191, 313, 333; 487 (8.2) | 576, 719, 638; 867 (11.9) | 145, 228, 198; 348 (0.4) | 279, 264, 302; 380 (6.9) |
| The leader paused | 50, 157, 160; 226 (0.6) | 108, 103, 238; 369 (2.7) | 200, 204, 491; 665 (12.4) | 146, 174, 133; 284 (0.1) | 353, 558, 548; 754 (11.0) |
| The leader cut off | 219, 49, 169; 491 (0.3) | 146, 188, 172; 334 (3.2) | 349, 303, 713; 983 (12.1) | 69, 217, 160; 324 (0.6) | 232, 173, 488; 660 (11.1) |
| The leader loses 5% of its packets | 64, 76, 90; 501 (1.2) | 179, 188, 201; 378 (11.0) | 139, 135, 163; 319 (10.8) | 73, 64, 59; 274 (2.9) | 110, 147, 134; 385 (11.0) |
| The leader's fsync takes 450 ms | 317, 321, 303; 494 (10.8) | 413, 395, 393; 651 (7.7) | 54, 47, 103; 371 (4.3) | 40, 35, 59; 313 (4.0) | 142, 164, 239; 465 (10.5) |
| A follower's fsync takes 450 ms | 113, 113, 97; 332 (7.2) | 450, 434, 427; 913 (7.7) | 122, 126, 119; 413 (11.1) | 30, 33, 34; 297 (4.3) | 83, 82, 80; 382 (9.6) |
| The leader, the witness and a coordinator cut off | 278, 271, 286; 445 (7.6) | 259, 262, 255; 309 (0.1) | 412, 412, 434; 523 (10.2) | 267, 280, 283; 351 (2.0) | 388, 394, 390; 509 (0.6) |

For the other gateway's clients, reads and writes took 129 and 235, 28 and 83, 32 and 75, 26 and 68 ms in pauses, and 117 and 206, 135 and 212, 39 and 81, 64 and 105 ms in kills.
That series reached its time limit in the fifth round, and does not record stolen cores.
