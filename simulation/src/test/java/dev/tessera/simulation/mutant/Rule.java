package dev.tessera.simulation.mutant;

import java.util.List;

/**
 * A rule of the protocol, and the source patches that remove it. In a replacement, {@code $OFF} is
 * true while the rule is removed, and {@code $0} is the original text.
 */
enum Rule {
  ADVANCE_BEFORE_PROPOSAL(
      new Patch("WritePipeline", "advancing = true;", "$0 if ($OFF) onWitnessed.run();"),
      skipStatement("WritePipeline", "onWitnessed.run();")),
  ANCESTOR_PREFIX_HASHES(
      new Patch(
          "BatchHashes",
          "KeyHashes.hashWrite(mutation.key(), batch::addHash);",
          "if ($OFF) { batch.addHash(KeyHashes.hashKey(mutation.key()));"
              + " batch.addHash(KeyHashes.hashParent(mutation.key())); } else $0")),
  APPLY_TIME_EPOCH_CHECK(
      new Patch("StateTransition", "if (record.sealed()", "if (!$OFF && (record.sealed()"),
      new Patch("StateTransition", "batch.version() <= version", "$0)")),
  NO_PROPOSAL_AFTER_SEAL(
      new Patch(
          "WritePipeline",
          "stopped || !response.confirming()",
          "(stopped && !$OFF) || !response.confirming()")),
  EPOCH_CHANGE_AFTER_FAILED_PROPOSAL(
      new Patch(
          "WritePipeline",
          "listener.onEpochExhausted(\"a proposal failed",
          "if ($OFF) batchesInFlight--; else $0")),
  FIRST_HEARTBEAT_AT_ANY_CLOCK_ORIGIN(
      replaceValue("WritePipeline", "term.getMillis() - HEARTBEAT_PERIOD_MILLIS", "0")),

  FENCE_BEFORE_OPEN(
      replaceValue("EpochChange", "fenceEpoch(sealed)", "completedFuture(Empty.INSTANCE)")),
  FENCE_BEFORE_HANDOFF(
      new Patch(
          "EpochChange",
          "fenced.thenCompose(",
          "($OFF && open.rangeChange() instanceof RangeChange.HandOff ? completedFuture(Empty.INSTANCE) : fenced).thenCompose(")),
  FENCE_MAJORITY(replaceValue("EpochChange", "sealed.getMajority()", "1")),
  EPOCH_CONFIRMATION(
      replaceValue(
          "WitnessShard",
          "rounds.confirmEpoch(confirmation)",
          "CompletableFuture.completedFuture(Empty.INSTANCE)")),
  CONFIRMATION_MAJORITY(
      replaceValue("EpochConfirmation", "count >= record.getMajority()", "count >= 1")),
  ROUND_AFTER_ARRIVAL(
      new Patch(
          "ConfirmationRounds",
          "recordConfirmation(node, round)",
          "recordConfirmation(node, $OFF ? nextRound++ : round)")),
  CATCH_UP_BEFORE_CONFIRMING(replaceValue("GroupReplica", "!caughtUp", "false")),
  WITNESS_EPOCH_MATCH(replaceValue("WitnessService", "shard.getEpoch() != epoch", "false")),
  FENCE_SET_CHANGE_BEFORE_REMOVAL(
      new Patch(
          "ReplicaReconciler",
          "if (!Set.copyOf(record.fenceSet())",
          "if (!($OFF && voters.size() > target.size()) && !Set.copyOf(record.fenceSet())")),

  FLOOR(
      replaceValue("WitnessShard", "table.isReplayComplete()", "true"),
      replaceValue("WitnessShard", "table.getFloor()", "0")),
  FAILED_VOTER_REMOVED_BEFORE_PROMOTION(
      replaceValue(
          "VoterAddition", "removeFailedVoters(log, node)", "completedFuture(Empty.INSTANCE)")),
  REPLAY_CONTIGUITY(
      replaceValue("ChangeLogReplay", "record.version() < table.getFloor()", "false")),
  STANDBY_CATCHES_UP(
      replaceValue(
          "ChangeLogReplay",
          "table.getFloor() <= previous.highWatermark()",
          "previous.highWatermark() > 0")),
  REPLAY_FROM_CURRENT_REPLICA(
      new Patch("ChangeLogReplay", "startVersion, previous.highWatermarkIndex()", "$OFF ? 0 : $0"),
      replaceValue(
          "StandbyTable",
          "record.getReplicasLeaderFirst()",
          "record.getReplicasLeaderFirst().reversed()")),
  TABLE_KEPT_ONLY_FROM_PRECEDING_EPOCH(
      replaceValue("WitnessService", "previous.getEpoch() == record.epoch() - 1", "true")),
  WITNESS_INCARNATION(
      replaceValue("WitnessService", "!record.witness().equals(identity)", "false")),
  NO_REPEATED_GRANT(
      replaceValue(
          "WitnessService", "record.epoch() <= grantedEpochs.getOrDefault(groupId, 0)", "false")),
  NO_ADVANCE_AFTER_GAP(
      replaceValue("WitnessShard", "request.previousVersion() > getHighWatermark()", "false")),

  GATEWAY_CHECKS_REFILL_VERSION(
      new Patch(
          "ValidatedReads", "refilled.asOf() >= Math.max(minVersion, floor)", "($OFF || $0)")),
  FOLLOWER_ENTRY_CONFIRMED(
      replaceValue(
          "ValidatedReads", "Math.min(marker, refilled.asOf()) <= appliedVersion", "true")),
  ONLY_LEADER_SKIPS_MARKER(
      replaceValue("MetadataService", "replica.leadsEpoch(request.epoch())", "true")),
  HEDGE_AWAITS_READ_INDEX(
      replaceValue(
          "MetadataService", "replica.awaitReadIndex()", "completedFuture(Empty.INSTANCE)")),
  HEDGE_ONLY_AT_EPOCH_LEADER(
      replaceValue("MetadataService", "!replica.leadsTermOf(record)", "false")),
  HEDGE_SENT_TO_LEADER(
      replaceValue(
          "ReadIndexHedges", "record.leader()", "record.getReplicasLeaderFirst().getLast()")),
  GATEWAY_CONFIRMS_EPOCH(
      replaceValue(
          "EpochChannel",
          "response.results().getFirst() != MetadataRpc.EpochStatus.OPEN",
          "false")),
  GATEWAY_CONFIRMATION_MAJORITY(
      replaceValue("EpochChannel", "record.getMajority()", "1"),
      replaceValue(
          "EpochChannel",
          "replicas.stream().noneMatch(calls.getValidationPolicy()::isSuspected)",
          "true")),
  ARRIVAL_VERSION(replaceValue("ValidatedReads", "Math.max(marker, arrivalVersion)", "marker")),
  MERGE_KEEPS_LATER_ARRIVAL(
      replaceValue(
          "OwnedRanges",
          "Math.max(previous.arrivalVersion(), owned.arrivalVersion())",
          "Math.min(previous.arrivalVersion(), owned.arrivalVersion())")),
  CACHE_ENTRY_NAMES_GROUP(
      replaceValue("MetadataCache", "value.getInt(GROUP_ID_OFFSET) != groupId", "false")),
  SUPERSEDED_WRITE_NOT_CACHED(
      replaceValue("GroupWriter", "!result.supersededIndexes().contains(index)", "true")),
  READ_OWNERSHIP_CHECK(replaceValue("QueryEvaluator", "!record.ownsRange(query.range())", "false")),
  ADOPTION_BEFORE_READ(
      replaceValue(
          "MetadataService",
          "replica.awaitAdoption(request.queries().getFirst().getStart())",
          "completedFuture(Empty.INSTANCE)"),
      new Patch(
          "MetadataService",
          "new QueryEvaluator(view, state.record())",
          "new QueryEvaluator(view, !$OFF || state.moves().incoming() == null ? state.record()"
              + " : new EpochRecord(0, false, 0, null, List.of(new dev.tessera.protocol.metadata.OwnedRange(state.moves().incoming().range(), 0)), null, List.of()))")),
  HANDOFF_BEFORE_ADOPTION(
      new Patch(
          "RangeMover",
          "adoptionDecision = decision;",
          "$0 if ($OFF) decision.complete(new RangeChange.Adopt(id, 0, List.of()));")),
  CACHED_PAGES_PATCHED(
      replaceValue("CacheGeneration", "hasPages && RowKeys.isObjectRow(row)", "false")),
  CACHED_COMMON_PREFIX_DROPPED(
      replaceValue("EncodedPage", "commonPrefix != null && change.row() == null", "false")),
  DELETE_ON_FULL_DISK(replaceValue("VersionChanges", "!batch.deletesWhenFull()", "true")),
  WRITE_OWNERSHIP_CHECK(
      skipStatement("BatchTransaction", "return MutationResult.of(MutationStatus.WRONG_RANGE);")),

  FULL_BATCH_IS_CONTINUED(
      replaceValue("GroupWriter", "status == MutationStatus.BATCH_FULL", "false")),
  PARTIAL_RESPONSE_IS_CONTINUED(skipStatement("QueryBatch", "unservedReaders.addAll(readers);")),

  REQUEST_DEDUPLICATION(replaceValue("StateTransition", "earlierResult != null", "false")),
  REQUEST_ID_BEFORE_OWNERSHIP(
      new Patch(
          "StateTransition",
          "history.findResult(request.id())",
          "$OFF && !record.ownsRange(dev.tessera.protocol.KeyRange.ofKey(request.mutations().getFirst().key())) ? null : $0")),
  REQUEST_HISTORY_RESTORED(
      skipStatement("RequestHistory", "row.results().forEach(result -> resultsById.put(")),
  EXPIRY_QUEUE_RESTORED(
      new Patch(
          "RequestHistory",
          "Row row = CODEC.decode(value);",
          "Row row = CODEC.decode(value); if ($OFF) row = new Row(row.version(), row.lastDeadlineMillis() + 1_000, row.results());")),
  WRITE_DEADLINE(
      replaceValue("StateTransition", "request.deadlineMillis() < clockMillis", "false")),
  CLOCK_GAP_CLOSES_CONNECTIONS(
      replaceValue("GroupClocks", "stepMillis <= MAX_STEP_MILLIS", "true")),

  STAMP_CHECK(replaceValue("StateTransition", "isStale.test(index)", "false")),
  STAMP_FROM_CURRENT_EPOCH(
      skipStatement("FirstVersionTable", "Arrays.fill(evictedVersions, openVersion);")),
  STAMP_ONLY_WHILE_CONNECTED(
      new Patch(
          "GroupWriter",
          "connection.pollProofNanos();",
          "$0 if ($OFF && proofNanos == ClientConnection.DISCONNECTED) proofNanos = Long.MAX_VALUE;")),
  STAMP_PRECEDES_PROOF(
      replaceValue(
          "GroupWriter",
          "calls.getDirectory().getCommittedVersionBefore(groupId, proofNanos)",
          "calls.getDirectory().getCommittedVersion(groupId)")),
  NO_TRUST_AFTER_PROOF(
      new Patch(
          "CommittedVersions",
          "history.findVersionBefore(nanos",
          "$0 + ($OFF && nanos != Long.MAX_VALUE ? 200_000_000 : 0)")),
  PART_FENCES_ITS_UPLOAD(replaceValue("WriteFence", "hashAnyPart(put.uploadId())", "0")),
  PENDING_BATCH_FENCES(
      replaceValue("WriteFence", "batch.firstVersionsByHash().getOrDefault(hash, 0L)", "0L")),
  FINISHED_BATCH_FENCES(
      skipStatement("WriteFence", "firstVersions.raiseVersion(hash, write.firstVersion());")),
  UNIQUE_ID_PROVES_RETRY(
      new Patch("CallHistory", "return invocation.hasUniqueId()", "$0 && !$OFF")),
  REUSED_ID_CHANGES_NOTHING(replaceValue("ReusedIdRules", "effect.get()", "MutationEffect.NONE")),
  CALLS_SAVED(skipStatement("StateTransition", "calls.saveTo(changes);")),
  CALLS_MOVE_WITH_RANGE(skipStatement("RangeRows", "page.addRows(RowKeys.getCallRows(range)")),
  DIRTY_CALL_COPY(skipStatement("StateTransition", "versionRows.addAll(calls.listChangedRows());")),
  /** Without it, a move reads as it does before wire version 3. */
  MOVE_READS_IN_LOG(replaceValue("VerifiedRangeReader", "!isVerifying()", "true")),
  MOVED_ROWS_VERIFIED(
      replaceValue(
          "VerifiedRangeReader", "Arrays.equals(response.digest(), expectedDigest)", "true")),
  DIRTY_KEY_COPY(skipStatement("RangeCopy", "dirtyKeys.add(mutation.key());")),
  DIRTY_VERSION_COPY(skipStatement("RangeCopy", "dirtyVersionRows.add(row);")),
  SETTINGS_IN_EVERY_RANGE(
      replaceValue("BucketSettingsClient", "writeCopies(bucketId, next)", "completedFuture(next)")),
  SETTINGS_MOVE_WITH_RANGE(
      replaceValue(
          "RangeRows",
          "BucketFence.CODEC.decode(row.value())",
          "new BucketFence(BucketFence.CODEC.decode(row.value()).attempt(), BucketFence.CODEC.decode(row.value()).closed(), null)")),
  FAILED_PROPOSAL_ABORTS_COPY(
      new Patch(
          "RangeCopy", "trackingLost |= result == null", "if ($OFF && result == null) return; $0")),
  FAILURE_DURING_START_MOVE_ABORTS_COPY(
      skipStatement("RangeMover", "rangeCopy.trackWrites(List.of(), null);")),
  CHUNK_IMPORTED_ONCE(
      replaceValue("StateTransition", "command.chunkIndex() == incoming.nextChunkIndex()", "true")),
  IMPORT_BEGINS_ONCE(replaceValue("StateTransition", "moves.hasSeen(begin.id())", "false")),
  RANGE_CLEARED_BEFORE_IMPORT(
      skipStatement("StateTransition", "RangeRows.clearRange(begin.range(), changes);")),
  RANGE_CLEARED_AFTER_HANDOFF(
      skipStatement("StateTransition", "RangeRows.clearRange(outgoing.range(), changes);")),
  GENERATION_LIMIT_MOVES(
      replaceValue(
          "StateTransition", "Math.max(minGeneration, adopt.minGeneration())", "minGeneration")),

  BUCKET_STATE_HASH(skipStatement("BatchHashes", "batch.addHash(KeyHashes.hashBucketState(")),
  BUCKET_FENCE_MOVES(
      skipStatement("RangeRows", "changes.put(row.key(), BucketFence.CODEC.encode(merged));")),
  BUCKET_ATTEMPT_ORDER(
      replaceValue(
          "BucketFence",
          "other.attempt > attempt || (other.attempt == attempt && !other.closed)",
          "true")),
  CLOSE_REQUIRES_EMPTY_RANGE(
      skipStatement(
          "BatchTransaction", "return MutationResult.of(MutationStatus.BUCKET_NOT_EMPTY);")),
  CLOSE_REQUIRES_EVERY_PART(replaceValue("MetadataClient", "status != MutationStatus.OK", "true")),
  REOPEN_CHECKS_WHOLE_RANGE(
      replaceValue("BatchTransaction", "new KeyRange(key, reopen.end())", "KeyRange.ofKey(key)")),
  EMPTY_LISTING_VALIDATED(
      replaceValue(
          "Listings",
          "reads.readQuery(new Query.GetObject(prefix), Requester.ALWAYS_WAITING)",
          "CompletableFuture.<QueryResult>completedFuture(null)")),

  LISTING_SKIPS_EMITTED_PREFIX(
      replaceValue("Listings", "new KeyRange(afterEntries, ObjectKey.MAX)", "KeyRange.ALL")),

  COMPLETION_CHECKS_PART_BLOBS(
      replaceValue(
          "BatchTransaction", "!usedBlobs.equals(mutation.object().content().blobs())", "false")),
  COMPLETION_KEEPS_USED_PARTS(
      replaceValue("BatchTransaction", "!usedNumbers.contains(part.number())", "true")),
  ARRIVAL_ENDS_ROW_CACHE(
      replaceValue("GroupStateMachine", "owned.arrivalVersion() == after.version()", "false")),
  SUSPICION_STARTS_ELECTION(skipStatement("LeaderMonitor", "suspicion = new Suspicion(")),
  LOWER_NODE_ID_WINS_TIE(replaceValue("LeaderMonitor", "nodeId < candidateId", "false")),
  READ_KEYS_SAMPLED(skipStatement("ReadSampler", "keys.addLast(")),
  REPLACED_BLOBS_QUEUED(
      skipStatement("BatchTransaction", "garbage.addAll(previous.content().blobs());")),

  MARKER_COMPARED_WITH_STORAGE_VERSION(
      replaceValue("MetadataCache", "value.getLong(AS_OF_OFFSET)", "renewedVersion")),
  TABLE_CHECKSUMS(skipStatement("ChecksummedVersions", "corrupt = true;")),
  COPY_SOURCE_CONDITION(replaceValue("VersionChanges", "source.matches(version)", "true")),
  DATE_CONFLICT_STORED(
      skipStatement("DateConflicts", "slot.setAdjustedObject(after.withReplacedMillis(")),
  SENT_DATE_COUNTED(
      new Patch("DateConflicts", "before.getDateRange().selectMillis(", "$0 $OFF ? 0 : ")),
  DELETED_DATES_KEPT(skipStatement("DateConflicts", "calls.putDeletedDates(")),
  DATE_LIMIT_MOVES(skipStatement("StateTransition", "raiseDateLimit(adopt.dateLimitMillis());")),
  VERSION_ID_NAMES_GROUP(
      replaceValue("VersionChanges", "batch.requests().getFirst().groupId()", "0")),
  SLOWEST_CLOCK_OUTVOTED(
      replaceValue(
          "StorageClocks",
          "new Offset(lower[(lower.length - 1) / 2], upper[upper.length / 2])",
          "new Offset(lower[0], upper[0])")),
  AUDIT_REPORTS_MISMATCH(replaceValue("CacheAudit", "marker <= cachedAsOf", "false")),
  EXCESSIVE_MARKER_REPORTED(
      replaceValue(
          "ValidatedReads",
          "Math.max(marker, response.floor()) > response.highWatermark()",
          "false")),
  CORRUPT_TABLE_DISCARDED(replaceValue("WitnessService", "!request.discardTable()", "true")),
  CORRUPTION_INVALIDATES_CACHES(
      replaceValue("StateTransition", "new OwnedRange(owned.range(), version)", "owned"));

  /** Replaces {@code original}, which occurs once in the class if white space is ignored. */
  record Patch(String className, String original, String replacement) {}

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  Rule(Patch... patches) {
    this.patches = List.of(patches);
  }

  List<Patch> getPatches() {
    return patches;
  }

  private static Patch replaceValue(String className, String expression, String mutatedExpression) {
    return new Patch(className, expression, "($OFF ? " + mutatedExpression + " : $0)");
  }

  private static Patch skipStatement(String className, String statementStart) {
    return new Patch(className, statementStart, "if (!$OFF) $0");
  }
}
