package dev.tessera.gateway.metadata.read;

import dev.tessera.cache.BlobCache;
import dev.tessera.cache.RingCache;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.ResultDigest;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.rpc.Codec;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Objects, 404s and LIST pages, shared by the event loops of a gateway. Nothing invalidates an
 * entry: each use is validated by the witness, or confirmed by a refill.
 */
public final class MetadataCache {
  private static final Codec<Query> QUERY_CODEC = Codec.of(Query.class);

  /** Ends the key of a tenant's last change. UTF-8 has no such byte, so no object has that key. */
  private static final byte LAST_CHANGE_SUFFIX = (byte) 0xff;

  private static final int OBJECT_BYTES_PER_INDEX_SLOT = 256;
  private static final int PAGE_BYTES_PER_INDEX_SLOT = 1024;

  // A value is asOf, the renewed version, the group ID, the history, the digest, and the result.
  // That of an absent object is empty, and that of a page starts with the length of its end key.
  // The derived codec would triple the time of decoding a hit, and double its allocation
  // (journal/gateway-cpu.md).
  private static final int AS_OF_OFFSET = 0;
  private static final int RENEWED_VERSION_OFFSET = Long.BYTES;
  private static final int GROUP_ID_OFFSET = RENEWED_VERSION_OFFSET + Long.BYTES;
  private static final int HISTORY_OFFSET = GROUP_ID_OFFSET + Integer.BYTES;
  private static final int DIGEST_OFFSET = HISTORY_OFFSET + Byte.BYTES;
  private static final int RESULT_OFFSET = DIGEST_OFFSET + ResultDigest.BYTES;

  /**
   * What a read needs to choose its first step.
   *
   * @param history see {@link EntryHistory}
   * @param result null unless it was requested
   */
  record EntrySummary(long asOf, ResultDigest digest, byte history, @Nullable QueryResult result) {}

  private final RingCache objects;

  /** Pages are large and often replaced, so they would evict the objects. */
  private final RingCache pages;

  private final BlobCache blobs;
  private final ResultBudget resultBudget = new ResultBudget(Runtime.getRuntime().maxMemory() / 8);
  private final Counter hits;
  private final Counter misses;

  /** Like the other constructor, with a small blob cache that no blob client reads. */
  public MetadataCache(long maxBytes, Arena arena, MeterRegistry metrics) {
    this(maxBytes, new BlobCache(maxBytes, arena), arena, metrics);
  }

  /**
   * Creates a cache that allocates up to {@code maxBytes} from {@code arena}.
   *
   * @param blobs receives the blobs that come with refills
   */
  public MetadataCache(long maxBytes, BlobCache blobs, Arena arena, MeterRegistry metrics) {
    this.blobs = blobs;
    this.objects = new RingCache(maxBytes / 4 * 3, OBJECT_BYTES_PER_INDEX_SLOT, arena);
    this.pages = new RingCache(maxBytes / 4, PAGE_BYTES_PER_INDEX_SLOT, arena);
    this.hits = metrics.counter("tessera.cache.hits");
    this.misses = metrics.counter("tessera.cache.misses");
    Gauge.builder("tessera.cache.bytes", objects::getAllocatedBytes)
        .tag("cache", "objects")
        .register(metrics);
    Gauge.builder("tessera.cache.bytes", pages::getAllocatedBytes)
        .tag("cache", "pages")
        .register(metrics);
  }

  /**
   * Returns the {@code key} of {@code query} for the lookups. That of a listing costs an encoding.
   */
  static byte[] createKey(Query query) {
    if (query instanceof Query.GetLastChange(ObjectKey tenant)) {
      byte[] key = Arrays.copyOf(tenant.bytes(), tenant.bytes().length + 1);
      key[key.length - 1] = LAST_CHANGE_SUFFIX;
      return key;
    }
    return query instanceof Query.GetObject(ObjectKey key)
        ? key.bytes()
        : QUERY_CODEC.encode(query);
  }

  /**
   * Describes the entry of {@code query}, valid or not, or returns null if there is none.
   *
   * @param needsRecord whether to copy the record of an object, unless that is long
   */
  @Nullable EntrySummary findSummary(Query query, byte[] key, boolean needsRecord) {
    return getRing(query)
        .read(
            key,
            value ->
                new EntrySummary(
                    value.getLong(AS_OF_OFFSET),
                    readDigest(value),
                    value.get(HISTORY_OFFSET),
                    needsRecord && value.remaining() <= ContentRequest.MAX_RECORD_BYTES
                        ? readResult(query, value.position(RESULT_OFFSET))
                        : null));
  }

  /** Returns the cached result of {@code query}, valid or not, if it has {@code digest}. */
  @Nullable QueryResult findResult(Query query, ResultDigest digest) {
    return getRing(query)
        .read(
            createKey(query),
            value ->
                digest.equals(readDigest(value))
                    ? readResult(query, value.position(RESULT_OFFSET))
                    : null);
  }

  /**
   * Returns the entry of {@code query}, if it was read from {@code groupId} at or after both {@code
   * minVersion} and {@code floor}. It is then renewed at {@code renewalVersion}.
   *
   * <p>A renewal rests on a witness's response, so it never makes an entry valid, or a wrong table
   * would outlive its witness. It tells the audit up to which version a witness has vouched for the
   * entry.
   */
  @Nullable CacheEntry findValidEntry(
      Query query, byte[] key, int groupId, long minVersion, long floor, long renewalVersion) {
    return getRing(query)
        .read(
            key,
            value -> {
              long renewedVersion = value.getLong(RENEWED_VERSION_OFFSET);
              if (value.getInt(GROUP_ID_OFFSET) != groupId
                  || value.getLong(AS_OF_OFFSET) < Math.max(minVersion, floor)) {
                value.put(HISTORY_OFFSET, EntryHistory.STALE);
                return null;
              }
              addCurrentCheck(value);
              if (renewedVersion < renewalVersion) {
                value.putLong(RENEWED_VERSION_OFFSET, renewalVersion);
              }
              return new CacheEntry(
                  Math.max(renewedVersion, renewalVersion),
                  readResult(query, value.position(RESULT_OFFSET)));
            });
  }

  public void putEntry(Query query, int groupId, CacheEntry entry) {
    putEntry(query, groupId, entry, null);
  }

  /** {@code knownDigest} is null, or that of the result of {@code entry}. */
  void putEntry(Query query, int groupId, CacheEntry entry, @Nullable ResultDigest knownDigest) {
    if (!isCacheable(entry.result())) {
      return;
    }
    ResultDigest digest = knownDigest != null ? knownDigest : ResultDigest.of(entry.result());
    byte[] key = createKey(query);
    Boolean wasEqual =
        getRing(query)
            .read(
                key,
                value -> {
                  boolean isEqual = readDigest(value).equals(digest);
                  if (isEqual) {
                    addCurrentCheck(writeVersion(value, groupId, entry.asOf()));
                  }
                  return isEqual;
                });
    if (wasEqual == null || !wasEqual) {
      getRing(query)
          .put(
              key,
              writeVersion(encodeResult(entry.result()), groupId, entry.asOf())
                  .put(HISTORY_OFFSET, wasEqual == null ? EntryHistory.NEW : EntryHistory.STALE)
                  .putLong(DIGEST_OFFSET, digest.high())
                  .putLong(DIGEST_OFFSET + Long.BYTES, digest.low())
                  .rewind());
    }
  }

  /** Stores {@code attached} in the blob cache, unless it is corrupt. */
  public void putBlob(AttachedBlob attached) {
    ByteBuffer data = hasBlob(attached.blob()) ? null : attached.verifyData();
    if (data != null) {
      blobs.put(attached.blob(), data);
    }
  }

  /** Returns whether the blob cache probably has {@code blob}. */
  public boolean hasBlob(BlobRef blob) {
    return blobs.isProbablyPresent(blob);
  }

  /** Returns the budget of the results that reads hold outside this cache. */
  ResultBudget getResultBudget() {
    return resultBudget;
  }

  void countRead(boolean hit) {
    (hit ? hits : misses).increment();
  }

  static boolean isCacheable(QueryResult result) {
    return result instanceof QueryResult.FoundObject
        || result instanceof QueryResult.Absent
        || result instanceof QueryResult.LastChange
        || result instanceof QueryResult.ObjectSegment;
  }

  private static ByteBuffer writeVersion(ByteBuffer value, int groupId, long asOf) {
    return value
        .putLong(AS_OF_OFFSET, asOf)
        .putLong(RENEWED_VERSION_OFFSET, asOf)
        .putInt(GROUP_ID_OFFSET, groupId);
  }

  private static void addCurrentCheck(ByteBuffer value) {
    value.put(HISTORY_OFFSET, EntryHistory.addCurrentCheck(value.get(HISTORY_OFFSET)));
  }

  private static ResultDigest readDigest(ByteBuffer value) {
    return new ResultDigest(
        value.getLong(DIGEST_OFFSET), value.getLong(DIGEST_OFFSET + Long.BYTES));
  }

  /** Returns a value with an unset header. */
  private static ByteBuffer encodeResult(QueryResult result) {
    return switch (result) {
      case QueryResult.Absent _ -> allocateValue(0);
      case QueryResult.LastChange(ChangePosition last) ->
          allocateValue(2 * Long.BYTES).putLong(last.incarnation()).putLong(last.sequence());
      case QueryResult.FoundObject(byte[] object) -> allocateValue(object.length).put(object);
      case QueryResult.ObjectSegment(byte[] page, ObjectKey end) ->
          allocateValue(Integer.BYTES + end.bytes().length + page.length)
              .putInt(end.bytes().length)
              .put(end.bytes())
              .put(page);
      default -> throw new IllegalArgumentException("result=" + result + " is not cacheable");
    };
  }

  private static ByteBuffer allocateValue(int resultLength) {
    return ByteBuffer.allocate(RESULT_OFFSET + resultLength).position(RESULT_OFFSET);
  }

  private static QueryResult readResult(Query query, ByteBuffer input) {
    if (query instanceof Query.ListObjects) {
      ObjectKey end = new ObjectKey(readBytes(input, input.getInt()));
      return new QueryResult.ObjectSegment(readBytes(input, input.remaining()), end);
    }
    if (query instanceof Query.GetLastChange) {
      long incarnation = input.getLong();
      long sequence = input.getLong();
      return new QueryResult.LastChange(new ChangePosition(incarnation, sequence, sequence));
    }
    return input.hasRemaining()
        ? new QueryResult.FoundObject(readBytes(input, input.remaining()))
        : new QueryResult.Absent();
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private RingCache getRing(Query query) {
    return query instanceof Query.GetObject || query instanceof Query.GetLastChange
        ? objects
        : pages;
  }
}
