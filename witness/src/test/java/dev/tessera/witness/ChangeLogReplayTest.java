package dev.tessera.witness;

import static dev.tessera.witness.MarkerTables.getUpperBound;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLogReplayTest implements RpcClient {
  private static final long OPEN_VERSION = Versions.getOpenVersion(2);
  private static final List<NodeRef> REPLICAS =
      List.of(new NodeRef(1, "a"), new NodeRef(2, "b"), new NodeRef(3, "c"));
  private static final EpochRecord RECORD =
      new EpochRecord(
          2,
          false,
          1,
          REPLICAS.get(1),
          List.of(),
          new WitnessIdentity(new NodeRef(4, "w"), 1),
          REPLICAS);

  private final MarkerTable table = new MarkerTable(16, OPEN_VERSION);
  private final Queue<List<ChangeRecord>> pages = new ArrayDeque<>();
  private final List<String> calledAddresses = new ArrayList<>();

  @Test
  void lowersTheFloorAcrossPagesAndSkipsRecordsOfItsOwnEpoch() {
    pages.add(
        List.of(
            createRecord(30, 20, 3),
            createRecord(OPEN_VERSION, 30),
            createRecord(OPEN_VERSION + 1, OPEN_VERSION, 4)));
    pages.add(List.of(createRecord(20, 10, 2)));
    pages.add(List.of());

    runReplay();

    assertThat(IntStream.rangeClosed(1, 4).mapToLong(hash -> getUpperBound(table, hash, hash, -1)))
        .containsExactly(10L, 20L, 30L, 10L);
  }

  @Test
  void stopsAtAGap() {
    pages.add(List.of(createRecord(20, 10, 2), createRecord(OPEN_VERSION, 30)));

    runReplay();

    assertThat(table.getFloor()).isEqualTo(30);
    assertThat(calledAddresses).hasSize(1);
  }

  @Test
  void triesEachReplicaLeaderFirstAndThenKeepsTheFloor() {
    runReplay();

    assertThat(calledAddresses).containsExactly("b", "a", "c", "b", "a", "c");
    assertThat(table.getFloor()).isEqualTo(OPEN_VERSION);
  }

  @Test
  void dividesLargePageIntoTasksThatStopAtCancellation() {
    int[] hashes = new int[ChangeLogReplay.HASHES_PER_TASK];
    pages.add(
        List.of(
            createRecord(8, 7, hashes),
            createRecord(9, 8, hashes),
            createRecord(OPEN_VERSION, 9, hashes)));
    List<Runnable> tasks = new ArrayList<>();

    var replay =
        new ChangeLogReplay(
                tasks::add,
                this,
                1,
                RECORD.getReplicasLeaderFirst(),
                table,
                ChangeLogReplay.Coverage.NONE)
            .start();
    assertThat(table.getFloor()).isEqualTo(9);
    tasks.removeFirst().run();
    assertThat(table.getFloor()).isEqualTo(8);
    replay.cancel(false);
    tasks.removeFirst().run();
    assertThat(table.getFloor()).isEqualTo(8);
  }

  @Test
  void rejectsAnAdvanceAfterAGap() {
    WitnessShard shard = new WitnessShard(1, RECORD, table, completedFuture(Empty.INSTANCE), 0);

    assertThatThrownBy(() ->
            shard.advanceMarkers(
                new WitnessRpc.AdvanceRequest(
                    1, OPEN_VERSION + 1, OPEN_VERSION + 2, new int[] {1}, 0),
                0,
                FailureDetector.NONE))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("Gap");
    assertThat(getUpperBound(table, 1, 1, -1)).isEqualTo(OPEN_VERSION);
  }

  /** Responds with the next page, or fails if none remains. */
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    calledAddresses.add(address);
    assertThat(((MetadataRpc.ChangeLogRequest) request).minVersion()).isEqualTo(OPEN_VERSION);
    if (pages.isEmpty()) {
      return failedFuture(new RpcException(RpcException.Code.TIMEOUT, "No page"));
    }
    byte[] page =
        MetadataRpc.READ_CHANGE_LOG
            .responseCodec()
            .encode(new MetadataRpc.ChangeLogPage(pages.size(), pages.remove()));
    return completedFuture(method.responseCodec().decode(page));
  }

  private void runReplay() {
    assertThat(
            new ChangeLogReplay(
                    Runnable::run,
                    this,
                    1,
                    RECORD.getReplicasLeaderFirst(),
                    table,
                    ChangeLogReplay.Coverage.NONE)
                .start())
        .isDone();
  }

  private static ChangeRecord createRecord(long version, long previousVersion, int... hashes) {
    return ChangeRecord.of(version, previousVersion, hashes);
  }
}
