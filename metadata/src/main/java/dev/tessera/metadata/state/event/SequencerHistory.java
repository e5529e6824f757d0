package dev.tessera.metadata.state.event;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.rpc.Codec;

/**
 * A ring of checkpoints, one for each recent batch with events. It orders the event of a write that
 * commits after the concurrent write that replaces it.
 */
final class SequencerHistory {
  /** Exceeds the batches during any write but a long copy. Part of the log format. */
  static final int SLOT_COUNT = 16_384;

  private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

  /** {@code previousNumber} was {@link Outbox#lastNumber} just before {@code version}. */
  record Checkpoint(long version, long previousNumber) {}

  private SequencerHistory() {}

  /** Records that {@code version} changes {@code previous}, and returns the new count. */
  static long addCheckpoint(Outbox previous, long version, WriteSet changes) {
    changes.put(
        getRow(previous.checkpointCount()),
        CODEC.encode(new Checkpoint(version, previous.lastNumber())));
    return previous.checkpointCount() + 1;
  }

  /** Returns whether no checkpoint from {@code version} on can have been replaced. */
  static boolean coversVersion(KeyValueView view, Outbox outbox, long version) {
    long oldest = outbox.checkpointCount() - SLOT_COUNT;
    return oldest <= 0 || readCheckpoint(view, oldest).version < version;
  }

  /** Returns {@link Outbox#lastNumber} just before {@code version}, which must be covered. */
  static long findNumberBefore(KeyValueView view, Outbox outbox, long version) {
    long low = Math.max(0, outbox.checkpointCount() - SLOT_COUNT);
    long high = outbox.checkpointCount();
    long number = outbox.lastNumber();
    while (low < high) {
      long middle = low + (high - low) / 2;
      Checkpoint checkpoint = readCheckpoint(view, middle);
      if (checkpoint.version < version) {
        low = middle + 1;
      } else {
        high = middle;
        number = checkpoint.previousNumber;
      }
    }
    return number;
  }

  private static Checkpoint readCheckpoint(KeyValueView view, long checkpointIndex) {
    return CODEC.decode(requireNonNull(view.get(getRow(checkpointIndex))));
  }

  private static byte[] getRow(long checkpointIndex) {
    return RowKeys.getNumberedRow(RowKeys.SEQUENCER_HISTORY, checkpointIndex % SLOT_COUNT);
  }
}
