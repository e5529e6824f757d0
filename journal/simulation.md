# Deterministic simulation

## Problem

The metadata, witness and gateway protocol classes were written in one pass and had never run. The Spin model
covers one group's read validation; moves, retries, bucket deletion and replica changes were only reasoned. Faults
on a real cluster take seconds each and hit a millisecond-wide step by luck. The simulation was written by a
different model from the one that wrote the protocol. `docs/simulation.md` says how to run it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Raft | An abstract log that does whatever `ReplicatedLog` permits. | SOFAJRaft has its own threads and clocks, so it is not deterministic. A second real Raft would test that Raft, and would permit fewer orders than the contract does. Defect 4 needed that freedom. |
| Oracle | A sequential model follows the commit order; each read is compared with the versions of its keys. A read may miss a committed write that no client knew of. | A black-box linearizability search costs more per run, and reports later than the faulty commit. The price: the model takes from the production state machine which requests were duplicates or expired. Separate checks cover that (commits never exceed sends; each acknowledgement has a commit). |
| Threads | Each executor of a process (leader loop, apply thread, read pool, connections) is its own queue with random delays. | One queue per process hides the races between a proposal's result and a snapshot read. |
| Mutants | All source patches go into one build, each behind a switch that exists only in the patched copy. | One class loader per mutant repeats compilation and JIT warm-up 58 times. Not measured. |
| Regressions | A mutant that restores the defect. | Stored seeds. Any new message shifts every later random draw, so an old seed would pass without testing anything. |

## Defects found

| # | Where | What | Found by | State |
|---|---|---|---|---|
| 1 | `WritePipeline` | The time of the last advance started at 0, but the scheduler's origin is arbitrary. With a negative clock an idle group sent no heartbeat and never replaced a dead witness. Linux clocks are positive, so it was latent there. | `P4_FAILOVER`, `LIVENESS`; 14 of the first 3,000 seeds | fixed |
| 2 | `Listings` | A LIST that starts past its prefix returned an empty page without a validation, so a deleted bucket answered 200. | `BUCKET_STATE`; 6 of 3,000 | fixed |
| 3 | `ReopenBucket` | It named a position, not a range. With a route from before a handoff, the gateway reopened the source only and reported success; the moved part stayed closed. | predicted by reading, then `BUCKET_STATE`; 3 of 2,000 | fixed |
| 4 | `RangeMover` | **Lost write.** A batch proposed after `StartMove` failed before that command's result arrived, when nothing tracked writes yet. It still committed, after the scan, and the handoff dropped it. The contract permits this order; I did not establish that SOFAJRaft produces it. | `P1_DURABILITY`; 1 of 2,400, and only after the tuning below | fixed |
| 5 | `RangeRows` | Chunks are bounded by counts of keys and uploads, not by bytes. Six uploads of 10,000 parts make an entry of 9.85 MB, above the 8 MiB limit, so the range cannot move. Nothing is lost. | reading, then a measurement | fixed after both long runs; simulated rows are too small to split a chunk |

I had read `RangeCopy` looking for defect 4's kind of bug and concluded that it was safe. I considered a batch that
fails before the move and one that fails during the copy, but not one in between.

One false alarm was the simulator's: a queued step-down could run after the same replica's next leader start, which
left a group with no active leader (3 of 2,400 seeds).

## A passing simulation proved little until the mutants ran

The first complete version passed 3,000 seeds once defects 1 to 3 were fixed, and reached nearly every rare path. Yet
it missed 9 of 47 mutants in 150 seeds each. Uniformly random faults almost never hit a step that lasts 2 ms. One
of the nine turned out to be redundant (`EPOCH_CHANGE_AFTER_FAILED_PROPOSAL`). The others, and the weakest detections:

| Mutant | Before | What was missing | After, of 100 |
|---|---|---|---|
| `FENCE_MAJORITY` | 0 of 150 | Delays per method, so that fences lag while Raft does not; a witness cut off from the leader only, with followers that apply nothing | 4 |
| `ROUND_AFTER_ARRIVAL` | 0 of 150 | The same, and validations triggered by the commits of `Seal` and `Open` | 7 |
| `CONFIRMATION_MAJORITY` | 1 of 150 | The same | 16 |
| `GATEWAY_CHECKS_REFILL_VERSION` | 1 of 150 | A gateway that loses the leader while followers lag | 13 |
| `MERGE_KEEPS_LATER_ARRIVAL` | 0 of 150 | A range that moves away, is written, and moves back | 1 |
| `FAILED_PROPOSAL_ABORTS_COPY` | 0 of 150 | Writes and a failed proposal triggered by `BeginImport`. **This change found defect 4.** | 29 |
| `CHUNK_IMPORTED_ONCE` | 0 of 150 | Old requests delivered again after each step of a move | 23 |
| `BUCKET_ATTEMPT_ORDER` | 0 of 150 | A reopen that overtakes its close | 17 |
| `REOPEN_CHECKS_WHOLE_RANGE` | 0 of 150 | Moves inside the bucket just before each step | 1 |
| `EMPTY_LISTING_VALIDATED` | 0 of 150 | Reads right after each close | 61 |

The changes went in together in two rounds, so the table does not isolate the effect of each.

## Mutants

Seeds, out of the first 100 of the scenario, whose first violation is the named one. The test searches up to 2,000.

| Removed rules | Scenario | Invariant | Seeds |
|---|---|---|---|
| `ADVANCE_BEFORE_PROPOSAL` | EPOCH_CHANGES | P2_FRESHNESS | 34 |
| `ANCESTOR_PREFIX_HASHES` | WITNESS_FAILOVER | P2_FRESHNESS | 64 |
| `APPLY_TIME_EPOCH_CHECK` + `NO_PROPOSAL_AFTER_SEAL` | MOVES | P5_FENCING | 74 |
| `FIRST_HEARTBEAT_AT_ANY_CLOCK_ORIGIN` | WITNESS_FAILOVER | P4_FAILOVER | 7 |
| `FENCE_BEFORE_OPEN` | EPOCH_CHANGES | P5_FENCING | 85 |
| `FENCE_MAJORITY` | EPOCH_CHANGES | P5_FENCING | 4 |
| `EPOCH_CONFIRMATION` | EPOCH_CHANGES | P5_FENCING | 100 |
| `CONFIRMATION_MAJORITY` | EPOCH_CHANGES | P5_FENCING | 16 |
| `ROUND_AFTER_ARRIVAL` | EPOCH_CHANGES | P5_FENCING | 7 |
| `CATCH_UP_BEFORE_CONFIRMING` | OLD_EPOCHS | P5_FENCING | 35 |
| `WITNESS_EPOCH_MATCH` | OLD_EPOCHS | P5_FENCING | 100 |
| `FLOOR` | EPOCH_CHANGES | P2_FRESHNESS | 10 |
| `REPLAY_CONTIGUITY` + `REPLAY_FROM_CURRENT_REPLICA` | EPOCH_CHANGES | P2_FRESHNESS | 16 |
| `TABLE_KEPT_ONLY_FROM_PRECEDING_EPOCH` | OLD_EPOCHS | P2_FRESHNESS | 41 |
| `WITNESS_INCARNATION` | WITNESS_FAILOVER | P2_FRESHNESS | 9 |
| `NO_REPEATED_GRANT` | OLD_EPOCHS | P2_FRESHNESS | 5 |
| `GATEWAY_CHECKS_REFILL_VERSION` | LAGGING_REPLICAS | P2_FRESHNESS | 13 |
| `ARRIVAL_VERSION` | MOVES | P2_FRESHNESS | 3 |
| `MERGE_KEEPS_LATER_ARRIVAL` | MOVES | P2_FRESHNESS | 1 |
| `CACHE_ENTRY_NAMES_GROUP` | MOVES | P2_FRESHNESS | 47 |
| `SUPERSEDED_WRITE_NOT_CACHED` | MOVES | P2_FRESHNESS | 40 |
| `READ_OWNERSHIP_CHECK` | MOVES | P2_FRESHNESS | 17 |
| `WRITE_OWNERSHIP_CHECK` | MOVES | CORRECT_VERDICT | 85 |
| `REQUEST_DEDUPLICATION` | MOVES | EXACTLY_ONCE | 99 |
| `REQUEST_ID_BEFORE_OWNERSHIP` | MOVES | EXACTLY_ONCE | 34 |
| `REQUEST_HISTORY_RESTORED` | LAGGING_REPLICAS | P1_DURABILITY | 11 |
| `WRITE_DEADLINE` | PAUSES | NO_LATE_WRITE | 63 |
| `CLOCK_GAP_CLOSES_CONNECTIONS` | PAUSES | NO_LATE_WRITE | 35 |
| `DIRTY_KEY_COPY` | MOVES | P1_DURABILITY | 61 |
| `FAILED_PROPOSAL_ABORTS_COPY` | MOVES | P1_DURABILITY | 29 |
| `FAILURE_DURING_START_MOVE_ABORTS_COPY` | MOVES | P1_DURABILITY | 16 |
| `CHUNK_IMPORTED_ONCE` | MOVES | P1_DURABILITY | 23 |
| `IMPORT_BEGINS_ONCE` | MOVES | SINGLE_OWNER | 3 |
| `RANGE_CLEARED_BEFORE_IMPORT` + `RANGE_CLEARED_AFTER_HANDOFF` | MOVES | P1_DURABILITY | 24 |
| `GENERATION_LIMIT_MOVES` | MOVES | CORRECT_VERDICT | 18 |
| `BUCKET_STATE_HASH` | BUCKET_DELETION | BUCKET_STATE | 13 |
| `BUCKET_FENCE_MOVES` | BUCKET_DELETION | BUCKET_STATE | 7 |
| `BUCKET_ATTEMPT_ORDER` | BUCKET_DELETION | BUCKET_STATE | 17 |
| `CLOSE_REQUIRES_EMPTY_RANGE` | BUCKET_DELETION | BUCKET_STATE | 70 |
| `REOPEN_CHECKS_WHOLE_RANGE` | BUCKET_DELETION | BUCKET_STATE | 1 |
| `EMPTY_LISTING_VALIDATED` | BUCKET_DELETION | BUCKET_STATE | 61 |
| `LISTING_SKIPS_EMITTED_PREFIX` | MOVES | WELL_FORMED_PAGE | 18 |
| `COMPLETION_CHECKS_PART_BLOBS` | MOVES | CORRECT_VERDICT | 35 |
| `COMPLETION_KEEPS_USED_PARTS` | MOVES | REFERENCED_BLOB_RETAINED | 21 |
| `REPLACED_BLOBS_QUEUED` | MOVES | LIVENESS | 12 |
| `AUDIT_REPORTS_MISMATCH` | CORRUPT_WITNESS | ACCURATE_AUDIT | 100 |
| `CORRUPT_TABLE_DISCARDED` | CORRUPT_WITNESS | P2_FRESHNESS | 54 |
| `CORRUPTION_INVALIDATES_CACHES` | CORRUPT_WITNESS | P2_FRESHNESS | 54 |
| `ADVANCE_BEFORE_PROPOSAL` | EPOCH_CHANGES | P3_MONOTONIC_READS | 2 |

Each of these rules, removed alone, violated nothing in 500 seeds:

| Rule | Why it is redundant |
|---|---|
| `APPLY_TIME_EPOCH_CHECK`, `NO_PROPOSAL_AFTER_SEAL` | Each covers the other: the leader proposes no batch after its `Seal`, and Raft refuses other terms. Removing both is detected. |
| `REPLAY_CONTIGUITY`, `REPLAY_FROM_CURRENT_REPLICA` | A replica that has applied the `Open` returns no gap, and a gap stops the replay. Removing both is detected. |
| `RANGE_CLEARED_BEFORE_IMPORT`, `RANGE_CLEARED_AFTER_HANDOFF` | Either one removes the old rows. Removing both is detected. |
| `NO_ADVANCE_AFTER_GAP` | One advance is in flight and a failed one ends the epoch, so no gap arises. A unit test covers the check. |
| `REPLICA_AWAITS_MIN_VERSION` | The gateway compares `asOf` itself and repeats the refill. The wait only saves round trips. |
| `FENCE_SET_CHANGE_BEFORE_REMOVAL` | A removed replica still honors a fence, or confirms nothing. The order protects availability only. |
| `EPOCH_CHANGE_AFTER_FAILED_PROPOSAL` | The gateway's retry commits a higher version, which releases the readers. The rule matters only if that gateway dies and nobody else writes; no run reached that. |

## Figures

Rough: the 32-core machine had a load of 30 to 60 from other work.

| | |
|---|---|
| Seeds 0 to 99,999, on 6 threads, with defects 1 to 4 fixed | no violation; 14 min 35 s; 43 ms of CPU per seed |
| Seeds 100,000 to 149,999, on 4 threads, at commit 3bd9b03 | no violation; 8 min 43 s |
| Seeds 0 to 99,999, on 26 threads, at commit 244686c, with the scenarios below | no violation; 3 min 48 s |
| In the first 100,000: checked reads; cache hits; acknowledged writes | 26.7 million; 12.2 million; 13.9 million |
| Epochs; validations of old epochs refused | 2.6 million; 9.9 million |
| Moves adopted; aborted | 61,158; 105,145 |
| Rarest path: a crash after a handoff | 2,174 times |
| Corrupt witnesses replaced | 8,333 of 8,333 |
| 400 seeds and all mutants, side by side | about 40 s |

The digests of 120 seeds were equal in two separate JVMs.

## What remains unproven

- The late-write rule is a bound on the *group's* clock: 5 s of lifetime plus a step of 3 s that a gateway does not treat
  as a gap. A client that retries elsewhere and deletes sooner than that, or while the group has no leader and its
  clock stands still, can still be overtaken. By reading, replicas that lag by different amounts can also divide one
  gap into several small steps. No run exceeded the checked 10 s.
- The audit samples one hit in a hundred, so the corruption scenario adds reads until it fires. A corrupt witness
  serves stale entries until then.
- Whether SOFAJRaft honors the `ReplicatedLog` contract is for the `raft` tests and the chaos runs to show.

## Seed 29888: a wrong scenario, and two defects of the audit

At b85fa82, seeds 0 to 99,999 broke none of P1 to P5, but seed 29888 failed `ACCURATE_AUDIT`. The first guess was that only the test was wrong, because the corrupt table had gone before any audit. That was half of it.

| Millisecond | Seed 29888 at 37ba9cf |
|---|---|
| 4,800 | The table of group 2, on the leader's node, is corrupted. Repeated handovers to the preferred leader have failed, but the scenario assumed that leaders had settled. |
| 5,208 | Epoch 10 opens under another leader, with a correct table. The corrupt one has answered 22 batches. |
| 5,252 to 5,504 or later | **Reads are still stale** (found by turning P2 on from a chosen time). The corrupt table had raised the entries' `asOf` above the writes that it lost, so the correct table accepts them. |
| from 6,000 | No read is stale: the scenario keeps writing every key. No audit can fire, and the scenario waits for one until 24,800. |

So the scenario demanded a detection when nothing was left to detect. But stale entries do outlive their witness, and no test covered that. The audit can find them: it compares the successor's marker with the renewed `asOf`,
and one mismatch invalidates the whole group. Checking whether it always does found two defects:

| # | Where | What | Evidence | Fix |
|---|---|---|---|---|
| 6 | `CacheAudit` | It sampled exactly every 100th hit of a loop. A client that reads keys in a cycle whose length shares a factor with 100 has some of them **never audited**, with or without the corrupt witness. The simulation picks a random loop per request, so it cannot see this. | `CacheAuditTest` with the fixed interval: 3 of the 4 indexes of a cycle stay stale for 10,000 reads | The interval is uniform in 1 to 199. A hit still costs one decrement. |
| 7 | `ValidatedReads` | Slots that are corrupted *upward* produce no hit, so nothing was audited. Each read waited for a version that never commits and failed after 10 s; the witness stayed. | `EXCESSIVE_MARKERS`: 20 of 20 seeds | A correct table has no marker above `through`, so the gateway reports one and retries the read. One comparison per read. |

Rejected: distrusting an earlier witness's renewals, or auditing each such entry once. Either costs a storage read for each old entry after every witness change, which is the load that the change-log replay exists to avoid. Not measured.
A stale entry therefore has the same bound after its witness has gone as before: it is served until any stale hit of its group is sampled.

### Why the scenarios are at least as strict

- `CORRUPT_WITNESS` has the same seeds, start time, load, 20 s timeout, required `Invalidate` and P2 and P3 checks. The only change is more fault: if the shard moves before the detection, the next table is corrupted too.
  Waiting for the preferred leader would also have passed, but would have removed the runs with a leader change during the corruption. Seed 29888 passed the new scenario before the two fixes.
- The old scenario failed any run whose table left unaudited, whether or not a stale entry remained. `LOST_CORRUPT_WITNESS` now forces that case and leaves the entries stale: the table renews a stale entry of every key of the group,
  the witness is crashed or the leader deposed, and nothing is written again. Reads of one key must lead to an `Invalidate` within 20 s, and then all other keys must be fresh.
  In 11,517 of 12,000 seeds the successor served the stale value (`STALE_ENTRY_OUTLIVED_WITNESS`); in the rest an audit came first.
- `EXCESSIVE_MARKERS` checks P2 and P3 throughout, and every request must succeed within 5 s.
- The two new scenarios run in addition, on the seeds of `CORRUPT_WITNESS`, so no scenario lost a seed.

| Removed rule | Scenario | Violation, at seed 0 |
|---|---|---|
| `AUDIT_REPORTS_MISMATCH` | `CORRUPT_WITNESS`, `LOST_CORRUPT_WITNESS` | `ACCURATE_AUDIT` |
| `CORRUPTION_INVALIDATES_CACHES` | `CORRUPT_WITNESS`, `LOST_CORRUPT_WITNESS` | `P2_FRESHNESS` |
| `CORRUPT_TABLE_DISCARDED` | `CORRUPT_WITNESS` | `P2_FRESHNESS` |
| `EXCESSIVE_MARKER_REPORTED` | `EXCESSIVE_MARKERS` | `ACCURATE_AUDIT` |

Seeds 27,000 to 31,999 pass, and so do 12,000 seeds of `LOST_CORRUPT_WITNESS` and 2,000 of each of the other two.

Still open, by reading: an audit's refill overwrites the entry, so if its validation then fails in an epoch change, the group's other stale entries wait for the next sample. A corrupt `through`, which is not in the table, is not detected.
An audit after a witness change also replaces the correct successor, because the gateway does not know who renewed the entry.
