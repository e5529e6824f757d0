package dev.tessera.metadata.state.cache;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view at {@code version}, with the cache before it. Misses fill the cache.
 *
 * @param record the group's record at {@code version}, whose ranges select the cached rows
 * @param fillsObjects false for a batch, which is about to replace the objects that it reads
 */
public record CachedView(
    CacheGeneration cache,
    KeyValueView view,
    long version,
    EpochRecord record,
    boolean fillsObjects)
    implements KeyValueView {
  @Override
  public byte @Nullable [] get(byte[] key) {
    if (!CacheGeneration.isReadFromCache(key, record)) {
      return view.get(key);
    }
    byte[] cached = cache.findRow(key, version);
    if (cached != null) {
      return cached.length == 0 ? null : cached;
    }
    byte[] value = view.get(key);
    if (fillsObjects || !RowKeys.isObjectRow(key)) {
      cache.fillRow(key, value, version);
    }
    return value;
  }

  @Override
  public List<byte @Nullable []> getAll(List<byte[]> keys) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      values.add(get(key));
    }
    return values;
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    return view.openCursor(start, end);
  }

  /** Returns the encoding of the page that {@code scan} would read from this view. */
  public byte[] readPage(Query.ListObjects query, Supplier<ObjectPage> scan) {
    if (!EncodedPage.isCacheable(query)) {
      return ObjectPage.CODEC.encode(scan.get());
    }
    EncodedPage cached = cache.findPage(query.prefix(), version);
    if (cached != null && cached.coversQuery(query)) {
      return cached.encodeObjectPage();
    }
    ObjectPage scanned = scan.get();
    EncodedPage page = EncodedPage.encodeIfCacheable(query.delimiter(), scanned);
    if (page == null) {
      return ObjectPage.CODEC.encode(scanned);
    }
    cache.fillPage(query.prefix(), page, version);
    return page.encodeObjectPage();
  }
}
