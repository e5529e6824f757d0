package dev.tessera.metadata.state.cache;

import dev.tessera.cache.RingCache;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cache entries of one replica over an interval of its log in which only batches changed the
 * cached rows that the group owns. Each entry has the version that last wrote or filled it. A batch
 * enters before the store has it, so an entry that is not newer than a view is current there, and
 * no snapshot has a later value.
 */
public final class CacheGeneration {
  private static final int MAX_ROW_LENGTH = 2_048;

  /** Bounds the work for a page that nobody reads any more. */
  private static final int MAX_BATCHES_PER_PAGE_READ = 64;

  private static final int MIN_PAGE_GROWTH_BYTES = 256;
  private static final int MAX_DEPARTED_RANGE_COUNT = 256;

  // A key is the generation's ID, one of these types, and the row key or the prefix.
  private static final byte ROW = 0;
  private static final byte PAGE = 1;

  // An entry is the version, a status, and the value. The status of a row is 0, and that of a page
  // counts the batches since its last read.
  private static final int STATUS_OFFSET = Long.BYTES;
  private static final int HEADER_LENGTH = STATUS_OFFSET + 1;
  private static final byte NOT_CACHED = -1;
  private static final byte[] NO_VALUE = new byte[0];

  private static final long CLOSED = -1;

  private final RingCache entries;
  private final long id;

  /** Replaces {@link #id} in the keys of the rows of buckets. */
  private final long bucketsId;

  private final RangePages rangePages;

  /** The ranges that have left the group since the first generation with this {@link #id}. */
  private final List<KeyRange> departedRanges;

  /** Orders fills and batches. Lookups do not take it. */
  private final ReentrantLock lock = new ReentrantLock();

  /** The version up to which every batch has entered. */
  private volatile long highWatermark;

  /** False on a replica that serves no listings, which then skips their lookups. */
  private boolean hasPages;

  CacheGeneration(RingCache entries, long id, long version) {
    this.entries = entries;
    this.id = id;
    bucketsId = id;
    rangePages = new RangePages(entries, (type, name) -> createKey(id, type, name));
    departedRanges = new ArrayList<>();
    highWatermark = version;
  }

  /** Creates a generation with the objects and pages of the closed {@code predecessor}. */
  CacheGeneration(CacheGeneration predecessor, long bucketsId, long version) {
    entries = predecessor.entries;
    id = predecessor.id;
    this.bucketsId = bucketsId;
    rangePages = predecessor.rangePages;
    departedRanges = predecessor.departedRanges;
    hasPages = predecessor.hasPages;
    highWatermark = version;
  }

  /**
   * Returns whether a view with {@code record} looks {@code row} up in the cache. A move changes
   * the objects outside the owned ranges without a batch, so their entries may be stale.
   */
  static boolean isReadFromCache(byte[] row, EpochRecord record) {
    return RowKeys.isObjectRow(row)
        ? record.ownsRange(KeyRange.ofKey(RowKeys.getObjectKey(row)))
        : isCachedRow(row);
  }

  /** Returns whether {@code change} affects an object that {@code record} owns. */
  public static boolean affectsObjects(WriteSet.Change change, EpochRecord record) {
    return affectsRows(
        change,
        row -> RowKeys.isObjectRow(row) && isReadFromCache(row, record),
        () -> record.ranges().stream().map(owned -> RowKeys.getObjectRows(owned.range())));
  }

  public static boolean affectsBuckets(WriteSet.Change change) {
    return affectsRows(
        change,
        row -> row[0] == RowKeys.BUCKET_FENCES,
        () -> Stream.of(RowKeys.getBucketFenceRows(KeyRange.ALL)));
  }

  /** {@code isIncluded} and {@code rowRanges} describe the same rows. */
  private static boolean affectsRows(
      WriteSet.Change change,
      Predicate<byte[]> isIncluded,
      Supplier<Stream<RowKeys.RowRange>> rowRanges) {
    return switch (change) {
      case WriteSet.Put put -> isIncluded.test(put.key());
      case WriteSet.SpilledPut put -> isIncluded.test(put.key());
      case WriteSet.Delete delete -> isIncluded.test(delete.key());
      case WriteSet.DeleteRange deleted ->
          rowRanges
              .get()
              .anyMatch(rows ->
                  Arrays.compareUnsigned(rows.start(), deleted.end()) < 0
                      && Arrays.compareUnsigned(deleted.start(), rows.end()) < 0);
    };
  }

  /** Notes the ranges that the group has given up between two records. Needs the apply thread. */
  public void recordDepartures(EpochRecord before, EpochRecord after) {
    departedRanges.addAll(KeyRange.subtractAll(listRanges(before), listRanges(after)));
    if (departedRanges.size() > MAX_DEPARTED_RANGE_COUNT) {
      departedRanges.clear();
      departedRanges.add(KeyRange.ALL);
    }
  }

  /** Returns whether entries from before a departure may overlap {@code range}. */
  public boolean hasStaleEntries(KeyRange range) {
    return departedRanges.stream().anyMatch(range::overlaps);
  }

  private static List<KeyRange> listRanges(EpochRecord record) {
    return record.ranges().stream().map(OwnedRange::range).toList();
  }

  private static boolean isCachedRow(byte[] row) {
    return RowKeys.isObjectRow(row) || row[0] == RowKeys.BUCKET_FENCES;
  }

  /** Returns whether views at {@code version} may use the entries. */
  boolean covers(long version) {
    return version <= highWatermark;
  }

  /** Returns {@code view}, which has {@code version} and {@code record}, behind this cache. */
  public KeyValueView wrapView(
      KeyValueView view, long version, EpochRecord record, boolean fillsObjects) {
    return covers(version) ? new CachedView(this, view, version, record, fillsObjects) : view;
  }

  /** Enters the changes that lead to {@code version}. */
  public void addBatch(long version, WriteSet changes) {
    lock.lock();
    try {
      Map<ObjectKey, List<EncodedPage.Change>> changesByPrefix = new LinkedHashMap<>();
      for (WriteSet.Change change : changes.getChanges()) {
        if (change instanceof WriteSet.Put put) {
          addChange(put.key(), put.value(), version, changesByPrefix);
        } else if (change instanceof WriteSet.Delete delete) {
          addChange(delete.key(), null, version, changesByPrefix);
        }
      }
      changesByPrefix.forEach((prefix, pageChanges) -> {
        patchPage(prefix, pageChanges, version);
        rangePages.addBatch(prefix, pageChanges, version);
      });
      highWatermark = version;
    } finally {
      lock.unlock();
    }
  }

  /** Ends the generation. Call it before a change that does not enter reaches the store. */
  public void close() {
    lock.lock();
    try {
      highWatermark = CLOSED;
    } finally {
      lock.unlock();
    }
  }

  /** Returns no bytes for an absent row, and null for a miss. */
  byte @Nullable [] findRow(byte[] row, long version) {
    return entries.read(createKey(ROW, row), entry -> copyValue(entry, version));
  }

  @Nullable EncodedPage findPage(ObjectKey prefix, long version) {
    byte[] value =
        entries.read(
            createKey(PAGE, prefix.bytes()),
            entry -> {
              if (entry.get(STATUS_OFFSET) > 0) {
                entry.put(STATUS_OFFSET, (byte) 0);
              }
              return copyValue(entry, version);
            });
    return value == null ? null : EncodedPage.CODEC.decode(value);
  }

  void fillRow(byte[] row, byte @Nullable [] value, long version) {
    fillEntry(version, () -> putRow(row, value, version));
  }

  void fillPage(ObjectKey prefix, EncodedPage page, long version) {
    fillEntry(
        version,
        () -> {
          hasPages = true;
          putPage(prefix, page, version, 0);
        });
  }

  RangePages getRangePages() {
    return rangePages;
  }

  void fillRangePage(Query.ListObjects query, byte[] page, ObjectKey lastKey, long version) {
    fillEntry(
        version,
        () -> {
          hasPages = true;
          rangePages.putPage(query, page, lastKey, version);
        });
  }

  /** Stores what was read at {@code version}, unless a later batch may have changed it. */
  private void fillEntry(long version, Runnable put) {
    if (lock.tryLock()) {
      try {
        if (version == highWatermark) {
          put.run();
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void addChange(
      byte[] row,
      byte @Nullable [] value,
      long version,
      Map<ObjectKey, List<EncodedPage.Change>> changesByPrefix) {
    if (isCachedRow(row)) {
      putRow(row, value, version);
    }
    if (hasPages && RowKeys.isObjectRow(row)) {
      EncodedPage.Change change = new EncodedPage.Change(RowKeys.getObjectKey(row), value);
      for (ObjectKey prefix : EncodedPage.listPrefixes(change.key())) {
        changesByPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(change);
      }
    }
  }

  private void patchPage(ObjectKey prefix, List<EncodedPage.Change> changes, long version) {
    record Stored(byte unreadBatchCount, byte[] value) {}
    byte[] key = createKey(PAGE, prefix.bytes());
    Stored stored =
        entries.read(
            key,
            entry -> {
              byte[] value = copyValue(entry, version);
              return value == null ? null : new Stored(entry.get(STATUS_OFFSET), value);
            });
    if (stored == null) {
      return;
    }
    EncodedPage page =
        stored.unreadBatchCount() < MAX_BATCHES_PER_PAGE_READ
            ? EncodedPage.CODEC.decode(stored.value()).applyChanges(prefix, changes)
            : null;
    if (page == null) {
      putEntry(key, version, NOT_CACHED, NO_VALUE, 0);
    } else {
      putPage(prefix, page, version, stored.unreadBatchCount() + 1);
    }
  }

  private void putRow(byte[] row, byte @Nullable [] value, long version) {
    if (value != null && value.length > MAX_ROW_LENGTH) {
      putEntry(createKey(ROW, row), version, NOT_CACHED, NO_VALUE, 0);
    } else {
      putEntry(createKey(ROW, row), version, 0, value == null ? NO_VALUE : value, 0);
    }
  }

  /** Pads the entry, so that a growing page is usually replaced in place. */
  private void putPage(ObjectKey prefix, EncodedPage page, long version, int unreadBatchCount) {
    byte[] value = EncodedPage.CODEC.encode(page);
    int step = Math.max(MIN_PAGE_GROWTH_BYTES, Integer.highestOneBit(value.length) / 2);
    putEntry(
        createKey(PAGE, prefix.bytes()),
        version,
        unreadBatchCount,
        value,
        Math.floorMod(-value.length, step));
  }

  private void putEntry(byte[] key, long version, int status, byte[] value, int paddingLength) {
    entries.put(
        key,
        ByteBuffer.allocate(HEADER_LENGTH + value.length + paddingLength)
            .putLong(version)
            .put((byte) status)
            .put(value)
            .clear());
  }

  private static byte @Nullable [] copyValue(ByteBuffer entry, long version) {
    if (entry.getLong() > version || entry.get() == NOT_CACHED) {
      return null;
    }
    byte[] value = new byte[entry.remaining()];
    entry.get(value);
    return value;
  }

  private byte[] createKey(byte type, byte[] name) {
    return createKey(type == ROW && name[0] == RowKeys.BUCKET_FENCES ? bucketsId : id, type, name);
  }

  private static byte[] createKey(long generationId, byte type, byte[] name) {
    return ByteBuffer.allocate(Long.BYTES + 1 + name.length)
        .putLong(generationId)
        .put(type)
        .put(name)
        .array();
  }
}
