package dev.tessera.metadata.leader.expiry;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader's expiry of the rows of SDK calls, on the real state machine. */
class CallExpiryTest implements RpcClient {
  private static final int PAGE_ROW_COUNT = 4_096;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private final List<Integer> deletedCounts = new ArrayList<>();
  private final CallExpiry expiry = new CallExpiry(createTerm());
  private int remainingProposalCount = Integer.MAX_VALUE;
  private long nextCallHash = 1;

  @Test
  void proposesNothingWhileNoRowHasExpired() {
    assertThat(runScan()).isCompleted();
    writeCalls(10_000);
    group.apply(new GroupCommand.Tick(Invocation.RETENTION_MILLIS));

    assertThat(runScan()).isCompleted();
    assertThat(deletedCounts).isEmpty();
  }

  @Test
  void deletesAtMostOnePageWithEachEntryAndResumesAfterAFailure() {
    writeCalls(3 * PAGE_ROW_COUNT + 1);
    group.apply(new GroupCommand.Tick(Invocation.RETENTION_MILLIS + 1));

    remainingProposalCount = 1;
    assertThat(runScan()).isCompletedExceptionally();
    remainingProposalCount = Integer.MAX_VALUE;
    assertThat(runScan()).isCompleted();

    assertThat(deletedCounts).containsExactly(PAGE_ROW_COUNT, PAGE_ROW_COUNT, PAGE_ROW_COUNT, 1);
    assertThat(group.countCallRows()).isZero();
  }

  @Test
  void keepsExactlyTheRowsOfTheRetentionUnderConstantLoad() {
    int callsPerPeriod = 600;
    int retainedPeriodCount = (int) (Invocation.RETENTION_MILLIS / CallExpiry.SCAN_PERIOD_MILLIS);
    for (int period = 1; period <= 3 * retainedPeriodCount; period++) {
      writeCalls(callsPerPeriod);
      group.apply(new GroupCommand.Tick(period * CallExpiry.SCAN_PERIOD_MILLIS));
      runScan();
      assertThat(group.countCallRows())
          .as("period=%d", period)
          .isEqualTo(callsPerPeriod * Math.min(period, retainedPeriodCount));
    }
  }

  @Test
  void proposesARotationOnlyWhenOneIsDueAndKeepsAtMostThreePeriods() {
    long stepMillis = Invocation.RETENTION_MILLIS / 10;
    for (int step = 0; step < 50; step++) {
      group.apply(new GroupCommand.Tick(step * stepMillis));
      expiry.rotatePeriods();
      scheduler.advanceClock(1);
      writeCalls(100);
      assertThat(group.countCallRows())
          .as("step=%d", step)
          .isBetween(100 * Math.min(step + 1, 11), 100 * 16);
    }
    assertThat(deletedCounts).hasSizeLessThanOrEqualTo(20);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    throw new AssertionError("The scan has called address=" + address);
  }

  private CompletableFuture<Empty> runScan() {
    CompletableFuture<Empty> scan = expiry.expireCalls();
    scheduler.advanceClock(1);
    return scan;
  }

  /** The calls of different periods share their keys, so that a page has rows of each age. */
  private void writeCalls(int callCount) {
    List<Mutation> mutations = new ArrayList<>();
    List<WriteRequest.Origin> origins = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      long hash = nextCallHash++;
      mutations.add(new Mutation.DeleteObject(TestGroup.createKey("key" + index), Condition.NONE));
      origins.add(
          new WriteRequest.Origin(0, new Invocation(hash, 1, hash, Invocation.Kind.WRITE), 0));
    }
    group.writeCalls(mutations, origins);
  }

  private CompletableFuture<ApplyResult> applyEntry(byte[] entry) {
    if (remainingProposalCount-- <= 0) {
      return failedFuture(new RpcException(RpcException.Code.UNAVAILABLE, "No quorum"));
    }
    int rowCount = group.countCallRows();
    ApplyResult result = group.apply(GroupCommand.CODEC.decode(entry));
    deletedCounts.add(rowCount - group.countCallRows());
    return completedFuture(result);
  }

  @SuppressWarnings("unchecked") // The scan calls no method of the log but propose.
  private LeaderTerm createTerm() {
    ReplicatedLog<ApplyResult> log =
        (ReplicatedLog<ApplyResult>)
            Proxy.newProxyInstance(
                ReplicatedLog.class.getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, _, arguments) -> applyEntry((byte[]) arguments[0]));
    NodeContext node =
        new NodeContext(
            new NodeRef(1, "node"),
            scheduler,
            this,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.DEFAULT,
            () -> new ClusterMap(1, List.of(), List.of(), List.of(), WireVersions.VERSION_3),
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    return new LeaderTerm(1, 1, node, log, group.getMachine());
  }
}
