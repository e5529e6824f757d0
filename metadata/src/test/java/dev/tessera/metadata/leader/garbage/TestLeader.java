package dev.tessera.metadata.leader.garbage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Leads a {@link TestGroup}, whose log applies each proposal at once. */
public final class TestLeader {
  private TestLeader() {}

  static LeaderTerm createTerm(
      TestGroup group,
      VirtualScheduler scheduler,
      RpcClient client,
      Supplier<ClusterMap> mapSupplier,
      Runnable onProposal) {
    NodeContext node =
        new NodeContext(
            new NodeRef(1, "first"),
            scheduler,
            client,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.DEFAULT,
            mapSupplier,
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    return createTerm(group, node, onProposal);
  }

  @SuppressWarnings("unchecked")
  public static LeaderTerm createTerm(TestGroup group, NodeContext node, Runnable onProposal) {
    ReplicatedLog<ApplyResult> log =
        (ReplicatedLog<ApplyResult>)
            Proxy.newProxyInstance(
                TestLeader.class.getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "isDiskFull", "isDiskExhausted" -> false;
                      case "awaitReadIndex" -> completedFuture(Empty.INSTANCE);
                      case "propose" -> {
                        onProposal.run();
                        yield completedFuture(
                            group.apply(GroupCommand.CODEC.decode((byte[]) arguments[0])));
                      }
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    return new LeaderTerm(1, 1, node, log, group.getMachine());
  }
}
