package dev.tessera.gateway.warmup;

import dev.tessera.gateway.pool.PoolMembership;
import dev.tessera.gateway.pool.PoolServer;
import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.WireVersions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory stand-in for the witness and the storage nodes, for the clients of one event loop.
 * Messages pass through their codecs, so that those get compiled too. Blobs consist of zeros.
 */
final class WarmUpCluster implements RpcClient {
  private static final int GROUP_ID = 1;
  private static final int EPOCH = 1;
  private static final int PAGE_ENTRY_COUNT = 30;

  /** One in this many validations invalidates the cache entry. */
  private static final int INVALIDATION_PERIOD = 4;

  private static final List<NodeRef> NODES =
      IntStream.rangeClosed(1, 3).mapToObj(id -> new NodeRef(id, "warm-up:" + id)).toList();
  private static final List<NodeRef> GATEWAYS =
      IntStream.rangeClosed(4, 5).mapToObj(id -> new NodeRef(id, "warm-up:" + id)).toList();
  private static final EpochRecord RECORD =
      new EpochRecord(
          EPOCH,
          false,
          1,
          NODES.getFirst(),
          List.of(new OwnedRange(KeyRange.ALL, 0)),
          new WitnessIdentity(NODES.getFirst(), 1),
          NODES);

  static final ClusterMap MAP =
      new ClusterMap(
          1,
          Stream.concat(
                  describeNodes(NODES, NodeInfo.Role.STORAGE),
                  describeNodes(GATEWAYS, NodeInfo.Role.GATEWAY))
              .toList(),
          List.of(new GroupPlacement(GROUP_ID, NODES, List.of(KeyRange.ALL), NODES, 0)),
          List.of(new Volume(1, 1, NODES, true)),
          WireVersions.SUPPORTED.max());

  private final Scheduler scheduler;
  private final Consumer<ObjectKey> readListener;
  private final Map<ObjectKey, ObjectRecord> objects = new HashMap<>();
  private final Map<Integer, Long> markersByHash = new HashMap<>();
  private @Nullable PoolServer poolServer;
  private long version = Versions.getOpenVersion(EPOCH);

  /** {@code readListener} receives the key of each refill. */
  WarmUpCluster(Scheduler scheduler, Consumer<ObjectKey> readListener) {
    this.scheduler = scheduler;
    this.readListener = readListener;
  }

  private static Stream<NodeInfo> describeNodes(List<NodeRef> nodes, NodeInfo.Role role) {
    return nodes.stream()
        .map(node -> new NodeInfo(node, "", role, node.address(), "", true, false));
  }

  /** Returns a pool with one other gateway, which owns half of the prefixes. */
  static PoolMembership createMembership() {
    return new PoolMembership(() -> MAP, GATEWAYS.getFirst().address(), GATEWAYS.size());
  }

  /** Makes {@code server} stand in for that gateway. */
  void setPoolServer(PoolServer server) {
    poolServer = server;
  }

  @Override
  @SuppressWarnings("unchecked") // Each request type has one response type.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    encodeMessage(method.requestCodec(), request).release();
    R response = (R) handleRequest(request);
    if (response == null) {
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcException.Code.INVALID, "The warm-up has no method=" + method.name()));
    }
    ByteBuf encoded = encodeMessage(method.responseCodec(), response);
    method.responseCodec().release(response);
    CompletableFuture<R> result = new CompletableFuture<>();
    scheduler.execute(() -> {
      result.complete(method.responseCodec().read(encoded));
      encoded.release();
    });
    return result;
  }

  private static <T> ByteBuf encodeMessage(Codec<T> codec, T message) {
    ByteBuf encoded = ByteBufAllocator.DEFAULT.directBuffer();
    codec.write(message, encoded);
    return encoded;
  }

  private @Nullable Object handleRequest(Object request) {
    return switch (request) {
      case Empty _ -> describeGroups();
      case WitnessRpc.ValidateRequest validation -> validateReads(validation);
      case MetadataRpc.ConfirmRequest confirmation ->
          new MetadataRpc.ConfirmResponse(
              Collections.nCopies(confirmation.epochs().size(), MetadataRpc.EpochStatus.OPEN));
      case MetadataRpc.ReadRequest read -> refillEntries(read);
      case MetadataRpc.WriteCall(WriteRequest write, _) ->
          new WriteResult.Applied(
              ++version, write.mutations().stream().map(this::applyMutation).toList(), List.of());
      case BlobRpc.WriteBlobs write ->
          new BlobRpc.WriteResult(BlobRpc.WriteStatus.STORED, write.generation());
      case BlobRpc.ReadBlobs read -> readBlobs(read.ranges());
      case BlobRpc.RetainBlobs _ -> Empty.INSTANCE;
      case PoolRpc.TaskBatch batch when poolServer != null -> poolServer.exchangeTasks(batch);
      default -> null;
    };
  }

  private MetadataRpc.GroupStatuses describeGroups() {
    return new MetadataRpc.GroupStatuses(
        List.of(new GroupStatus(GROUP_ID, RECORD, version, 0, true, true, NODES, false, 0, 0, 0)),
        System.currentTimeMillis());
  }

  private WitnessRpc.ValidateResponse validateReads(WitnessRpc.ValidateRequest request) {
    long[] markers = new long[request.hashes().length / WitnessRpc.ValidateRequest.HASHES_PER_READ];
    Arrays.setAll(
        markers,
        index ->
            ThreadLocalRandom.current().nextInt(INVALIDATION_PERIOD) == 0
                ? version
                : markersByHash.getOrDefault(
                    request.hashes()[index * WitnessRpc.ValidateRequest.HASHES_PER_READ], 0L));
    return new WitnessRpc.ValidateResponse(version, markers, 0, version);
  }

  /** Every second requested blob is left to {@link #readBlobs}. */
  private MetadataRpc.ReadResponse refillEntries(MetadataRpc.ReadRequest request) {
    List<QueryResult> results = request.queries().stream().map(this::runQuery).toList();
    List<MetadataRpc.ContentResult> contents = new ArrayList<>();
    for (MetadataRpc.ContentQuery query : request.contentQueries()) {
      BlobRef blob = query.request().selectBlob(results.get(query.queryIndex()));
      if (blob != null && ThreadLocalRandom.current().nextBoolean()) {
        ByteBuf encoded = readBlobs(List.of(BlobRange.ofBlob(blob))).payload();
        contents.add(
            new MetadataRpc.ContentResult(
                query.queryIndex(), new AttachedBlob(blob, ByteBufUtil.getBytes(encoded))));
        encoded.release();
      }
    }
    return new MetadataRpc.ReadResponse(version, results, true, contents);
  }

  private QueryResult runQuery(Query query) {
    readListener.accept(query.getStart());
    if (query instanceof Query.ListObjects) {
      List<ObjectPage.Entry> entries =
          objects.entrySet().stream()
              .limit(PAGE_ENTRY_COUNT)
              .map(object -> createEntry(object.getKey(), object.getValue()))
              .toList();
      return new QueryResult.ObjectSegment(
          ObjectPage.CODEC.encode(new ObjectPage(entries, null)), query.range().end());
    }
    ObjectRecord object = objects.get(query.getStart());
    return object == null
        ? new QueryResult.Absent()
        : new QueryResult.FoundObject(ObjectRecord.CODEC.encode(object));
  }

  private static ObjectPage.Entry createEntry(ObjectKey key, ObjectRecord object) {
    return new ObjectPage.Entry(
        Arrays.copyOfRange(key.bytes(), Long.BYTES, key.bytes().length), object.summary());
  }

  private MutationResult applyMutation(Mutation mutation) {
    KeyHashes.hashWrite(mutation.key(), hash -> markersByHash.put(hash, version));
    if (mutation instanceof Mutation.PutObject put) {
      objects.put(put.key(), put.object());
    } else {
      objects.remove(mutation.key());
    }
    return MutationResult.OK;
  }

  private static BlobRpc.ReadResult readBlobs(List<BlobRange> ranges) {
    ByteBuf payload = ByteBufAllocator.DEFAULT.directBuffer();
    for (BlobRange range : ranges) {
      ByteBuf zeros = ByteBufAllocator.DEFAULT.directBuffer().writeZero(range.getDataLength());
      range.encode(zeros, payload);
      zeros.release();
    }
    return new BlobRpc.ReadResult(
        Collections.nCopies(ranges.size(), BlobRpc.ReadStatus.FOUND), payload);
  }
}
