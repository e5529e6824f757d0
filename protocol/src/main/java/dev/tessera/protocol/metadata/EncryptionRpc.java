package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls to a group's leader that rotate the master key. They need wire version 4. */
public final class EncryptionRpc {
  /** A linearizable read. It fails unless the group owns the range. */
  public static final RpcMethod<ListRequest, KeyPage> LIST_OUTDATED_KEYS =
      RpcMethod.of(301, "listOutdatedKeys", ListRequest.class, KeyPage.class).onBulkLane();

  public static final RpcMethod<RewrapRequest, RewrapResult> REWRAP_KEYS =
      RpcMethod.of(302, "rewrapKeys", RewrapRequest.class, RewrapResult.class).onBulkLane();

  private EncryptionRpc() {}

  /**
   * A position in the scan of uploads or of versions.
   *
   * @param afterUploadId in a scan of uploads, skips those of {@code key} up to this ID
   * @param sequenceLimit unless it is 0, skips the versions of {@code key} from this one upward
   */
  public record Cursor(ObjectKey key, String afterUploadId, long sequenceLimit) {
    public static Cursor ofKey(ObjectKey key) {
      return new Cursor(key, "", 0);
    }
  }

  /** Asks for the keys from {@code start} to before {@code end} that another master key wraps. */
  public record ListRequest(
      int groupId, Cursor start, ObjectKey end, boolean listsUploads, int activeKeyId) {
    public KeyRange getRange() {
      return new KeyRange(start.key, end);
    }
  }

  /**
   * The data key of a version, or of an upload if {@code versionId} is null.
   *
   * @param uploadId empty for a version
   */
  public record StoredKey(
      ObjectKey key, @Nullable VersionId versionId, String uploadId, WrappedKey wrappedKey) {}

  /** The outdated keys among {@code rowCount} rows. */
  public record KeyPage(List<StoredKey> keys, int rowCount, Cursor next) {}

  public record RewrapRequest(int groupId, List<Mutation.RewrapKey> mutations) {}

  /** Only another listing shows whether the other mutations are still needed. */
  public record RewrapResult(int appliedCount) {}
}
