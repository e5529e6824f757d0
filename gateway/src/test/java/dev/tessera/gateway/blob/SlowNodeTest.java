package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four volumes on twelve nodes, in virtual time. No call is ever overdue. */
class SlowNodeTest implements RpcClient {
  private static final int VOLUME_COUNT = 4;
  private static final long USUAL_MILLIS = 3;
  private static final long SLOW_MILLIS = 19;
  private ClusterMap map =
      new ClusterMap(
          1,
          List.of(),
          List.of(),
          IntStream.range(0, VOLUME_COUNT).mapToObj(SlowNodeTest::createVolume).toList());

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final SplittableRandom random = new SplittableRandom(1);
  private final BlobQueues queues =
      new BlobQueues(
          BatchLoop.createLocal(scheduler, FixedBatchPolicy.IDLE, metrics),
          this,
          random.split(),
          new VolumeDirectory(() -> map),
          () -> completedFuture(Empty.INSTANCE),
          new AtomicInteger(),
          metrics);
  private final BlobClient client =
      new ReplicatedBlobClient(queues, queues, new BlobCache(0), metrics);
  private long firstNodeMillis = USUAL_MILLIS;
  private int firstNodeCallCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void avoidsASlowNodeUntilItRecovers(boolean writes) {
    int usualCount = sendRequests(writes);

    firstNodeMillis = SLOW_MILLIS;
    assertThat(sendRequests(writes)).isBetween(1, usualCount / 5);

    firstNodeMillis = USUAL_MILLIS;
    sendRequests(writes);
    assertThat(sendRequests(writes)).isGreaterThan(usualCount * 4 / 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void avoidsANodeWhileTheMapMarksItSlow(boolean writes) {
    int usualCount = sendRequests(writes);
    NodeInfo node =
        new NodeInfo(new NodeRef(1, "1"), "", NodeInfo.Role.STORAGE, "", "", true, false);

    map = new ClusterMap(2, List.of(node.withSlow(true)), List.of(), map.volumes());
    assertThat(sendRequests(writes)).isZero();

    map = new ClusterMap(3, List.of(node), List.of(), map.volumes());
    assertThat(sendRequests(writes)).isGreaterThan(usualCount * 4 / 5);
  }

  /** Returns the calls to the first node during 5 s. */
  private int sendRequests(boolean writes) {
    firstNodeCallCount = 0;
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int count = 0; count < 5_000; count++) {
      BlobRef blob = BlobRef.of(1 + random.nextInt(VOLUME_COUNT), 1, random.nextInt(1 << 30), 0, 1);
      results.add(
          writes
              ? client.writeBlob(Unpooled.wrappedBuffer(new byte[1]))
              : client.readBlob(blob, 0, 1).thenAccept(ByteBuf::release));
      scheduler.advanceClock(1);
    }
    scheduler.advanceClock(100);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    return firstNodeCallCount;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    boolean isFirstNode = address.equals("1");
    firstNodeCallCount += isFirstNode ? 1 : 0;
    Object response =
        request instanceof BlobRpc.ReadBlobs read
            ? readZeros(read)
            : new BlobRpc.WriteResult(BlobRpc.WriteStatus.STORED, 0);
    CompletableFuture<R> result = new CompletableFuture<>();
    scheduler.schedule(
        isFirstNode ? firstNodeMillis : USUAL_MILLIS, () -> result.complete((R) response));
    return result;
  }

  private static BlobRpc.ReadResult readZeros(BlobRpc.ReadBlobs read) {
    ByteBuf payload = Unpooled.buffer();
    read.ranges().forEach(range -> range.encode(Unpooled.wrappedBuffer(new byte[1]), payload));
    return new BlobRpc.ReadResult(
        Collections.nCopies(read.ranges().size(), BlobRpc.ReadStatus.FOUND), payload);
  }

  private static Volume createVolume(int index) {
    return new Volume(
        index + 1,
        1,
        IntStream.rangeClosed(3 * index + 1, 3 * index + 3)
            .mapToObj(id -> new NodeRef(id, Integer.toString(id)))
            .toList(),
        true);
  }
}
