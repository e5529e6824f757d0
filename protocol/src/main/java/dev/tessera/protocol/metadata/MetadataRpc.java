package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures of storage nodes that host metadata groups. */
public final class MetadataRpc {
  /** To any storage node: the status of each group that it hosts. */
  public static final RpcMethod<Empty, GroupStatuses> DESCRIBE_GROUPS =
      RpcMethod.of(40, "describeGroups", Empty.class, GroupStatuses.class);

  /** To the leader. */
  public static final RpcMethod<WriteCall, WriteResult> WRITE =
      RpcMethod.of(41, "write", WriteCall.class, WriteResult.class).withCommit();

  /** To any replica. */
  public static final RpcMethod<ReadRequest, ReadResponse> READ =
      RpcMethod.of(42, "read", ReadRequest.class, ReadResponse.class);

  /** From a witness to a member of the fence set. */
  public static final RpcMethod<ConfirmRequest, ConfirmResponse> CONFIRM =
      RpcMethod.of(43, "confirm", ConfirmRequest.class, ConfirmResponse.class);

  /** From the leader to a member of the fence set, after the seal has committed. */
  public static final RpcMethod<FenceRequest, Empty> FENCE =
      RpcMethod.of(44, "fence", FenceRequest.class, Empty.class);

  /** From a fresh witness to any replica. */
  public static final RpcMethod<ChangeLogRequest, ChangeLogPage> READ_CHANGE_LOG =
      RpcMethod.of(45, "readChangeLog", ChangeLogRequest.class, ChangeLogPage.class).onBulkLane();

  /** To the leader: an audit has shown that the witness of this epoch validated a stale entry. */
  public static final RpcMethod<GroupEpoch, Empty> REPORT_CORRUPT_WITNESS =
      RpcMethod.of(47, "reportCorruptWitness", GroupEpoch.class, Empty.class);

  /** To the leader: reject references to older blobs. Completes when that has committed. */
  public static final RpcMethod<RaiseGenerationRequest, Empty> RAISE_GENERATION =
      RpcMethod.of(48, "raiseGeneration", RaiseGenerationRequest.class, Empty.class);

  /** To any replica: one page of the blob references of objects and parts, and of object totals. */
  public static final RpcMethod<ScanRequest, ScanPage> SCAN_RANGE =
      RpcMethod.of(49, "scanRange", ScanRequest.class, ScanPage.class).onBulkLane();

  /** From a gateway that cannot reach the leader to another replica, which forwards the request. */
  public static final RpcMethod<WriteRequest, WriteResult> RELAY_WRITE =
      RpcMethod.of(50, "relayWrite", WriteRequest.class, WriteResult.class);

  /** To the leader: a read behind ReadIndex, which needs no validation and ignores the epoch. */
  public static final RpcMethod<ReadRequest, LinearizableResponse> READ_LINEARIZABLE =
      RpcMethod.of(57, "readLinearizable", ReadRequest.class, LinearizableResponse.class);

  private MetadataRpc() {}

  /** A {@code deferrable} request may wait a few milliseconds for those of other gateways. */
  public record WriteCall(WriteRequest request, boolean deferrable) {}

  /**
   * The groups of one node, and its clocks.
   *
   * @param monotonicMillis 0 before wire version 3
   * @param clockId a random number for the process that has read it; 0 before wire version 4
   */
  public record GroupStatuses(
      List<GroupStatus> groups, long wallClockMillis, long monotonicMillis, int clockId) {
    public GroupStatuses(List<GroupStatus> groups, long wallClockMillis) {
      this(groups, wallClockMillis, 0, 0);
    }
  }

  /**
   * Queries to evaluate from one snapshot of the replica's applied state.
   *
   * @param maxWaitMillis a request that has waited longer fails with {@code OVERLOADED},
   *     unevaluated
   * @param sampledKeys a sample of the sender's recent reads of this group, cache hits included
   * @param unvalidatedReadCount the sender's reads since its last request that needed no marker; 0
   *     before wire version 4
   * @param contentQueries ascending by index; empty before wire version 4
   * @param knownResults empty before wire version 4
   */
  public record ReadRequest(
      int groupId,
      List<Query> queries,
      long maxWaitMillis,
      int epoch,
      List<ObjectKey> sampledKeys,
      int unvalidatedReadCount,
      List<ContentQuery> contentQueries,
      List<KnownResult> knownResults) {
    /** Creates a request that reports no load, and asks for whole results without blobs. */
    public ReadRequest(int groupId, List<Query> queries, long maxWaitMillis, int epoch) {
      this(groupId, queries, maxWaitMillis, epoch, List.of(), 0, List.of(), List.of());
    }
  }

  /**
   * The sender has a result with {@code digest} for the query with {@code queryIndex}, and needs
   * neither an equal one nor its blob.
   */
  public record KnownResult(int queryIndex, ResultDigest digest) {}

  /** Asks for the blob of the object that the query with {@code queryIndex} finds. */
  public record ContentQuery(int queryIndex, ContentRequest request) {}

  /** The blob of the object that the query with {@code queryIndex} has found. */
  public record ContentResult(int queryIndex, AttachedBlob blob) {}

  /**
   * The results in query order, and the version of the snapshot.
   *
   * @param results from wire version 3, only as many as fit a response, and at least one
   * @param fromLeader whether the replica led the requested epoch when the request arrived, and the
   *     snapshot is of that epoch
   * @param contents those of the requested blobs that the node has, ascending by index
   * @param isBusy whether the node has little idle CPU time; false before wire version 4
   */
  public record ReadResponse(
      long asOf,
      List<QueryResult> results,
      boolean fromLeader,
      List<ContentResult> contents,
      boolean isBusy) {
    public ReadResponse(
        long asOf, List<QueryResult> results, boolean fromLeader, List<ContentResult> contents) {
      this(asOf, results, fromLeader, contents, false);
    }

    public ReadResponse(long asOf, List<QueryResult> results, boolean fromLeader) {
      this(asOf, results, fromLeader, List.of());
    }
  }

  /** The results, and the group's latest outgoing move, which may explain a {@code WrongRange}. */
  public record LinearizableResponse(ReadResponse reads, @Nullable RangeMove lastMove) {}

  /** An epoch of a group. */
  public record GroupEpoch(int groupId, int epoch) {}

  /** Asks the node with {@code nodeId} whether each epoch is still open. */
  public record ConfirmRequest(int nodeId, List<GroupEpoch> epochs) {}

  /** One result for each epoch of the request. */
  public record ConfirmResponse(List<EpochStatus> results) {}

  /** What a node knows about an epoch. */
  public enum EpochStatus {
    OPEN,
    SEALED,
    /** The node does not host the group, or has not caught up since it started. */
    UNKNOWN
  }

  /** Tells the node with {@code nodeId} never to confirm {@code epoch} or an earlier one again. */
  public record FenceRequest(int nodeId, int groupId, int epoch) {}

  /**
   * Asks for the newest records from {@code startIndex} to before {@code endIndex}, once the
   * replica has applied {@code minVersion}.
   *
   * @param endIndex {@link Long#MAX_VALUE} for the newest records
   */
  public record ChangeLogRequest(int groupId, long minVersion, long startIndex, long endIndex) {}

  /** Consecutive records from {@code startIndex}, oldest first. Empty at the end of the log. */
  public record ChangeLogPage(long startIndex, List<ChangeRecord> records) {}

  /** Raises the lowest upload generation that the group accepts in new references. */
  public record RaiseGenerationRequest(int groupId, int minGeneration) {}

  /**
   * Scans from the start of {@code range}, which the group must own; otherwise the call fails.
   *
   * @param sequenceLimit that of the previous page, or 0
   * @param lastPartRow that of the previous page, or null
   */
  public record ScanRequest(
      int groupId,
      KeyRange range,
      boolean includeBlobs,
      long sequenceLimit,
      byte @Nullable [] lastPartRow) {
    public ScanRequest(int groupId, KeyRange range, boolean includeBlobs, long sequenceLimit) {
      this(groupId, range, includeBlobs, sequenceLimit, null);
    }
  }

  /**
   * The versions and parts from the start of the requested range up to {@code end}, in one
   * snapshot.
   *
   * @param minGeneration the group's limit in that snapshot
   * @param owners the key of each consecutive run of {@code blobs}
   * @param objectCount the number of current objects
   * @param objectBytes the size of all versions
   * @param sequenceLimit 0, or the page also has the versions of key {@code end} from this sequence
   *     upward
   * @param lastPartRow null, or the page has only parts of key {@code end}, up to this row; needs
   *     wire version 3
   */
  public record ScanPage(
      ObjectKey end,
      int minGeneration,
      long objectCount,
      long objectBytes,
      List<BlobRef> blobs,
      List<BlobOwner> owners,
      long sequenceLimit,
      byte @Nullable [] lastPartRow) {
    public ScanPage(
        ObjectKey end,
        int minGeneration,
        long objectCount,
        long objectBytes,
        List<BlobRef> blobs,
        List<BlobOwner> owners,
        long sequenceLimit) {
      this(end, minGeneration, objectCount, objectBytes, blobs, owners, sequenceLimit, null);
    }
  }

  /** A version, or parts of a key's open uploads, with {@code blobCount} blobs. */
  public record BlobOwner(
      ObjectKey key, int blobCount, boolean part, @Nullable VersionInfo version) {}
}
