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

## Outages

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
