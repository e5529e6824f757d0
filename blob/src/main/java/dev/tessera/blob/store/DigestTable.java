package dev.tessera.blob.store;

import dev.tessera.blob.store.IndexDatabase.Change;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The digest of the live blobs in each <i>bucket</i> of the index. A bucket starts at the beginning
 * of a volume, and at each existing row whose key {@link #isBoundary}. So replicas with the same
 * rows have the same buckets, of 256 rows on average for any distribution of keys.
 *
 * <p>Invariant: each digest equals that of the bucket's rows below {@link #getCoveredEnd}, on disk
 * and in memory, because a {@link DigestUpdate} is written together with its rows. Thread-safe.
 */
final class DigestTable {
  /** The keys from {@code start} up to but excluding {@code end}. */
  record KeyRange(BatchKey start, BatchKey end) {}

  static final Codec<Digest> CODEC = Codec.of(Digest.class);

  private static final int BOUNDARY_MASK = 255;

  /** By first key. The first bucket of a volume is absent while it has no live blob. */
  private final NavigableMap<BatchKey, Digest> buckets = new TreeMap<>();

  private BatchKey coveredEnd = BatchKey.MIN;

  /** Loads the table, or empties it if a release without digests has written to the index. */
  DigestTable(IndexDatabase database) {
    database.scan(
        new byte[] {IndexKeys.DIGEST},
        1,
        (key, value) -> {
          buckets.put(IndexKeys.decodeBatch(key), CODEC.decode(value));
          return true;
        });
    byte[] endKey = {IndexKeys.DIGEST_END};
    byte[] end = database.get(endKey);
    if (database.hasForeignWrites()) {
      // This must be the process's first write, which removes the evidence of the foreign ones.
      List<Change> changes = new ArrayList<>(List.of(new Change(endKey, null)));
      for (BatchKey start : buckets.keySet()) {
        changes.add(new Change(IndexKeys.encodeBatch(IndexKeys.DIGEST, start), null));
      }
      database.write(changes);
      buckets.clear();
    } else if (end != null) {
      coveredEnd = IndexKeys.decodeBatch(end);
    }
  }

  /** Returns whether a row with {@code key} starts a bucket within its volume. */
  static boolean isBoundary(BatchKey key) {
    return (Digest.ofKey(key).low() & BOUNDARY_MASK) == 0 && !key.equals(key.getVolumeStart());
  }

  /** Returns the key from which on no digest has been built yet, or {@link BatchKey#MAX}. */
  synchronized BatchKey getCoveredEnd() {
    return coveredEnd;
  }

  synchronized Digest getDigest(BatchKey start) {
    return buckets.getOrDefault(start, Digest.EMPTY);
  }

  /** Returns the first key of the bucket of {@code key}. */
  synchronized BatchKey findStart(BatchKey key) {
    BatchKey start = buckets.floorKey(key);
    return start == null ? key.getVolumeStart() : BatchKey.max(start, key.getVolumeStart());
  }

  /** Returns the key after the covered rows of the bucket of {@code key}. */
  synchronized BatchKey findEnd(BatchKey key) {
    BatchKey next = buckets.higherKey(key);
    BatchKey end = BatchKey.min(key.getVolumeEnd(), coveredEnd);
    return next == null ? end : BatchKey.min(next, end);
  }

  synchronized NavigableMap<BatchKey, Digest> copyBuckets(KeyRange range) {
    return new TreeMap<>(buckets.subMap(range.start(), range.end()));
  }

  synchronized void applyChanges(
      Map<BatchKey, Digest> changedBuckets, Set<BatchKey> removedStarts, BatchKey newCoveredEnd) {
    buckets.putAll(changedBuckets);
    removedStarts.forEach(buckets::remove);
    coveredEnd = newCoveredEnd;
  }

  /** Returns the digests of up to {@code limit} buckets, from that of {@code start} on. */
  synchronized DigestPage listDigests(BatchKey start, int limit) {
    List<Digest> digests = new ArrayList<>();
    for (var bucket : buckets.subMap(findStart(start), start.getVolumeEnd()).entrySet()) {
      if (digests.size() == limit) {
        return new DigestPage(digests, bucket.getKey());
      }
      digests.add(bindToStart(bucket));
    }
    return new DigestPage(digests, null);
  }

  /**
   * Returns the ranges, in order, that cover {@code range} except for the buckets whose digests are
   * among {@code peerDigests}. The range lies within one volume.
   */
  synchronized List<KeyRange> listDifferingRanges(KeyRange range, List<Digest> peerDigests) {
    Set<Digest> unmatchedDigests = new HashSet<>(peerDigests);
    List<KeyRange> ranges = new ArrayList<>();
    BatchKey position = range.start();
    for (var bucket : buckets.subMap(findStart(position), range.end()).entrySet()) {
      if (unmatchedDigests.isEmpty()) {
        break;
      }
      if (unmatchedDigests.remove(bindToStart(bucket))) {
        if (position.isBefore(bucket.getKey())) {
          ranges.add(new KeyRange(position, bucket.getKey()));
        }
        position = BatchKey.max(position, findEnd(bucket.getKey()));
      }
    }
    if (position.isBefore(range.end())) {
      ranges.add(new KeyRange(position, range.end()));
    }
    return ranges;
  }

  /** Makes the digests of buckets without live blobs differ from each other. */
  private static Digest bindToStart(Map.Entry<BatchKey, Digest> bucket) {
    return bucket.getValue().xor(Digest.ofKey(bucket.getKey()));
  }
}
