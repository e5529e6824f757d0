package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReachabilityTest extends MockGroup {
  private final RpcException timeout = new RpcException(RpcException.Code.TIMEOUT, "No response");

  private final Reachability reachability = calls.getReachability();

  @Test
  void evictsOnlyTheLeastRecentlyUsedNodeAboveTheLimit() {
    for (int id = 0; id < Reachability.MAX_NODE_COUNT; id++) {
      reachability.recordFailure(createWitness(id), timeout);
    }
    assertThat(reachability.isReachable(createWitness(0))).isFalse();

    reachability.recordFailure(createWitness(Reachability.MAX_NODE_COUNT), timeout);

    assertThat(
            IntStream.rangeClosed(0, Reachability.MAX_NODE_COUNT)
                .filter(id -> reachability.isReachable(createWitness(id))))
        .containsExactly(1);
  }

  private static NodeRef createWitness(int id) {
    return new NodeRef(id, "witness");
  }

  @Override
  void handleRequest(Object request, CompletableFuture<Object> response) {
    throw new AssertionError("Unexpected request=" + request);
  }
}
