package dev.tessera.gateway.pool;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.gateway.client.ClientFactory;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clients of two gateways, of which the second owns {@link #KEY}, on mocked storage nodes. */
class PooledClientsTest {
  private static final List<NodeRef> NODES =
      List.of(new NodeRef(11, "a"), new NodeRef(12, "b"), new NodeRef(13, "c"));
  private static final List<NodeInfo> GATEWAYS = PoolLayoutTest.createGateways(2, 1);
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          GATEWAYS,
          List.of(new GroupPlacement(1, NODES, List.of(), NODES, 0)),
          List.of(new Volume(1, 1, NODES, true)),
          PoolRpc.WIRE_VERSION);
  private static final ObjectKey KEY =
      IntStream.range(0, 100)
          .mapToObj(index -> ObjectKey.of(1, index + "/key"))
          .filter(key ->
              PoolLayout.create(MAP, GATEWAYS.getFirst().ref().address(), 2).findOwnerIndex(1, key)
                  == 1)
          .findFirst()
          .orElseThrow();
  private static final int BLOB_LENGTH = 5_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGateway front = new TestGateway(0);
  private final TestGateway owner = new TestGateway(1);
  private QueryResult stored = new QueryResult.Absent();
  private long writeCount;
  private int storageGeneration = 5;
  private boolean losesBlobResults;
  private int attachedBytes;

  @BeforeEach
  void pollEpochs() {
    scheduler.advanceClock(20);
  }

  @Test
  void sendsTheBytesOfAnObjectOnlyOnce() {
    storeObject(writeBlob((byte) 1));
    assertThat(readObject()).hasSize(BLOB_LENGTH).containsOnly(1);
    assertThat(readObject()).hasSize(BLOB_LENGTH).containsOnly(1);
    assertThat(attachedBytes).isEqualTo(BLOB_LENGTH);

    storeObject(writeBlob((byte) 2));
    assertThat(readObject()).hasSize(BLOB_LENGTH).containsOnly(2);
    assertThat(attachedBytes).isEqualTo(2 * BLOB_LENGTH);
    assertThat(front.storageRequests).isEmpty();
    assertThat(owner.storageRequests).noneMatch(BlobRpc.ReadBlobs.class::isInstance);
  }

  @Test
  void storesABlobItselfIfTheOwnersResultIsLost() {
    losesBlobResults = true;
    BlobRef blob = writeBlob((byte) 1);

    assertThat(front.listBlobWrites())
        .hasSize(NODES.size())
        .allMatch(write -> write.batchId() == blob.getBatchId());
    assertThat(owner.listBlobWrites())
        .hasSize(NODES.size())
        .noneMatch(write -> write.batchId() == blob.getBatchId());
  }

  @Test
  void leasesTheGenerationOfTheOwnersBlobs() {
    writeBlob((byte) 1);
    assertThat(writeBlob((byte) 2).generation()).isEqualTo(5);
    storageGeneration = 9;
    front.clients.blobs().writeBlob(Unpooled.wrappedBuffer(new byte[BLOB_LENGTH]));
    scheduler.advanceClock(50);
    assertThat(front.listBlobWrites()).isNotEmpty().allMatch(write -> write.generation() == 5);

    front.clients.blobs().beginUpload();
    assertThat(writeBlob((byte) 3).generation()).isEqualTo(9);
    scheduler.advanceClock(BlobRpc.LEASE_RENEWAL_MILLIS);
    assertThat(front.storageRequests).contains(new BlobRpc.RetainBlobs(List.of(), 9));
  }

  /** A later epoch may have lost dates, which the caller would not apply to the result. */
  @Test
  void acceptsNoResultOfAnEpochThatItDoesNotKnow() {
    owner.epoch = 2;
    scheduler.advanceClock(300);

    assertThat(readMetadata()).isEqualTo(stored);
    assertThat(front.storageRequests).anyMatch(MetadataRpc.ReadRequest.class::isInstance);
  }

  private BlobRef writeBlob(byte value) {
    byte[] data = new byte[BLOB_LENGTH];
    Arrays.fill(data, value);
    CompletableFuture<BlobRef> result = new CompletableFuture<>();
    front
        .clients
        .blobs()
        .startWrite(
            Unpooled.wrappedBuffer(data),
            new BlobWriteListener() {
              @Override
              public ObjectKey getKey() {
                return KEY;
              }

              @Override
              public void onBlobWritten(BlobRef blob) {
                result.complete(blob);
              }

              @Override
              public void onBlobWriteFailed(RuntimeException failure) {
                result.completeExceptionally(failure);
              }
            });
    scheduler.advanceClock(losesBlobResults ? 2 * OwnerChannel.TASK_TIMEOUT_MILLIS : 50);
    return result.resultNow();
  }

  private void storeObject(BlobRef blob) {
    writeCount++;
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(blob.length(), 0, "etag" + writeCount),
            new Content(new byte[0], List.of(blob)),
            List.of(),
            List.of(),
            null,
            null);
    stored = new QueryResult.FoundObject(ObjectRecord.CODEC.encode(object));
  }

  private QueryResult readMetadata() {
    CompletableFuture<QueryResult> result = new CompletableFuture<>();
    front
        .clients
        .metadata()
        .startRead(
            new Query.GetObject(KEY),
            new ReadListener() {
              @Override
              public boolean isWaiting() {
                return true;
              }

              @Override
              public ContentRequest getContentRequest() {
                return ContentRequest.UNCONDITIONAL;
              }

              @Override
              public void onReadCompleted(QueryResult value) {
                result.complete(value);
              }

              @Override
              public void onReadFailed(RuntimeException failure) {
                result.completeExceptionally(failure);
              }
            });
    scheduler.advanceClock(50);
    return result.resultNow();
  }

  /** The bytes must be in the cache when the metadata arrives. */
  private byte[] readObject() {
    BlobRef blob = readMetadata().findObject().orElseThrow().content().blobs().getFirst();
    ByteBuf data = front.clients.blobs().readBlob(blob, 0, blob.length()).resultNow();
    byte[] bytes = ByteBufUtil.getBytes(data);
    data.release();
    return bytes;
  }

  private final class TestGateway implements RpcClient {
    private final List<Object> storageRequests = new ArrayList<>();
    private final ClientFactory.Clients clients;
    private final PoolServer server;
    private int epoch = 1;

    TestGateway(int index) {
      GroupDirectory directory =
          new GroupDirectory(scheduler, this, () -> MAP, () -> completedFuture(Empty.INSTANCE));
      directory.start();
      ClientFactory factory =
          new ClientFactory(
              () -> MAP,
              directory,
              new PoolMembership(() -> MAP, GATEWAYS.get(index).ref().address(), 2),
              new FixedBatchPolicy(2_000_000, /* areCallsCheap= */ false),
              /* cacheBytes= */ 3 << 20,
              Arena.ofAuto(),
              new SimpleMeterRegistry());
      ClientFactory.Loop loop =
          new ClientFactory.Loop(
              scheduler, this, new SplittableRandom(index), () -> completedFuture(Empty.INSTANCE));
      ClientFactory.SharedQueues shared = factory.createSharedQueues(loop);
      clients = factory.createClients(loop, shared);
      server = factory.createPoolServer(loop, shared);
    }

    List<BlobRpc.WriteBlobs> listBlobWrites() {
      return storageRequests.stream()
          .filter(BlobRpc.WriteBlobs.class::isInstance)
          .map(BlobRpc.WriteBlobs.class::cast)
          .toList();
    }

    @Override
    @SuppressWarnings("unchecked") // Each request type has one response type.
    public <Q, R> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      if (!(request instanceof Empty || request instanceof PoolRpc.TaskBatch)) {
        storageRequests.add(request);
      }
      CompletableFuture<R> response = new CompletableFuture<>();
      scheduler.schedule(1, () -> response.complete((R) handleRequest(request)));
      return response;
    }

    private Object handleRequest(Object request) {
      long version = Versions.getOpenVersion(epoch) + writeCount;
      return switch (request) {
        case PoolRpc.TaskBatch batch -> exchangeTasks(batch);
        case Empty _ -> describeGroups(version);
        case WitnessRpc.ValidateRequest _ ->
            new WitnessRpc.ValidateResponse(version, new long[] {version}, 0, version);
        case MetadataRpc.ConfirmRequest confirmation ->
            new MetadataRpc.ConfirmResponse(
                Collections.nCopies(confirmation.epochs().size(), MetadataRpc.EpochStatus.OPEN));
        case MetadataRpc.ReadRequest _ ->
            new MetadataRpc.ReadResponse(version, List.of(stored), true);
        case BlobRpc.WriteBlobs _ ->
            new BlobRpc.WriteResult(BlobRpc.WriteStatus.STORED, storageGeneration);
        case BlobRpc.RetainBlobs _ -> Empty.INSTANCE;
        default -> throw new RpcException(RpcException.Code.INVALID, "request=" + request);
      };
    }

    private PoolRpc.ResultBatch exchangeTasks(PoolRpc.TaskBatch batch) {
      List<PoolRpc.Completion> completions =
          new ArrayList<>(owner.server.exchangeTasks(batch).completions());
      completions.removeIf(
          completion -> losesBlobResults && completion.result() instanceof PoolRpc.BlobStored);
      for (PoolRpc.Completion completion : completions) {
        if (completion.result() instanceof PoolRpc.ReadResult read) {
          attachedBytes += read.blobData().length;
        }
      }
      return new PoolRpc.ResultBatch(completions);
    }

    private MetadataRpc.GroupStatuses describeGroups(long version) {
      EpochRecord record =
          new EpochRecord(
              epoch,
              false,
              1,
              NODES.getFirst(),
              List.of(new OwnedRange(KeyRange.ALL, 0)),
              new WitnessIdentity(NODES.getFirst(), 1),
              NODES);
      return new MetadataRpc.GroupStatuses(
          List.of(new GroupStatus(1, record, version, 0, true, true, NODES, false, 0, 0, 0)), 0);
    }
  }
}
