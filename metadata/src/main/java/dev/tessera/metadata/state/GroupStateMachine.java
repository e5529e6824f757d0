package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.cache.CacheGeneration;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.cache.PrefetchingView;
import dev.tessera.metadata.state.row.MissingView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The deterministic state machine of one replica. Other threads read its state and snapshots. */
public final class GroupStateMachine implements StateMachine<ApplyResult> {
  /** Receives events on the state machine's thread. */
  public interface Listener {
    /** Snapshots that are opened from now on contain {@code state}. */
    void onApplied(GroupState state);

    /** Precedes {@link #onApplied} for an entry of the log. */
    default void onCommandApplied(
        long index, long term, GroupCommand command, ApplyResult result) {}

    /** Precedes {@link #onApplied} for a state whose entries this process has not applied. */
    default void onRestored(GroupState state) {}

    void onLeaderStart(long term);

    void onLeaderStop();
  }

  private final Listener listener;
  private final RequestHistory history =
      new RequestHistory(RowKeys.REQUEST_HISTORY, Integer.MAX_VALUE);
  private final RetryHistory retries = new RetryHistory();
  private final CallTable callTable;
  private volatile @Nullable KeyValueStore store;
  private volatile GroupState state = GroupState.INITIAL;

  private final Executor readExecutor;
  private final RangeExporter exporter;
  private final ObjectRowCache rowCache;
  private volatile CacheGeneration cachedRows;
  private volatile long outvotedVersion;
  private volatile long cleanedBeforeMillis;

  /** Creates a state machine that encodes the segments of a move inside {@link #apply}. */
  public GroupStateMachine(Listener listener, ObjectRowCache rowCache) {
    this(listener, rowCache, Runnable::run, Runnable::run);
  }

  /**
   * {@code readExecutor} encodes the segments of {@link #getExporter} and prefetches rows, and
   * {@code scanExecutor} builds the filters of calls.
   */
  public GroupStateMachine(
      Listener listener, ObjectRowCache rowCache, Executor readExecutor, Executor scanExecutor) {
    this.readExecutor = readExecutor;
    this.exporter = new RangeExporter(readExecutor);
    this.callTable = new CallTable(scanExecutor);
    this.rowCache = rowCache;
    cachedRows = rowCache.startGeneration(0);
    this.listener = listener;
  }

  /** Returns the last applied state. */
  public GroupState getState() {
    return state;
  }

  /** Returns the last version at which an outvoted replica may have served wrong rows, or 0. */
  public long getOutvotedVersion() {
    return outvotedVersion;
  }

  @Override
  public long getCleanedBeforeMillis() {
    return cleanedBeforeMillis;
  }

  public RangeExporter getExporter() {
    return exporter;
  }

  public KeyValueStore getStore() {
    KeyValueStore current = store;
    if (current == null) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "The replica is starting");
    }
    return current;
  }

  /** Runs {@code reader} on a snapshot, with the cache before it. It may wait for the disk. */
  public <T> T readSnapshot(BiFunction<KeyValueView, GroupState, T> reader) {
    // A generation starts after the write that ends its predecessor, so the snapshot is not older.
    CacheGeneration generation = cachedRows;
    try (KeyValueStore.Snapshot snapshot = getStore().openSnapshot()) {
      GroupState snapshotState = GroupState.readFrom(snapshot);
      return reader.apply(
          generation.wrapView(
              snapshot, snapshotState.version(), snapshotState.record(), /* fillsObjects= */ true),
          snapshotState);
    }
  }

  /**
   * Runs {@code reader} on the cache alone, at the last applied state. Returns null at the first
   * miss.
   */
  public <T> @Nullable T readCache(BiFunction<KeyValueView, GroupState, T> reader) {
    CacheGeneration generation = cachedRows;
    GroupState current = state;
    if (store == null) {
      return null;
    }
    return MissingView.runOrNull(view ->
        reader.apply(
            generation.wrapView(
                view, current.version(), current.record(), /* fillsObjects= */ false),
            current));
  }

  @Override
  public void restore(KeyValueStore newStore) {
    store = newStore;
    exporter.cancelExport("the replica has installed a snapshot");
    history.restore(newStore);
    retries.restore(newStore);
    callTable.restore(newStore);
    byte[] outvotedRow = newStore.get(RowKeys.OUTVOTED_VERSION);
    outvotedVersion = outvotedRow == null ? 0 : ByteBuffer.wrap(outvotedRow).getLong();
    cleanedBeforeMillis = ErasureRow.readFrom(newStore).cleanedBeforeMillis();
    GroupState restored = GroupState.readFrom(newStore);
    cachedRows = rowCache.startGeneration(restored.version());
    listener.onRestored(restored);
    publishState(restored);
  }

  @Override
  public ApplyResult apply(long index, long term, byte[] entry) {
    KeyValueStore current = getStore();
    WriteSet changes = new WriteSet();
    GroupCommand command = GroupCommand.CODEC.decode(entry);
    KeyValueView view =
        cachedRows.wrapView(
            callTable.wrapView(current),
            state.version(),
            state.record(),
            /* fillsObjects= */ false);
    ApplyResult result;
    try (PrefetchingView prefetched =
        PrefetchingView.start(
            view,
            command instanceof GroupCommand.Batch batch ? batch.requests() : List.of(),
            readExecutor)) {
      result =
          new StateTransition(
                  state,
                  prefetched,
                  new ValueBuffer(current::spillValue),
                  history,
                  retries,
                  callTable,
                  changes)
              .applyCommand(command, index, term);
    }
    exporter.recordChanges(changes);
    WriteSet placedChanges = callTable.placeRows(changes, result.state(), current);
    writeChanges(command, result.state(), changes, () -> current.write(placedChanges, index));
    if (command instanceof GroupCommand.FinishErasure
        || command instanceof GroupCommand.BeginImport) {
      cleanedBeforeMillis = ErasureRow.readFrom(current).cleanedBeforeMillis();
    }
    exporter.finishEntry(command, result, current);
    listener.onCommandApplied(index, term, command, result);
    publishState(result.state());
    return result;
  }

  @Override
  public void onLeaderStart(long term) {
    listener.onLeaderStart(term);
  }

  @Override
  public void onLeaderStop() {
    listener.onLeaderStop();
  }

  /**
   * These two tables depend on the release that applied an entry: 0.1.0 stored a request's result
   * without its deadline, and releases before wire version 3 queued any number of blobs.
   */
  @Override
  public boolean isComparedTable(byte table) {
    return table != RowKeys.REQUEST_HISTORY && table != RowKeys.GARBAGE;
  }

  @Override
  public void onReplicaOutvoted(long index) {
    WriteSet changes = new WriteSet();
    changes.put(
        RowKeys.OUTVOTED_VERSION, ByteBuffer.allocate(Long.BYTES).putLong(state.version()).array());
    getStore().write(changes, index);
    outvotedVersion = state.version();
  }

  /**
   * Runs {@code write}, and keeps the cache consistent with it. Only the puts and deletions of a
   * batch enter the cache, so any other change of a cached row ends its generation.
   */
  private void writeChanges(
      GroupCommand command, GroupState after, WriteSet changes, Runnable write) {
    boolean isBatch = command instanceof GroupCommand.Batch;
    boolean losesObjects = changes.hasSpilledValues();
    boolean losesBuckets = false;
    for (WriteSet.Change change : changes.getChanges()) {
      if (!isBatch || change instanceof WriteSet.DeleteRange) {
        losesObjects |= CacheGeneration.affectsObjects(change, after.record());
        losesBuckets |= CacheGeneration.affectsBuckets(change);
      }
    }
    if (command instanceof GroupCommand.Open open) {
      cachedRows.recordDepartures(state.record(), after.record());
      losesObjects |= hasStaleArrival(open.rangeChange(), after);
    }
    if (!losesObjects && !losesBuckets) {
      cachedRows.addBatch(after.version(), isBatch ? changes : new WriteSet());
      write.run();
      return;
    }
    cachedRows.close();
    write.run();
    cachedRows =
        losesObjects || isBatch
            ? rowCache.startGeneration(after.version())
            : rowCache.continueObjects(cachedRows, after.version());
  }

  /** An adopted range has no entries unless it has been here before. Other arrivals may have. */
  private boolean hasStaleArrival(RangeChange change, GroupState after) {
    return after.record().ranges().stream()
        .filter(owned -> owned.arrivalVersion() == after.version())
        .anyMatch(owned ->
            !(change instanceof RangeChange.Adopt) || cachedRows.hasStaleEntries(owned.range()));
  }

  private void publishState(GroupState newState) {
    state = newState;
    listener.onApplied(newState);
  }
}
