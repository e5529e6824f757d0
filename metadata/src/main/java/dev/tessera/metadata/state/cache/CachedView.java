package dev.tessera.metadata.state.cache;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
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
  public Cursor openCursor(byte[] start, byte[] end) {
    return view.openCursor(start, end);
  }

  /** Returns the encoding of the page that {@code scan} would read from this view. */
  public byte[] readPage(Query.ListObjects query, Supplier<ObjectPage> scan) {
    boolean isWholePrefix = EncodedPage.isCacheable(query);
    EncodedPage cached = isWholePrefix ? cache.findPage(query.prefix(), version) : null;
    if (cached != null && cached.coversQuery(query)) {
      return cached.encodeObjectPage();
    }
    byte[] rangePage = cache.getRangePages().findPage(query, version);
    if (rangePage != null) {
      return rangePage;
    }
    ObjectPage scanned = scan.get();
    EncodedPage page =
        isWholePrefix ? EncodedPage.encodeIfCacheable(query.delimiter(), scanned) : null;
    if (page != null) {
      cache.fillPage(query.prefix(), page, version);
      return page.encodeObjectPage();
    }
    byte[] encoded = ObjectPage.CODEC.encode(scanned);
    if (cache.getRangePages().countScan(query)) {
      cache.fillRangePage(query, encoded, findLastDependency(query, scanned), version);
    }
    return encoded;
  }

  /** A page is truncated only while another key follows it, so it depends on that key too. */
  private ObjectKey findLastDependency(Query.ListObjects query, ObjectPage page) {
    ObjectKey next = page.next();
    if (next == null) {
      return query.range().end();
    }
    try (Cursor cursor =
        RowKeys.getObjectRows(new KeyRange(next, query.range().end())).openCursor(view)) {
      if (!cursor.isValid()) {
        throw new IllegalStateException("No key follows the truncated page of query=" + query);
      }
      return RowKeys.getObjectKey(cursor.getKey());
    }
  }
}
