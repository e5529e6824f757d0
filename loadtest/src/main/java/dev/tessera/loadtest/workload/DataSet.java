package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.check.KeyState;
import dev.tessera.loadtest.check.KeyTable;
import dev.tessera.loadtest.check.VersionChecker;
import dev.tessera.loadtest.client.Credentials;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.KeyShape;
import dev.tessera.loadtest.data.SizeDistribution;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects below one prefix, which only this process writes. An <em>ordinal</em> numbers keys in
 * the order of their creation; a <em>key</em> is an index into the {@link Catalog}. Thread-safe.
 */
public final class DataSet {
  static final int NO_KEY = -1;
  private static final int RECENT_WRITE_COUNT = 1 << 16;

  /** With interleaved names, the prefixes that fill at the same time hold about this many keys. */
  private static final int INTERLEAVED_KEY_COUNT = 8192;

  /** Deleted keys are created again once more than one in this many initial keys is deleted. */
  private static final int KEYS_PER_DELETED_KEY = 100;

  final Catalog catalog;
  final Checker checker;
  final KeyTable table;

  /** Null unless the bucket has versioning. Set before the first request. */
  @Nullable VersionRequests versions;

  /** Null if the access key signs all requests. Set between two phases. */
  private @Nullable UserSessions sessions;

  private final Findings findings;
  private final DataSetSpec spec;
  private final Permutation popularityOrder;
  private final Permutation randomOrder;
  private final int openPrefixCount;
  private final AtomicInteger keyCount;
  private final int deletedKeyThreshold;
  private final ArrayBlockingQueue<Integer> deletedKeys;
  private final AtomicIntegerArray recentWrites = new AtomicIntegerArray(RECENT_WRITE_COUNT);
  private final WriteTimes writeTimes = new WriteTimes();
  private final AtomicLong writeCount = new AtomicLong();

  public DataSet(DataSetSpec spec, Findings findings) {
    this.spec = spec;
    this.findings = findings;
    catalog =
        new Catalog(spec.root(), spec.keyShape(), spec.keysPerPrefix(), spec.seed(), spec.sizes());
    popularityOrder = new Permutation(spec.initialCount());
    randomOrder = new Permutation(spec.maxCount());
    openPrefixCount = Math.max(1, INTERLEAVED_KEY_COUNT / spec.keysPerPrefix());
    checker = new Checker(catalog, computeKeyCapacity(spec), findings);
    table = checker.getTable();
    keyCount = new AtomicInteger(spec.initialCount());
    deletedKeyThreshold = spec.initialCount() / KEYS_PER_DELETED_KEY;
    deletedKeys = new ArrayBlockingQueue<>(deletedKeyThreshold + RECENT_WRITE_COUNT);
  }

  /** Returns a number above every key of such a data set. */
  static int computeKeyCapacity(DataSetSpec spec) {
    return spec.maxCount() + INTERLEAVED_KEY_COUNT;
  }

  /** Makes the data set record, request and check versions. */
  public VersionRequests enableVersions() {
    versions = new VersionRequests(this, new VersionChecker(checker, catalog, findings));
    return versions;
  }

  public @Nullable VersionRequests getVersions() {
    return versions;
  }

  /**
   * Makes at least {@code minCount} sessions sign the requests for current objects, and returns the
   * requests that must first obtain them.
   */
  public FiniteSource enableSessions(int minCount, String bucket) {
    sessions = new UserSessions(this, minCount, bucket);
    return sessions.createRequests();
  }

  public boolean hasSessions() {
    return sessions != null;
  }

  @Nullable Credentials drawSession(int key, RandomGenerator random) {
    return sessions == null ? null : sessions.drawSession(key, random);
  }

  public DataSetSpec getSpec() {
    return spec;
  }

  /** Returns the number of keys that were ever used, deleted ones included. */
  public int getKeyCount() {
    return keyCount.get();
  }

  int getKey(int ordinal) {
    return switch (spec.nameOrder()) {
      case ASCENDING -> ordinal;
      case RANDOM -> randomOrder.apply(ordinal);
      case INTERLEAVED -> {
        int blockSize = openPrefixCount * spec.keysPerPrefix();
        int indexInBlock = (ordinal - spec.initialCount()) % blockSize;
        yield ordinal < spec.initialCount()
            ? ordinal
            : ordinal
                - indexInBlock
                + indexInBlock % openPrefixCount * spec.keysPerPrefix()
                + indexInBlock / openPrefixCount;
      }
    };
  }

  /** Returns an absent key for a new PUT, or {@link #NO_KEY} at the live-data limit. */
  int allocateKey() {
    Integer deletedKey = deletedKeys.size() > deletedKeyThreshold ? deletedKeys.poll() : null;
    if (deletedKey != null) {
      return deletedKey;
    }
    int ordinal = keyCount.getAndUpdate(count -> Math.min(count + 1, spec.maxCount()));
    return ordinal < spec.maxCount() ? getKey(ordinal) : NO_KEY;
  }

  public String drawName(RandomGenerator random) {
    return catalog.formatName(drawUniformKey(random));
  }

  int drawUniformKey(RandomGenerator random) {
    return getKey(random.nextInt(keyCount.get()));
  }

  /** Draws by Zipf rank. Popular keys are scattered over the prefixes; new keys rank last. */
  int drawPopularKey(double skew, RandomGenerator random) {
    int rank = Zipf.drawRank(keyCount.get(), skew, random);
    return getKey(rank < spec.initialCount() ? popularityOrder.apply(rank) : rank);
  }

  /** Draws among the latest writes, with a probability inversely proportional to their age. */
  int drawRecentKey(RandomGenerator random) {
    long count = writeCount.get();
    if (count == 0) {
      return drawUniformKey(random);
    }
    int age = Zipf.drawRank((int) Math.min(count, RECENT_WRITE_COUNT), 1, random);
    return recentWrites.get((int) ((count - 1 - age) % RECENT_WRITE_COUNT));
  }

  /** Classifies a read of {@code readKeyCount} consecutive keys that has just ended. */
  WriteOverlap findWriteOverlap(int firstKey, int readKeyCount, long startNanos) {
    WriteOverlap closest = WriteOverlap.NONE;
    for (int key = firstKey; key < firstKey + readKeyCount; key++) {
      WriteOverlap overlap =
          KeyState.hasPendingWrite(table.getState(key))
              ? WriteOverlap.IN_FLIGHT
              : writeTimes.findOverlap(key, startNanos / 1_000_000);
      closest = overlap.compareTo(closest) > 0 ? overlap : closest;
    }
    return closest;
  }

  void recordWrite(int key) {
    writeTimes.recordWrite(key, System.nanoTime() / 1_000_000);
    recentWrites.set((int) (writeCount.getAndIncrement() % RECENT_WRITE_COUNT), key);
    queueIfDeleted(key);
  }

  private void queueIfDeleted(int key) {
    if (!KeyState.isPresent(table.getState(key))) {
      // A key that does not fit stays deleted until an overwrite draws it.
      var _ = deletedKeys.offer(key);
    }
  }

  /** Saves the data set. No request may be in flight. */
  public void writeTo(DataOutput output) throws IOException {
    output.writeUTF(spec.root());
    output.writeLong(spec.seed());
    output.writeInt(spec.initialCount());
    output.writeInt(spec.maxCount());
    output.writeInt(spec.keysPerPrefix());
    output.writeUTF(spec.nameOrder().name());
    output.writeInt(spec.sizes().minBytes());
    output.writeInt(spec.sizes().medianBytes());
    output.writeInt(spec.sizes().maxBytes());
    output.writeDouble(spec.sizes().sigma());
    output.writeUTF(spec.keyShape().name());
    output.writeInt(keyCount.get());
    checker.writeTo(output);
  }

  public static DataSet readFrom(DataInput input, boolean hasKeyShape, Findings findings)
      throws IOException {
    DataSet dataSet =
        new DataSet(
            new DataSetSpec(
                input.readUTF(),
                input.readLong(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                DataSetSpec.NameOrder.valueOf(input.readUTF()),
                new SizeDistribution(
                    input.readInt(), input.readInt(), input.readInt(), input.readDouble()),
                hasKeyShape ? KeyShape.valueOf(input.readUTF()) : KeyShape.PHOTO),
            findings);
    dataSet.keyCount.set(input.readInt());
    dataSet.checker.readFrom(input);
    IntStream.range(0, dataSet.getKeyCount()).map(dataSet::getKey).forEach(dataSet::queueIfDeleted);
    return dataSet;
  }
}
