package dev.tessera.metadata.state;

import dev.tessera.raft.KeyValueStore;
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
  private final RequestHistory history = new RequestHistory();
  private volatile @Nullable KeyValueStore store;
  private volatile GroupState state = GroupState.INITIAL;

  public GroupStateMachine(Listener listener) {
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

  @Override
  public void restore(KeyValueStore newStore) {
    store = newStore;
    history.restore(newStore);
    publishState(GroupState.readFrom(newStore));
  }

  @Override
  public ApplyResult apply(long index, long term, byte[] entry) {
    KeyValueStore current = getStore();
    WriteSet changes = new WriteSet();
    ApplyResult result =
        new StateTransition(state, current, history, changes)
            .apply(GroupCommand.CODEC.decode(entry), index, term);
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

  private void publishState(GroupState newState) {
    state = newState;
    listener.onApplied(newState);
  }
}
