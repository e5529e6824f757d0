package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.LostHistory;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wraps a storage node's copy of the state, and saves a {@link LostHistory} before a snapshot that
 * lacks some of its groups replaces it. {@link #read} must precede the first {@link #write}.
 */
public final class LostHistoryRecorder implements RecordStore<StateDelta> {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistoryRecorder.class);

  private final RecordStore<StateDelta> stateStore;
  private final RecordStore<LostHistory> historyStore;
  private long savedVersion;
  private List<Integer> savedGroupIds = List.of();
  private volatile @Nullable LostHistory history;

  /** Reads {@code historyStore}, which blocks. */
  public LostHistoryRecorder(
      RecordStore<StateDelta> stateStore, RecordStore<LostHistory> historyStore) {
    this.stateStore = stateStore;
    this.historyStore = historyStore;
    try {
      history = historyStore.read().orElse(null);
    } catch (UncheckedIOException failure) {
      LOG.warn("Ignoring the groups that a resume has lost: {}", failure.getMessage());
    }
  }

  /** Callable from any thread. */
  public @Nullable LostHistory getHistory() {
    return history;
  }

  @Override
  public synchronized Optional<StateDelta> read() {
    Optional<StateDelta> snapshot = stateStore.read();
    snapshot.ifPresent(this::setSavedState);
    return snapshot;
  }

  @Override
  public synchronized void write(StateDelta snapshot) {
    LostHistory lost =
        LostHistory.findLostGroups(savedVersion, savedGroupIds, listGroupIds(snapshot));
    if (lost != null) {
      // A node with a full disk reports it too, and derives it again after a restart.
      history = lost;
      historyStore.write(lost);
    }
    stateStore.write(snapshot);
    setSavedState(snapshot);
  }

  private void setSavedState(StateDelta snapshot) {
    savedVersion = snapshot.version();
    savedGroupIds = listGroupIds(snapshot);
  }

  private static List<Integer> listGroupIds(StateDelta snapshot) {
    return snapshot.changes().stream()
        .<Integer>mapMulti((change, ids) -> {
          if (change instanceof StateChange.PutGroup put) {
            ids.accept(put.group().id());
          }
        })
        .toList();
  }
}
