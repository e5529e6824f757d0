package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.RpcMethod;

/** The totals of a range's objects, at a cost that does not grow with it. Needs wire version 4. */
public final class UsageRpc {
  /** To any replica of a group that owns the range; otherwise the call fails. */
  public static final RpcMethod<UsageRequest, RangeUsage> ESTIMATE_USAGE =
      RpcMethod.of(237, "estimateUsage", UsageRequest.class, RangeUsage.class).onBulkLane();

  private UsageRpc() {}

  public record UsageRequest(int groupId, KeyRange range) {}

  /** The number of current objects, and the size of all versions. */
  public record RangeUsage(long objectCount, long objectBytes, boolean isExact) {
    public static final RangeUsage EMPTY = new RangeUsage(0, 0, true);

    public RangeUsage add(RangeUsage other) {
      return new RangeUsage(
          objectCount + other.objectCount,
          objectBytes + other.objectBytes,
          isExact && other.isExact);
    }
  }
}
