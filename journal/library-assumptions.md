# Assumptions about SOFAJRaft, RocksDB and Netty

A model read each assumption below against the source of the version in our build: SOFAJRaft 1.4.1 (its sources jar), RocksDB
`v11.8.1` and `netty-4.2.21.Final` (their tags). The names in the tables are the methods that decide the verdict. Reading is no
test: a verdict has a test only where one is named. Five assumptions were wrong, and are fixed. For the other verdicts
of **No**, the row says what our code does about it, or what remains.

## What was wrong

| Assumption | The source | Effect | Fix |
|---|---|---|---|
| A transfer ends when the target can serve | `Replicator.transferLeadership` waits for the target's log. `onLeaderStart` comes only when the new leader's first entry is *applied*. | Seconds without a leader | [leadership-transfer.md](leadership-transfer.md) |
| A follower can always vote | Each advance of the commit index takes a slot in the apply queue (`BallotBox.setLastCommittedIndex`). When the leader changes, `FSMCallerImpl.enqueueTask` waits for a slot, with the node's lock. | After 4,096 commits during one apply batch, such as a replay or a RocksDB stall, the follower cannot vote. If the leader then dies, the group stops until that batch ends. The waiting thread can be an event loop. | `CommitNoticeLimiter` withholds the commit index after 1,024 requests in one batch. Without it, `LeadershipTest.replicaWithALongApplyBacklogStillVotes` elects nobody. |
| ReadIndex is safe during every membership change | `readLeader` takes the quorum of the new configuration and always counts the leader. | A leader that removes itself from four voters needs one acknowledgement of three, while the other two can elect a leader: a stale read. No caller did this, but the adapter allowed it. | `removeReplica` refuses the leader itself. |
| Closing an RPC connection with `SO_LINGER` 0 discards unsent requests | `SslHandler.close` first flushes them with its `close_notify`, for up to 3 s. | Over TLS, an abandoned request could still be sent after its successor. Terms, epochs and deadlines reject such a request, so this broke no promise. | The connection closes below the TLS handler. `TransportTest` checks that unsent requests never arrive. |
| The native libraries clean up after themselves | RocksJava's `NativeLibraryLoader` uses `deleteOnExit`, which neither SIGKILL nor `halt` runs. Netty also unpacks into the temporary directory. | 17 MB for each stopped storage node or coordinator: 31 GB in three hours of tests | They are in the release's `lib/native`; both loaders try `java.library.path` first. `RestartIT` checks each node's mappings. |

For the last one, unpacking and then deleting the file would leave a window, and still need a temporary directory that allows
execution. `keytool` had the same problem with a private key, so the certificate is now encoded in memory.

## SOFAJRaft

| Assumption | Verdict |
|---|---|
| Term and vote are durable before a vote is requested or granted | Holds (`electSelf`, `handleRequestVoteRequest`). `stepDown` ignores a failed write of the term; our `VoteStorage` then stops the replica, which sends nothing more. |
| A vote compares against the durable log | Holds: `getLastLogId(true)` waits for the log thread. |
| Only members get votes | Only for pre-votes. A destroyed replica therefore keeps its vote file and last log ID. |
| A follower acknowledges entries only once they are durable, and in the same term | Holds (`FollowerStableClosure`). The exception is entries that it has already applied, which are committed. |
| A heartbeat's success means durable entries | **No**: it checks the log in memory. It does not count toward a commit; we use it only to choose targets and to retain the log. |
| The leader counts itself only after its own fsync | Holds (`LeaderStableClosure`). It may *apply* earlier, so a store can be ahead of its log; the applied index in each write covers that. |
| Entries of earlier terms commit only with one of the current term | Holds: `resetPendingIndex` starts the ballots after them. |
| `onLeaderStart` follows every entry of earlier terms | Holds: it runs on the apply thread, at the term's first entry. |
| `onLeaderStart` comes once in a term | **No**: `handleTransferTimeout` repeats it with proposals still in flight. A metadata leader begins with a seal, which is a barrier, and the simulation covers the case. Now stated in `StateMachine`. |
| A proposal for another term is refused | Holds (`expectedTerm`). One proposal can fail with `EBUSY` while the next succeeds; after any failure, a metadata leader changes the epoch. |
| `apply` and `readIndex` do not block an event loop | Holds: the default mode is `NonBlocking`. A leader's commit notices are bounded by our 1,024 pending proposals. |
| ReadIndex confirms leadership with a new round, after a commit in the term | Holds with two or more voters. A sole voter skips both checks; only a coordinator can be one, and it reads only after `onLeaderStart`. The call times out after 2 s, and callers repeat it. |
| `onConfigurationCommitted` reports a finished change | Partly: it reports the *joint* entry, and every change of voters has one. With one change at a time, old and new majorities intersect. A replica destroyed between the two entries makes the group need all others for that moment. |
| A snapshot is durable before the log is truncated | Holds for its metadata and rename (`LocalSnapshotStorage.close`, with `syncMeta`). We sync the files. |
| A downloaded snapshot is complete | **No**: `CopySession` ignores errors on close. We verify each table's checksums, the metadata's copy and the applied index. |
| A snapshot without new entries drops the log below the current one | Holds (`clearBufferedLogs`); idle replicas rely on it. |
| A truncation never removes an entry that a replicator is reading | **No**: `LogManagerImpl.getEntry` then reports an error, which stops the replica until it is reopened. The leader does not truncate for a responding follower that is behind, up to 4 GiB. Beyond that the follower gets a snapshot, and no replica stops (`LogRetentionTest`). Only a read between JRaft's check of the bounds and the segment's removal fails, which costs one failover and was not reproduced. |
| No timer depends on the wall clock | Nearly. The heartbeat's delay subtracts two readings of `currentTimeMillis` within one callback, so a backward step just then costs an election. Safety uses no clock; lease reads are off. |
| Timers that JRaft cancels with an interrupt do no file I/O, which would close a channel | Holds for the heartbeat, retry and transfer timers: they only change state or submit a task. |
| The node's lock is always released | **No**: `handleVoteTimeout` leaks it if `stepDown` throws. That is a candidate's step-down in its own term, which writes no vote, has no replicator and notifies no state machine. It only stops and starts timers, whose executors reject nothing. A second reading found no cause either. Nothing detects a leaked lock. |

### Extension points

The log, the vote file, the transport, the timers and the callback pool use JRaft's factories. These needs have no extension point, so check them after an upgrade:

| Need | What the adapter does |
|---|---|
| Dispatch an append, or read the applied index, on an event loop without waiting for the node's lock | `ReplicaNode` extends `NodeImpl` to try its protected locks. `Node` has only blocking methods, and the alternative is [a thread hand-off](raft-commit-cost.md#thread-hand-offs) for each append. |
| An election timer for each node | The timer factory is global, so `ReplicaNode.init` binds the timer in a scoped value. |
| Start an election when the leader is suspected | `ReplicaOptions` overrides `getElectionTimeoutMs`. |

The callback pool used to run replicators inline when the thread's name was that of JRaft's appending thread. That is removed. Three alternating runs of 4 KiB PUTs on 32 cores, 2 s each in JVMs that were still compiling,
show no cost, but could hide one of a few percent:

| | Inline | Plain pool |
|---|---|---|
| One connection, p50 in ms | 3.68, 3.55, 3.95 | 3.02, 3.73, 2.99 |
| 32 connections, PUTs/s | 3,735, 4,670, 4,471 | 4,794, 4,286, 4,398 |

## RocksDB

| Assumption | Verdict |
|---|---|
| A checkpoint includes writes that bypassed the WAL | Holds: the JNI call passes `log_size_for_flush` 0, which always flushes (`db_filesnapshot.cc`). |
| A checkpoint is durable on return | Its directory is synced (`checkpoint_impl.cc`). We move the files, and sync their new directory. |
| `multiGetAsList` hides errors | Confirmed, now for this version: `jni_multiget_helpers.cc` returns null for a key that failed. We do not use it. |
| Reads verify block checksums | Holds: `verify_checksums` and `paranoid_checks` are on by default. Both of our iterator wrappers call `status()`. |
| A lost store is noticed | Not by RocksDB: without `CURRENT`, `create_if_missing` creates a new one. A metadata store then has applied index 0, and gets the snapshot and the log. The blob index is rebuilt from the segments. |
| After a crash, the blob index holds a prefix of its writes | Holds: the default is `kPointInTimeRecovery`, and `manual_wal_flush` is off, so `syncWal` covers all earlier writes. Damage inside the *synced* WAL is also taken for its end, without an error. Records are then recovered from the segments, but tombstones are lost, and their blobs remain as orphans. |
| The write buffer manager is a hard limit | **No**: `allow_stall` is off, so it only starts flushes. The hard limit is four memtables for each store. |
| Closing flushes the memtable | Holds (`avoid_flush_during_shutdown` is off); only the restart time depends on it. |

Not read, and taken from its documentation: memtables of one column family reach the manifest in order, so a store without a WAL
recovers to a prefix of its writes. The power-loss runs in [real-machine-faults.md](real-machine-faults.md) exercise this.

## Netty

| Assumption | Verdict |
|---|---|
| An exception in a task is noticed | **No**: `safeExecute` only logs it. `NettyScheduler` passes it to the handler that halts the node; a task given directly to an event loop lacks that. All such tasks are in the S3 server, its memory budget and the handshake timeout. They flush, close, move or time out a connection, sample the load or complete a future, and a second reading found none that throws. |
| Queues are bounded | **No**: the task queue is unbounded by default. RPC connections count their own queued bytes and running requests. |
| Timers use a monotonic clock | Holds (`SystemTicker`). |
| A task that submits itself again lets I/O run in between | **No**: `SingleThreadIoEventLoop` runs tasks for up to 1 s before it polls. The gateway's chain for pipelined requests ends with the bytes already read. |
| With `autoRead` off, nothing more is read | Not quite: `ByteToMessageDecoder` and `SslHandler` read on until they have produced a message. That is at most one frame or TLS record; the HTTP decoder overrides it. |
| Ambiguous HTTP framing is refused | Holds by default: two lengths, a length with `Transfer-Encoding`, a last coding other than `chunked`, and a bare line feed. System properties can turn some of these checks off. |
| TCP_NODELAY is on | Holds by default for epoll sockets. |
| A TLS handshake cannot hang | Holds: 10 s. |
