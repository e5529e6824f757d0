package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmResponse;
import dev.tessera.protocol.metadata.MetadataRpc.EpochStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchQueue;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which members of a fence set a busy gateway with many peers asks, in virtual time. */
class EpochConfirmationsTest extends MockGroup {
  private static final List<NodeRef> NODES =
      List.of(new NodeRef(11, "a"), new NodeRef(12, "b"), new NodeRef(13, "c"));
  private static final EpochRecord FENCED_RECORD =
      new EpochRecord(1, false, 1, NODES.getFirst(), RECORD.ranges(), RECORD.witness(), NODES);

  private final BatchLoop sharedLoop =
      BatchLoop.createShared(
          scheduler,
          new FixedBatchPolicy(4_000_000, /* areCallsCheap= */ false),
          new SimpleMeterRegistry());
  private final GroupCalls sharedCalls = new GroupCalls(sharedLoop, this, directory);
  private final EpochConfirmations confirmations = new EpochConfirmations(sharedCalls);
  private final List<String> askedAddresses = new ArrayList<>();
  private final List<String> silentAddresses = new ArrayList<>();
  private final List<String> sealedAddresses = new ArrayList<>();
  private CompletableFuture<Empty> result = new CompletableFuture<>();

  @Test
  void asksOnlyAMajorityOfNodesWithoutOtherCalls() {
    runRound(List.of(), 100);

    assertThat(result).isCompletedWithValue(Empty.INSTANCE);
    assertThat(askedAddresses).hasSize(2);
  }

  @Test
  void asksTheNodesThatGetAPacketAnyway() {
    for (int count = 0; count < 3; count++) {
      runRound(NODES.subList(1, 3), 20);
      assertThat(askedAddresses).containsExactly("b", "c");
    }

    runRound(NODES, 20);
    assertThat(askedAddresses).containsExactly("a", "b", "c");
  }

  @Test
  void asksTheThirdNodeAfterAnOverdueCallAndThenAtOnce() {
    silentAddresses.add("b");

    runRound(NODES.subList(0, 2), 40);
    assertThat(result).isCompletedWithValue(Empty.INSTANCE);

    runRound(NODES.subList(0, 2), 6);
    assertThat(result).isCompletedWithValue(Empty.INSTANCE);
  }

  @Test
  void asksTheThirdNodeAfterARefusalAndFailsWithoutAMajority() {
    sealedAddresses.add("a");
    runRound(NODES.subList(0, 2), 10);
    assertThat(result).isCompletedWithValue(Empty.INSTANCE);

    sealedAddresses.add("c");
    runRound(NODES.subList(0, 2), 10);
    assertThat(result).isCompletedExceptionally();
  }

  /** Starts a round in a flush that then calls {@code calledNodes}. */
  private void runRound(List<NodeRef> calledNodes, int durationMillis) {
    askedAddresses.clear();
    BatchQueue<Runnable> queue =
        new BatchQueue<>(
            sharedLoop,
            new BatchQueue.Kind("test", /* hasWrites= */ false, 8, 2),
            _ -> 1,
            tasks -> {
              tasks.forEach(Runnable::run);
              return completedFuture(Empty.INSTANCE);
            });
    queue.add(() -> result = confirmations.joinRound(1, FENCED_RECORD).getResult());
    for (NodeRef node : calledNodes) {
      queue.add(() -> sharedCalls.callNode(node, MetadataRpc.DESCRIBE_GROUPS, Empty.INSTANCE, 100));
    }
    scheduler.advanceClock(durationMillis);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (!(request instanceof ConfirmRequest)) {
      return super.call(address, method, request, timeoutMillis);
    }
    askedAddresses.add(address);
    CompletableFuture<Object> response = new CompletableFuture<>();
    if (!silentAddresses.contains(address)) {
      EpochStatus status =
          sealedAddresses.contains(address) ? EpochStatus.SEALED : EpochStatus.OPEN;
      scheduler.schedule(1, () -> response.complete(new ConfirmResponse(List.of(status))));
    }
    return (CompletableFuture<R>) response;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    throw new AssertionError("Unexpected request=" + request);
  }
}
