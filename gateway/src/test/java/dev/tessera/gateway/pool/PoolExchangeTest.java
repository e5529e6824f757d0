package dev.tessera.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.protocol.pool.PoolRpc.Declined;
import dev.tessera.protocol.pool.PoolRpc.ReadResult;
import dev.tessera.protocol.pool.PoolRpc.Task;
import dev.tessera.protocol.pool.PoolRpc.TaskBatch;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** One gateway and the seven other members of its pool, in virtual time. */
class PoolExchangeTest implements RpcClient {
  private static final ClusterMap MAP =
      PoolLayoutTest.createMap(PoolLayoutTest.createGateways(8, 1));
  private static final ObjectKey KEY = ObjectKey.of(1, "key");
  private static final Task READ = new PoolRpc.Read(new Query.GetObject(KEY), 1, 1, null);
  private static final TaskResult ABSENT =
      new ReadResult(new QueryResult.Absent(), null, new byte[0]);

  /** It owns the groups 1, 9 and 17. */
  private static final String OWNER = MAP.nodes().get(1).ref().address();

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final SplittableRandom random = new SplittableRandom(1);
  private final OwnerSelector selector =
      new OwnerSelector(
          new PoolQueues(
              BatchLoop.createShared(scheduler, new FixedBatchPolicy(4_000_000, false), metrics),
              this,
              new PoolMembership(() -> MAP, MAP.nodes().getFirst().ref().address(), 8),
              random,
              metrics));
  private final Map<String, PoolServer> servers = new HashMap<>();
  private long ownerRoundTripMillis = 2;
  private long ownerTaskMillis = 5;
  private int ownerCallCount;
  private int ownerTaskCount;
  private int pendingCount;
  private int declinedCount;

  @Test
  void sendsOneCallInEachFlush() {
    sendTasks(400, this::drawGroupId);
    scheduler.advanceClock(50);

    assertThat(ownerTaskCount).isBetween(700, 900);
    assertThat(ownerCallCount).isBetween(100, 104);
    assertThat(pendingCount).isZero();
    assertThat(declinedCount).isZero();
  }

  @Test
  void bypassesAPausedOwnerLongBeforeTheTimeout() {
    sendTasks(100, this::drawGroupId);
    ownerRoundTripMillis = 900;
    sendTasks(100, this::drawGroupId);
    scheduler.advanceClock(20);

    assertThat(pendingCount).isZero();
    assertThat(declinedCount).isPositive();
    assertThat(selector.selectChannel(1, KEY).getOwner())
        .isIn(MAP.nodes().get(2).ref(), MAP.nodes().get(3).ref());
    scheduler.advanceClock(3_000);
    assertThat(selector.selectChannel(1, KEY).getOwner().address()).isEqualTo(OWNER);
  }

  @Test
  void leavesASlowOwnerAndReturnsAfterItsRecovery() {
    ownerRoundTripMillis = 25;
    sendTasks(500, this::drawGroupId);
    ownerTaskCount = 0;
    sendTasks(2_000, this::drawGroupId);
    assertThat(ownerTaskCount).as("of about 4,000").isLessThan(400);

    ownerRoundTripMillis = 2;
    sendTasks(8_000, this::drawGroupId);
    ownerTaskCount = 0;
    sendTasks(500, this::drawGroupId);
    assertThat(ownerTaskCount).isBetween(900, 1_100);
  }

  @Test
  void keepsAnOwnerWhoseStorageNodesAreSlow() {
    ownerTaskMillis = 500;
    sendTasks(2_000, this::drawGroupId);
    scheduler.advanceClock(600);

    assertThat(ownerTaskCount).isBetween(3_800, 4_200);
    assertThat(pendingCount).isZero();
    assertThat(declinedCount).isZero();
  }

  @Test
  void sendsAnOwnerAtMostTwiceItsShareOfAHotKey() {
    sendTasks(500, () -> 1);

    assertThat(ownerTaskCount).as("of 8,000").isBetween(2_000, 2_100);
  }

  @Test
  void boundsTheResultsOfACallerThatHasStopped() {
    List<PoolServer.Caller> callers = new ArrayList<>();
    PoolServer server = new PoolServer(scheduler, (_, caller) -> callers.add(caller));
    TaskResult page =
        new ReadResult(new QueryResult.FoundObject(new byte[200_000]), null, new byte[0]);
    server.exchangeTasks(new TaskBatch(1, 0, Collections.nCopies(1_000, READ)));
    callers.subList(1, callers.size()).forEach(caller -> caller.completeTask(page));

    assertThatThrownBy(() -> server.exchangeTasks(new TaskBatch(2, 0, List.of(READ))))
        .matches(failure -> RpcException.hasCode(failure, RpcException.Code.OVERLOADED));
    scheduler.advanceClock(2 * OwnerChannel.TASK_TIMEOUT_MILLIS);
    assertThat(callers.getFirst().isWaiting()).isFalse();
    callers.getFirst().completeTask(page);
    assertThat(server.exchangeTasks(new TaskBatch(1, 1_000, List.of(READ))).completions())
        .isEmpty();
  }

  @Test
  void declinesAResultThatWouldDelayTheOthers() {
    TaskResult huge =
        new ReadResult(new QueryResult.FoundObject(new byte[1 << 20]), null, new byte[0]);
    PoolServer server = new PoolServer(scheduler, (_, caller) -> caller.completeTask(huge));

    assertThat(server.exchangeTasks(new TaskBatch(1, 7, List.of(READ))).completions())
        .containsExactly(new PoolRpc.Completion(7, new Declined()));
  }

  private int drawGroupId() {
    return random.nextInt(1, 25);
  }

  /** Starts 16 tasks in each millisecond. */
  private void sendTasks(int durationMillis, IntSupplier drawGroupId) {
    for (int count = 1; count <= 16 * durationMillis; count++) {
      OwnerChannel channel = selector.selectChannel(drawGroupId.getAsInt(), KEY);
      if (channel != null) {
        pendingCount++;
        channel.submitTask(
            new ForwardedTask(READ, scheduler) {
              @Override
              void onResult(TaskResult result) {
                pendingCount--;
                declinedCount += result instanceof Declined ? 1 : 0;
              }
            });
      }
      if (count % 16 == 0) {
        scheduler.advanceClock(1);
      }
    }
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    boolean isOwner = address.equals(OWNER);
    TaskBatch batch = PoolRpc.EXCHANGE.requestCodec().decode(method.requestCodec().encode(request));
    if (isOwner) {
      ownerCallCount++;
      ownerTaskCount += batch.tasks().size();
    }
    PoolServer server =
        servers.computeIfAbsent(
            address,
            _ ->
                new PoolServer(
                    scheduler,
                    (_, caller) ->
                        scheduler.schedule(
                            isOwner ? ownerTaskMillis : 5, () -> caller.completeTask(ABSENT))));
    CompletableFuture<R> response = new CompletableFuture<>();
    scheduler.schedule(
        isOwner ? ownerRoundTripMillis : 2,
        () ->
            response.complete(
                method
                    .responseCodec()
                    .decode(PoolRpc.EXCHANGE.responseCodec().encode(server.exchangeTasks(batch)))));
    return response;
  }
}
