package dev.tessera.blob.repair;

import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.DigestPage;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures between the replicas of a volume. */
public final class RepairRpc {
  /**
   * Durably rejects writes under older memberships, then returns one page of the volume's index.
   */
  public static final RpcMethod<ListBatches, BatchPage> LIST_BATCHES =
      RpcMethod.of(80, "listBatches", ListBatches.class, BatchPage.class).onBulkLane();

  /** Tells a replica that the sender may have blobs which it lacks. */
  public static final RpcMethod<SyncRequest, Empty> REQUEST_SYNC =
      RpcMethod.of(81, "requestSync", SyncRequest.class, Empty.class);

  /** Has a replica copy the blobs of a former replica that it lacks. */
  public static final RpcMethod<BlobOffer, OfferResult> OFFER_BLOBS =
      RpcMethod.of(82, "offerBlobs", BlobOffer.class, OfferResult.class).onBulkLane();

  private RepairRpc() {}

  /**
   * The intact {@code blobs} of {@code sender}, which {@code membershipVersion} excludes.
   *
   * @param referencedBlobs those of them whose tombstones a scan of the metadata has refuted
   * @param cleanBeforeMillis see {@link BatchPage#cleanBeforeMillis}
   */
  public record BlobOffer(
      int nodeId,
      NodeRef sender,
      int volumeId,
      int membershipVersion,
      List<BlobRef> blobs,
      List<BlobRef> referencedBlobs,
      long cleanBeforeMillis) {}

  /**
   * The offered blobs without an intact record.
   *
   * @param missingCount the number of those that have no tombstone either
   * @param deletedBlobs the others
   */
  public record OfferResult(int missingCount, List<BlobRef> deletedBlobs) {}

  /**
   * Asks the node with {@code nodeId} for the batches of a volume from {@code start} on.
   *
   * @param digests from wire version 4: the sender's buckets, which the response omits if they are
   *     equal, and at whose end it ends
   */
  public record ListBatches(
      int nodeId, int membershipVersion, BatchKey start, @Nullable DigestPage digests) {}

  /**
   * Batches in key order. Empty at the end of the requested range.
   *
   * @param retainedBlobs their deleted blobs that downloads still need
   * @param cleanBeforeMillis none of the live blobs was removed before it; 0 before wire version 4
   */
  public record BatchPage(
      List<BatchSummary> batches, List<BlobRef> retainedBlobs, long cleanBeforeMillis) {}

  /** The volumes in which {@code nodeId} should compare itself with {@code senderId}. */
  public record SyncRequest(int nodeId, int senderId, List<VolumeSuffix> volumes) {}

  /** The blobs of a volume from a generation on. */
  public record VolumeSuffix(int volumeId, int fromGeneration) {}
}
