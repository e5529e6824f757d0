package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.client.MetadataQueues;
import dev.tessera.gateway.metadata.client.ValidatingMetadataClient;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.AdaptiveBatchPolicy;
import dev.tessera.rpc.batch.BatchLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** One group that owns every key, in virtual time. Subclasses serve the reads and writes. */
public abstract class MockGroup implements RpcClient {
  /** The replica's monotonic clock minus the gateway's. */
  public static final long LEADER_CLOCK_OFFSET_MILLIS = 1_000_000;

  private static final NodeRef REPLICA = new NodeRef(1, "replica");
  public static final EpochRecord RECORD =
      new EpochRecord(
          1,
          false,
          1,
          REPLICA,
          List.of(new OwnedRange(new KeyRange(ObjectKey.of(1, ""), ObjectKey.MAX), 0)),
          new WitnessIdentity(new NodeRef(2, "witness"), 1),
          List.of(REPLICA));

  public final VirtualScheduler scheduler = new VirtualScheduler();
  public final GroupDirectory directory =
      new GroupDirectory(scheduler, this, this::createMap, () -> completedFuture(Empty.INSTANCE));
  public final AdaptiveBatchPolicy policy = new AdaptiveBatchPolicy();
  public final BatchLoop loop = BatchLoop.createLocal(scheduler, policy, new SimpleMeterRegistry());
  public final GroupCalls calls = new GroupCalls(loop, this, directory);
  public int wireVersion = WireVersions.VERSION_3;

  /** The timeout of the last call that was passed to {@link #handleRequest}. */
  public long lastTimeoutMillis;

  public RpcMethod<?, ?> lastMethod;
  public int confirmationCount;

  /** The time that the gateway's clock has missed. */
  public long frozenMillis;

  public int pollCount;
  public int peerCount = 2;
  private long versionToCommit;

  @BeforeEach
  public void startDirectory() {
    directory.start();
    policy.start(scheduler, () -> peerCount, new SimpleMeterRegistry());
    scheduler.advanceClock(10);
  }

  public EpochRecord getRecord() {
    return RECORD;
  }

  /** Arranges the completion of {@code response}. */
  public abstract void handleRequest(Object request, CompletableFuture<Object> response);

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<Object> response = new CompletableFuture<>();
    scheduler.schedule(
        timeoutMillis,
        () ->
            response.completeExceptionally(
                new RpcException(RpcException.Code.TIMEOUT, "No response")));
    if (method.equals(MetadataRpc.CONFIRM)) {
      confirmationCount++;
      scheduler.schedule(
          1,
          () ->
              response.complete(
                  new MetadataRpc.ConfirmResponse(List.of(MetadataRpc.EpochStatus.OPEN))));
    } else if (method.equals(MetadataRpc.WRITE) && versionToCommit != 0) {
      WriteResult result =
          new WriteResult.Applied(versionToCommit, List.of(MutationResult.OK), List.of());
      versionToCommit = 0;
      scheduler.schedule(1, () -> response.complete(result));
    } else if (request instanceof Empty) {
      pollCount++;
      long monotonicMillis = LEADER_CLOCK_OFFSET_MILLIS + frozenMillis + scheduler.getMillis();
      GroupStatus status =
          new GroupStatus(
              1, getRecord(), 1, scheduler.getMillis(), true, true, List.of(), false, 0, 0, 0);
      scheduler.schedule(
          1,
          () ->
              response.complete(
                  new MetadataRpc.GroupStatuses(
                      List.of(status), 0, monotonicMillis, /* clockId= */ 1)));
    } else {
      lastTimeoutMillis = timeoutMillis;
      lastMethod = method;
      handleRequest(request, response);
    }
    return (CompletableFuture<R>) response;
  }

  /** Returns a client of this group, with a cold cache. */
  public final MetadataClient createClient(MeterRegistry metrics) {
    return createClient(new MetadataCache(8 << 20, Arena.ofAuto(), metrics), metrics);
  }

  public final MetadataClient createClient(MetadataCache cache, MeterRegistry metrics) {
    MetadataQueues queues =
        new MetadataQueues(loop, this, directory, cache, new SplittableRandom(2));
    return new ValidatingMetadataClient(queues, queues, new SplittableRandom(1), metrics);
  }

  /** Lets {@code client} see a write of an unrelated key commit at {@code version}. */
  public final void commitVersion(MetadataClient client, long version) {
    versionToCommit = version;
    CompletableFuture<MutationResult> result =
        client.writeMutation(
            new Mutation.DeleteObject(ObjectKey.of(1, "unrelated"), Condition.NONE),
            WriteSource.withoutClient(client.createDeadline()));
    scheduler.advanceClock(10);
    assertThat(result).isCompletedWithValue(MutationResult.OK);
  }

  private ClusterMap createMap() {
    return new ClusterMap(
        1,
        List.of(),
        List.of(new GroupPlacement(1, List.of(REPLICA), List.of(), List.of(REPLICA), 0)),
        List.of(),
        wireVersion);
  }
}
