package dev.tessera.metadata.state.cache;

import dev.tessera.cache.RingCache;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cached pages of the listings that have no {@link EncodedPage}: those of a large prefix, and
 * of one that does not end in a slash. One witness slot covers all of them, so any write below
 * their parent prefix sends every gateway back to storage. A page stays valid here until the {@link
 * RecentChanges} of that parent overlap it.
 *
 * <p>Only {@link #findPage} and {@link #countScan} may run outside the generation's lock.
 */
final class RangePages {
  // The types of its entries, after those of CacheGeneration.
  private static final byte PAGE = 2;
  private static final byte CHANGES = 3;

  private static final Codec<Query> QUERY_CODEC = Codec.of(Query.class);

  private final RingCache entries;
  private final BiFunction<Byte, byte[], byte[]> keyFactory;
  private volatile boolean hasPages;

  /** {@code keyFactory} returns the generation's key for a type and a name. */
  RangePages(RingCache entries, BiFunction<Byte, byte[], byte[]> keyFactory) {
    this.entries = entries;
    this.keyFactory = keyFactory;
  }

  /** Returns the encoded page of {@code query} at {@code version}, or null. */
  byte @Nullable [] findPage(Query.ListObjects query, long version) {
    RecentChanges changes = hasPages ? findChanges(getParent(query)) : null;
    if (changes == null) {
      return null;
    }
    // An entry is empty, or has its version, the last key on which it depends, and the page.
    return entries.read(
        createPageKey(query),
        entry -> {
          if (!entry.hasRemaining()) {
            return null;
          }
          long pageVersion = entry.getLong();
          ObjectKey lastKey = new ObjectKey(readBytes(entry, entry.getInt()));
          if (pageVersion > version
              || !changes.isUnchanged(pageVersion, query.range().start(), lastKey)) {
            return null;
          }
          // Otherwise the merged intervals would cover it in the end.
          entry.putLong(0, version);
          return readBytes(entry, entry.remaining());
        });
  }

  /**
   * Notes a scan, and returns whether its page is worth caching. A listing of a whole bucket must
   * not evict the rows, so that takes a second scan.
   */
  boolean countScan(Query.ListObjects query) {

    byte[] key = createPageKey(query);
    boolean wasScanned = entries.isProbablyPresent(key);
    if (!wasScanned) {
      entries.put(key, ByteBuffer.allocate(0));
    }
    return wasScanned;
  }

  /** Stores a page of the latest {@code version}, which depends on no key after {@code lastKey}. */
  void putPage(Query.ListObjects query, byte[] page, ObjectKey lastKey, long version) {
    hasPages = true;
    ObjectKey parent = getParent(query);
    if (findChanges(parent) == null) {
      putChanges(parent, new RecentChanges(version, List.of()));
    }
    byte[] lastBytes = lastKey.bytes();
    entries.put(
        createPageKey(query),
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + lastBytes.length + page.length)
            .putLong(version)
            .putInt(lastBytes.length)
            .put(lastBytes)
            .put(page)
            .flip());
  }

  /** Enters the {@code changes} below {@code prefix} of the batch with {@code version}. */
  void addBatch(ObjectKey prefix, List<EncodedPage.Change> changes, long version) {
    RecentChanges known = hasPages ? findChanges(prefix) : null;
    if (known != null) {
      putChanges(prefix, known.addBatch(version, changes));
    }
  }

  private @Nullable RecentChanges findChanges(ObjectKey prefix) {
    byte[] value =
        entries.read(
            keyFactory.apply(CHANGES, prefix.bytes()),
            entry -> readBytes(entry, entry.remaining()));
    return value == null ? null : RecentChanges.CODEC.decode(value);
  }

  /** A value that is too long for the cache removes the previous one. */
  private void putChanges(ObjectKey prefix, RecentChanges changes) {
    entries.put(
        keyFactory.apply(CHANGES, prefix.bytes()),
        ByteBuffer.wrap(RecentChanges.CODEC.encode(changes)));
  }

  private byte[] createPageKey(Query.ListObjects query) {
    return keyFactory.apply(PAGE, QUERY_CODEC.encode(query));
  }

  /** Returns the longest prefix of the listing whose changes a batch reports. */
  private static ObjectKey getParent(Query.ListObjects query) {
    return EncodedPage.listPrefixes(query.prefix()).getLast();
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }
}
