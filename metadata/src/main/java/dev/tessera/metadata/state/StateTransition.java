package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.MoveState.Incoming;
import dev.tessera.metadata.state.MoveState.Outgoing;
import dev.tessera.metadata.state.MoveState.Phase;
import dev.tessera.metadata.state.event.EventChanges;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.metadata.state.tenant.CountedRanges;
import dev.tessera.metadata.state.tenant.TenantBoundaries;
import dev.tessera.metadata.state.tenant.TenantRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.LostDates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one {@link GroupCommand} to a {@link GroupState}, and collects the changed rows. */
final class StateTransition {
  private final GroupState initialState;
  private final KeyValueView view;
  private final ValueBuffer buffer;
  private final RequestHistory history;
  private final RetryHistory retries;
  private final CallTable callTable;
  private final WriteSet changes;
  private EpochRecord record;
  private long version;
  private long clockMillis;
  private int minGeneration;
  private ChangeLog changeLog;
  private GarbageQueue garbage;
  private MoveState moves;
  private long dateLimitMillis;
  private DateHistory dates;
  private @Nullable ReferenceState references;
  private Outbox outbox;
  private List<WriteResult> writeResults = List.of();
  private final BitSet overwrites = new BitSet();

  StateTransition(
      GroupState state,
      KeyValueView view,
      ValueBuffer buffer,
      RequestHistory history,
      RetryHistory retries,
      CallTable callTable,
      WriteSet changes) {
    this.callTable = callTable;
    this.retries = retries;
    this.view = view;
    this.buffer = buffer;
    this.history = history;
    this.changes = changes;
    this.record = state.record();
    this.version = state.version();
    this.clockMillis = state.clockMillis();
    this.minGeneration = state.minGeneration();
    this.changeLog = state.changeLog();
    this.garbage = state.garbage();
    this.moves = state.moves();
    this.dateLimitMillis = state.dateLimitMillis();
    this.dates = state.getDates();
    this.references = state.references();
    this.outbox = state.getOutbox();
    this.initialState = state;
  }

  ApplyResult applyCommand(GroupCommand command, long index, long term) {
    boolean accepted = true;
    switch (command) {
      case GroupCommand.Batch batch -> accepted = applyBatch(batch, term);
      case GroupCommand.Tick tick -> {
        clockMillis = Math.max(clockMillis, tick.clockMillis());
        raiseDateLimit(tick.dateLimitMillis());
      }
      case GroupCommand.Seal _ -> record = record.toSealed();
      case GroupCommand.Open open -> accepted = openEpoch(open, term);
      case GroupCommand.TrimGarbage trim ->
          garbage = garbage.trimRows(trim, initialState, view, changes);
      case GroupCommand.TrimBacklog trim ->
          DeletionBacklog.removeRows(trim.prefixes(), view, changes);
      case GroupCommand.TrimOutbox trim -> outbox = outbox.applyTrims(trim.trims(), view, changes);
      case GroupCommand.BuildReferences _ ->
          references = BackReferences.buildPage(initialState, view, changes);
      case GroupCommand.PruneReferences prune ->
          references = BackReferences.pruneRows(prune, initialState, view, changes);
      case GroupCommand.SaveLifecycleCursors save -> LifecycleCursors.saveRows(save, changes);
      case GroupCommand.RaiseGeneration raise ->
          minGeneration = Math.max(minGeneration, raise.minGeneration());
      case GroupCommand.StartMove start -> accepted = startMove(start, index);
      case GroupCommand.AbortMove abort ->
          moves = moves.decideOutgoing(abort.number(), Phase.ABORTED);
      case GroupCommand.FinishMove finish -> finishMove(finish.number());
      case GroupCommand.BeginImport begin -> accepted = beginImport(begin);
      case GroupCommand.ImportChunk chunk -> accepted = importChunk(chunk);
      case GroupCommand.ReadRange _ -> {}
      case GroupCommand.StartErasure start ->
          accepted = ErasureRow.startPass(start, initialState, view, changes);
      case GroupCommand.FinishErasure finish -> accepted = finishErasure(finish);
      case GroupCommand.EraseBucket erase ->
          accepted = DeletedBuckets.eraseRows(erase.bucketId(), initialState, view, changes);
      case GroupCommand.ExportSegment segment -> accepted = moves.isCopying(segment.id().number());
      case GroupCommand.KeepRanges keep -> KeptRanges.saveRow(keep, changes);
      case GroupCommand.MarkCounted mark -> {
        if (mark.epoch() == record.epoch()) {
          CountedRanges.addRange(mark.range(), view, changes);
        }
      }
      case GroupCommand.AbortImport abort -> abortImport(abort.id());
      case GroupCommand.ExpireCalls expire ->
          CallHistory.deleteExpiredRows(
              expire,
              view,
              clockMillis,
              changes,
              deleted -> dates = dates.addDeletedDates(deleted, dateLimitMillis));
      case GroupCommand.RotateCalls rotate ->
          dates = callTable.rotatePeriods(rotate, view, clockMillis, dateLimitMillis, dates);
      case GroupCommand.AcknowledgeChoices choices ->
          moves = moves.raiseChoiceCount(choices.choiceCount());
      case GroupCommand.MergeSettings merge ->
          SettingsRows.mergeEntries(merge.entries(), view, changes);
    }
    if (references != null && !(command instanceof GroupCommand.Batch)) {
      BackReferences.addImportedRows(changes);
      references =
          references.countRelease(initialState.listStoredRanges(), moves.listStoredRanges(record));
    }
    if (!(command instanceof GroupCommand.Batch) && hasChangedRules()) {
      outbox = outbox.withRulesVersion(version);
    }
    GroupState state =
        new GroupState(
            GroupState.FORMAT_VERSION,
            record,
            version,
            clockMillis,
            minGeneration,
            changeLog,
            garbage,
            moves,
            dateLimitMillis,
            dates.equals(DateHistory.NONE) ? null : dates,
            references,
            outbox.lastNumber() == 0 && outbox.rulesVersion() == 0 ? null : outbox);
    changes.put(RowKeys.STATE, GroupState.CODEC.encode(state));
    return new ApplyResult(accepted, state, writeResults, overwrites.stream().toArray());
  }

  /** An import and a merge of settings also change the rules of keys that the group owns. */
  private boolean hasChangedRules() {
    return changes.getChanges().stream()
        .anyMatch(change ->
            change instanceof WriteSet.Put put
                && put.key()[0] == RowKeys.BUCKET_FENCES
                && BucketFence.CODEC
                    .decode(put.value())
                    .mayChangeRules(BucketFence.readFrom(view, put.key())));
  }

  private boolean applyBatch(GroupCommand.Batch batch, long term) {
    // Only the witness of the open epoch can validate, so only a batch that it has seen may commit.
    if (record.sealed()
        || Versions.getEpoch(batch.version()) != record.epoch()
        || term != record.term()
        || batch.version() <= version) {
      return false;
    }
    clockMillis = Math.max(clockMillis, batch.clockMillis());
    advanceVersion(batch.version(), batch.hashes());
    if (batch.ordersTimes()) {
      raiseDateLimit(batch.minWallClockMillis());
    }
    CallHistory calls = new CallHistory(view, clockMillis, callTable.hasRotated());
    BlobChanges blobs = new BlobChanges(garbage, references != null, clockMillis, buffer, changes);
    EventChanges events = new EventChanges(outbox, version, dateLimitMillis, view);
    BatchTransaction transaction =
        new BatchTransaction(
            view,
            buffer,
            record,
            minGeneration,
            batch,
            calls,
            dateLimitMillis,
            dates,
            blobs,
            events,
            moves.findCopiedRange());
    FullDiskCallBudget budget = batch.diskFull() ? new FullDiskCallBudget(view, clockMillis) : null;
    writeResults = new ArrayList<>(batch.requests().size());
    int mutationCount = 0;
    for (WriteRequest request : batch.requests()) {
      writeResults.add(applyRequest(request, batch, mutationCount, transaction, calls, budget));
      mutationCount += request.mutations().size();
    }
    for (int index = 0; index < writeResults.size(); index++) {
      markSuperseded(batch.requests().get(index), writeResults.get(index), transaction);
    }
    calls.saveTo(changes);
    dates = transaction.getDates();
    if (budget != null) {
      budget.saveTo(changes);
    }
    transaction.saveTo(changes);
    garbage = blobs.saveGarbage();
    outbox = events.saveTo(buffer, changes);
    history.saveBatch(version, clockMillis, changes);
    retries.saveBatch(version, clockMillis, changes);
    return true;
  }

  /**
   * Checks the request ID before range ownership: the range may have moved since the first attempt.
   */
  private WriteResult applyRequest(
      WriteRequest request,
      GroupCommand.Batch batch,
      int firstIndex,
      BatchTransaction transaction,
      CallHistory calls,
      @Nullable FullDiskCallBudget budget) {
    List<MutationResult> earlierResult = history.findResult(request.id());
    if (earlierResult != null) {
      return new WriteResult.Applied(0, earlierResult, new ArrayList<>());
    }
    if (request.deadlineMillis() < clockMillis) {
      return new WriteResult.Expired();
    }
    List<MutationResult> results = new ArrayList<>(request.mutations().size());
    List<Integer> repeatedIndexes = new ArrayList<>();
    for (int index = 0; index < request.mutations().size(); index++) {
      WriteRequest.Origin origin = request.findOrigin(index);
      WriteRequest.Invocation invocation = origin == null ? null : origin.invocation();
      Mutation mutation = request.mutations().get(index);
      int batchIndex = firstIndex + index;
      boolean isOverwritten = containsIndex(batch.overwrittenIndexes(), batchIndex);
      transaction.beginMutation(isOverwritten, origin);
      MutationResult result =
          invocation == null ? null : findCallResult(mutation, invocation, transaction, calls);
      boolean hasEffect = result == null && !isOverwritten;
      if (!hasEffect) {
        repeatedIndexes.add(index);
      }
      if (result != null) {
        results.add(result);
        continue;
      } else if (containsIndex(batch.staleIndexes(), batchIndex)) {
        result = MutationResult.of(MutationStatus.STALE_STAMP);
      } else if (containsIndex(batch.overtakenIndexes(), batchIndex)) {
        result = MutationResult.of(MutationStatus.OVERTAKEN);
      } else if (invocation != null && invocation.kind() != null) {
        result = applyCall(mutation, invocation, transaction, calls, budget);
      } else {
        result = transaction.applyMutation(mutation);
        if (invocation != null) {
          retries.addResult(invocation, mutation, result, clockMillis);
        }
      }
      if (hasEffect && transaction.hasOverwritten(mutation, result)) {
        overwrites.set(batchIndex);
      }
      results.add(result);
    }
    history.addResult(request.id(), results, request.deadlineMillis());
    return new WriteResult.Applied(version, results, repeatedIndexes);
  }

  private static boolean containsIndex(int[] sortedIndexes, int index) {
    return Arrays.binarySearch(sortedIndexes, index) >= 0;
  }

  /** Applies {@code mutation} and stores its row, or neither. {@code budget} is for a full disk. */
  private static MutationResult applyCall(
      Mutation mutation,
      WriteRequest.Invocation invocation,
      BatchTransaction transaction,
      CallHistory calls,
      @Nullable FullDiskCallBudget budget) {
    boolean isCharged =
        budget != null
            && CallHistory.needsRow(mutation, invocation, MutationStatus.OK)
            && transaction.succeedsWithoutFreeingSpace(mutation);
    if (budget != null && isCharged && !budget.tryReserveRow(mutation, invocation)) {
      return MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
    }
    MutationResult result = transaction.applyMutation(mutation);
    if (!CallHistory.needsRow(mutation, invocation, result.status())) {
      return result;
    }
    if (budget != null
        && !isCharged
        && result.status() != MutationStatus.OK
        && !budget.tryReserveRow(mutation, invocation)) {
      return MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
    }
    calls.addResult(mutation, invocation, result);
    return result;
  }

  private @Nullable MutationResult findCallResult(
      Mutation mutation,
      WriteRequest.Invocation invocation,
      BatchTransaction transaction,
      CallHistory calls) {
    MutationResult result = retries.findResult(invocation);
    return result == null && record.ownsRange(KeyRange.ofKey(mutation.key()))
        ? calls.findResult(mutation, invocation, () -> transaction.predictRetryEffect(mutation))
        : result;
  }

  private static void markSuperseded(
      WriteRequest request, WriteResult result, BatchTransaction transaction) {
    if (result instanceof WriteResult.Applied applied) {
      for (int index = 0; index < request.mutations().size(); index++) {
        if (transaction.isSuperseded(request.mutations().get(index))) {
          applied.supersededIndexes().add(index);
        }
      }
    }
  }

  private boolean openEpoch(GroupCommand.Open open, long term) {
    boolean skipsEpochs =
        open.rangeChange() instanceof RangeChange.Replace && open.epoch() > record.epoch();
    if (!record.sealed() || (open.epoch() != record.epoch() + 1 && !skipsEpochs)) {
      return false;
    }
    advanceVersion(Versions.getOpenVersion(open.epoch()), new int[0]);
    // Merging before the change keeps a new arrival version away from the adjacent range's entries.
    List<OwnedRange> ranges =
        changeRanges(OwnedRanges.mergeAdjacent(record.ranges()), open.rangeChange());
    record =
        new EpochRecord(
            open.epoch(), false, term, open.leader(), ranges, open.witness(), open.fenceSet());
    updateLostDates(open.rangeChange());
    return true;
  }

  /** Keeps the lost dates of a moving range too, because its adoption may be pending. */
  private void updateLostDates(RangeChange change) {
    List<LostDates> added =
        switch (change) {
          case RangeChange.Adopt adopt -> adopt.lostDates();
          case RangeChange.Replace replace -> replace.lostDates();
          default -> List.of();
        };
    // A gateway may still have a date limit of the lost history.
    added.forEach(lost -> raiseDateLimit(lost.endMillis()));
    List<KeyRange> ranges =
        new ArrayList<>(record.ranges().stream().map(OwnedRange::range).toList());
    Stream.ofNullable(moves.outgoing()).forEach(move -> ranges.add(move.range()));
    Stream.ofNullable(moves.incoming()).forEach(move -> ranges.add(move.range()));
    dates = dates.mergeLostDates(added, ranges);
  }

  private void raiseDateLimit(long millis) {
    dates = dates.recordLimitStep(dateLimitMillis, millis);
    dateLimitMillis = Math.max(dateLimitMillis, millis);
  }

  private void advanceVersion(long newVersion, int[] hashes) {
    changeLog = changeLog.appendRecord(ChangeRecord.of(newVersion, version, hashes), view, changes);
    version = newVersion;
  }

  private List<OwnedRange> changeRanges(List<OwnedRange> ranges, RangeChange change) {
    return switch (change) {
      case RangeChange.Keep _ -> ranges;
      case RangeChange.Initialize initialize ->
          initialize.ranges().stream().map(range -> new OwnedRange(range, version)).toList();
      case RangeChange.Invalidate _ ->
          ranges.stream().map(owned -> new OwnedRange(owned.range(), version)).toList();
      case RangeChange.HandOff handOff -> handOffRange(ranges, handOff.moveNumber());
      case RangeChange.Adopt adopt -> adoptRange(ranges, adopt);
      case RangeChange.Replace replace -> replaceRanges(ranges, replace);
    };
  }

  private List<OwnedRange> replaceRanges(List<OwnedRange> ranges, RangeChange.Replace replace) {
    List<KeyRange> stored = new ArrayList<>(ranges.stream().map(OwnedRange::range).toList());
    Incoming incoming = moves.incoming();
    if (incoming != null && replace.dropsIncoming()) {
      stored.add(incoming.range());
      moves = moves.withIncoming(null);
    }
    Outgoing outgoing = moves.outgoing();
    if (outgoing != null) {
      moves = moves.decideOutgoing(outgoing.number(), Phase.ABORTED);
    }
    if (replace.sequence() > 0) {
      moves = moves.raiseSequence(replace.sequence()).withNumberOffset(version);
    }
    KeyRange.subtractAll(stored, replace.ranges())
        .forEach(dropped -> RangeRows.clearRange(dropped, view, changes));
    Incoming remaining = moves.incoming();
    TenantRows.discardCounts(
        replace.ranges(), remaining == null ? null : remaining.range(), view, changes);
    return replace.ranges().stream().map(range -> new OwnedRange(range, version)).toList();
  }

  private List<OwnedRange> handOffRange(List<OwnedRange> ranges, long moveNumber) {
    Outgoing outgoing = moves.outgoing();
    if (outgoing == null || outgoing.number() != moveNumber || outgoing.phase() != Phase.COPYING) {
      return ranges;
    }
    moves = moves.decideOutgoing(moveNumber, Phase.HANDED_OFF);
    RangeRows.clearRange(outgoing.range(), view, changes);
    return OwnedRanges.removeRange(ranges, outgoing.range());
  }

  private List<OwnedRange> adoptRange(List<OwnedRange> ranges, RangeChange.Adopt adopt) {
    Incoming incoming = moves.incoming();
    if (incoming == null || !incoming.id().equals(adopt.id())) {
      return ranges;
    }
    moves = moves.withIncoming(null).raiseSequence(adopt.sequence());
    minGeneration = Math.max(minGeneration, adopt.minGeneration());
    raiseDateLimit(adopt.dateLimitMillis());
    dates = dates.raiseDeletedMillis(adopt.deletedMillis());
    outbox = outbox.raiseNumber(adopt.lastEventNumber());
    retries.addMovedResults(adopt.retryResults(), clockMillis);
    retries.saveBatch(version, clockMillis, changes);
    TenantRows.finishImport(incoming.range(), view, changes);
    return OwnedRanges.addRange(ranges, incoming.range(), version);
  }

  private boolean finishErasure(GroupCommand.FinishErasure finish) {
    ErasureRow.Pass pass = ErasureRow.finishPass(finish, initialState, view, changes);
    if (pass != null) {
      changeLog = changeLog.trimRecords(pass.changeLogEndIndex(), view, changes);
      dates = dates.widenLostDates(finish.cleanedBeforeMillis());
      // Otherwise only a batch drops expired results, and an idle group has none.
      history.saveBatch(version, clockMillis, changes);
      retries.saveBatch(version, clockMillis, changes);
    }
    return pass != null;
  }

  private boolean startMove(GroupCommand.StartMove start, long index) {
    if (moves.outgoing() != null || start.range().isEmpty() || !record.ownsRange(start.range())) {
      return false;
    }
    if (TenantBoundaries.dividesTenant(view, start.range(), record)) {
      return false;
    }
    moves =
        moves.withOutgoing(
            new Outgoing(
                moves.numberOffset() + index,
                start.destinationGroupId(),
                start.range(),
                Phase.COPYING,
                moves.sequence()));
    return true;
  }

  private void finishMove(long number) {
    Outgoing outgoing = moves.outgoing();
    if (outgoing != null && outgoing.number() == number) {
      moves = moves.withOutgoing(null);
    }
  }

  private boolean beginImport(GroupCommand.BeginImport begin) {
    if (moves.incoming() != null || moves.hasSeen(begin.id()) || record.overlaps(begin.range())) {
      return moves.isImporting(begin.id());
    }
    moves = moves.markSeen(begin.id()).withIncoming(new Incoming(begin.id(), begin.range(), 0));
    RangeRows.clearRange(begin.range(), view, changes);
    TenantRows.beginImport(begin.range(), view, changes);
    ErasureRow.beginImport(begin.erasure(), view, changes);
    return true;
  }

  private boolean importChunk(GroupCommand.ImportChunk command) {
    Incoming incoming = moves.incoming();
    if (incoming == null
        || !incoming.id().equals(command.id())
        || command.chunkIndex() > incoming.nextChunkIndex()) {
      return false;
    }
    if (command.chunkIndex() == incoming.nextChunkIndex()) {
      RangeRows.writeChunk(command.chunk(), incoming.range(), view, changes);
      ErasureRow.importCalls(command.chunk().rows(), view, changes);
      moves =
          moves.withIncoming(
              new Incoming(incoming.id(), incoming.range(), command.chunkIndex() + 1));
    }
    return true;
  }

  private void abortImport(MoveState.MoveId id) {
    Incoming incoming = moves.incoming();
    if (incoming != null && incoming.id().equals(id)) {
      RangeRows.clearRange(incoming.range(), view, changes);
      moves = moves.withIncoming(null);
    }
    moves = moves.markSeen(id);
  }
}
