# Abandoned writes that undo later ones

The probe that this entry introduces was [replaced later](write-order.md).

**Problem.** A client with a 1 s timeout gave up on a PUT while the leader was paused for 3 s, retried elsewhere, and deleted the object. The first attempt then committed:
the object came back in 169 of 512 sequences. Deadlines only bound that window, at 5 s, and the manual asked for client timeouts of 30 s.

The rule to enforce needs no clock: a write may not apply after a write of its key that *began* when its own client had disconnected. The gateway can prove that a client was still connected after some
version had committed, by reading the version first and the socket's state second. Any write that begins after the disconnect gets a higher version. What was open is who compares, and what happens on a hot key.

| Option | Result |
|---|---|
| Stop resending after a disconnect | Necessary, but the first copy still waits in the paused leader's socket. |
| The state machine compares, with a version in each row and a tombstone for each DELETE | Not built. It changes the stored format, and tombstones need expiry and must move with ranges. |
| **The leader compares, in a table that lives for one epoch** | Chosen. A batch commits only in its own epoch and in order, so the leader's table is complete for that epoch. A stamp of an earlier epoch is simply stale, which covers failovers and range moves. Nothing is stored but the decision, in the log entry. |
| Skip the comparison for prompt writes, so that a hot key makes progress | Not built. A request can wait 490 ms in a socket buffer, be stamped, and be overtaken within the next 20 ms. The window is small, but the rule would again depend on timing. |
| Acknowledge a rejected write as overwritten at once (Thomas's write rule) | Not built. It is wrong if the overtaking write had a condition, and a versioned bucket must keep both. |
| Compare with the version at which the other write *committed* | One writer per round trip succeeds on a hot key. |
| **Compare with the version at which the other write *first arrived*** | Chosen. All writes that one batch has rejected pass together. A distant gateway can still lose every round, so the oldest rejected write reserves the key. The reservation's timeout affects only liveness. |

The price is one more commit for a write whose key was written in the few milliseconds since its stamp, or within the last 250 ms if the gateway is idle, and for the writes in flight during an epoch change.

**Seeing the disconnect.** Netty reports a request's bytes before the FIN behind them, and a paused loop has polled neither. `getsockopt(TCP_INFO)` gives the kernel's state whatever is unread, also under TLS, for one system call per write.

**Hidden disconnects.** HAProxy does not pass on a client's close unless `abortonclose` is set, and a frozen virtual machine receives no FIN. SDKs label the attempts of a call, so a group can recognize a late one.
Storing every call's result would add a row to every write. Only a *retry* can have an earlier attempt, so only retries are stored, in the existing request history under the numbers of their earlier attempts. The hash covers the content, so a client that
reuses an ID for other data loses nothing. A retried conditional PUT whose first attempt committed still gets 412, as at Amazon.

A bucket change gives its invocation to the empty write that precedes it, and ends with 503 if a later attempt has made that write. The retry may yet fail, so its result cannot be returned, and
a call without attempt numbers is not checked, because its retry would be stopped too. Versioning, lock and lifecycle changes make the same write: their own hash includes the revision, which a late attempt reads anew.

We had hoped to delete the deadlines and the [closing of connections after a gap](clock-gaps.md). They stay: they are the only bound for a client with no invocation ID whose disconnect is hidden.

**Timestamps.** A gateway with a slow clock made `LastModified` go backward. Taking the maximum with the previous object fixes that, but leaves equal timestamps, which sync tools skip too, and does nothing after a DELETE. So the gateway also lets the storage nodes' clocks outvote its own.

**Checks.** In the simulation, 30% of the writers disconnect within 20 or 500 ms. Without the comparison, without the epoch rule, or without the connection check, it reports `ABANDONED_WRITE_ORDER`.

## Retries that left no record

The [independent check](independent-check.md) (findings 28 and 29) applied a first attempt after its retry had been rejected by the gateway, or had committed in a bucket that was then recreated in another group.
A copy whose source had changed had another hash, and passed too. Earlier fixes had listed errors one by one. The rule is now that every final response to a retry is preceded by a record at its key, under a second hash that covers no content.
What was open is how an attempt finds a record under another bucket ID. Only the last option was built.

| Option | Result |
|---|---|
| Record all retries in one group, and ask it during a bucket's first 60 s | Every new bucket pays, and the retries of any failover all go to that group. |
| Copy the records into the new bucket's group | Creation needs every group, and races with retries that find no bucket. |
| Derive the ID from the name | The old bucket's ranges may have moved, with their records. |
| **The coordinators list the name's former IDs** | Chosen. An unused name costs one map lookup. A name that was just deleted, or that a retry found missing, costs one more commit per former ID and SDK write, for 70 to 140 s. |

A rejection may precede the body, which has the keys of DeleteObjects. That call is therefore also recorded and checked at the bucket's empty key, for one more commit.

Three gaps remained, and are closed:

- An attempt could pass that check, wait through a failover, and miss a later rejection. The check is now part of the attempt's [proof](#requests-that-arrive-before-their-fin), so it expires and is repeated with it.
  Parsing the body of a rejected retry is no alternative, since the body may be what is wrong with it.
- Former IDs expired by the wall clock. The leader now removes those that it has seen for 70 s of its monotonic clock.
- A retry was recorded under the ten numbers before it, so attempt 12 did not fence attempt 1. The records now form a Fenwick tree, with one for each set bit of the number.

## Duplicates in the history

A move appended all results to the destination with a new deadline, so results that moved back and forth multiplied and never expired: 112 moves left 1.9 million (finding 31).
Overlapping attempts also put one ID into two rows. A running replica forgot it with the first row and a restored one with the second, so they diverged (finding 32).
An ID is now stored once, with its own deadline; one deadline per row would let each move extend old results to that of the newest. The number of results is bounded too.
`RestoredReplicaTest` compares all fields and rows of a running replica and of one that is restored at random.

## Requests that arrive before their FIN

[Overloaded separate machines](cells.md) showed 333 late writes from a client with a 15 s timeout and no invocation ID. The manual said that no server could detect them, and that they need a lost FIN. Both were wrong.
A closed socket keeps retransmitting its request, and after a timeout TCP sends one segment, so the FIN follows a round trip later. In a FIFO queue of seconds, which is what a saturated tunnel was on those machines, it follows as late as it was sent.

`bench` reproduced it in a network namespace: 1,500 requests/s for 35 s, half of them writes, on 3,000 keys, with a 500 ms timeout and six faults of one gateway. A TUN device added the round trip. The machine was shared and heavily loaded.

| Fault | Late writes before: loopback | Before: 10 ms round trip | Now |
|---|--:|--:|--:|
| All client packets dropped for 1 s | 25 | 20 | 0 in 4 runs |
| 30% of them dropped | 0 | 0 | 0 in 1 |
| Paused for 1 s | 0 | 0 | 0 in 1 |
| Paused, with an accept queue of 16 and no other loss | 0 | 6 | 0 in 3 |
| Paused, at its connection limit (5,000 requests/s) | 0 | 0 | |

So an overflow of the gateway's own accept queue is one more way to lose the request's first transmission. The connection limit alone caused none, and nothing pointed to the leader's fence or the checker.
TCP memory pressure was not tested, because `tcp_mem` is not per namespace.
The [independent check](independent-check.md) undid 30 of 30 later writes with a FIFO delay of 3 s and no loss, 30 of 30 with lost FINs, and 12 with 30% loss during faults. Each of those scenarios now finds none.

The absence of a FIN proves nothing, but an ACK of new data does: a closed socket responds with a reset. The options were when to pay for that round trip, and what to send. Only the bold ones were built.

| When | Result |
|---|---|
| For every write | Exact, but a round trip and a client wake-up for each write, and again for each round on a contended key. |
| If the signed date is old | It has a resolution of 1 s, clocks may differ by 15 minutes, and a presigned URL has none that is recent. |
| If `TCP_INFO` shows loss | The receiver sees nothing of a lost or queued request. |
| **If the key was written since the connection's previous response** | That response is a free proof, and the leader's fence already makes the comparison if the write gets a stamp from before it. A new connection has no proof, so it is probed. |
| **But not within 200 ms after a proof** | No retransmission timeout is that short. Without this, every overwrite of a popular key would cost a second commit and a probe. It is the only timing assumption, and applies only while the FIN is missing. |

| What | Result |
|---|---|
| A TCP keepalive | A closed socket acknowledges it too. |
| An unsolicited `100 Continue` | Unlimited, but forbidden for HTTP/1.0, and a client that takes it for the response is off by one from then on. Our own generator cannot parse it. |
| **The first bytes of the status line** | Invisible above TCP. A probe is two segments of one byte, because receivers delay the ACK of a single one. The nine bytes allow four probes. |

curl (HTTP/1.0 and 1.1), boto3 and rclone passed 360 probed writes with retries disabled: with and without TLS, directly and through HAProxy. The integration tests use the AWS SDK for Java.

A connection that closes after a probe ends in a truncated status line. boto3, rclone and the SDK for Java retry that; the independent check's minimal client had to learn it.

| Main mix, three alternating runs on 14 cores of a shared machine | Before | Now |
|---|---|---|
| Closed loop: requests/s | 55,300; 43,900; 56,200 | 51,000; 47,000; 64,100 |
| Requests per server CPU second | 6,240; 4,980; 6,220 | 5,680; 5,470; 6,810 |
| Open loop at 50,000/s: requests per server CPU second | 6,730; 6,580; 6,560 | 6,120; 6,640; 6,390 |
| PUT p99, ms | 57; 82; 55 | 133; 79; 44 |

That noise cannot resolve 1%. About 0.5% of the writes were probed in the closed loop and 2% in the open loop, including the preload and each connection's first write.

The limit of four probes has a price. With 400 writers of one key in a closed loop, 1,105 of 5,486 PUTs got 503, against none of 6,266 before. With 16 writers, or 400 that pause for 300 ms, none did.
Trusting the connection after the fourth probe would avoid that, and bring the late write back on exactly the keys where it is likeliest.

The independent check found two defects in this. A stamp from before the proof passed in a recreated bucket, whose keys have other hashes (finding 39), so a name with former IDs now needs a recent proof.
And a client with a 300 ms round trip lost 16 of 16 PUTs to one nearby writer (finding 41): its proof had expired when the ACK arrived, and so had its reservation of 100 ms. A probe now keeps the version from its start, and a reservation lasts 500 ms.

## On real processes

`LateWriteIT` gives each key one sequence: a write that a fault of 0.7 to 9 s interrupts, its retries, a later write, and a read at least 16 s later. It draws the first write (inline, blob, 500 KB or conditional PUT,
DELETE, batch delete, copy, multipart completion), the later one (PUT, DELETE, batch delete), whether the key exists, the timeout (0.5, 1 or 30 s), and the client: with or without an invocation ID, with or without retries, or a presigned URL.

| Violations in interrupted sequences | Before the fence, direct | Before, HAProxy | Now, direct | Now, HAProxy | Now, HAProxy without `abortonclose` |
|---|--:|--:|--:|--:|--:|
| Leader paused | 112 of 336 | 73 of 319 | 0 of 2,041 | 0 of 2,078 | 108 of 532 |
| Gateway paused | 126 of 310 | 326 of 433 | 0 of 2,089 | 0 of 2,213 | 185 of 644 |
| Gateway cut off from storage | 201 of 360 | 298 of 353 | 0 of 2,098 | 0 of 2,345 | 193 of 542 |
| Leader cut off | | | 0 of 2,066 | 0 of 2,041 | |

```sh
bin/chaos-isolated exec ./mvnw -o verify -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=LateWriteIT \
  -DsequenceCount=2000 -Dfaults=PAUSE_LEADER,PAUSE_GATEWAY,CUT_OFF_GATEWAY,CUT_OFF_LEADER
```

An earlier run of the first three faults had 0 in 12,928. In the last column the disconnect is hidden, and none of the violations was of a client that retried with an invocation ID (339 sequences), so both mechanisms work by themselves.

The runs before the fence had no 500 KB PUT, 30 s timeout or 9 s fault, and also counted a 412 for a retry with an invocation ID. Such clients had 17 and 12 of the violations with a paused leader. That check
was removed, because a first attempt stores no result: it fired twice in 2,613 sequences with the fence, each time after the first attempt had committed in order.

One proxy in front of both gateways hid the fault: `leastconn` gives a paused gateway almost no requests, and 30 pauses interrupted fewer than 200 sequences. First attempts therefore go through a second proxy that has only that gateway.

`chaos --attempt-timeout 500ms --move-ranges` with every fault once found no late write in 1.7 million requests.
