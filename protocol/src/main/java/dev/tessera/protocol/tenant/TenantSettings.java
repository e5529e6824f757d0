package dev.tessera.protocol.tenant;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.WireVersions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a bucket is divided into tenants. A key's <em>tenant</em> is its first {@code depth}
 * segments, with the last slash. A key with fewer slashes has none.
 *
 * @param depth never changes
 * @param defaultQuota that of each tenant without its own, or null for no limit
 * @param retentionSeconds how long the change of a deleted key stays
 */
public record TenantSettings(int depth, @Nullable Quota defaultQuota, long retentionSeconds) {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;
  public static final int MAX_DEPTH = 16;

  /** Also the default, and the retention of the default erasure deadline. */
  public static final long MAX_RETENTION_SECONDS = 28 * 86_400;

  /** Returns the tenant of {@code position}, or null. */
  public @Nullable ObjectKey findTenant(ObjectKey position) {
    return findTenant(position, depth);
  }

  /** Like {@link #findTenant(ObjectKey)}, for a caller that knows only the depth. */
  public static @Nullable ObjectKey findTenant(ObjectKey position, int depth) {
    byte[] bytes = position.bytes();
    int slashCount = 0;
    for (int index = ObjectKey.BUCKET_ID_LENGTH; index < bytes.length; index++) {
      if (bytes[index] == '/' && ++slashCount == depth) {
        return new ObjectKey(Arrays.copyOf(bytes, index + 1));
      }
    }
    return null;
  }

  /** Returns the last position at or before {@code position} that divides no tenant. */
  public ObjectKey alignBoundary(ObjectKey position) {
    ObjectKey tenant = findTenant(position);
    return tenant == null ? position : tenant;
  }
}
