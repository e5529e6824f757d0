package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of a range copy. Its result depends on the view alone. */
public sealed interface RangeRead {
  RangeRows.Page readPage(KeyValueView view);

  /** Returns one page for each of {@code reads}. */
  static List<RangeRows.Page> readPages(KeyValueView view, List<RangeRead> reads) {
    return reads.stream().map(read -> read.readPage(view)).toList();
  }

  /** See {@link RangeRows#readPage}. */
  @Tag(1)
  record ObjectScan(KeyRange range) implements RangeRead {
    @Override
    public RangeRows.Page readPage(KeyValueView view) {
      return RangeRows.readPage(view, range);
    }
  }

  /** See {@link RangeRows#readUploadPage}. */
  @Tag(2)
  record UploadScan(RangeRows.UploadPosition position) implements RangeRead {
    @Override
    public RangeRows.Page readPage(KeyValueView view) {
      return RangeRows.readUploadPage(view, position);
    }
  }

  /** See {@link RangeRows#readVersionPage}. */
  @Tag(3)
  record VersionScan(KeyRange range, byte @Nullable [] afterRow) implements RangeRead {
    @Override
    public RangeRows.Page readPage(KeyValueView view) {
      return RangeRows.readVersionPage(view, range, afterRow);
    }
  }

  /** See {@link RangeRows#readKeys}. */
  @Tag(4)
  record KeyLookup(KeyRange range, List<ObjectKey> keys) implements RangeRead {
    @Override
    public RangeRows.Page readPage(KeyValueView view) {
      return RangeRows.readKeys(view, range, keys);
    }
  }

  /** See {@link RangeRows#readVersionRows}. */
  @Tag(5)
  record VersionLookup(KeyRange range, List<byte[]> rowKeys) implements RangeRead {
    @Override
    public RangeRows.Page readPage(KeyValueView view) {
      return new RangeRows.Page(range.end(), RangeRows.readVersionRows(view, rowKeys), null);
    }
  }
}
