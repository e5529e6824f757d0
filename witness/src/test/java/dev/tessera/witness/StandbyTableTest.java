package dev.tessera.witness;

import static dev.tessera.witness.MarkerTables.getUpperBound;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogPage;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogRequest;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StandbyTableTest implements RpcClient {
  private static final long OPEN_VERSION = Versions.getOpenVersion(2);
  private static final NodeRef REPLICA = new NodeRef(1, "a");
  private static final EpochRecord RECORD =
      new EpochRecord(
          2,
          false,
          1,
          REPLICA,
          List.of(),
          new WitnessIdentity(new NodeRef(4, "w"), 1),
          List.of(REPLICA, new NodeRef(2, "b"), new NodeRef(3, "c")));

  private final StandbyTable standby =
      new StandbyTable(Runnable::run, this, 1, TableAllocator.createEmptyTable(16));
  private final List<ChangeRecord> log = new ArrayList<>();
  private final Queue<Runnable> responses = new ArrayDeque<>();
  private int logStartIndex;
  private int readRecordCount;
  private boolean failsCalls;
  private List<String> reachableAddresses = List.of("a", "b", "c");

  @Test
  void readsOnlyTheNewRecordsWhenPromotedAndKeepsWhatTheLogHasDropped() {
    for (int version = 1; version <= 8; version++) {
      appendRecord(version, version);
    }
    followLog(8);
    assertThat(standby.isReady()).isTrue();
    appendRecord(9, 9);
    appendRecord(OPEN_VERSION);
    logStartIndex = 4;
    readRecordCount = 0;

    MarkerTable table = standby.promoteTable(RECORD, () -> {});
    assertThat(table.getFloor()).isEqualTo(OPEN_VERSION);
    deliverResponses();

    assertThat(table.getFloor()).isZero();
    assertThat(readRecordCount).isEqualTo(2);
    assertThat(getMarkers(table, 2, 9, 10)).containsExactly(2L, 9L, 0L);
  }

  @Test
  void readsARecordAgainAfterALaterBatchHasJoinedIt() {
    appendRecord(1, 1);
    followLog(1);
    log.set(0, ChangeRecord.of(3, 0, new int[] {1, 2, 3}));
    followLog(2);
    log.set(0, ChangeRecord.of(4, 0, new int[] {1, 2, 3, 4}));

    assertThat(getMarkers(promoteStandby(), 4, 5)).containsExactly(4L, 0L);
  }

  @Test
  void keepsTheFloorAboveRecordsThatLeftTheLogUnread() {
    appendRecord(1, 1);
    followLog(1);
    appendRecord(2, 2);
    appendRecord(3, 3);
    logStartIndex = 2;

    assertThat(getMarkers(promoteStandby(), 2, 3, 4)).containsExactly(2L, 3L, 2L);
  }

  @Test
  void ignoresAReplayThatWasRunningAtThePromotion() {
    appendRecord(1, 1);
    followLog(1);
    appendRecord(2, 2);
    standby.followLog(RECORD, 2, 0);
    appendRecord(3, 3);

    assertThat(getMarkers(promoteStandby(), 1, 2, 3, 4)).containsExactly(1L, 2L, 3L, 0L);
  }

  @Test
  void isNotReadyAfterAFailedReplayAndLosesNoRecord() {
    appendRecord(1, 1);
    followLog(1);
    appendRecord(2, 2);
    failsCalls = true;
    followLog(2);
    assertThat(standby.isReady()).isFalse();
    failsCalls = false;

    assertThat(getMarkers(promoteStandby(), 1, 2, 3)).containsExactly(1L, 2L, 0L);
  }

  @Test
  void keepsTheFloorAtTheOpenVersionIfTheReplayFailsAtThePromotion() {
    failsCalls = true;

    assertThat(promoteStandby().getFloor()).isEqualTo(OPEN_VERSION);
  }

  @Test
  void isNotReadyUntilAMajorityOfTheFenceSetResponds() {
    reachableAddresses = List.of("a");
    appendRecord(1, 1);
    followLog(1);
    assertThat(standby.isReady()).isFalse();

    reachableAddresses = List.of("a", "c");
    followLog(1);
    assertThat(standby.isReady()).isTrue();
  }

  /**
   * Responds from the log as it is now, with pages of two records, once responses are delivered.
   */
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (failsCalls || !reachableAddresses.contains(address)) {
      return failedFuture(new RpcException(RpcException.Code.TIMEOUT, "No response"));
    }
    if (!(request instanceof ChangeLogRequest range)) {
      return completedFuture(
          method
              .responseCodec()
              .decode(
                  MetadataRpc.CONFIRM
                      .responseCodec()
                      .encode(new MetadataRpc.ConfirmResponse(List.of()))));
    }
    int endIndex = (int) Math.min(range.endIndex(), log.size());
    int startIndex =
        Math.clamp(
            Math.max(range.startIndex(), logStartIndex), Math.max(0, endIndex - 2), endIndex);
    readRecordCount += endIndex - startIndex;
    byte[] page =
        MetadataRpc.READ_CHANGE_LOG
            .responseCodec()
            .encode(new ChangeLogPage(startIndex, log.subList(startIndex, endIndex)));
    CompletableFuture<R> response = new CompletableFuture<>();
    responses.add(() -> response.complete(method.responseCodec().decode(page)));
    return response;
  }

  private void appendRecord(long version, int... hashes) {
    log.add(ChangeRecord.of(version, log.isEmpty() ? 0 : log.getLast().version(), hashes));
  }

  private void followLog(long version) {
    standby.followLog(RECORD, version, 0);
    deliverResponses();
  }

  private MarkerTable promoteStandby() {
    appendRecord(OPEN_VERSION);
    MarkerTable table = standby.promoteTable(RECORD, () -> {});
    deliverResponses();
    return table;
  }

  private void deliverResponses() {
    while (!responses.isEmpty()) {
      responses.remove().run();
    }
  }

  private static long[] getMarkers(MarkerTable table, int... hashes) {
    return Arrays.stream(hashes).mapToLong(hash -> getUpperBound(table, hash, hash, -1)).toArray();
  }
}
