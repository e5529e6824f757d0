# Independent fault check

A model that wrote none of Tessera listed its promises, recorded clients' requests and responses while nodes failed, and
checked the record. It did not read or use the `loadtest` checker, and changed no production code. Its scripts are not in
this repository.

## Method

**Cluster.** 3 coordinators, 3 storage nodes (a fourth joins for the decommissioning), 2 witnesses and 3 gateways from
`cluster start --cores 4 --memory 8GiB`, with `--orphan-interval=5s` so that orphan collection races the uploads. Cluster and
clients shared 6 cores of a busy machine, so latencies are rough.

**Clients.** 41 Python threads with their own SigV4 signer, no retries and a 12 s timeout; about 400 requests/s through all
gateways. 12 of them write each hot key. Bodies have 16 bytes to 28 MiB: inline, one blob,
several blobs, and multipart. They send PUT, DELETE (both also conditional), CopyObject, DeleteObjects, GET, ranged GET, HEAD,
paginated and delimited LIST, and completions that race an abort or a replaced part. Other threads write each key once and
read it much later, delete and recreate a bucket under writers, and stall a 28 MiB download for 18 s while it is overwritten.

**Checker.** Offline linearizability of each key, as a register with compare-and-set. A LIST page is a read of every key that
was ever used in its interval. A bucket's existence is one more register, and a successful DeleteBucket reads all its keys as
absent. Bytes, length, ETag and user metadata must belong to one write of that key. A write with 4xx or `SlowDown` may never
apply. One with an unknown outcome may apply at most once, until its client gave up or 8 s after it was sent, whichever is later.

**Check of the checker.** It reported all 24 kinds of planted violation and accepted the legal counterpart of each. In a real
history, it reported 27 of 27 reads that were replaced with the preceding version.

**Faults**, all under load, in one run:

| Kind | Phases |
|---|---|
| SIGKILL | A witness; all witnesses; a gateway; all coordinators, then a witness and a leader without them; leaders during range moves; all storage nodes; every process |
| SIGSTOP for 30 s | A witness and the coordinator leader; a group leader; a witness and a gateway, with cached entries changed, a key deleted and the coordinators killed meanwhile |
| Old epoch alone | A leader, its witness and a gateway are paused and replaced, then resume while every other node is paused |
| Late writes | PUTs and DELETEs left in a paused gateway (established connection or accept backlog; socket closed or left open), with and without group leaders |
| Disks | Wiped; restored from an old copy, while the only other replica with the latest writes is down; flipped bytes in blob segments, Raft logs and RocksDB tables |
| Operations | Rolling restart with SIGTERM; adding a storage node and decommissioning another; random range moves during the second half |
| Overload | 60,000 key deletions/s on the prefix of the hot keys, as DeleteObjects of 1,000 missing keys |

## Runs

| Round | Commit | Requests | Faults | Violations |
|---|---|--:|---|---|
| 1 | `94f9b0c` | 222,945 | 19 phases; 44 SIGKILL, 17 SIGSTOP, 12 SIGTERM, 411 range moves | 9 of finding 1, 1 of finding 2 |
| 1, follow-up | `8e25fd3` | 23,325 | The late-write phases, and two new ones for findings 2 and 3 | 3 of finding 3 |
| 2 | `a62981c` | 164,857 | 21 phases; 35 SIGKILL, 17 SIGSTOP, 12 SIGTERM, 319 range moves | None of consistency; one delay over 5 s, of finding 5 |
| 3 | | | See [Round 3](#round-3) | |
| 4 | | | See [Round 4](#round-4) | |
| 5 | | | See [Round 5](#round-5) | |
| 6 | | | See [Round 6](#round-6) | |

## Promises

Verdicts cover rounds 1 and 2. Counts are those of round 2.

| Promise | Source | Verdict |
|---|---|---|
| P1: an acknowledged write survives one replica and all witnesses | requirements | Held, also after SIGKILL of everything. All 3,513 objects were read back at the end. |
| P2: GET and LIST are fresh | requirements | Held |
| P2: a deleted object never reappears | requirements | Broken by late writes in round 1 (findings 1 and 3). Held in round 2, with 80 probes. Finding 2 remains a documented limit. |
| P3: monotonic reads | requirements | Held, across clients and gateways |
| P4: witness failover within 5 s, never stale | requirements | Held for witness faults: no request failed, and the slowest took 2.4 s (0.9 s in round 1). The same limit was **exceeded once for a killed leader**: finding 5. |
| P5: an old epoch neither acknowledges nor validates | requirements | Held. The old leader, witness and gateway answered no probe until the others resumed. |
| F1: viral prefix | requirements | No stale read at 53,500 deletions/s for 8 s (59,875 in round 1). All were accepted, so shedding was not exercised. |
| F2: cold witness | requirements | No stale read and no failure, but with thousands of keys, not 20 million |
| F3: paused witness or cache | requirements | Held |
| Conditions are atomic with the commit | s3-compatibility | Held in 13,629 conditional requests |
| 4xx and `SlowDown` are not applied; a write applies once | s3-compatibility, architecture | Held. No client received a `SlowDown`, so that half is untested. |
| Multipart completion is atomic | s3-compatibility | Held in 164 completions |
| A download is one complete version, also past the 10 s grace period | blob-storage | Held. 21 stalled downloads completed; 2 were cut short because their gateway was killed or paused. |
| LIST pages are ordered, complete and current, also across groups | s3-compatibility, architecture | Held in 15,775 pages |
| Only an empty bucket is deleted; `NoSuchBucket` is never stale | architecture | Held in 152 deletions and 669 refusals |
| A new key works at once; a revoked one not after 10 s | cluster-management | Held (one key) |
| Object requests and failovers continue without coordinators | cluster-management | Held |
| A damaged replica never causes a 404 or wrong bytes | s3-compatibility | Held |
| A wiped or old disk rejoins empty | operations | Held. The old disk took a new ID, and the groups waited for the current replica. |
| A rolling restart fails no request | operations | Held, apart from refused connections to the stopped gateway. Delays: finding 4. |
| A storage node is ready only when its replicas have caught up | operations | **Broken**: finding 5 |
| Decommissioning and range moves lose nothing | cluster-management, architecture | Held, and no request failed. Delays: finding 4. |
| Deleted objects and orphans free their space | blob-storage | Segments went from 1,657 MiB to 0 in 49 s. The Raft directories stayed at 158 MiB (9 at the start), because logs are retained. |

Not checked: network partitions (pauses stand in for them), power loss, frozen clocks, full disks, TLS, tags, CORS, presigned
URLs, prefix grants, resource limits, upgrades between versions, and the performance figures.

## Findings

1. **A late write through a paused gateway resurrected deleted objects. Fixed in `f8b7ad2`.** The bound on late writes used
   only the groups' clocks, which stop without a leader. With the storage nodes down during the pause, writes committed 16 s
   after they were sent, and undid a later DELETE or PUT: 8 of 12 probes and one ordinary client. Two of those clients had
   closed their sockets. With the local clock as a second trigger: 0 of 24.
2. **A write can commit just after its 503.** At the end of a quorum loss, a PUT committed up to 0.5 s after its
   `503 ServiceUnavailable` and over 10 s after it was sent. The gateway gives up with an RPC in flight, and the group's clock
   has not reached the deadline. The outcome is documented as unknown, but no bound in wall time holds. 50 probes that deleted
   the key right after the 503 saw no resurrection, in either round. `docs/guarantees.md` states the limit.
3. **A PUT that waits for a transfer buffer can commit after its client gave up. Now bounded.** Its deadline started when the
   gateway read the last byte, up to 20 s after the client sent it. No node has to fail. It resurrected the object in 3 of 3 probes
   whose socket stayed open, and in 0 of 3 whose client closed it. An upload that waited over 10 s is now refused: 0 of 6 in round 2.
   A shorter wait can still outlast a short client timeout, so `docs/guarantees.md` asks for timeouts of 30 s.
4. **A leadership transfer can leave a group without a leader for seconds. Open, cause not traced.** It took 3.0 s (round 1) and
   6.1 s (round 2) during the decommissioning, and 3.3 s during the rolling restart of round 2. Each target had just joined the
   group or restarted, on overloaded cores. No request failed, but the slowest write took 6.4 s, and gateways hold writes for 7 s.
5. **A restarted storage node reports ready before it has opened its replicas. Open.** `StorageNode.startRole` first sets the
   readiness condition to "the cluster is formed", which the persisted map satisfies at once, and replaces it only at the end of
   `startMetadata`. The check killed the next leader on that answer, 0.7 s before the first node had finished starting. The groups
   had one current replica, and reads waited up to 7.0 s. None failed or was stale.

**Errors of the check itself.** It first blamed a witness phase for connections that the next phase's gateway kill had cut;
requests in flight at a gateway that is killed or paused are now excluded from the availability checks, and only from those.

## After round 2

The early readiness of a restarted storage node is fixed as proposed; the independent check was not repeated after that change. `RestartIT` now has a test that fails without the fix.
The slow leadership transfer is traced and fixed ([leadership-transfer.md](leadership-transfer.md)), and idle replicas return their logs' space
([raft-log-space.md](raft-log-space.md)).

## Round 3

A second model, which also wrote none of Tessera, checked the changes since `37d95b5`: the caches outside the heap, the response
encoder, standby witness tables, the bulk blob index, leadership transfer, readiness, idle logs, replica destruction and write admission.
It read the product diff and the test diff, reviewed the first model's scripts, and extended them.

### Gaps in the earlier check

| Gap | Change |
|---|---|
| A 503 on a read was never a violation, so a permanently unreadable object would have passed | Each read of a read-back must return 200 or 404. Any 500 is a violation. |
| A request that outlasted its phase did not count toward the 5 s limit | It counts until the next fault. The limit also covers restarts and decommissioning. |
| A driver timeout, an unexpected node exit or a dead client thread was only logged | Each is a violation. |
| The HTTP client dropped a connection with surplus bytes, which hides framing errors | A strict parser reads pipelines of 15 or 16 requests to the end of the stream: `Expect: 100-continue`, 200, 204, 206, 304, 404, 412, 416, 501, HEAD, CRLF in a header override, and bodies around the encoder's 16,000-byte limit. |
| All rows were short, and no cache ever evicted | Each object has a stored header of 1 to 7,900 bytes, which reads verify. One cluster has the smallest caches. |
| No client had received a `SlowDown` | A phase provokes it. |

The checker reported 27 of 27 kinds of planted violation and accepted their legal counterparts, reported 5 of 5 planted framing errors,
and reported 27 of 27 stale reads planted in the history of this check.

### Method

Two clusters, as in round 2, ran at once on 10 cores that they shared with their clients, while CI ran on the same machine (load average
up to 92 on 32 cores). Latencies are therefore rough. Cluster A had the 21 phases of round 2. Cluster B had `--cache-size=16MiB`, the
minimum, and further clients that cycle 7 MB of rows through a gateway's 4 MiB ring and 8 MB through a storage node's 2.7 MiB row cache.

| Phase of cluster B | What it does |
|---|---|
| Standby promotion, 7 times | Cached objects, 404s and a page change just before the witness is killed or paused, also with its standby paused meanwhile, with both witnesses, and with the leader |
| Snapshot installation | A follower caches 60 rows, is paused while they change and the log is truncated, and installs a snapshot without a restart. It is then to lead, and to serve reads and conditional writes of those rows. |
| Shedding | 1,500 concurrent PUTs to one prefix on one event loop, and 20 to other prefixes, while storage is paused for 0.3 s |
| Blob index, twice | SIGKILL of all storage nodes and gateways under 32 blob writers, then a read of each acknowledged key; once with only two nodes back |
| Readiness and transfer | The next leader gets SIGKILL (4 times) or SIGTERM (4 times) as soon as the previous one reports ready, polled every 30 ms |
| Range moves | Random moves, with two witness failovers |
| Replica destruction | Decommissioning is started and cancelled four times between two nodes; then a third is killed, and one is drained |
| Idle logs | The clients stop; after the logs have shrunk, SIGKILL of every process and a read of every key |

### Runs

| Run | Commit | Requests | Faults | Violations |
|---|---|--:|---|---|
| A1 | `13ee313` | 213,596 | 21 phases; 46 SIGKILL, 17 SIGSTOP, 12 SIGTERM, 393 range moves | None |
| B1 | `13ee313` | 274,257 | 10 phases; 50 SIGKILL, 7 SIGSTOP, 10 SIGTERM, 30 range moves | None of consistency; the idle logs missed their limit (see below) |
| A2 | `2dec5d5` | 215,768 | 21 phases; 46 SIGKILL, 17 SIGSTOP, 12 SIGTERM, 354 range moves | None |
| B2 | `2dec5d5` | 258,390 | 9 phases, without range moves; 49 SIGKILL, 7 SIGSTOP, 4 SIGTERM | None |

A2 and B2 have the fix of finding 6, and fewer large objects, to save disk space. Signals are counted per process, and include the final
stop. Of a pipeline, only the PUT and the DELETE count as requests. The verdicts below cover all four runs.

### Promises

| Promise | Source | Verdict |
|---|---|---|
| P1 to P3, P5, F2, F3, and the S3, bucket, key, disk and coordinator promises of the table above | as above | Held. All 29,829 objects that remained at the ends were read back. |
| P4, and "the failure of one witness or storage node delays requests by up to about 2 s" | requirements, README | Held. No request failed; the slowest took 1.2 s for a witness and 1.9 s for a leader. |
| A promoted standby table validates no stale entry | architecture | Held in 161 promotions of a ready table |
| Caches that evict return no wrong or stale answer | architecture | Held in cluster B |
| The row cache is correct after a snapshot installation | architecture | Held in B2. In B1 the follower never led, because each handover chose the other node; B2 used SIGKILL. |
| An acknowledged blob survives a crash before it is indexed | blob-storage | Held for 1,980 keys; recovery replayed 448 records. **Broken on one replica after an index error**: finding 6. |
| F1; a shed write is not applied, and other prefixes are not refused | requirements, architecture | Held. Both times, exactly 1,024 PUTs were admitted; the 476 with `SlowDown` stayed absent, and the 20 others succeeded. |
| Responses are well-formed HTTP/1.1 | s3-compatibility | Held in 8,501 complete pipelines, and in the received part of 42 incomplete ones. The 24 of those in A1 and B1 were traced to a gateway fault, a quorum loss or exhausted transfer buffers. |
| Leadership goes only to a replica that can serve (finding 4) | architecture | Held. 68 transfers took at most 1.25 s from their start to the new epoch. |
| A ready storage node has caught up (finding 5) | operations | Held. No request failed, and the slowest took 1.9 s (7.0 s in round 2). |
| Replica moves and decommissioning lose nothing, and a removed replica is destroyed | cluster-management | Held in 40 destructions. No request failed; the slowest took 1.5 s (6.4 s in round 2). The last drain of B1 had no load. |
| A log is at most 4 MiB about two minutes after the writes stop | operations | Held in B2: from 80.2 MiB to 2.2 in 61 s. B1 had 7.4 MiB after 171 s, while leaders were still merging the ranges that the check had split. A merge writes to a log, so the two minutes start after the last one. |
| Deleted objects free their space | blob-storage | Held. Segments went from up to 1,749 MiB to under 10 within 69 s. |

Not checked: everything that rounds 1 and 2 left out; rates above about 700 requests/s outside the floods, so neither event loop
polling, the adaptive refill timeout, a falling admission limit nor splits by load; eviction from the blob index's row cache; witnesses
short of heap; the detection of a lost zone; and the JVM flags of large machines. No run forced the race that `GroupHost`'s second check prevents.

### Findings

6. **An index error dropped acknowledged blobs from a replica. Fixed in `8b0a8e0`.** Found by reading. `indexQueuedCommits` took
   commits off its queue before it wrote them. On a read or delete thread, an exception only failed that RPC, and the next commit
   moved the segment's indexed length past the dropped ones, so recovery skipped them too. With one flipped bit in an index table,
   an unrelated acknowledged blob read as `ABSENT`, also after a restart with the table intact. With the fix, that read fails, and
   the blob is found after the restart. No fault run showed it: signals cause no index error, and other replicas would mask one.
7. **A test was loosened through a constant. Fixed in `885aea8`.** `WriteAdmissionTest` derived its backlog limit from
   `TARGET_LATENCY_MILLIS`, which rose from 40 to 50 ms. The test has the old limit again.
8. **`ChangeLogRequest` gained a component in the middle under the same wire version,** against `docs/formats.md`. Mixed
   versions would only read an empty page and keep a cold table. Not changed, because no version is released.

**Other changes to tests** are as strict as before. The simulation no longer starts a transfer to an unreachable node, as the real
replica does not; one transfer in five still fails. Its caches now evict, and it has one more mutant. Its witnesses have unlimited
memory, so it never evicts a standby table.

**Not reproduced.** In a separate `chaos` run at `13ee313`, with range moves at 3,000 requests/s, one of 12 wiped disks delayed some
requests by 8.4 s. Its logs show no range move for 8 s while the wiped node rejoined, and no leader change; the cause is not traced.
The two wiped disks of this check delayed requests by at most 1.1 s, which does not refute it.

**Errors of the check itself.** Its new rule against `SlowDown` on other prefixes first reported an upload that had waited 10 s for
transfer buffers, which is documented; the rule now excludes that message.

## Round 4

A third model, which also wrote none of Tessera, checked the changes since `ebc92fc`. It added network partitions, slow disks and a faster client.

### Method

**Partitions.** Each cluster runs in its own network namespace, where routing rules drop the packets of any ordered pair of nodes without
a reset. Clients still reach a gateway that is cut off, and read entries that changed elsewhere during the cut. A scripted cut fails the check if it
drops no packets, or if the expected epoch change does not happen. From 3 s after it heals, no request may fail on any gateway.

**Register client.** A Java client with its own signer joins the mixed clients of the earlier rounds. Each of its 4,800 keys has one writer, so
an exact linearizability check needs only a sort. It verifies every body, ETag and LIST entry, aims 30% of its reads at keys that were just
acknowledged, and leaves a key unwritten for 20 s after a write with an unknown outcome. Other connections close before their response.

Four clusters ran at once on 20 cores, with their clients. A, B and D saturated 11 of them, so their latencies are rough.

| Cluster | Requests/s | Faults |
|---|--:|---|
| A | about 1,000 | Those of round 2 |
| B | about 1,200 | Those of round 3 |
| C | 26,000; peak 55,000 | Cuts of a witness and of a leader (both ways, inbound, outbound), a gateway, a witness with a gateway, both with the leader, and a zone (one node of each role); six cuts between roles; all storage nodes from each other; pairs of them during range moves; random cuts; kills at saturation; all gateways killed; abandoned reads during pauses; wiped disks during range moves |
| D | 500 to 2,500 | 400 ms per fsync on the leader, and on all disks under 240 writers of one prefix; SIGTERM during range moves and beside a restarting peer; wiped disks during range moves; a key deleted while a gateway reaches no coordinator; a paused gateway that resumes behind a cut; replica changes during cuts |

**Check of the checker.** The 27 kinds of planted violation were reported again. So were 2,131 of 2,131 violations planted in run 2's register
histories: stale, lost, future and non-monotonic reads, resurrections, and shed writes that applied. A build whose witness skips the epoch
confirmation failed the check in each of the three cuts that leave a witness with a gateway: 3,233 violations in the register history, and 30 in the mixed one.

### Runs

| Run | Commit | Requests | Faults | Violations |
|---|---|--:|---|---|
| 1 | `5e1e592` | 13,643,661 | 91 cuts, 134 SIGKILL, 28 SIGSTOP, 21 SIGTERM, 5 slow disks | None of consistency; one delay of 7.4 s (finding 10) |
| 2 | `eaeff79` | 13,417,384 | 92 cuts, 124 SIGKILL, 28 SIGSTOP, 21 SIGTERM, 5 slow disks, 1,014 range moves | None |

Run 2 ran out of time before the idle logs of B and the replica changes of D. Those two phases then ran alone on the same commit, with 187,569 requests and no violation.

### Promises

| Promise | Verdict in run 2 |
|---|---|
| P1, P2, P3, and the S3, bucket and disk promises of the earlier rounds | Held. All 20,168 remaining objects and 19,200 register keys were read at the end. |
| P4 and README's 2 s | Held. In the scripted cuts that leave a majority, no request failed on a gateway of that majority, and the slowest took 1.4 s. A killed leader cost up to 1.5 s. |
| P5, F3 | Held. A minority with the old leader, its witness and a gateway answered no probe. |
| F1, and admission | Held. The second limit shed 3,330 of 5,827 PUTs; none that was read back had applied, no other prefix was refused, and none was shed from 3 s after the disks recovered. |
| F2 | No stale read, with thousands of keys |
| A gateway goes through a replica that it can reach; any replica relays an adoption | Held. The slowest request took 0.8 s. |
| A deleted key stops working within 10 s, also behind a cut | Held |
| A rolling restart fails no request; a stopping node waits for a peer that is catching up | Held, in at most 1.4 s. See finding 10. |
| A wiped disk rejoins | Held. The 18 wiped disks of both runs, all during range moves, delayed requests by at most 1.4 s. The 8.4 s of round 3 did not recur. |
| Deleted objects free their space | Held in run 1, after 48 s. Run 2 ended 40 s after the deletion, with 72 MiB left. |

Not checked: rates above 59,000 requests/s, more than four storage nodes, zones of several storage nodes, splits by load, packet loss or delay short of a cut,
TLS between nodes, power loss, frozen clocks, full disks, today's signature and XML changes, and the performance figures.

### Findings

9. **Reads of a busy key or prefix starved while commits took over 300 ms. Fixed in `eaeff79`.** A replica waited only 300 ms for a refill's
   version, and the retry validated again and got a newer marker. With 400 ms per fsync on all disks, writes took 1 to 4 s, but such reads waited until the disks
   recovered, or got a 503 after 10 s. In that phase, the slowest request took 10.5 s in a trial, 8.1 s in run 1, and 3.6 s with the fix.
10. **A stopping node does not wait for a peer whose process is still starting.** In run 1, SIGTERM came 1 s after the peer's launch and 2.9 s before
    it had started. The node stopped at once, and requests waited up to 7.4 s; none failed. The check's expectation was wrong: two nodes were down, and
    `docs/guarantees.md` states that limit. `docs/operations.md`, however, promises the wait for any peer that is not ready. The phase now sends
    SIGTERM once the peer has started, with the same limits. Both times the peer was not ready, the node waited, and the slowest request took 1.0 s.
11. **A gateway that is cut off from all storage nodes leaves a PUT of over 1 KiB unanswered** for longer than the client's timeout of 12 s. No promise
    covers it, and no such write undid a later one.

**Changed tests.** None was removed without a replacement. Three are less strict, each with a deliberate change of the product:

- `GroupDirectoryTest` required a poll of every node each second. It now requires one of every group, and of every node in 1.5 s.
- `LayeringTest` lets `blob` depend on `raft`. It also gained a rule for `coordinator`.
- `TransportTest` had a connection replaced after one call's timeout if a proxy discarded its bytes. It now accepts the ping timeout of 10 s.

`ChaosIT`'s faults last 6 s instead of 3, which is stricter, because the heal no longer ends an outage before P4's limit. `ChaosReportTest` moved one
input to match the stricter attribution, which has a new test. The mutant `FENCE_MAJORITY` is now harder to detect.

## Round 5

A fourth model, which also wrote none of Tessera, checked the changes since `37ba9cf`. It ran round 4's four clusters and two new ones, on 20 cores of a busy machine.

| New check | What it does |
|---|---|
| Segment reuse | Overwrites 20 MB/s of equal and mixed sizes under readers and the scrubber. Bodies hold copies of real records at aligned offsets, and unsalted headers of an unknown version, which stop a node that accepts one. SIGKILL hits one storage node, all of them, and all during commits of up to 8.5 MiB. One index is rebuilt. A reuse counts when a spare file's inode reappears as a segment. |
| Full disk | Fills `max-blob-size=1100MiB` while a log is in a reused file, kills a node, deletes, and writes again |
| Corruption reports | Every phase fails on a log line with "corrupt" or a nonzero audit or blob corruption counter, except on the two nodes whose files were damaged |
| Late bucket writes | Leaves CreateBucket and DeleteBucket in a gateway that is paused for 32 s |

Two waits of the old harness, for reclaimed space and for idle logs, passed when the run's time ended; they now fail. A build whose salt is always 0 failed the reuse phases.
All 5,956 violations planted in the register histories were reported.

| Run | Commit | Requests | Faults | Violations |
|---|---|--:|---|---|
| 1 | `98d5bde` | 10,262,855 | 75 cuts, 172 SIGKILL, 28 SIGSTOP, 20 SIGTERM, 5 slow disks | One late CreateBucket, which led to finding 12 |
| 2, with late bucket writes and long commits | `98d5bde` | 9,802,500 | 70 cuts, 177 SIGKILL, 29 SIGSTOP, 20 SIGTERM, 8 slow disks | Finding 12; one error of the check |
| 3, partial | `7e5eaa8` | 232,613 | Late bucket writes, the full disk, and three failover phases | None |

None of these is a complete run with the fix of finding 12; [those came afterwards](#complete-runs).

| Promise | Verdict in runs 1 and 2 |
|---|---|
| P1 to P3, P5, F1 to F3, and the S3, key and disk promises of the earlier rounds | Held for objects. **Broken for buckets**: finding 12. |
| P4 | Held. In run 1, the slowest request of a phase with that limit took 1.8 s. Run 2 exceeded README's "about 2 s": 2.8 s for a killed leader under the overwrites, and 3.2 s without a fault. The cause is not traced; five clusters at a time shared the cores and one disk with other work. |
| Recovery accepts no old bytes of a reused file | Held in 133 reuses, and 44 recoveries of a file with an old tail. The rebuilds found exactly the 5,257 records that an independent parser found. |
| The audit reports no correct witness; no false corruption | Held |
| Deleted objects free their space | Held. `du` of three nodes' segments fell to at most 6 MiB within 90 s. |
| A full disk gives 507, serves reads and deletes, and recovers | Held. A PUT succeeded 9 s after the deletes. See finding 13. |

Not checked: what round 4 left out, apart from `max-blob-size`; so neither power loss in a reused file, nor a file system that is really full. Late CORS changes were only read.

### Findings

12. **A late CreateBucket or DeleteBucket undid acknowledged changes. Fixed in `406f50d`** ([details](late-bucket-writes.md)). In run 1, an unacknowledged CreateBucket took effect 8.3 s after it was sent. That is
    past the checker's 8 s but within the documented limit; the code, however, had no limit at all. In the new phase, with sockets left open, 3 of 4 deleted buckets reappeared and 4 of 4 recreated, empty buckets were deleted.
    With the fix, all 16 buckets kept their state. The checker keeps its 8 s, so it can still report a write that the documents allow.
13. **Real disk use exceeds `max-blob-size`** by the unused end of each log's reused file. `du` stayed at 1,163 MiB of 1,100 under slow writes, and peaked at 1,189. The documents exempt only spare files.
14. **Salted segments have the old record version,** and the salt has no checksum. By reading: an older build, or a damaged first block, would silently skip such a segment's records in a recovery or rebuild. Peers have copies, and no version is released.

**Errors of the check itself.** A trial applied P4 to its own kill of all gateways; the limit now covers the rebuild before it. Run 2 expected a reuse with about 570 MiB free, but one spare file needs 640 MiB.
That phase now deletes more objects first, and has the same requirement.

### Changed tests

- **`CORRUPT_WITNESS` (`9bb227f`) is at least as strict together with `LOST_CORRUPT_WITNESS`, but not alone.** Seeds, load, timeout and the required invalidation are unchanged. Corrupting each successor gives the audit more chances, so a table that
  leaves unaudited no longer fails the run. That demand was wrong when no stale entry remained, and the new scenario forces the case in which one does. On the product of `37ba9cf`, seed 29888 fails the old scenario,
  passes those two, and fails `EXCESSIVE_MARKERS`. All 64 cases of `MutantTest` pass, with the three earlier mutants of this scenario.
- **`EpochChannelTest` (`5ecdabd`) is as strict.** Its inputs and three assertions are the same, and an unexpected request now fails. It no longer encodes the mock's response, on which it asserted nothing. Both versions fail
  without the timeout's growth, without its decay, and with a replica's wait as long as the timeout.
- `BlobStoreTest`, `ValidatedReadsTest`, `ChaosReportTest` and `BucketRegistryTest` only gained arguments or cases. `SimulationTest` requires 12 distinct digests instead of 10. No test was removed.

### Complete runs

The author of the fixes started these, with the checker's script unchanged. Each has six clusters, about 70 cuts, 177 SIGKILL, 29 SIGSTOP, 20 SIGTERM and 8 slow disks, and reported all of its 3,000 or so planted violations.

| Commit | Requests | Result |
|---|--:|---|
| `9c40c1d`, with the fix of finding 12 | 10.3 million | Passed |
| `b456a03`, after a refactoring of the blob log | 8.9 million | **Failed:** finding 15 |
| `b7b6cc5`, with the fix of finding 15 | 6.8 million | Passed |

15. **A DeleteBucket that had failed took effect 18 s later,** when a CreateBucket completed its attempt. Fixed in `b7b6cc5` ([details](late-bucket-writes.md#the-first-fix-was-incomplete)). It needs a kill at one moment of a
    deletion, which the last run may not have hit; `BucketRegistryTest` forces the expired attempt.

Findings 13 and 14 are documented in `docs/blob-storage.md`, and not changed; an older build refuses the blob index's version 3.

## Round 6

A fifth model, which wrote none of the changes since `4826e5d`, tried variants of the defects that they fix, with new clients and a new checker. It then wrote the fixes
of findings 16 and 17 itself, which [round 7](#round-7) checked. Clusters ran on virtual machines of 8 cores, up to three on each, and one spanned three machines.

**Clients.** 69 threads send up to about 800 requests/s: PUT, DELETE, copy, DeleteObjects, multipart completion, GET, HEAD and LIST, in a plain and a versioned bucket, each with a hot key.
Eight of them change CORS, lifecycle, versioning and a bucket's existence. Writers time out after 0.5 or 1 s and make up to six attempts, half of them with an invocation ID.

**Checker.** An abandoned write ends when its client disconnects. A read may not return a write that had ended before a write began that is known to have applied.
Every acknowledged version must be listed, in such an order. `status` runs every few seconds, and is compared with the processes' true state and with a probe's outages.
All 4,519 planted stale reads were reported.

| Run | Build | Recorded operations | Writes with a timeout or 503 | Findings |
|---|---|--:|--:|---|
| 1, with finding 16's variants | `0c5a663` | 2,389,238 | 38,411 | 16, 18 to 22 |
| 2, on single machines | `84ab5b5` with the fix of 16 | 1,861,624 | 29,792 | 18 and 21 again; 17 in the simulation |
| 3, pauses and separate machines | `5709309` with both fixes | 481,959 | 8,711 | 19 again |

| Promise | Tried | Verdict |
|---|---|---|
| P2, P3, P5, F3: no late write or stale read | 31 pauses of 0.8 to 30 s in each of 9 series, directly and behind HAProxy, which was paused too; 12 partitions between servers, also one way | Held. **Broken by a partition between client and gateway:** finding 19. |
| P1 | 11 power losses of a machine; twice all three at once, with one returning late | Held |
| One machine may fail again during its repair | 28 wipes, each followed by a kill, a pause, more wipes, an old disk or a restart of the coordinators | Held. Three consecutive PUTs took at most 3.7 s. |
| An old or partial disk catches up before it votes or answers | 9 kinds of damage to blobs, after which that node's copies alone had to suffice; 6 to Raft and state files; 9 old or partial disks beside a lagging peer | **Broken:** findings 16 and 18. See also 20. |
| Coordinators recover, and the [manual](../docs/recovery.md) works | 7 cases of restored and lost disks; backup, restore and resume; group restarts, also from a lagging replica | Held: no deleted key worked, and no bucket was lost. See finding 22. |
| Corruption ends with its witness | Reading; 150 seeds of three scenarios, with and without their rules | **Broken:** finding 17 |
| `LastModified` never decreases; `status` shows skew | A gateway off by -600, -5 and 600 s; a storage node; a coordinator | Held |
| `status` is healthy only if the cluster is | About 2,100 calls | Held, except for finding 20, and for up to 3 s after a node stopped |
| Security | 461 checks: stored XML, split headers, Version 2 digests, a relayed handshake, revocation during 14 kinds of write, framing and `Expect` behind HAProxy, log volume | Held |

Not checked: F1, F2, P4's limit for witnesses alone, high request rates, real SDKs' retries, conditional writes, object lock, temporary credentials, TLS for S3, range moves, decommissioning,
more than three storage nodes, direct I/O alignment, alerts, and an internal exception that repeats.

### Findings

16. **Old Raft files beside a current `identity` file lost acknowledged writes. Fixed.** Stop C, copy B's `raft` directory, write, stop A and B, put the copy back, and start B and C.
    The coordinators confirmed B's generation, which said nothing about its logs. B and C elected a leader, over 300 reads were wrong, and `status` ended healthy. The identity file now
    records each replica's position every second, and the replica compares at its start. A rollback of less than a second still needs a peer to be noticed.
17. **The witness's checksum missed the same flipped bit in several slots. Fixed** ([details](witness-corruption.md)). The build runs `FAULTY_MEMORY` on too few seeds to have included seed 26.
18. **An old disk passes if the coordinators cannot know better. Fixed afterwards** with witnesses and gateways as [further observers](unverified-disks.md#when-the-coordinators-cannot-know). Stop the coordinators and C, copy B, write, stop A and B, restore B, and start all but A: 291 reads were wrong.
    The same happens when the coordinators are restored along with B. The coordinators cannot tell this from a power loss that A did not survive, so a fix must give up either that restart,
    or writes while a replica and the coordinators are down, or use further observers.
19. **A partition between client and gateway lets an abandoned write undo a later one. Open for clients without such a retry; fixed for bucket changes with one.** Cuts of 1.5 to 6 s did so in both runs: TCP delivers the request after the heal, before the FIN.
    In run 3, at least 35 object writes applied late, none of them after an acknowledged retry with an invocation ID, which is the documented limit. Bucket changes also applied late after such a retry, and [no longer do](late-writes.md).
20. **A sealed segment that is zeroed at its full length left `status` healthy** until the scrubber or a read reached it. **Fixed:** a start verifies both ends of each segment.
21. **`bucket lost-objects` omitted the last upload** when all nodes were killed just after it and lost their segments, in three of three runs after a load, for as long as it was watched (up to a minute).
    By reading, no index had the blob, so only orphan collection finds it. Other lost blobs kept `status` at 1. Two attempts to lose one recent blob in isolation were reported at once.
    **Fixed:** a node that finds a missing segment [checks all references](lost-blobs.md) to its volumes. That fix was incomplete: finding 23.
22. **Exactly two restored coordinators elect no leader,** although the manual promised recovery without an operator. `status` names the procedure, which works, and the manual now does too.

### Changed tests

- **`REQUEST_HISTORY_RESTORED` (`4caa927`) is as strict.** The mutation, scenario and seed limit are the same, and `EXACTLY_ONCE` is the invariant that the rule protects. It fails 12 of 150 seeds, and the unmutated build none.
- **`ba05db1` and `fb37756` are as strict or stricter.** `AccessKeyTest`'s old case survives with six storage nodes, without its assertion that the command fails. `388379b` only adds a test.
- **`61b237b` keeps every assertion, but narrows five tests:** they now have a coordinator, without which two of three replicas deliberately no longer restart. Two new tests cover that wait.
- With the fix of finding 16, two cases of `LostDiskTest` are detected by the node itself, so a new one covers detection by a peer.

## Round 7

A sixth model, which wrote none of the product, repeated all of round 6's scenarios on **`8e2a11d`**, and added variants. It changed no production code. 62 runs used virtual machines of 8 cores, with up to three clusters on each;
one cluster spanned three machines. Round 6's clients recorded 3,119,004 operations, among them 125,301 writes with a timeout or 503. All 6,211 planted stale reads were reported.
Eight more runs stopped at a wrong path in the script, without a violation, and were repeated.

**Follower refills.** Routing rules drop the packets between one or two gateways and the leader, in one or both directions. Meanwhile the leader is paused for 0.02 to 3 s, killed or given a slow disk, or a follower or the witnesses are paused.
In a plain and a versioned bucket, single writers overwrite a hot key and move a window of keys, flat and under common prefixes. A second checker requires that no GET, HEAD or LIST, through any gateway, is older than anything that ended before it began.

**Busy gateways.** Six runs had `bench --rate 12000 --threads 2` beside the clients: 17.3 million requests, with no violation and no failure. A gateway, with 4 event loops, had 96 connections and 4,000 requests/s in 76% of the samples.
Moves of connections were not counted.

| Promise | Tried | Verdict |
|---|---|---|
| P2, P3 with follower refills and cached pages | 4 series, 3 of them busy: 111 partitions, 412 pauses, 328,529 queries answered by followers. 478,979 read results, 31,228 of them from a gateway that was cut off. | Held |
| No late write | 4 series of 31 pauses, directly and behind HAProxy, 2 of them busy; 6 partitions between machines | Held |
| A successful SDK retry stops its earlier attempt (finding 19) | 36 partitions between client and gateway, with 1,017 such writes. 28 kinds of call whose first attempt was sent after the retry and a later write. | Held in the partitions and for 24 kinds. **Broken:** findings 24 and 25. |
| Old Raft files (finding 16) | Round 6's 3 cases; a copy 2.5 s old, a graceful stop, repeated starts, no coordinators, an old `identity` file alone | Held |
| An old disk that the coordinators cannot recognize (finding 18) | Round 6's 2 cases; only witnesses, only gateways or one gateway remember; observers answer after 2 s; a copy 2.5 s old; repeated starts | Held. See finding 26 for the documented limit. |
| Overwritten segments (finding 20) | Zeros in all, the first half, the second half or the middle; random bytes. That node's copies alone then had to suffice. | Held |
| Lost blobs are reported (finding 21) | 12 losses of all copies just after an upload | `status` exited with 1 in all. **The list was incomplete in 7:** finding 23. |
| P1, second faults, coordinators, the manual, skew, security | As in round 6; power loss of one machine twice, and of all three with one returning late | Held |

Reading `c487e47`, `0d98ac0`, `4e476e7`, `2bdad21` and the fixes of findings 16 to 21 found no stale or non-monotonic read. Finding 17's fix was only read.

Not checked: commits after `8e2a11d`, of which `83dea8a` changes when a gateway paces; rates above 15,000 requests/s; a leader whose state machine alone stalls, which only the simulation has; and round 6's list,
apart from one conditional write, a legal hold and a default retention.

### Findings

23. **`bucket lost-objects` still omitted the last uploads. Fixed.** Upload 400 KB, kill all storage nodes at once, delete, truncate or zero their segments, and start them. One or two objects were unreadable but not listed, in 7 of 12 runs;
    in the run that waited, until the orphan round 5 minutes later. Indexed blobs were lost too, so the documented exception does not apply. The probable cause, by reading: `ReferenceChecker` scans once, without the orphan round's Raft write,
    and `SCAN_RANGE` reads at `minVersion` 0, so a restarted replica answers before it has applied the end of its log. In one log, repair began 1.8 s before the first epoch opened.
    There were two causes. The scan now waits for a replica that has caught up (`c939e40`). And a volume with a lost blob never counted as compared with its peers, so it was never scanned (`a9c253f`). In [round 8](#round-8) the list was complete after 14 of 14 such losses.
24. **A late attempt applies to a recreated bucket, although its retry succeeded. Fixed if the new bucket's key is in the same metadata group;** the hash now omits the bucket's ID. Send attempt 2 of a DELETE (204), delete and create the bucket, PUT the key (200), and then deliver attempt 1: the new object is deleted.
    A late PUT likewise creates an object. The retry's result is stored under a hash of the key with the old bucket's ID. It needs a hidden disconnect, and `docs/guarantees.md` does not exempt it.
25. **A DeleteBucket whose retry got 404 or 409 does not stop its earlier attempt. Fixed.** After the client has created or emptied the bucket, attempt 1 deletes it, if it is empty. Both answers precede the order check.
    No retry has committed, so this is within the documented limit, but a server saw the retry and could detect it.
    A 404 or 409 of a deletion or configuration change now follows the order check (`LateBucketChangeTest`). It does not stop an attempt that has already passed its own check.
26. **An old disk loses acknowledged writes if all observers are silent for 3 s, and `status` ends healthy. Fixed:** the node now waits for one observer's answer. With the coordinators down since before the copy, and all witnesses and gateways paused for 15 s at the restart, 312 reads were wrong.
    The observers rejected the disk when they resumed, which was too late. With all of them restarted instead, 187 reads were wrong.

### What no server can detect

- **A hidden disconnect without a successful retry: agreed.** Such writes explain all 505 stale reads of the partitions between client and gateway. The gateway receives the same bytes as from a slow client that still waits. Finding 25 is the exception.
- **An old disk that no running node remembers: agreed.** The same restart with a current disk must serve, and did.
- **An old disk whose observers are silent: not quite.** A silent observer cannot be told from a dead one, but all five being silent differs from one dead machine. Waiting for at least one answer would have prevented that loss,
  and costs nothing while no gateway runs. It would not help if the only one that answers has restarted.

### Changed tests

- **`BenchTest.verifiesSavedStateInLaterRun` (`f82254d`) was weaker than needed.** It permitted any number of late writes, so a saved state that made `bench` invent them would pass. Its store now loses responses without delaying writes, and the test requires no violation again.
- **`RequestIsolationTest` (`e8a2436`, `f271815`) is as strict.** It still expects exactly one slice before the connection closes, and the slice is now 896 KiB.

## Round 8

A seventh model, which wrote none of the product and changed none of it, checked **`5754c8d`** with new clients and a new checker. Each of 31 runs had a new cluster with small heaps in its own network namespace,
mostly with 3 storage nodes and 3 gateways. The machine was shared, with a load average of 20 to 140 on 32 cores, so times are rough.

**Clients.** 33 to 106 threads with their own signer send up to about 1,400 requests/s to two plain buckets and a versioned one: PUT (also conditional), DELETE, copy, DeleteObjects, multipart completion, GET (also conditional), HEAD and LIST.
Most writes time out after 0.5 or 1 s. Half of them retry, and half have an invocation ID. The runs recorded 1,758,424 requests, with 261,452 acknowledged writes and 12,754 with an unknown outcome.

**Checker.** Each key must be linearizable as a register with compare-and-set. A write with an unknown outcome may apply once, but not after a write that began after its client had disconnected. At the end every key is read, and every acknowledged version must be listed.
The checker reported 15 of 15 kinds of planted violation, accepted the legal counterpart of each, and reported 438 of 438 stale reads planted in real histories.

| Promise | Tried | Verdict |
|---|---|---|
| P1 to P3, P5, F3 | 32 kinds of kill, pause, partition and slow disk, 11 of them combinations; once without and once with 280 range moves | Held. The run with moves needed a 2 GiB heap: with the launcher's, it ended in **finding 31**, and its history was not checked. |
| P4 | The same runs | Held: at most 2.9 s for a fault that includes a witness. One partition of a leader took 5.9 s, while finding 31 filled the heaps. |
| No late write | Those runs, and 24 pauses and partitions with clients both direct and behind HAProxy | Held |
| A retry stops its earlier attempt (findings 24, 25) | 60 calls whose attempt 1 followed attempt 2 and later changes | Held for all 17 bucket changes, so 25 is fixed. **Broken** for 13 object writes: findings 28 and 29. See also 30 and 32. |
| One machine may fail again during its repair | 6 wipes followed by a wipe, kill, pause, partition or old disk; 2 wipes during decommissioning | Held, with outages of up to 4.3 s |
| Damaged segments are repaired, and lost blobs reported (finding 23) | 4 kinds of damage to one node; 14 losses of all copies, with joint, staggered and repeated restarts; simulated block sizes of 512 bytes and 128 KiB | Held. With only unindexed blobs lost, `status` was still healthy after 40 s; an orphan round reports them, as documented. |
| An old disk catches up first (finding 26) | All observers paused; one gateway left; old Raft files; two current disks after everything was killed | Held. **Broken** if one observer has restarted: finding 27. |
| Coordinators recover, and the manual works | One or all restored, also with a storage node; all wiped; a group restart | Held |
| Corruption ends with its witness | A Java agent zeroed the tables or cleared one bit in every slot, 6 times; once it also forged the checksums | Held. With forged checksums 10 of 10 reads were stale, as documented, and none after the witnesses were killed. |
| `LastModified` never decreases; `status` shows skew | A gateway off by -600, -4 and 600 s; a storage node | Held |
| Security | 105 XML documents, 5 split headers, Version 2 digests, a relayed handshake, revocation during 3 kinds of write, framing and `Expect` behind HAProxy, the log of 200 failed reads | Held |

Two failures were not the product's. The script expected 403 for a copy or DELETE that a body delays past a revocation, but those get 400 at once. And one paused witness shut down in order on a signal whose sender is unknown.

Not checked: power loss, separate machines, F1, F2, high request rates, partitions between client and gateway, real SDKs, object lock, temporary credentials, TLS, state backups and alerts.

### Findings

27. **One restarted observer ends finding 26's wait.** Repeat that scenario, but restart one witness while the four other observers are paused. It remembers nothing, yet its answer counts.
    The two runs lost 242 of 810 and 59 of 302 acknowledged versions, and `status` ended healthy. This is within the documented limit, but the node can see that the answer carries no information.
28. **Finding 24 remains in 7 of 24 sequences,** for PUT, DELETE, copy and DeleteObjects. By reading, those are the ones whose new bucket got another group, which is the documented limit.
29. **Finding 25 also applies to object writes.** A retry that gets `NoSuchBucket`, or 404 or 412 for a copy's source, leaves no record. After the client has created the bucket or the source and written the key, attempt 1 overwrites or deletes it, in 6 of 6 cases.
30. **Finding 24's fix merges the writes of different buckets.** The hash has neither the bucket's ID nor, with virtual-hosted addressing, its name. The same key, body and invocation ID, without an attempt number, went to 9 buckets: all got 200, and 6 were not stored. SDKs do not reuse an ID.
31. **Range moves multiply the retry history until every storage node runs out of heap.** A move appends the source's newest 32,768 results to the destination's, duplicates included, and renews their 60 s.
    Without a fault, 8,551 writes and 112 forced moves left 1.9 million results on each node. With the launcher's heap of 357 MiB, all three nodes died within 57 moves, and again after restarts. No write was lost.
32. **A duplicate in the retry history makes replicas diverge.** When the first of two rows with one ID expires, a running replica forgets the ID, but one that restarts from a later snapshot reads it from the second row. An attempt that arrives then, over 60 s late, applies on only some replicas.
    With `snapshot-interval` at 2 s, 9 of 9 keys alternated between two contents as the leader changed. Without moves, after attempts 2 and 3 had both committed, 3 of 9 did. One run with the default interval passed.

### Changed tests

- **`DisklessObserverTest` (`d3cd4e0`) is as strict.** Its old case required a node to serve while its only observer is silent, which is finding 26. It now has a second, responsive observer and the same assertion, and a new case requires the wait.
  Neither has an observer that has restarted, which is finding 27.

## Round 9

Round 8's model repeated its series on **`11bcd78`**, which has the failure detector, hedged ReadIndex reads, parallel epoch confirmation and load-driven range moves. Load shedding and the fixes of findings 30 to 32 came later,
so some scenarios were repeated on **`691440c`**. The machine was shared again, with a load average of 20 to 370.

| Build | Runs | Recorded requests | Writes with an unknown outcome | Planted stale reads reported |
|---|--:|--:|--:|--:|
| Earlier commits, and drafts of forwarding and shedding | 21 | 1,621,123 | 9,440 | 370 of 370 |
| `11bcd78` | 28 | 1,736,620 | 7,521 | 448 of 448 |
| `691440c` | 6 | 478,203 | 835 | 96 of 96 |

**Check of the series.** Three scratch builds each lacked one rule, and got six partitions. The checker reported 20 violations without the gateway's epoch confirmation, 225 without the hedge's ReadIndex, and 39 without the check that a writer is still connected.

**Busy cluster.** 6 storage nodes, and 6 gateways in two zones, got `bench --rate 28000` beside the clients, about one forced range move a second, and random faults.

| Promise | Tried | Verdict |
|---|---|---|
| P1 to P3, P5, F3, no late write | Round 8's 32 faults, without and with range moves (the latter with a 1 GiB heap, because of finding 31); 24 faults behind HAProxy | Held |
| The same on the busy cluster; `SlowDown` means not applied | `11bcd78`, 1 GiB heaps: 23 faults, 182 moves, 262,279 hedged reads. `691440c`: 19 faults, 273 moves, 123,182 hedged reads, 68,418 `SlowDown` answers. | Held. The first run served only 22,137 requests/s, so `bench` fell 81 s behind; the second kept up. |
| The same with forwarding between gateways | One busy run of a draft: 10 faults, 81 moves, a million forwarded operations | Held. `4415fe4` has since removed forwarding. |
| P4 | All these runs | Held: a bucket served no read or no write for at most 2.6 s in a fault that includes a witness, and 2.8 s in any single fault |
| The rest of round 8's table | As there | Held, except for findings 27 to 32 |
| Transfers return the uploaded bytes | Bodies of up to 9 MiB that stall for up to 13 s, and are overwritten during the download, with 6 faults in each of 3 runs | No wrong byte in 437 downloads. In a run on `44945e3`, 3 ended early; a paused gateway had closed its connections there, as documented. |
| Restarts and key rotation | 12 kills of every node in a row; a kill after each step of `credentials rotate` | Held |

Reading the read and confirmation paths of `1defe81`, the elections of `faae31a`, the row cache of `27c620f`, and drafts of shedding and forwarding found no stale read or lost write. There is no new finding.

| Finding | State on `691440c` |
|---|---|
| 27 | **Open.** `11bcd78` lost 239 of 974 acknowledged versions, and that code has not changed. |
| 28, 29 | **Open.** 10 of 24 and 6 of 6 late attempts applied. |
| 30 | Fixed by `4ce667f`: all 9 buckets have their object. |
| 31 | Fixed by `a024ed4`: under 100 MB of live heap after 169 moves. The scenario first passed on `11bcd78` too, presumably because no retry had been stored. It now begins with 30 retries, and all three nodes of that build run out of heap. |
| 32 | Fixed by `a024ed4`: both scenarios fail on `11bcd78` and pass here. |

Not checked: the whole series on any commit after `11bcd78`; forwarding as committed in `7af7a22`, and direct access; moves that only load triggers, apart from any in the busy runs; whether the new gateway-wide limits, rather than those of a prefix,
shed any request; lossy links; wire version upgrades; and round 8's list. The repository's own tests were read, not run.

### Changed tests

Every existing test that changed between `5754c8d` and `44945e3` was read. Those not named here keep their assertions.

- **`DirectedFaultTest` (`1defe81`) is slightly weaker.** Its test of a read that waits for a version went with that wait. Range scans and change log reads still use `VersionWaiters`, whose timeout now has no direct test.
- **`MutantTest` was weaker in `1defe81`, and is as strict again since `a74f14f`.** The first heartbeat's mutant failed only with hedges disabled too. Half of the seeds now drop the hedges' responses.
  `b874a45` replaces a new mutant by a unit test of the same rule.
- **`MessageChecker` exempts `READ_MARKERS` from its P5 check, rightly:** markers alone validate nothing, and two new mutants cover the gateway's confirmation.
- **`ReachabilityTest`, and one assertion each of `EpochChannelTest` and `CachedPageTest`, went with their mechanisms.** `HedgePolicyTest` and `HeartbeatDetectorTest` cover the replacements.
- **`MovePlannerTest`, `SyncScheduleTest`, `MemoryBudgetTest` and `ConnectionTest` are as strict for changed rules.** A suspected peer's own request no longer starts a comparison, and a cold range with objects is no longer merged at once.
- **`SimulatedReplica` (`70224f7`) corrects the model,** whose followers did not learn the voters. It changes no invariant.

### After round 9

Fixes of finding 27, and of 28 and 29 (`76d9dda`), followed. Their author ran the seven scenarios of findings 27 to 32 once each, and all passed. Nobody has checked them independently.

## Round 10

An eighth model, which wrote none of the product and changed none of it, ran round 9's 28 scenarios on **`2b87acd`**, and added 13. The machine was shared, with a load average of 60 to 330.
The 28 recorded 1,484,265 requests, with 223,495 acknowledged writes and 10,116 with an unknown outcome, through 149 faults and 1,068 range moves. No history had a violation, and the checker reported 411 of 411 planted stale reads.
26 passed. One failure is finding 38; the other, a group restart, recorded too few requests to plant a stale read, and now runs its clients longer. **The added scenarios break P1 and P2.**

| Promise | Tried | Verdict |
|---|---|---|
| Findings 27 to 32 are fixed | Their seven scenarios; that of 32 with moves achieved only 2 | Held |
| An old disk catches up first | Started twice beside a restarted observer; observers partitioned; one observer outdated | The first held. **Broken** in the others: finding 36. |
| A retry stops its earlier attempt | 57 late attempts after range moves and a restart of everything, or restored or wiped coordinators: missing and twice recreated buckets, legal holds, retention, a retry that got 403 | Held. **Broken** from attempt 12: finding 34. |
| The retry history is bounded, and replicas agree | 200,000 retried deletions, 19 moves, restarts | Held. Beyond the documented capacity, 17 of 20 late attempts applied, and reads agreed across leader changes. |
| No late write | A gateway at its limit of about 1,000 connections, with bursts of up to 5,000 more and 18 faults | Held for 401 writes with an unknown outcome |
| The same with packet loss or delay between client and gateway | Random loss; a retransmitted request; a lost FIN; a queue of 3 s | Held after a retry (0 of 90). **Broken** without one: finding 35. |
| Versions and locks | 54,810 requests compared with an exact model, with 2,174 deletions of protected versions, 182 moves, 10 faults, a wipe, and a leader whose clock was past every retention date | Held |
| `status` is true | 8 faults held for 10 s beside probe writes; each of three machines wiped as soon as `status` was healthy | The wipes lost nothing. **Broken** for 3 faults, and for lost blobs: findings 33 and 37. |
| Security | Revocation during a delayed header or last chunk; control characters in names; a request inside a body, also behind HAProxy; unsigned second header lines | Held |

Not checked: new variants of witness corruption, block sizes, Version 2 signatures, the relayed handshake and the log's rate limit; lifecycle rules; power loss, separate machines, F1, F2, real SDKs and TLS.

### Findings

Findings 35 to 37 are within documented limits, but the requirements make no such exception.

33. **`status` says healthy while no write succeeds.** With all gateways partitioned from all storage nodes, or from two, it exits with 0 after 10 s. So it does with one storage node partitioned from its peers. It prints which nodes do not respond, but that does not change the health.
34. **A retry stops only the 10 attempts before it.** After attempt 12 or 20 got 200 and the object was deleted, attempt 1 created it again. Attempts 3 and 11 stopped it. The limit is not documented.
35. **A write applies late if its FIN is lost or delayed, and no retry follows.** The client closes after 0.5 s and overwrites the key through another gateway. With a briefly paused gateway and a lost FIN, 30 of 30 overwrites were undone; with every packet delayed by 3 s and none lost, also 30 of 30.
    Random loss gave 12 violations among 288 writes with an unknown outcome. The 10 that were examined were late writes, at 30% loss. Round 7 called this undetectable, but the client's kernel would answer any byte from the gateway with RST.
36. **Finding 27 remains in two variants.** With one observer restarted and the other four partitioned instead of paused, two runs lost 104 of 832 and 36 of 288 acknowledged versions. With four paused, and one that a partition had kept from the later reports, 66 of 271 were lost.
    `status` ended healthy. In both, the node proceeds although most observers are silent, which it can distinguish from a refused connection.
37. **`status` stays healthy after the newest blobs are lost.** All segments were deleted just after three uploads. 42 s later all three objects were unreadable, `status` exited with 0, and `lost-objects` listed none. Round 8 saw this and changed its scenario.
38. **Three keys were unreadable for 20 s each on the busy cluster,** after the last fault and a healthy `status`. The check stops at three. The responses were not recorded, and two more runs read every key.
    The probable cause is `bench`'s 4,096 connections: in the third run, five of six gateways answered a new connection with `503 SlowDown` for their connection limit at that point. The second run's final reads followed `bench`'s end; that change was reverted.

### Changed tests

Three scenarios of the series had been changed after they failed. The series has no version history, so they were identified from its logs.

- **Lost unindexed blobs was weaker.** It shortened `orphan-interval` to 5 s and waited 120 s, which hid finding 37. It has the default interval and 40 s again.
- **Large transfers was weaker.** It excused a truncated download whenever the gateway logged that it closed its connections, even without a reason. The scenario must now have paused that gateway too. Its one run in this form had no truncated download.
- **Revocation rightly accepts 400** for a copy or DELETE with a body, but then no longer tested their revocation. They are now delayed in the header and in an empty chunked body, and all four get 403.

Every test that changed between `44945e3` and `2b87acd` was read, and each is as strict as before.

- **`LateWriteTest`** expects twice as many results, because a retry now stores two; the count is still exact. It, and all four seeds of **`RestoredReplicaTest`**, fail on a build that stores duplicates again.
- **`DisklessObserverTest`'s** new case fails on a build in which any response ends the wait. It has neither variant of finding 36.
- **`FakeMetadata`** can separate the buckets' retry histories, which makes `LateBucketChangeTest` stricter. **`FakeRegistry`** never expires a former ID, so these tests do not reach the gateway's expiry filter.
- **`MockGroup`, `ValidatedReadsTest` and `ValidationPathsTest`** share a constructor, and existing cases get the same responses. **`MessageChecker`** gains a P5 check.

## Round 11

A ninth model, which wrote none of the product and changed none of it, ran 27 existing scenarios and 15 new ones on **`76b6e17b`**. The machine was shared, with a load average of 28 to 187.
They recorded 1,385,910 requests, with 213,398 acknowledged writes, through 165 faults and 1,451 range moves. The checker reported 582 of 582 planted stale reads. **Two new scenarios break P1 and P2.**

| Promise | Tried | Verdict |
|---|---|---|
| Findings 33 to 37 are fixed | Their eight scenarios, and that of finding 38 | Held |
| No late write on a connection that has served a request | TLS, slow uploads, and the documented HAProxy, with delayed packets or a lost FIN | Held: 0 of 72, against 72 of 72 on `2b87acd` |
| The same for other writes | One or two range moves after the later write; tags, legal holds, parts, bucket changes; a recreated bucket | **Broken** in the last: finding 39. |
| Real clients | boto3, curl with presigned URLs, and rclone; direct, with TLS and behind HAProxy | Held: all accept probes, and none of the first two's 353 abandoned writes applied late. |
| A contended key serves every writer | 8 nearby writers; one nearby and one distant writer | **Broken** in the second: finding 41. |
| An old disk catches up first | Two of five observers outdated and the others unreachable; three uninformed and two paused | **Broken** in the second: finding 40. |
| Corruption, clocks and disks | Corrupt markers of pages and absent keys; copy and completion with skew; block sizes of 1 KiB to 1 MiB; truncated and zeroed unindexed segments | Held |
| Security | Chunked Version 2 uploads with conflicting digests; a relay with equal ports; withheld bodies behind HAProxy; the log after 1,100 invalid or failing requests; revocation without a storage quorum | Held |

### Findings

39. **Finding 35 remains across a bucket's recreation.** A client sends a write, whose packets are delayed, and closes. Another writes and deletes the key, and deletes and creates the bucket. The abandoned write then created the object, 3 of 3 times in each of two runs; a versioning change applied too.
    Its stamp from before the proof passes without a probe, because the fence sees another bucket ID.
40. **Finding 36 remains if the informed observers are a paused minority.** Two had restarted, and one had been partitioned before the copy: 6 of 121 acknowledged versions were lost, with 38 violations. This was documented, but the node could see that the other two accept connections.
41. **One nearby writer starves a distant one.** With a round trip of 300 ms, 16 of 16 PUTs got 503 while the other writer paused 50 ms between its PUTs, and 12 of 16 with 200 ms. The reservation of 100 ms ends before the probe's ACK.

### Changed tests

Every test that changed between `2b87acd` and `76b6e17b` was read. No test of a safety rule is weaker, and the three split classes keep every assertion.

- **`WarmUpTest` and `DiagnosisTest` are slightly weaker.** The first no longer tests a rejected warm-up request, nor the second the text of the advice for a slow disk.
- **`BucketRegistryTest`, `HeartbeatDetectorTest` and `LoopBalancerTest` are as strict for changed rules.** The simulation's clients are stricter.
- **Round 10's group restart is as strict.** Only its second load is longer.
- **The scenario of a restart with current disks failed, and was changed.** It demanded service with one or two of five observers, which the fix of finding 36 forbids. It now demands no service with two, and service with three. Someone else reviewed that.
- **Three new scenarios were corrected after their first run.** Two needed longer than their packet delay of 6 s, now 20 s, and one recorded too few requests to plant a stale read. So did that of finding 41, which is unchanged.

## Round 12

The same model ran all 56 scenarios as one series on **`2ee92fe2`**, and one more beside it, each once. The load average was 47 to 197.
They recorded 1,640,182 requests, with 254,958 acknowledged writes and 11,201 with an unknown outcome, through 186 faults and 1,559 range moves.
**No history had a violation,** and the checker reported 835 of 835 planted stale reads. None of 550 scripted abandoned writes applied late. No single fault stopped a bucket for over 3.2 s. **56 passed, and one failed.**

| Promise | Result |
|---|---|
| Findings 39 and 40 are fixed | Held |
| Finding 41 is fixed | Held: 192 of 192 PUTs succeeded, with round trips of 50 to 300 ms. |
| The longer reservation does not block a key | Held for 32 writers with a timeout of 0.5 s, through four pauses |
| The check detects a broken build | Builds without epoch confirmation, ReadIndex, or the check for a disconnect had 2, 735 and 35 violations. |
| Every key is readable after the faults | **Finding 38 recurred:** on the busy cluster, one key got only `503 SlowDown` for 20 s, after a healthy `status`. All six gateways were at their connection limit, while `bench` drained a backlog of up to 70 s. The final LIST was right, but that object's bytes were not read. |

Not checked: power loss, separate machines, F1, F2, lifecycle rules, and round trips over 300 ms. Nor were the documented cases that equal a legal history: a FIN that has not reached the proxy, and an old disk whose informed observers are an unreachable minority.
The repository's own tests were read, not run.

### Changed tests

Every test that changed between `76b6e17b` and `ab94dc07` was read.

- **`LeaderFaults` was weaker in `2187e025`,** which read a margin for its election bound from the code under test. Since `ab94dc07` the bound is constant again: 225 ms, or 425 ms if the simulator delays the tasks of a follower.
- **`ClusterOverloadTest` (`9520ae7c`) is weaker.** For the smoothed utilization, one case has a second of warm-up, and 2 s instead of 1 s to drain.
- **`DisklessObserverTest` and `ObserverWaitTest` are as strict for the new rule.** The replaced case demanded service in the state of finding 40. **`GroupWriterTest`** keeps its assertions.
