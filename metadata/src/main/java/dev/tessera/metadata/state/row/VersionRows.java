package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions that are not in an object row. A key's latest version is in its object row, or in
 * its marker row if that version is a delete marker. A key with neither row has no versions, so a
 * write needs only point lookups.
 *
 * <p>The <em>null index</em> has the sequence of a noncurrent null version. It outlives that
 * version, for a listing that continues from it, until the key has no versions.
 */
public final class VersionRows {
  private static final Codec<VersionId> ID_CODEC = Codec.of(VersionId.class);

  private final PendingRows rows;

  public VersionRows(KeyValueView view, ValueBuffer buffer) {
    rows = new PendingRows(view, buffer);
  }

  /** Returns the latest version of {@code key}, whose object row holds {@code current}. */
  public @Nullable ObjectRecord findLatest(ObjectKey key, @Nullable ObjectRecord current) {
    return current != null ? current : decodeVersion(rows.readRow(RowKeys.getMarkerRow(key)));
  }

  /** Returns version {@code id} of {@code key}, whose object row holds {@code current}. */
  public @Nullable ObjectRecord findVersion(
      ObjectKey key, @Nullable ObjectRecord current, VersionId id) {
    ObjectRecord latest = findLatest(key, current);
    if (latest == null || latest.getVersion().id().matches(id)) {
      return latest;
    }
    long sequence = id.sequence();
    if (id.isNull()) {
      VersionId indexed = findNullIndex(key);
      if (indexed == null) {
        return null;
      }
      sequence = indexed.sequence();
    }
    ObjectRecord version = decodeVersion(rows.readRow(RowKeys.getNoncurrentRow(key, sequence)));
    return version != null && version.getVersion().id().matches(id) ? version : null;
  }

  /** Returns the newest noncurrent version that is older than {@code version}. */
  public @Nullable ObjectRecord findPredecessor(ObjectKey key, ObjectRecord version) {
    List<byte[]> values =
        rows.readRows(
            new RowKeys.RowRange(
                RowKeys.getNoncurrentRow(key, version.getVersion().id().sequence() - 1),
                RowKeys.getNullVersionRow(key)),
            1);
    return values.isEmpty() ? null : decodeVersion(values.getFirst());
  }

  public boolean hasVersionIn(KeyRange range) {
    return !rows.readRows(RowKeys.getVersionRows(range), 1).isEmpty();
  }

  /** Stores a noncurrent version or a delete marker. */
  public void putVersion(ObjectKey key, ObjectRecord version) {
    VersionInfo info = version.getVersion();
    rows.putRow(getRow(key, info), ObjectRecord.CODEC.encode(version));
    if (info.id().isNull() && !info.isLatest()) {
      putNullIndex(key, info.id());
    }
  }

  public void removeVersion(ObjectKey key, VersionInfo info) {
    rows.deleteRow(getRow(key, info));
    if (info.id().isNull() && !info.isLatest()) {
      deleteNullIndex(key);
    }
  }

  public @Nullable VersionId findNullIndex(ObjectKey key) {
    byte[] value = rows.readRow(RowKeys.getNullVersionRow(key));
    return value == null ? null : ID_CODEC.decode(value);
  }

  public void putNullIndex(ObjectKey key, VersionId id) {
    rows.putRow(RowKeys.getNullVersionRow(key), ID_CODEC.encode(id));
  }

  public void deleteNullIndex(ObjectKey key) {
    rows.deleteRow(RowKeys.getNullVersionRow(key));
  }

  public void saveTo(WriteSet changes) {
    rows.saveTo(changes);
  }

  private static byte[] getRow(ObjectKey key, VersionInfo info) {
    return info.isLatest()
        ? RowKeys.getMarkerRow(key)
        : RowKeys.getNoncurrentRow(key, info.id().sequence());
  }

  private static @Nullable ObjectRecord decodeVersion(byte @Nullable [] value) {
    return value == null ? null : ObjectRecord.CODEC.decode(value);
  }
}
