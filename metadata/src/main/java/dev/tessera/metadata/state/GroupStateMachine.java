package dev.tessera.metadata.state;

import dev.tessera.raft.KeyValueStore;
import dev.tessera.raft.KeyValueView;
import dev.tessera.raft.StateMachine;
import dev.tessera.raft.WriteSet;
import dev.tessera.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** The deterministic state machine of one replica. Other threads read its state and snapshots. */
public final class GroupStateMachine implements StateMachine<ApplyResult> {
  /** Receives events on the state machine's thread. */
  public interface Listener {
    /** Snapshots that are opened from now on contain {@code state}. */
    void onApplied(GroupState state);

    void onLeaderStart(long term);

    void onLeaderStop();
  }

  private final Listener listener;
  private final RequestHistory history = new RequestHistory(RowKeys.REQUEST_HISTORY);
  private final RetryHistory retries = new RetryHistory();
  private volatile @Nullable KeyValueStore store;
  private volatile GroupState state = GroupState.INITIAL;

  private final ObjectRowCache rowCache;
  private volatile ObjectRowCache.Generation cachedRows;

  public GroupStateMachine(Listener listener, ObjectRowCache rowCache) {
    this.rowCache = rowCache;
    cachedRows = rowCache.startGeneration(0);
    this.listener = listener;
  }

  /** Returns the last applied state. */
  public GroupState getState() {
    return state;
  }

  public KeyValueStore getStore() {
    KeyValueStore current = store;
    if (current == null) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "The replica is starting");
    }
    return current;
  }

  /** Returns a faster equivalent of {@code view}, whose state is {@code viewState}. */
  public KeyValueView addRowCache(KeyValueView view, GroupState viewState) {
    return cachedRows.wrapView(view, viewState.version());
  }

  @Override
  public void restore(KeyValueStore newStore) {
    store = newStore;
    history.restore(newStore);
    retries.restore(newStore);
    GroupState restored = GroupState.readFrom(newStore);
    cachedRows = rowCache.startGeneration(restored.version());
    publishState(restored);
  }

  @Override
  public ApplyResult apply(long index, long term, byte[] entry) {
    KeyValueStore current = getStore();
    WriteSet changes = new WriteSet();
    GroupCommand command = GroupCommand.CODEC.decode(entry);
    ApplyResult result =
        new StateTransition(state, addRowCache(current, state), history, retries, changes)
            .applyCommand(command, index, term);
    updateRowCache(command, result.state().version(), changes);
    current.write(changes, index);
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

  private void updateRowCache(GroupCommand command, long version, WriteSet changes) {
    if (command instanceof GroupCommand.Batch) {
      cachedRows.addBatch(version, changes);
    } else if (changes.getChanges().stream().anyMatch(GroupStateMachine::mayChangeObjects)) {
      cachedRows = rowCache.startGeneration(version);
    }
  }

  private static boolean mayChangeObjects(WriteSet.Change change) {
    return switch (change) {
      case WriteSet.Put put -> RowKeys.isObjectRow(put.key());
      case WriteSet.Delete delete -> RowKeys.isObjectRow(delete.key());
      case WriteSet.DeleteRange _ -> true;
    };
  }

  private void publishState(GroupState newState) {
    state = newState;
    listener.onApplied(newState);
  }
}
