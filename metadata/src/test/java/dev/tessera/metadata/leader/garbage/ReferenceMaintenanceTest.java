package dev.tessera.metadata.leader.garbage;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.ReferenceQueries;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's building and pruning of back references, in virtual time. */
class ReferenceMaintenanceTest implements RpcClient {
  private static final int OBJECT_COUNT = 2_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private int wireVersion = ReferenceRpc.BACK_REFERENCES_VERSION - 1;
  private int proposalCount;

  @BeforeEach
  void storeObjects() {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      group.write(createPut((index % 2 == 0 ? "kept/" : "moved/") + index, "e".repeat(300), index));
    }
    new ReferenceMaintenance(createTerm()).start();
  }

  @Test
  void buildsOnlyAfterTheUpgradeAndThenProposesNothing() {
    scheduler.advanceClock(10_000);
    assertThat(proposalCount).isZero();

    finalizeUpgrade();

    assertThat(proposalCount).isGreaterThan(2);
    assertThat(createQueries().listReferences(List.of(BlobSpan.ALL), OBJECT_COUNT).references())
        .hasSize(OBJECT_COUNT);
    assertNoFurtherProposal();
  }

  @Test
  void prunesTheRowsOfAMovedRangeAfterADelay() {
    finalizeUpgrade();
    group.apply(new GroupCommand.StartMove(2, KeyRange.ofPrefix(createKey("moved/"))));
    group.changeEpoch(new RangeChange.HandOff(group.getState().moves().outgoing().number()));

    scheduler.advanceClock(ReferenceMaintenance.PRUNING_DELAY_MILLIS - 1_000);
    assertThat(listReleasedBlobs()).hasSize(OBJECT_COUNT / 2);
    scheduler.advanceClock(3_000);

    assertThat(listReleasedBlobs()).isEmpty();
    assertThat(createQueries().listReferences(List.of(BlobSpan.ALL), OBJECT_COUNT).references())
        .hasSize(OBJECT_COUNT / 2);
    assertNoFurtherProposal();
  }

  private void finalizeUpgrade() {
    wireVersion = ReferenceRpc.BACK_REFERENCES_VERSION;
    scheduler.advanceClock(2_000);
  }

  private void assertNoFurtherProposal() {
    proposalCount = 0;
    scheduler.advanceClock(10 * ReferenceMaintenance.PRUNING_DELAY_MILLIS);
    assertThat(proposalCount).isZero();
  }

  private List<BlobRef> listReleasedBlobs() {
    return createQueries().listReleasedBlobs(BlobSpan.ALL.start(), OBJECT_COUNT).blobs();
  }

  private ReferenceQueries createQueries() {
    return new ReferenceQueries(group.store, group.getState());
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    throw new UnsupportedOperationException(method.name());
  }

  private LeaderTerm createTerm() {
    return TestLeader.createTerm(
        group,
        scheduler,
        this,
        () -> new ClusterMap(1, List.of(), List.of(), List.of(), wireVersion),
        () -> proposalCount++);
  }
}
