# Reconnection storms and connections after a partition

**Problem.** With 1,000 processes, the coordinator leader took over 20 s to settle after a zone had reconnected, and without a leader each node tried about 20 connections a second. I expected the
retry delay of `CoordinatorConnection` to be the whole cause. It was the smallest of three.

## The model

Three real coordinators and storage nodes, and 1,000 real `CoordinatorClient`s with TLS in two JVMs, in one network namespace. Each client also calls every coordinator once a second on a second connection, as the
generation exchange does, so 4,000 to 6,000 connections are needed. Counts are the kernel's. *Settled* means that every node has had a heartbeat answered within 1.6 s, and stays so for 5 s.
Each column is one run on a shared machine, so the times are rough. The first starts include 6 s in which the clients are created.

| | 2 cores for all coordinators: before | Causes 1 and 2 fixed | All three | 6 cores: before | All three |
|---|--:|--:|--:|--:|--:|
| Connection attempts/s with all coordinators down | 22,671 | 6,019 | 6,018 | 22,865 | 6,017 |
| Connections accepted during and after a pause of 3 s | 9,418 | 258 | 378 | 6,037 | 1,865 |
| Settled after that pause, s | 7.3 | 1.8 | 1.5 | 2.0 | 1.3 |
| A third reconnects after 15 s: connections | 4,595 | 1,740 | 1,859 | 1,998 | 1,465 |
| Settled after that, s | 5.5 | 2.0 | 4.3 | 1.3 | 0.8 |
| All nodes join cold coordinators: connections | 26,427 | 30,246 | 15,363 | 5,144 | 4,000 |
| Settled after that, s | 26 | **over 45** | 27 | 7.5 | 7.3 |
| All coordinators restart: connections | 36,625 | 29,523 | 18,104 | 6,112 | 6,042 |
| Settled after that, s | **over 40, with no node live** | 38 | 32 | 5.3 | 6.3 |

The 20 s after a zone's return did not reproduce on a warm leader; the collapse did on cold ones. A handshake costs the server 1.2 ms warm and 3.5 ms over the first 500, with a flat profile,
so three cold JVMs on 2 cores need about half a minute whatever the protocol does.

## Causes

1. **Retries.** A heartbeat repeated its round of all addresses every 100 to 200 ms, and before the cluster formed it was sent five times a second. A heartbeat is now one round, the short period
   lasts 10 s, and other calls back off to 400 to 800 ms. State downloads share the heartbeat's connection: on the bulk lane, which closes when idle, a map change cost the leader a handshake with every node.
   The longer period would have widened an existing gap: a gateway that had seen an outage asked only storage nodes, which lack a key that a returned leader has just created. It now tries one round first.
2. **A timeout opened a connection.** The transport answered silence with a replacement connection. So a server that was 1.1 s behind got a new TLS handshake from every client, which put it further behind. Refused
   connections, which I had blamed, involve no handshake at all.
3. **Handshakes advanced together.** Each pass of the loop took every handshake one step further, so with thousands of them none finished within its 5 s, and all clients started again. Fixing 1 and 2 alone did not help a
   cold coordinator. `HandshakeQueue` starts 8 per pass, the newest first, because in an overload the oldest is about to time out.

## Telling a slow server from a lost path

| Option | Verdict |
|---|---|
| Make before break, after a call's timeout | The earlier design. It causes 2, and a call with a long timeout waits for TCP's backoff. |
| The same with exponential backoff | Not built. The first handshake of every client still hits the slow server. |
| `TCP_USER_TIMEOUT` | Not built. Linux also applies it to a zero window, so it would close bulk connections to a server that is only paused. |
| **Ping when a call has waited 250 ms, and close after two retransmission timeouts in `TCP_INFO`** | Chosen. A slow server's kernel still acknowledges. It removed the replacement logic. A proxy that acknowledges and does not forward costs 10 s. |

Time from the end of a partition to the first answer, with a call every 50 ms, for 12 partitions of 1 to 8.4 s in each of three alternating runs (load average about 130):

| Call timeout | Longest before, ms | Longest after, ms |
|---|---|---|
| 500 ms | 804, 636, 663 | 688, 486, 732 |
| 5 s | 1,708, 1,623, 1,592 | 795, 459, 829 |
| 10 s | 3,220, 3,215, 3,226 | 740, 493, 588 |

What remains is the connect timeout of 500 ms and the backoff of 50 ms. A shorter timeout would lower the longest supported round trip. A frozen virtual machine acknowledges nothing, so it loses its connections after
about 0.8 s. The unit test drops real packets without privileges, by `IP_MINTTL` on the server's socket.

## Stalls while coordinators are down

[Two of five kills](outages.md) of all coordinators had stalled requests for 629 and 859 ms. **I could not reproduce that.** At 18,000 requests/s with 7 to 8 cores stolen, six kills cost 269 to 409 ms and two controls 297 and 341 ms.
No fsync took over 40 ms and no safepoint over 30 ms. The first kill causes a few dozen deoptimizations in a gateway, but the stalls were the third and fourth. The map does not change. What I could measure is the
extra CPU time of each loop for one kill and restart, on an idle cluster (three kills each):

| Loop | Before, ms | After, ms |
|---|---|---|
| Witness, which also validates | 240 to 380 | 15 to 55 |
| Gateway, control | 240 to 420 | 70 to 100 |
| Gateway, S3; storage, RPC | none | none |

So the retries did load the one loop that every read needs. The witness's coordinator client has since moved to a loop of its own. The three restarting JVMs also take 10 to 13 CPU-seconds from the same machine,
which at 70% of peak may be enough by itself. Neither is proved to be the cause.
