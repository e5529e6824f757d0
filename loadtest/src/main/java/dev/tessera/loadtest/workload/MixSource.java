package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.KeyState;
import java.util.EnumMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws requests on one data set according to a {@link Workload}. */
public final class MixSource implements RequestSource {
  private static final int MAX_KEY_DRAW_COUNT = 16;
  private static final int MAX_EXTRA_READ_COUNT = 64;

  /** The share of conditional GETs of a rewritten key that carry the previous version's ETag. */
  private static final double OUTDATED_ETAG_SHARE = 0.25;

  private final DataSet dataSet;
  private final Workload workload;
  private final @Nullable SharedKey sharedKey;
  private final RandomGenerator random;

  /** Read-backs that the mix did not draw. Each cancels a later read, which preserves the mix. */
  private final Map<Operation, Integer> extraReadCounts = new EnumMap<>(Operation.class);

  public MixSource(DataSet dataSet, Workload workload, RandomGenerator random) {
    this(dataSet, workload, null, random);
  }

  public MixSource(
      DataSet dataSet, Workload workload, @Nullable SharedKey sharedKey, RandomGenerator random) {
    this.dataSet = dataSet;
    this.workload = workload;
    this.sharedKey = sharedKey;
    this.random = random;
  }

  @Override
  public @Nullable Request createRequest() {
    return createRequest(workload.mix().drawOperation(random));
  }

  @Override
  public double getShare(RequestClass requestClass) {
    return workload.mix().getShare(requestClass);
  }

  @Override
  public @Nullable Request createRequest(RequestClass requestClass) {
    return createRequest(workload.mix().drawOperation(requestClass, random));
  }

  private @Nullable Request createRequest(Operation operation) {
    if (!operation.isRead()) {
      Request removal = dataSet.versions == null ? null : dataSet.versions.drawWrite(random);
      return removal != null ? removal : createWrite(operation);
    }
    Request sharedRead =
        sharedKey == null ? null : sharedKey.drawRead(operation.getRequestClass(), random);
    if (sharedRead != null) {
      return sharedRead;
    }
    if (extraReadCounts.getOrDefault(operation, 0) > 0) {
      extraReadCounts.merge(operation, -1, Integer::sum);
      return null;
    }
    int key = drawKey(workload.skew());
    boolean isMissing =
        (operation == Operation.GET || operation == Operation.HEAD)
            && random.nextDouble() < workload.missing();
    return isMissing
        ? new MissingKeyRequest(dataSet, operation, key)
        : createRead(operation, key, false);
  }

  @Override
  public @Nullable Request createFollowUp(Request succeeded) {
    if (succeeded instanceof VersionDeleteRequest removal) {
      return drawReadBack() == null
          ? null
          : new VersionReadRequest(dataSet, removal.version, false);
    }
    if (!(succeeded instanceof WriteRequest write)) {
      return null;
    }
    dataSet.recordWrite(write.key);
    Operation operation = drawReadBack();
    return operation == null ? null : createRead(operation, write.key, true);
  }

  /** Returns the read that follows a write, or null. */
  private @Nullable Operation drawReadBack() {
    Operation operation =
        random.nextDouble() < workload.readBack() ? workload.mix().drawRead(random) : null;
    if (operation == null || extraReadCounts.getOrDefault(operation, 0) >= MAX_EXTRA_READ_COUNT) {
      return null;
    }
    extraReadCounts.merge(operation, 1, Integer::sum);
    return operation;
  }

  private int drawKey(double skew) {
    return random.nextDouble() < workload.recency()
        ? dataSet.drawRecentKey(random)
        : dataSet.drawPopularKey(skew, random);
  }

  private Request createRead(Operation operation, int key, boolean isReadBack) {
    Request versionRead =
        dataSet.versions == null ? null : dataSet.versions.drawRead(operation, key, random);
    if (versionRead != null) {
      return versionRead;
    }
    if (operation == Operation.LIST) {
      int indexInPrefix = key % dataSet.catalog.getKeysPerPrefix();
      boolean isFirstPage = !isReadBack && random.nextBoolean();
      int firstKey = key - (isFirstPage ? indexInPrefix : indexInPrefix % workload.listPageSize());
      return new ListRequest(dataSet, firstKey, workload.listPageSize());
    }
    int cachedVersion = ReadRequest.UNCONDITIONAL;
    if (operation == Operation.CONDITIONAL_GET) {
      long state = dataSet.table.getState(key);
      boolean isOutdated =
          KeyState.isPresent(state) && (isReadBack || random.nextDouble() < OUTDATED_ETAG_SHARE);
      cachedVersion = Math.max(1, KeyState.getNextPutVersion(state) - (isOutdated ? 4 : 2));
    }
    return new ReadRequest(dataSet, operation, key, cachedVersion);
  }

  /** Returns null if every key drawn has a write in flight. */
  private @Nullable Request createWrite(Operation operation) {
    int newKey = operation == Operation.PUT ? dataSet.allocateKey() : DataSet.NO_KEY;
    Request request =
        newKey == DataSet.NO_KEY ? null : WriteRequest.tryCreate(dataSet, operation, newKey);
    for (int drawCount = 0; request == null && drawCount < MAX_KEY_DRAW_COUNT; drawCount++) {
      request =
          switch (operation) {
            case OVERWRITE -> WriteRequest.tryCreate(dataSet, operation, drawKey(workload.skew()));
            // Popular keys are deleted no more often than others, or they would mostly be absent.
            case DELETE -> WriteRequest.tryCreate(dataSet, operation, drawKey(0));
            default ->
                WriteRequest.tryCreate(
                    dataSet, Operation.OVERWRITE, dataSet.drawUniformKey(random));
          };
    }
    return request;
  }
}
