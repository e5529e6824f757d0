package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.WireVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries of a group's back references, which any of its replicas answers. */
public final class ReferenceRpc {
  /** The wire version from which groups keep back references and deletion backlogs. */
  public static final int BACK_REFERENCES_VERSION = WireVersions.VERSION_4;

  /** The most blobs of a lookup, and rows of a listing's page. */
  public static final int MAX_PAGE_BLOB_COUNT = 16_384;

  /** Returns every referenced blob of the spans, and possibly some that no longer are. */
  public static final RpcMethod<ListRequest, ReferencePage> LIST_REFERENCES =
      RpcMethod.of(90, "listReferences", ListRequest.class, ReferencePage.class).onBulkLane();

  /** Returns those of the given blobs that the rows of an object, version or part contain. */
  public static final RpcMethod<FindRequest, ReferencePage> FIND_REFERENCES =
      RpcMethod.of(91, "findReferences", FindRequest.class, ReferencePage.class).onBulkLane();

  private ReferenceRpc() {}

  /**
   * Asks for up to {@code maxRowCount} rows of {@code spans}, which are sorted and disjoint.
   *
   * @param omitsStaleRows whether each row is checked against the rows of its key, as in a lookup
   */
  public record ListRequest(
      int groupId, List<BlobSpan> spans, int maxRowCount, boolean omitsStaleRows) {}

  /** Asks about {@code blobs}, which are in {@link BlobRef#NAME_ORDER}. */
  public record FindRequest(int groupId, List<BlobRef> blobs) {}

  /**
   * A blob, and the bucket of the key that references it; 0 if that is unknown.
   *
   * @param isInClosedUpload whether the key has an upload, and its bucket's deletion has begun;
   *     false for an unchecked row
   */
  public record Reference(BlobRef blob, long bucketId, boolean isInClosedUpload) {
    public Reference(BlobRef blob, long bucketId) {
      this(blob, bucketId, false);
    }
  }

  /**
   * The references of the keys in {@code ranges}. All components come from one snapshot.
   *
   * @param isComplete false until the group has indexed its older rows; the page is then empty
   * @param minGeneration the group, and each later owner of these ranges, rejects new references to
   *     blobs below it
   * @param next the first requested blob that the page does not cover, or null if it covers all
   */
  public record ReferencePage(
      boolean isComplete,
      int epoch,
      int minGeneration,
      List<KeyRange> ranges,
      List<Reference> references,
      @Nullable BlobRef next) {}
}
