package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.ObjectRowCache;
import dev.tessera.metadata.state.ReadLimits;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A range copy from the real state machine, while SDK calls add rows behind its scan. */
class RangeCopyTest implements RpcClient {
  private static final int CALLS_PER_CHUNK = 1_000;
  private static final int LOADED_CHUNK_COUNT = 20;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private final RangeCopy copy = createCopy();

  /** The rows that were written during the copy, and that the destination lacks. */
  private final Set<ByteBuffer> unsentRows = new HashSet<>();

  private int maxUnsentCount;
  private int chunkCount;
  private long nextCallHash = 1;

  @Test
  void boundsTheDirtyRowsDuringTheScanOfCalls() {
    for (int batchCount = 0; batchCount < 10; batchCount++) {
      writeCalls("z".repeat(500));
    }

    CompletableFuture<Empty> copied = copy.copyInBackground();
    scheduler.advanceClock(1);

    assertThat(copied).isCompleted();
    assertThat(chunkCount).isEqualTo(LOADED_CHUNK_COUNT);
    assertThat(maxUnsentCount).isLessThan(5 * CALLS_PER_CHUNK);
  }

  @Override
  @SuppressWarnings("unchecked") // The copy calls only the import method.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (((MoveRpc.ImportRequest) request).command() instanceof GroupCommand.ImportChunk chunk
        && chunkCount < LOADED_CHUNK_COUNT) {
      chunk.chunk().rows().forEach(row -> unsentRows.remove(ByteBuffer.wrap(row.key())));
      chunkCount++;
      ApplyResult result = writeCalls("a");
      copy.trackWrites(List.of(), result);
      result.versionRows().forEach(row -> unsentRows.add(ByteBuffer.wrap(row)));
      maxUnsentCount = Math.max(maxUnsentCount, unsentRows.size());
    }
    return completedFuture((R) Empty.INSTANCE);
  }

  private ApplyResult writeCalls(String prefix) {
    List<Mutation> mutations = new ArrayList<>();
    List<WriteRequest.Origin> origins = new ArrayList<>();
    for (int index = 0; index < CALLS_PER_CHUNK; index++) {
      long hash = nextCallHash++;
      mutations.add(new Mutation.DeleteObject(TestGroup.createKey(prefix + index), Condition.NONE));
      origins.add(
          new WriteRequest.Origin(0, new Invocation(hash, 1, hash, Invocation.Kind.WRITE), 0));
    }
    return group.writeCalls(mutations, origins);
  }

  /** Before wire version 3, a copy reads snapshots and needs no log. */
  private RangeCopy createCopy() {
    NodeRef self = new NodeRef(1, "node");
    GroupPlacement destination = new GroupPlacement(2, List.of(), List.of(), List.of(self), 0);
    NodeContext node =
        new NodeContext(
            self,
            scheduler,
            this,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.NONE,
            () ->
                new ClusterMap(
                    1, List.of(), List.of(destination), List.of(), WireVersions.VERSION_3 - 1),
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    LeaderTerm term = new LeaderTerm(1, 1, node, null, group.getMachine());
    return new RangeCopy(
        term,
        new GroupCaller(term, destination.id()),
        new MoveState.Outgoing(
            1, destination.id(), KeyRange.ofBucket(TestGroup.BUCKET_ID), MoveState.Phase.COPYING));
  }
}
