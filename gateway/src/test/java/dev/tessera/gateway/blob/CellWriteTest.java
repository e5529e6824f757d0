package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.WriteBlobs;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Volume 1 is on the cell of nodes 1 to 3, and three others are on nodes 4 to 12. Virtual time. */
class CellWriteTest implements RpcClient {
  private static final int CELL_VOLUME_ID = 1;
  private static final int BLOB_LENGTH = 2_000;

  enum Fault {
    FULL_NODE,
    FAILING_NODE,
    SILENT_NODE,
    NEW_MEMBERSHIP,
    SATURATED_CELL
  }

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final Map<BlobRef, List<Integer>> cachingNodeIds = new HashMap<>();
  private final List<Volume> volumes =
      new ArrayList<>(
          IntStream.rangeClosed(1, 4)
              .mapToObj(id -> new Volume(id, 1, createNodes(3 * id - 2, 3 * id - 1, 3 * id), true))
              .toList());
  private List<NodeRef> groupReplicas = createNodes(1, 2, 3);
  private List<GroupPlacement> groups = List.of();
  private int wireVersion = WireVersions.VERSION_4;
  private List<NodeRef> deadNodes = List.of();
  private Fault fault;
  private Set<Integer> faultyNodeIds = Set.of(2);

  @Test
  void storesSmallBlobsOnTheCellAndCachesEachAtItsLeader() {
    List<BlobRef> blobs = writeBlobs(BLOB_LENGTH);

    assertThat(blobs).extracting(BlobRef::volumeId).containsOnly(CELL_VOLUME_ID);
    assertThat(blobs.stream().map(BlobRef::getBatchId).distinct().count())
        .as("the groups of a cell share batches")
        .isLessThan(blobs.size() / 3);
    for (int index = 0; index < blobs.size(); index++) {
      assertThat(cachingNodeIds.get(blobs.get(index))).containsExactly(1 + index % 3);
    }
  }

  @Test
  void usesVolumesOfTheLeaderForAGroupWithoutACell() {
    groupReplicas = createNodes(4, 7, 10);

    List<BlobRef> blobs = writeBlobs(BLOB_LENGTH);

    for (int index = 0; index < blobs.size(); index++) {
      assertThat(blobs.get(index).volumeId()).isEqualTo(2 + index % 3);
    }
  }

  @Test
  void keepsBlobsOnTheirLeadersWhileAnotherNodeOfTheCellFails() {
    fault = Fault.FAILING_NODE;
    volumes.add(new Volume(5, 1, createNodes(1, 4, 7), true));
    volumes.add(new Volume(6, 1, createNodes(3, 5, 8), true));

    List<BlobRef> blobs = writeBlobs(BLOB_LENGTH);

    for (int index = 30; index < blobs.size(); index += 3) {
      assertThat(List.of(blobs.get(index), blobs.get(index + 2)))
          .extracting(BlobRef::volumeId)
          .containsExactly(5, 6);
      assertThat(cachingNodeIds.get(blobs.get(index))).containsExactly(1);
    }
  }

  @Test
  void keepsBlobsOnTheirCellWhileEveryVolumeLacksAReplica() {
    fault = Fault.FAILING_NODE;
    faultyNodeIds = Set.of(2, 5, 8, 11);

    List<BlobRef> blobs = writeBlobs(BLOB_LENGTH);

    for (int index = 150; index < blobs.size(); index += 3) {
      assertThat(blobs.get(index).volumeId()).isEqualTo(CELL_VOLUME_ID);
    }
  }

  @Test
  void leavesACellWithANodeThatIsReportedDeadUnlessEveryVolumeHasOne() {
    deadNodes = createNodes(2);
    assertThat(writeBlobs(BLOB_LENGTH)).noneMatch(blob -> blob.volumeId() == CELL_VOLUME_ID);

    deadNodes = createNodes(2, 5, 8, 11);
    assertThat(writeBlobs(BLOB_LENGTH)).allMatch(blob -> blob.volumeId() == CELL_VOLUME_ID);
  }

  @Test
  void spreadsLargeBlobs() {
    assertThat(writeBlobs(BlobRef.MAX_SMALL_LENGTH + 1))
        .extracting(BlobRef::volumeId)
        .contains(2, 3, 4);
  }

  @Test
  void spreadsAllBlobsBeforeTheUpgradeIsFinalized() {
    wireVersion = WireVersions.VERSION_3;

    assertThat(writeBlobs(BLOB_LENGTH)).extracting(BlobRef::volumeId).contains(2, 3, 4);
  }

  @ParameterizedTest
  @EnumSource
  void usesOtherVolumesDuringAFault(Fault injected) {
    fault = injected;

    List<BlobRef> blobs = writeBlobs(BLOB_LENGTH);

    assertThat(blobs.stream().filter(blob -> blob.volumeId() != CELL_VOLUME_ID))
        .hasSizeGreaterThanOrEqualTo(
            fault == Fault.SATURATED_CELL ? blobs.size() / 2 : blobs.size());
  }

  @ParameterizedTest
  @EnumSource
  void prefersAnotherCellToNodesWithoutMetadata(Fault injected) {
    fault = injected;
    placeGroupsOnTwoCells();
    volumes.add(new Volume(5, 1, createNodes(1, 8, 12), true));

    assertThat(writeBlobs(BLOB_LENGTH))
        .extracting(BlobRef::volumeId)
        .contains(2)
        .isSubsetOf(CELL_VOLUME_ID, 2);
  }

  @Test
  void usesNodesWithoutMetadataIfEveryCellIsFull() {
    fault = Fault.FULL_NODE;
    faultyNodeIds = Set.of(2, 5);
    placeGroupsOnTwoCells();

    assertThat(writeBlobs(BLOB_LENGTH)).extracting(BlobRef::volumeId).isSubsetOf(3, 4);
  }

  private void placeGroupsOnTwoCells() {
    groups =
        IntStream.rangeClosed(1, 2)
            .mapToObj(id -> {
              List<NodeRef> replicas = volumes.get(id - 1).replicas();
              return new GroupPlacement(id, replicas, List.of(), replicas, 0);
            })
            .toList();
  }

  /** The blob with index {@code i} has a key whose leader is replica {@code i % 3}. */
  private List<BlobRef> writeBlobs(int length) {
    List<NodeInfo> nodes =
        deadNodes.stream()
            .map(node -> new NodeInfo(node, "", NodeInfo.Role.STORAGE, "", "", false, false))
            .toList();
    ClusterMap map = new ClusterMap(1, nodes, groups, volumes, wireVersion);
    BlobQueues queues =
        new BlobQueues(
            BatchLoop.createShared(scheduler, new FixedBatchPolicy(3_000_000, false), metrics),
            this,
            new SplittableRandom(1),
            new VolumeDirectory(() -> map, this::findOwner),
            () -> completedFuture(Empty.INSTANCE),
            new AtomicInteger(),
            metrics);
    BlobClient client =
        new ReplicatedBlobClient(queues, queues, new BlobCache(1 << 20, Arena.ofAuto()), metrics);
    List<BlobRef> blobs = Arrays.asList(new BlobRef[300]);
    for (int index = 0; index < blobs.size(); index++) {
      client.startWrite(Unpooled.wrappedBuffer(new byte[length]), new Listener(blobs, index));
      scheduler.advanceClock(1);
    }
    scheduler.advanceClock(2_000);
    assertThat(blobs).doesNotContainNull();
    return blobs;
  }

  private record Listener(List<BlobRef> blobs, int index) implements BlobWriteListener {
    @Override
    public ObjectKey getKey() {
      return ObjectKey.of(1 + index % 3, "key");
    }

    @Override
    public void onBlobWritten(BlobRef blob) {
      blobs.set(index, blob);
    }

    @Override
    public void onBlobWriteFailed(RuntimeException failure) {
      throw failure;
    }
  }

  private EpochRecord findOwner(ObjectKey key) {
    NodeRef leader = groupReplicas.get((int) key.getBucketId() - 1);
    return new EpochRecord(
        1, false, 1, leader, List.of(), new WitnessIdentity(leader, 1), groupReplicas);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    int nodeId = Integer.parseInt(address);
    if (request instanceof WriteBlobs write) {
      recordCachedBlobs(write);
    }
    Fault nodeFault = faultyNodeIds.contains(nodeId) ? fault : null;
    CompletableFuture<R> result = new CompletableFuture<>();
    WriteStatus status =
        nodeFault == Fault.FULL_NODE
            ? WriteStatus.DISK_FULL
            : nodeFault == Fault.NEW_MEMBERSHIP ? WriteStatus.STALE_MEMBERSHIP : WriteStatus.STORED;
    if (nodeFault == Fault.FAILING_NODE) {
      scheduler.schedule(
          1,
          () ->
              result.completeExceptionally(
                  new RpcException(RpcException.Code.UNAVAILABLE, "Injected")));
    } else if (nodeFault != Fault.SILENT_NODE) {
      scheduler.schedule(
          fault == Fault.SATURATED_CELL && nodeId <= 3 ? 400 : 2,
          () -> result.complete((R) new BlobRpc.WriteResult(status, 0)));
    }
    return result;
  }

  private void recordCachedBlobs(WriteBlobs write) {
    for (int slot = 0; slot < write.lengths().length; slot++) {
      if (write.cache() || (write.cachedSlots() >>> slot & 1) != 0) {
        BlobRef blob =
            BlobRef.of(
                write.volumeId(), write.generation(), write.batchId(), slot, write.lengths()[slot]);
        cachingNodeIds.computeIfAbsent(blob, _ -> new ArrayList<>()).add(write.nodeId());
      }
    }
  }

  private static List<NodeRef> createNodes(int... ids) {
    return IntStream.of(ids).mapToObj(id -> new NodeRef(id, Integer.toString(id))).toList();
  }
}
