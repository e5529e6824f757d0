package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row that every log entry rewrites. A reader takes it from the snapshot that it reads.
 *
 * @param version the last applied batch or {@code Open}
 * @param clockMillis the group's clock: time with a leader, as stamped in the log
 * @param minGeneration the lowest upload generation that a new blob reference may have
 * @param dateLimitMillis the highest wall clock time in the log, and in those of the groups from
 *     which ranges were adopted; see {@link DateConflicts}. It is 0 before wire version 3.
 * @param dates null before wire version 3
 * @param references null until the group has started to keep {@link BackReferences}
 * @param outbox null until the group has had an event, or has adopted a range from one that has
 */
public record GroupState(
    int formatVersion,
    EpochRecord record,
    long version,
    long clockMillis,
    int minGeneration,
    ChangeLog changeLog,
    GarbageQueue garbage,
    MoveState moves,
    long dateLimitMillis,
    @Nullable DateHistory dates,
    @Nullable ReferenceState references,
    @Nullable Outbox outbox) {
  static final int FORMAT_VERSION = 1;
  static final Codec<GroupState> CODEC = Codec.of(GroupState.class);

  public static final GroupState INITIAL =
      new GroupState(
          FORMAT_VERSION,
          EpochRecord.INITIAL,
          0,
          0,
          0,
          new ChangeLog(0, 0, 0),
          new GarbageQueue(0, 0),
          MoveState.NONE,
          0,
          null,
          null,
          null);

  List<KeyRange> listStoredRanges() {
    return moves.listStoredRanges(record);
  }

  public DateHistory getDates() {
    return dates == null ? DateHistory.NONE : dates;
  }

  public Outbox getOutbox() {
    return outbox == null ? Outbox.EMPTY : outbox;
  }

  public static GroupState readFrom(KeyValueView view) {
    byte[] row = view.get(RowKeys.STATE);
    GroupState state = row == null ? INITIAL : CODEC.decode(row);
    if (state.formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "Metadata formatVersion="
              + state.formatVersion
              + " is not the supported "
              + FORMAT_VERSION);
    }
    return state;
  }
}
