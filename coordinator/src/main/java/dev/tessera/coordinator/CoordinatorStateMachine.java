package dev.tessera.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link ClusterState}. The leader decides every change, so an entry is only a delta,
 * which applies if the state still has the version on which the leader decided. The getters are
 * thread-safe.
 */
final class CoordinatorStateMachine implements StateMachine<Boolean> {
  /** A request ID is remembered for this many log entries, far longer than a client retries. */
  static final int RECEIPT_SLOT_COUNT = 16_384;

  /** A node that is more versions behind than this gets a snapshot. */
  static final int MAX_HISTORY_LENGTH = 256;

  private static final int FORMAT_VERSION = 1;
  private static final byte[] HEADER_KEY = {'h'};
  private static final byte[] DEFERRED_KEY = {'d'};
  private static final String STATE_PREFIX = "s";
  private static final String RECEIPT_PREFIX = "r";
  private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);
  private static final Codec<DeferredRequests> DEFERRED_CODEC = Codec.of(DeferredRequests.class);
  private static final Codec<Receipt> RECEIPT_CODEC = Codec.of(Receipt.class);
  private static final Codec<StateChange> CHANGE_CODEC = Codec.of(StateChange.class);
  static final Codec<Entry> ENTRY_CODEC = Codec.of(Entry.class);

  /**
   * A log entry.
   *
   * @param requestId 0 for an entry of the leader's own
   * @param deferredRequest a revocation to keep until an entry has its request ID
   * @param call the SDK call whose bucket change this is
   */
  record Entry(
      long requestId,
      StateDelta delta,
      @Nullable Bucket result,
      AuditLog.@Nullable Batch audit,
      @Nullable CommandRequest deferredRequest,
      @Nullable BucketCall call) {
    Entry(
        long requestId, StateDelta delta, @Nullable Bucket result, AuditLog.@Nullable Batch audit) {
      this(requestId, delta, result, audit, null, null);
    }
  }

  record DeferredRequests(List<CommandRequest> requests) {}

  record Header(int formatVersion, long clusterId, long version) {}

  record Receipt(int slot, long requestId, CommandResult result, @Nullable BucketCall call) {}

  private record Applied(ClusterState state, List<StateDelta> history) {}

  private final LongConsumer leaderStartListener;
  private final Runnable leaderStopListener;
  private final Map<Integer, Receipt> receiptsBySlot = new HashMap<>();
  private final Map<Long, Receipt> receiptsByCallHash = new ConcurrentHashMap<>();
  private final Map<Long, CommandResult> results = new ConcurrentHashMap<>();
  private final AuditLog auditLog = new AuditLog();
  private volatile Applied applied = new Applied(ClusterState.EMPTY, List.of());
  private volatile List<CommandRequest> deferredRequests = List.of();
  private @Nullable KeyValueStore store;

  CoordinatorStateMachine(LongConsumer leaderStartListener, Runnable leaderStopListener) {
    this.leaderStartListener = leaderStartListener;
    this.leaderStopListener = leaderStopListener;
  }

  ClusterState getState() {
    return applied.state;
  }

  /** A request leaves this list only after the state includes it. */
  List<CommandRequest> getDeferredRequests() {
    return deferredRequests;
  }

  /** Returns the mark of {@code state}, a recent result of {@link #getState}. */
  CommitMark getCommitMark(ClusterState state) {
    return new CommitMark(state.clusterId(), state.version(), auditLog.getLastSequence());
  }

  AuditLog getAuditLog() {
    return auditLog;
  }

  /** Returns the result of a request. It is visible before the state that includes the request. */
  @Nullable CommandResult findResult(long requestId) {
    return results.get(requestId);
  }

  /** Returns the result of the change that an earlier attempt of {@code call} has made. */
  @Nullable Bucket findEarlierResult(BucketCall call) {
    Receipt receipt = receiptsByCallHash.get(call.hash());
    return receipt != null && call.isRetryOf(requireNonNull(receipt.call))
        ? receipt.result.bucket()
        : null;
  }

  /** Returns the delta from {@code baseVersion} to {@code target}, a current or earlier state. */
  StateDelta getDelta(long baseVersion, ClusterState target) {
    if (baseVersion >= target.version()) {
      return target.toEmptyDelta();
    }
    List<StateDelta> deltas =
        applied.history.stream()
            .dropWhile(delta -> delta.baseVersion() != baseVersion)
            .takeWhile(delta -> delta.version() <= target.version())
            .toList();
    if (baseVersion == 0 || deltas.isEmpty()) {
      return target.toSnapshot();
    }
    List<StateChange> changes = deltas.stream().flatMap(delta -> delta.changes().stream()).toList();
    return new StateDelta(target.clusterId(), baseVersion, target.version(), changes);
  }

  @Override
  public void restore(KeyValueStore store) {
    this.store = store;
    receiptsBySlot.clear();
    receiptsByCallHash.clear();
    results.clear();
    auditLog.restoreRecords(readRows(store, AuditLog.ROW_PREFIX, AuditLog.CODEC));
    ClusterState state = ClusterState.EMPTY;
    byte[] headerRow = store.get(HEADER_KEY);
    if (headerRow != null) {
      Header header = HEADER_CODEC.decode(headerRow);
      if (header.formatVersion != FORMAT_VERSION) {
        throw new IllegalStateException(
            "The coordinator's store has formatVersion=%d, expected %d"
                .formatted(header.formatVersion, FORMAT_VERSION));
      }
      readRows(store, RECEIPT_PREFIX, RECEIPT_CODEC).forEach(this::addReceipt);
      List<StateChange> rows = readRows(store, STATE_PREFIX, CHANGE_CODEC);
      state = state.apply(new StateDelta(header.clusterId, 0, header.version, rows));
    }
    applied = new Applied(state, List.of());
    byte[] deferredRow = store.get(DEFERRED_KEY);
    deferredRequests =
        deferredRow == null ? List.of() : DEFERRED_CODEC.decode(deferredRow).requests();
  }

  @Override
  public Boolean apply(long index, long term, byte[] bytes) {
    Entry entry = ENTRY_CODEC.decode(bytes);
    StateDelta delta = entry.delta;
    if (delta.baseVersion() != applied.state.version() || results.containsKey(entry.requestId)) {
      return false;
    }
    WriteSet rows = new WriteSet();
    rows.put(
        HEADER_KEY,
        HEADER_CODEC.encode(new Header(FORMAT_VERSION, delta.clusterId(), delta.version())));
    delta.changes().forEach(change -> writeChange(change, rows));
    if (entry.requestId != 0) {
      int slot = (int) (index % RECEIPT_SLOT_COUNT);
      Receipt receipt =
          new Receipt(
              slot, entry.requestId, new CommandResult(delta.version(), entry.result), entry.call);
      rows.put((RECEIPT_PREFIX + slot).getBytes(UTF_8), RECEIPT_CODEC.encode(receipt));
      addReceipt(receipt);
    }
    if (entry.audit != null) {
      auditLog.appendBatch(entry.audit, rows);
    }
    for (StateChange change : delta.changes()) {
      if (change instanceof StateChange.PutErasure(ErasureState erasure)
          && erasure.cleanedBeforeMillis() > getCleanedBeforeMillis()) {
        eraseNames(applied.state.apply(delta), erasure.cleanedBeforeMillis(), rows);
      }
    }
    List<CommandRequest> nextDeferred = updateDeferredRequests(entry, rows);
    requireNonNull(store).write(rows, index);
    if (delta.version() > delta.baseVersion()) {
      List<StateDelta> history = new ArrayList<>(applied.history);
      history.add(delta);
      if (history.size() > MAX_HISTORY_LENGTH) {
        history.removeFirst();
      }
      applied = new Applied(applied.state.apply(delta), history);
    }
    deferredRequests = nextDeferred;
    return true;
  }

  @Override
  public long getCleanedBeforeMillis() {
    return applied.state.map().getErasure().cleanedBeforeMillis();
  }

  /** No retry needs the receipt of a bucket whose former ID has expired. */
  private void eraseNames(ClusterState state, long beforeMillis, WriteSet rows) {
    auditLog.replaceEvents(beforeMillis, event -> AuditRedaction.redactEvent(state, event), rows);
    for (Receipt receipt : List.copyOf(receiptsBySlot.values())) {
      Bucket bucket = receipt.result.bucket();
      if (bucket != null && AuditRedaction.isDeletedBucket(state, bucket.name())) {
        rows.delete((RECEIPT_PREFIX + receipt.slot).getBytes(UTF_8));
        removeReceipt(receipt.slot);
      }
    }
  }

  private List<CommandRequest> updateDeferredRequests(Entry entry, WriteSet rows) {
    List<CommandRequest> requests = new ArrayList<>(deferredRequests);
    boolean changed = requests.removeIf(request -> request.requestId() == entry.requestId);
    CommandRequest added = entry.deferredRequest;
    if (added != null && !requests.contains(added) && !results.containsKey(added.requestId())) {
      changed = requests.add(added);
    }
    if (changed) {
      rows.put(DEFERRED_KEY, DEFERRED_CODEC.encode(new DeferredRequests(requests)));
    }
    return List.copyOf(requests);
  }

  @Override
  public void onLeaderStart(long term) {
    leaderStartListener.accept(term);
  }

  @Override
  public void onLeaderStop() {
    leaderStopListener.run();
  }

  private void removeReceipt(int slot) {
    Receipt evicted = receiptsBySlot.remove(slot);
    if (evicted != null) {
      results.remove(evicted.requestId);
      if (evicted.call != null) {
        receiptsByCallHash.remove(evicted.call.hash(), evicted);
      }
    }
  }

  private void addReceipt(Receipt receipt) {
    removeReceipt(receipt.slot);
    receiptsBySlot.put(receipt.slot, receipt);
    if (receipt.call != null) {
      // A restore adds the receipts in the order of their row keys.
      receiptsByCallHash.merge(
          receipt.call.hash(),
          receipt,
          (known, added) -> added.result.version() > known.result.version() ? added : known);
    }
    results.put(receipt.requestId, receipt.result);
  }

  private static void writeChange(StateChange change, WriteSet rows) {
    String name =
        switch (change) {
          case StateChange.PutNode put -> "n" + put.node().ref().id();
          case StateChange.RemoveNode remove -> "n" + remove.nodeId();
          case StateChange.PutGroup put -> "g" + put.group().id();
          case StateChange.PutVolume put -> "v" + put.volume().id();
          case StateChange.PutAccessKey put -> "k" + put.key().id();
          case StateChange.RemoveAccessKey remove -> "k" + remove.keyId();
          case StateChange.PutBucket put -> "b" + put.bucket().name();
          case StateChange.RemoveBucket remove -> "b" + remove.name();
          case StateChange.PutFormerIds put -> "f" + put.name();
          case StateChange.PutDeletedKey put -> "d" + put.keyId();
          case StateChange.SetMasterKeyId _ -> "m";
          case StateChange.PutWebhook put -> "h" + put.name();
          case StateChange.RaiseWireVersion _ -> "w";
          case StateChange.PutErasure _ -> "e";
        };
    byte[] key = (STATE_PREFIX + name).getBytes(UTF_8);
    switch (change) {
      case StateChange.RemoveNode _, StateChange.RemoveAccessKey _, StateChange.RemoveBucket _ ->
          rows.delete(key);
      case StateChange.PutFormerIds put when put.ids().isEmpty() -> rows.delete(key);
      case StateChange.PutDeletedKey put when put.key() == null -> rows.delete(key);
      case StateChange.PutWebhook put when put.webhook() == null -> rows.delete(key);
      default -> rows.put(key, CHANGE_CODEC.encode(change));
    }
  }

  private static <T> List<T> readRows(KeyValueStore store, String prefix, Codec<T> codec) {
    byte[] start = prefix.getBytes(UTF_8);
    List<T> rows = new ArrayList<>();
    try (KeyValueView.Cursor cursor = store.openCursor(start, new byte[] {(byte) (start[0] + 1)})) {
      for (; cursor.isValid(); cursor.next()) {
        rows.add(codec.decode(cursor.getValue()));
      }
    }
    return rows;
  }
}
