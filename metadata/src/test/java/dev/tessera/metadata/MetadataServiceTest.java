package dev.tessera.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.WebhookClient;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader of epoch 1, whose reads of the store wait until the test runs them. */
class MetadataServiceTest implements Scheduler, RpcServer, RpcClient {
  private static final NodeRef SELF = new NodeRef(1, "self");

  private final Map<RpcMethod<?, ?>, Function<?, ?>> handlers = new HashMap<>();
  private final List<Runnable> queuedReads = new ArrayList<>();
  private final List<Runnable> queuedListings = new ArrayList<>();
  private StateMachine<ApplyResult> machine;
  private long logIndex;

  @BeforeEach
  void startLeader() {
    MetadataService service =
        new MetadataService(
            new NodeContext(
                SELF,
                this,
                this,
                queuedReads::add,
                queuedListings::add,
                queuedReads::add,
                new ObjectRowCache(64 << 10, Arena.ofAuto()),
                ReadLimits.DEFAULT,
                () -> ClusterMap.EMPTY,
                InstantSource.system(),
                new Random(1),
                new SimpleMeterRegistry(),
                WebhookClient.NONE,
                CompletableFuture::new));
    service.start(this);
    GroupReplica replica = service.addReplica(1);
    machine = replica.getStateMachine();
    machine.restore(new InMemoryKeyValueStore());
    openEpoch(1, SELF, new RangeChange.Initialize(List.of(KeyRange.ALL)));
    replica.start(createStalledLog());
    machine.onLeaderStart(1);
  }

  @Test
  void respondsAsTheLeaderWithinItsEpoch() {
    CompletableFuture<ReadResponse> response = startRead();

    List.copyOf(queuedReads).forEach(Runnable::run);

    assertThat(response.resultNow().fromLeader()).isTrue();
  }

  @Test
  void servesAPointReadWhileAListingWaits() {
    ObjectKey prefix = ObjectKey.of(1, "");
    CompletableFuture<ReadResponse> listing =
        startRead(new Query.ListObjects(prefix, KeyRange.ofPrefix(prefix), "", 1_000));
    CompletableFuture<ReadResponse> pointRead = startRead();

    List.copyOf(queuedReads).forEach(Runnable::run);
    assertThat(pointRead).isCompleted();
    assertThat(listing).isNotDone();

    queuedListings.forEach(Runnable::run);
    assertThat(listing).isCompleted();
  }

  /** As a follower, it can have applied a write before the new leader, which still omits it. */
  @Test
  void respondsAsAFollowerIfAnotherLeaderOpenedAnEpochWhileTheReadWaited() {
    CompletableFuture<ReadResponse> response = startRead();

    machine.onLeaderStop();
    openEpoch(2, new NodeRef(2, "successor"), new RangeChange.Keep());
    List.copyOf(queuedReads).forEach(Runnable::run);

    assertThat(response.resultNow().fromLeader()).isFalse();
  }

  @Override
  public long getMillis() {
    return 0;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return () -> {};
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(method, handler);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return new CompletableFuture<>();
  }

  /** Applies the entries that open {@code epoch}, in the term with the same number. */
  private void openEpoch(int epoch, NodeRef leader, RangeChange change) {
    GroupCommand open =
        new GroupCommand.Open(epoch, leader, new WitnessIdentity(leader, 1), List.of(SELF), change);
    for (GroupCommand command : List.of(new GroupCommand.Seal(), open)) {
      machine.apply(++logIndex, epoch, GroupCommand.CODEC.encode(command));
    }
  }

  private CompletableFuture<ReadResponse> startRead() {
    return startRead(new Query.GetObject(ObjectKey.of(1, "key")));
  }

  @SuppressWarnings("unchecked") // register stores each handler under its own method.
  private CompletableFuture<ReadResponse> startRead(Query query) {
    return ((Function<ReadRequest, CompletableFuture<ReadResponse>>) handlers.get(MetadataRpc.READ))
        .apply(new ReadRequest(1, List.of(query), 1_000, 1));
  }

  /** Returns a log that this node leads, and that commits nothing. */
  @SuppressWarnings("unchecked")
  private static ReplicatedLog<ApplyResult> createStalledLog() {
    return (ReplicatedLog<ApplyResult>)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getLeader" -> SELF;
                  case "getEntryAgeNanos" -> 0L;
                  case "getVoters" -> List.of(SELF);
                  default -> new CompletableFuture<>();
                });
  }
}
