package dev.tessera.protocol.blob;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcMethod;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures that gateways and metadata groups call on a storage node's blob service. */
public final class BlobRpc {
  /** Deletes blobs from one replica. Idempotent, and durable when acknowledged. */
  public static final RpcMethod<DeleteBlobs, Empty> DELETE_BLOBS =
      RpcMethod.of(70, "deleteBlobs", DeleteBlobs.class, Empty.class).onBulkLane();

  /** Stores blobs on one replica. Idempotent, and durable when acknowledged. */
  public static final RpcMethod<WriteBlobs, WriteResult> WRITE_SMALL_BLOBS =
      RpcMethod.of(71, "writeSmallBlobs", WriteBlobs.class, WriteResult.class).withCommit();

  public static final RpcMethod<WriteBlobs, WriteResult> WRITE_LARGE_BLOBS =
      RpcMethod.of(72, "writeLargeBlobs", WriteBlobs.class, WriteResult.class).onBulkLane();

  public static final RpcMethod<ReadBlobs, ReadResult> READ_SMALL_BLOBS =
      RpcMethod.of(73, "readSmallBlobs", ReadBlobs.class, ReadResult.class);

  public static final RpcMethod<ReadBlobs, ReadResult> READ_LARGE_BLOBS =
      RpcMethod.of(74, "readLargeBlobs", ReadBlobs.class, ReadResult.class).onBulkLane();

  /** Writes and synchronizes one block, to find out whether a node can store blobs again. */
  public static final RpcMethod<NodeRef, WriteResult> PROBE_DISK =
      RpcMethod.of(75, "probeDisk", NodeRef.class, WriteResult.class);

  /** Takes or renews a lease of {@link #LEASE_MILLIS} that defers collection. */
  public static final RpcMethod<RetainBlobs, Empty> RETAIN_BLOBS =
      RpcMethod.of(76, "retainBlobs", RetainBlobs.class, Empty.class).onBulkLane();

  /** Lists the node's corrupt blobs of which no live replica has an intact copy. */
  public static final RpcMethod<ListLostBlobs, LostBlobPage> LIST_LOST_BLOBS =
      RpcMethod.of(77, "listLostBlobs", ListLostBlobs.class, LostBlobPage.class).onBulkLane();

  /**
   * Returns what the segment holds in place of the range's encoding, or nothing if the node cannot
   * read it. Unless the bytes pass verification, the caller asks {@link #READ_LARGE_BLOBS}, which
   * tells why, and has a corrupt record repaired.
   */
  public static final RpcMethod<BlobRange, RawPayload> READ_UNVERIFIED_RANGE =
      new RpcMethod<>(
          78,
          "readUnverifiedRange",
          RpcMethod.Lane.BULK,
          Codec.of(BlobRange.class),
          RawPayload.CODEC);

  public static final long LEASE_MILLIS = 40_000;

  /** A transfer's first lease, and each renewal, is sent within this time. */
  public static final long LEASE_RENEWAL_MILLIS = 4_000;

  /** The most bytes of encoded blobs in one write or read. */
  public static final int MAX_PAYLOAD_BYTES = BlobRange.computeEncodedLength(BlobRef.MAX_LENGTH);

  private BlobRpc() {}

  /**
   * Blobs that no object references.
   *
   * @param epoch the sender's epoch of {@code groupId}, whose deletions a restart voids. Both are 0
   *     in an empty request
   * @param acceptanceNumber that of the group in the sender's map, before the sender confirmed its
   *     leadership. A later acceptance voids the deletions
   */
  public record DeleteBlobs(List<BlobRef> blobs, int groupId, int epoch, long acceptanceNumber) {
    public DeleteBlobs(List<BlobRef> blobs, int groupId, int epoch) {
      this(blobs, groupId, epoch, 0);
    }

    public DeleteBlobs(List<BlobRef> blobs) {
      this(blobs, 0, 0);
    }
  }

  /**
   * A batch of blobs.
   *
   * @param nodeId the intended receiver, because a new node may have taken over its address
   * @param skippedNodeId the replica that does not get this write and must copy it later, or 0
   * @param cache whether the receiver is the replica from which gateways prefer to read the batch
   * @param lengths the length of the blob in each slot
   * @param payload the {@link BlobRange} encoding of each blob
   * @param deferrable whether the sender has so many clients that a few more milliseconds do not
   *     lower its throughput
   * @param cachedSlots a bit for each blob that the receiver caches even without {@code cache}; 0
   *     before wire version 4
   */
  public record WriteBlobs(
      int nodeId,
      int volumeId,
      int membershipVersion,
      int skippedNodeId,
      boolean cache,
      int generation,
      long batchId,
      int[] lengths,
      ByteBuf payload,
      boolean deferrable,
      long cachedSlots) {}

  /** The outcome of a write. The order is part of the wire format. */
  public enum WriteStatus {
    STORED,
    DISK_FULL,
    /** The node knows a higher membership version of the volume. */
    STALE_MEMBERSHIP,
    /** The node knows a higher upload generation. */
    STALE_GENERATION,
    /** The volume's disk takes no blobs, but another disk of the node does. Wire version 4. */
    VOLUME_UNAVAILABLE
  }

  /** A status, and the highest upload generation that the node knows. */
  public record WriteResult(WriteStatus status, int generation) {}

  /** Asks for the page that follows {@link LostBlobPage#last}, or for the first one with null. */
  public record ListLostBlobs(@Nullable BlobRef after) {}

  /** Lost blobs, and the last blob that was examined; null at the end of the list. */
  public record LostBlobPage(List<BlobRef> blobs, @Nullable BlobRef last) {}

  /**
   * Ranges to read.
   *
   * @param waitsForDisk if false, a slow disk yields {@link ReadStatus#DISK_BUSY} instead of
   *     delaying the cached ranges
   */
  public record ReadBlobs(List<BlobRange> ranges, boolean waitsForDisk) {}

  /** The outcome of reading one range. The order is part of the wire format. */
  public enum ReadStatus {
    FOUND,
    /** This replica does not have the blob; another may. */
    ABSENT,
    DELETED,
    CORRUPT,
    /** The blob is not cached, and the disk is slow. It says nothing about the blob's existence. */
    DISK_BUSY
  }

  /**
   * A status for each range.
   *
   * @param payload the encoding of each range, or as many zeros if it was not found
   */
  public record ReadResult(List<ReadStatus> statuses, ByteBuf payload) {}

  /**
   * What a gateway's transfers still need.
   *
   * @param blobs blobs of downloads, whose space is not reclaimed
   * @param uploadGeneration the lowest generation of an upload, which is not fenced
   */
  public record RetainBlobs(List<BlobRef> blobs, @Nullable Integer uploadGeneration) {}
}
