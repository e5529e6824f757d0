package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Version;
import dev.tessera.loadtest.check.VersionChecker;
import dev.tessera.loadtest.check.VersionTable;
import dev.tessera.loadtest.workload.VersionListRequest.Position;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the requests on the versions of a data set. Thread-safe. */
public final class VersionRequests {
  /** The share of the mix's reads, and of its writes, that become requests on versions. */
  private static final double SHARE = 0.02;

  private static final int MAX_PAGE_SIZE = 1000;

  final VersionChecker checker;
  private final DataSet dataSet;
  private final VersionTable table;

  /** As large as a LIST of the prefix, so that the two cost about the same. */
  private final int pageSize;

  VersionRequests(DataSet dataSet, VersionChecker checker) {
    this.dataSet = dataSet;
    this.checker = checker;
    this.table = checker.getTable();
    this.pageSize = Math.min(MAX_PAGE_SIZE, dataSet.catalog.getKeysPerPrefix());
  }

  public VersionTable getTable() {
    return table;
  }

  /** Returns a request that replaces a read of the mix, or null. */
  @Nullable Request drawRead(Operation operation, int key, RandomGenerator random) {
    Version version = random.nextDouble() < SHARE ? table.drawVersion(key, random) : null;
    if (version == null) {
      return null;
    } else if (operation != Operation.LIST) {
      return new VersionReadRequest(dataSet, version, operation == Operation.HEAD);
    }
    Position start =
        random.nextBoolean()
            ? Position.createAtKey(key)
            : new Position(key, version.id, version.number);
    return new VersionListRequest(dataSet, checker, start, pageSize);
  }

  /**
   * Returns a permanent deletion that replaces a write of the mix, or null. Every write is replaced
   * while the data set has more noncurrent versions than it may have keys.
   */
  @Nullable Request drawWrite(RandomGenerator random) {
    boolean isFull = table.getNoncurrentCount() > dataSet.getSpec().maxCount();
    Version version = isFull || random.nextDouble() < SHARE ? table.tryBeginRemoval(random) : null;
    return version == null ? null : new VersionDeleteRequest(dataSet, table, version);
  }

  /** Reads every version by its ID. No other request on the data set may be in flight. */
  public RequestSource createFullRead() {
    List<Version> versions = table.listVersions();
    return new FiniteSource(
        versions.size(), index -> new VersionReadRequest(dataSet, versions.get(index), false));
  }

  /** Lists the versions of every prefix, page by page. */
  public RequestSource createFullListing() {
    int keysPerPrefix = dataSet.catalog.getKeysPerPrefix();
    int[] firstKeys =
        IntStream.range(0, dataSet.getKeyCount())
            .map(dataSet::getKey)
            .map(key -> key - key % keysPerPrefix)
            .distinct()
            .toArray();
    return new FiniteSource(
        firstKeys.length,
        index ->
            new VersionListRequest(
                dataSet, checker, Position.createAtKey(firstKeys[index]), pageSize)) {
      @Override
      public @Nullable Request createFollowUp(Request succeeded) {
        return ((VersionListRequest) succeeded).createNextPage();
      }
    };
  }
}
