package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowDeleter;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** For each storage node, the deletions that it had not acknowledged when the queue was trimmed. */
public final class DeletionBacklog {
  private static final int MAX_PAGE_ROW_COUNT = 4096;
  private static final Codec<Row> CODEC = Codec.of(Row.class);

  /** The node {@code nodeId} has missed the deletions in the volumes {@code volumeIds}. */
  public record MissedVolumes(int nodeId, List<Integer> volumeIds) {}

  /** The rows of {@code nodeId} before {@code endIndex}. */
  public record Prefix(int nodeId, long endIndex) {}

  /**
   * The deletions of one trim.
   *
   * @param recoveryHash {@link ClusterMap#computeRecoveryHash} of the leader's map at that time
   */
  public record Row(long clockMillis, int recoveryHash, List<BlobRef> blobs) {}

  /** The blobs of the rows of {@code prefix} that are not obsolete. */
  public record Page(Prefix prefix, List<BlobRef> blobs) {}

  private DeletionBacklog() {}

  /** Adds a row for each node that has missed some of {@code blobs}. */
  static void addRows(
      GroupCommand.TrimGarbage trim, List<BlobRef> blobs, long clockMillis, WriteSet changes) {
    Map<Integer, List<BlobRef>> blobsByVolumeId =
        trim.missed().isEmpty()
            ? Map.of()
            : blobs.stream().collect(Collectors.groupingBy(BlobRef::volumeId));
    for (MissedVolumes missed : trim.missed()) {
      List<BlobRef> missedBlobs = new ArrayList<>();
      missed
          .volumeIds()
          .forEach(id -> missedBlobs.addAll(blobsByVolumeId.getOrDefault(id, List.of())));
      if (!missedBlobs.isEmpty()) {
        changes.put(
            encodeRowKey(missed.nodeId(), trim.endIndex()),
            CODEC.encode(new Row(clockMillis, trim.recoveryHash(), missedBlobs)));
      }
    }
  }

  static void removeRows(List<Prefix> prefixes, KeyValueView view, WriteSet changes) {
    RowDeleter deleter = new RowDeleter(view, changes);
    prefixes.forEach(prefix -> deleter.deleteRows(getRows(prefix)));
  }

  /** Returns the IDs of the nodes that have rows. */
  public static Set<Integer> listNodeIds(KeyValueView view) {
    Set<Integer> nodeIds = new TreeSet<>();
    try (KeyValueView.Cursor cursor =
        view.openCursor(encodeRowKey(0, 0), encodeRowKey(Integer.MAX_VALUE, 0))) {
      while (cursor.isValid()) {
        int nodeId = ByteBuffer.wrap(cursor.getKey()).getInt(1);
        nodeIds.add(nodeId);
        cursor.seek(encodeRowKey(nodeId + 1, 0));
      }
    }
    return nodeIds;
  }

  /**
   * Returns the oldest rows of {@code nodeId}, up to the first that is not obsolete once the page
   * has {@code maxBlobCount} blobs. Its {@code endIndex} is 0 if it has no row.
   */
  public static Page readPage(
      KeyValueView view, int nodeId, int maxBlobCount, Predicate<Row> isObsolete) {
    List<BlobRef> blobs = new ArrayList<>();
    long endIndex = 0;
    try (KeyValueView.Cursor cursor =
        getRows(new Prefix(nodeId, Long.MAX_VALUE)).openCursor(view)) {
      for (int count = 0; cursor.isValid() && count < MAX_PAGE_ROW_COUNT; cursor.next(), count++) {
        Row row = CODEC.decode(cursor.getValue());
        if (!isObsolete.test(row)) {
          if (blobs.size() >= maxBlobCount) {
            break;
          }
          blobs.addAll(row.blobs());
        }
        endIndex = ByteBuffer.wrap(cursor.getKey()).getLong(1 + Integer.BYTES) + 1;
      }
    }
    return new Page(new Prefix(nodeId, endIndex), blobs);
  }

  private static RowRange getRows(Prefix prefix) {
    return new RowRange(
        encodeRowKey(prefix.nodeId(), 0), encodeRowKey(prefix.nodeId(), prefix.endIndex()));
  }

  private static byte[] encodeRowKey(int nodeId, long index) {
    return ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
        .put(RowKeys.DELETION_BACKLOG)
        .putInt(nodeId)
        .putLong(index)
        .array();
  }
}
