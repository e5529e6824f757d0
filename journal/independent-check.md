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

## Promises

Verdicts cover both rounds. Counts are those of round 2.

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
