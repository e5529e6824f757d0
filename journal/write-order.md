# Ordering a key's writes without probing the client

**Problem.** The [probe](late-writes.md#requests-that-arrive-before-their-fin) proved that a client was still connected by sending it the start of the status line. That had two faults.
Some clients [took those bytes for a 200](probe-read-as-success.md) when the gateway died, and each fix named one more client. And a proxy acknowledges the probe itself, so behind HAProxy with a lost FIN an abandoned PUT undid 20 of 20 later writes.
Simply removing it failed 49 of 100 sequential PUTs of one key on new connections, and all 40 on idle connections after a failover, because a stamp then stayed as old as the connection's last response.

The goals, in their order of priority:

1. Nothing that could be taken for a response precedes the commit.
2. A write that was delayed in a gateway or the cluster never undoes a later one, also behind a proxy.
3. Ordinary clients see no new errors, and concurrent unconditional writes of one key keep succeeding.

[The architecture](../docs/design/retries.md#retries-and-late-writes) describes the result. Only the bold options below were built, so the others have arguments and no numbers.

## What orders two writes

Behind a proxy, an open connection says nothing. The only fact about a client is that it was there when its request arrived.

| Option | Verdict |
|---|---|
| A probe that no client can misread, such as a TLS KeyUpdate | A proxy acknowledges that too, so it could only reject more. |
| Stamp a write with the version that the gateway had seen at its arrival | An idle gateway's knowledge is 250 ms old, so sequential writes through two gateways conflict. A concurrent write can never be readmitted. |
| Strict order by arrival time | Two writes that arrive within the clocks' error have no safe order, and any difference in latency fails one of them. A versioned bucket would refuse a large share of concurrent writes. |
| Insert an overtaken write below the later version, as Amazon S3 orders by start time | A version listing would gain an entry in its middle, and sequence numbers have no room for it. |
| Arrival times alone, with a tolerance | It gives up the exact rule for a disconnect that the gateway sees, which needs no clock. |
| **Stamps for a visible disconnect, and arrival times with a tolerance of 100 ms for a hidden one** | Chosen. A write must pass both. |

The tolerance is a compromise between goals 2 and 3. It limits the *difference* of two arrivals, not a write's age, so a cluster that is uniformly slow refuses nothing.
The reproductions have gaps of 200 and 500 ms. One more has 10 ms, with a paused gateway and a lost FIN. For that, an unconditional write gets no tolerance if its key was overwritten while it lay unread in its socket.
Applying this to every write that had waited in its socket at all would have failed concurrent writes at each garbage collection.

A reservation now starts at the first rejection, and also holds back the writes that would overtake its holder. Otherwise one more round trip could use up the tolerance.

## Acknowledging an overtaken write

In a bucket without versioning, an overtaken PUT or DELETE can succeed as if it had applied just before the overwrite that beat it. If that overwrite had in fact committed *before* the write began, this loses an acknowledged write.

| Proof that the two were concurrent | Verdict |
|---|---|
| The kernel's receive time | It counts ticks, which can lag on a virtual machine. |
| The gateway's and the leader's clocks, each as a check of the other | Durability would depend on clocks for the first time. |
| **The overwrite's stamp and first version follow a batch that was formed after the write had been read** | Chosen. The mutant without it loses a write in the simulation. |

The price is that a write which is over 100 ms late gets 503 if its key is not overwritten again within 0.7 s, unless its gateway has sent other writes to that group meanwhile.
A retry under a [reused ID](reused-invocation-id.md) is no overwrite, although it applies if its key already has its content. An independent review found that it counted as one: a PUT that waited between a DELETE and that DELETE's retry got 200 without an effect, and the key stayed deleted.
The table names keys by 64 bits of SHA-256, because with a CRC one client could construct a collision that drops another's write.

## Failovers and moves

The old table lived for one epoch, and the probe readmitted everything after a change. Without it, the new leader must know what was written while a write waited.

| Option | Verdict |
|---|---|
| A time in each row, and a row for each DELETE | One more stored field and tombstones, on a time base that all groups share. |
| Read the change log | It has no times, lists rejected writes too, and does not move. |
| One clock for the cluster, which takes the maximum of all that it hears | Each jump reorders writes until it has spread. |
| **Every replica keeps the table in memory, on its own clock; a move sends ages** | Chosen. A follower converts the leader's times by the least delay of a recent entry. |

## What the simulation found

- A gateway kept a converted time across a reboot of the leader's machine, and the write then seemed new. A time in the leader's future is now refused, and the gateway converts again.
- A follower that was cut off learns of a whole term late, so its bounds are loose, and it refused writes that had no conflict. A rejected write now also names a version from before its arrival, which settles most such cases without a clock.
- A write was acknowledged without a version just after versioning had been enabled. It now gets 503.
- Moved entries went into the destination's own table. As hashes cannot be filtered by range, they came back with the next move, later each time. Each adoption now has its own table.
- A leader entered a write into the table as soon as it passed. One that then found its range moved met its own entry at the new owner, made later by the delay of the handoff. Only evaluated writes enter it now.
- The first sample of a restarted node's clock took 143 ms, and a write seemed that much newer. An uncertainty beyond 20 ms now counts against the write.
- A body that exceeds the socket's buffer arrives *after* a gateway's pause. It is now compared by its earliest possible arrival, and fences others by its latest. The first version used one time for both, under which it overtook itself and dropped later writes.

## Measurements

All on real processes, on 4 cores of a shared and overloaded machine, so they are counts and not timings. No client retried. Each row is one run, of the build at that time.

| Case | 0.2.0 | Now |
|---|--:|--:|
| Later writes undone behind HAProxy, with a lost FIN | 20 of 20 | 0 of 20 |
| The same for a 1 MB PUT, behind a relay that hides the close | 6 of 6 | 0 of 6 |
| The same directly, with a lost FIN and a timeout of 10 ms | | 0 of 30 |
| False 200 for `If-None-Match: *` on an existing key, through four kills of the gateway | 2 of 3,478 | 0 of 4,192 |
| Errors of each client on its own key, through pauses of leaders and witnesses | 0 of 5,204 | 0 of 6,825 |
| Errors on idle connections after such failovers | 0 of 28 | 0 of 28 |
| Errors of all clients on one key | 0 of 1,380 | 0 of 1,326 |
| Errors of 512 writers of one key, at a round trip of 100 ms | | 0 of 10,933 |
| The same with versioning | | 0 of 12,520 |
| Errors of 8 writers of 5 MB to one key; with versioning | | 0 of 74; 3 of 84 |

The clients were curl, LWP with another agent name, urllib, boto3, Node, the JDK and Chromium, each directly and through HAProxy, nginx, and Squid with `via off` behind a TCP relay. The false answers of 0.2.0 came from LWP and from Squid.
Two earlier runs with 512 writers shared their cores with the simulation and had a shorter warm-up. Admission then shed up to a third of the writes with `SlowDown`. A write of such a key is sent 2.2 to 2.8 times.

**An upgrade** from 0.2.0, gateways first, with 20 writers: 16 of 17,577 writes of separate keys got 503, all while the new gateways started, and 42 of 3,747 writes of one shared key.

A later upgrade by the manual had one such 503 in 8,122 requests before its finalization, about 3 s after a machine was killed, and none afterwards. That fits the rule for writes without an arrival time: one that has waited 100 ms for a failover cannot get a stamp of the new epoch.
It was not traced further or changed, because a leader of 0.2.0 cannot tell whether the key was written meanwhile.

**`LateWriteIT`** gained a third route, HAProxy without `abortonclose`, on which the probe had allowed a third of the late writes. That route failed three times:

| Violations | Cause | Change |
|---|---|---|
| 30 of 179, with a paused witness | Those clients give up after 50 or 100 ms, within the tolerance. | None. The test omits that combination, and the guarantees state it as an assumption. |
| 8 of 226, all 500 KB | Only the longest wait of a body counted, and it had waited for several slow blob writes. | All waits of 50 ms or more count. Counting shorter ones would fail concurrent uploads. |
| 5 of 116, with a paused gateway | The loaded gateway reached some sockets over 100 ms after the pause. | A stall counts for as long again as it has lasted. |

The last run had none in 749 interrupted sequences, 293 of them on that route. The two other routes never had one. The simulation passed 5,000 seeds before those two changes, which it does not cover.

The cost per write is one `TCP_INFO` call as before, a SHA-256 of the key on each replica and another on the leader, and about 12 bytes in the log. Its CPU time was not measured by itself.

## Two later changes

[A model that checked this design](request-path-check.md) undid 47 of 64 writes that began 30 or 70 ms after a PUT which then waited for seconds. The tolerance served concurrent writes on a healthy cluster, but it also applied to that PUT.

| Option | Verdict |
|---|---|
| No tolerance at all | Each garbage collection would fail concurrent writes in a versioned bucket. |
| **10 ms, once a write is 500 ms old at its leader** | Chosen. A healthy cluster decides well within that, and goal 2 comes before goal 3. Concurrent writers of one key now see more 503s after an outage of that length. |
| The same against moved writes, and from the earliest arrival of a held body | Those times have errors of tens of milliseconds, so a client's own previous write would refuse its next one. |

Each arrival time now also names the process whose clock the gateway has sampled, by a random number. The leader's term would have needed no new field, but a gateway learns a term from any replica, and a sample only from the leader.
The simulation no longer exempts restarts with a higher clock, and has a mutant for each change.

## The transfer after a long wait

[4 of 64 PUTs of 3 MiB](pool-and-fence-check.md#how-far-a-delayed-write-is-fenced) had still undone a later write. A body was dated by its last byte less the gateway's pause, so the time in which a proxy then forwarded it counted as the client's.
To confirm that, a gateway was paused for 1.5 s while PUTs waited on open connections, and a second PUT of each key followed after 200 ms through another gateway. The bucket had versioning.

| First body | Its last byte followed the pause by | Second PUTs undone before | Now |
|---|--:|--:|--:|
| 3 MiB at full speed | Under 0.2 s | 0 of 16 | 0 of 16 |
| 3 MiB at 6 MB/s | 0.5 s | 16 of 16 | 0 of 16 |
| 40 MiB at full speed | 0.4 to 0.6 s | 6 of 6 | 0 of 6 |

A gateway cannot tell such a proxy from a slow client. It does know that it has held the body up, and that a proxy had all that time to receive it.

| Option | Verdict |
|---|---|
| Date every body by its first byte | Each slow upload would fail beside any later write of its key, and in a busy group even without one. |
| Date it by the start of its first long wait | The same for a long upload that met one garbage collection. |
| **After waits of 500 ms, the transfer that follows counts too, for up to as long again** | Chosen. A proxy that needs longer than the wait for the rest of a body still counts as a delay in the network. |

## What remains

Take two histories, in each of which client B's write is acknowledged, and client A's PUT then reaches a gateway on an open connection:

1. A gave up before B began. A proxy or the network held the request, and the disconnect has not arrived.
2. A sent it after B's acknowledgement, and is waiting.

Only a reply from A's own socket separates them, and goal 1 forbids the data that would cause one: a closed socket acknowledges a keepalive too. The probe covered this for a direct client, and that is given up in two cases.
The request waits in a queue of the network and its FIN is as late, or the FIN is lost again. The common case is kept: after packet loss the FIN follows one round trip behind the request, and a write whose key was written meanwhile waits for it.

A large body that a gateway delays only by many short waits counts as delayed in the network.

Three smaller protections are now subject to the tolerance: a TLS `close_notify` behind a pipelined request, the rejection of a DeleteObjects retry while its first attempt waits, and any hidden disconnect of a direct client.
