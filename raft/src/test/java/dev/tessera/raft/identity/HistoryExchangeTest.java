package dev.tessera.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.raft.identity.HistoryExchange.History;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryExchangeTest {
  @Test
  void observerOfAVerifiedRunHasNotSeenALaterMinorGeneration() {
    assertThat(hasSeenLastGeneration(new Position(7, 0))).isTrue();
    assertThat(hasSeenLastGeneration(new Position(7, 60))).isFalse();
  }

  private static boolean hasSeenLastGeneration(Position start) {
    Observation seen = new Observation(1, new Position(7, 0));
    PeerLedger.Entry entry =
        new PeerLedger.Entry(new NodeRef(9, "self"), PeerLedger.VERIFIED_RUN_SCOPE, seen, 0);
    return new HistoryExchange(new UnusedClient())
        .hasSeenLastGeneration(
            "observer", new History(List.of(entry), List.of()), new Progress(2, start, start));
  }

  private static final class UnusedClient implements RpcClient {
    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      throw new AssertionError("Unexpected call to address=" + address);
    }
  }
}
