package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupClocksTest implements Scheduler {
  private final List<CompletableFuture<Empty>> closeRequests = new ArrayList<>();

  /** Frozen, except in the test of the local trigger: a gap in a group clock must suffice. */
  private long localClockMillis;

  private final GroupClocks clocks =
      new GroupClocks(
          this,
          () -> {
            closeRequests.add(new CompletableFuture<>());
            return closeRequests.getLast();
          });

  @Test
  void startsFromACaughtUpReplicaAndNeverMovesBack() {
    observeClock(1_000, false);
    assertThat(clocks.getCurrent().groupClocks()).isEmpty();

    observeClock(50_000, true);
    observeClock(53_000, true);
    observeClock(40_000, true);

    assertThat(clocks.getCurrent().getGroupClock(1)).isEqualTo(53_000);
    assertThat(closeRequests).isEmpty();
  }

  @Test
  void usesTheTimeAfterAGapOnlyOnceTheConnectionsAreClosed() {
    observeClock(1_000, true);

    observeClock(4_001, true);
    observeClock(4_100, true);

    assertThat(closeRequests).hasSize(1);
    assertThat(clocks.getCurrent().getGroupClock(1)).isEqualTo(1_000);
    closeRequests.getFirst().complete(Empty.INSTANCE);
    assertThat(clocks.getCurrent().getGroupClock(1)).isEqualTo(4_001);
  }

  @Test
  void keepsTheOldTimeAndClosesAgainAfterAFailedClose() {
    observeClock(1_000, true);
    observeClock(30_000, true);

    closeRequests.getFirst().completeExceptionally(new IOException("Injected failure"));
    observeClock(30_250, true);

    assertThat(clocks.getCurrent().getGroupClock(1)).isEqualTo(1_000);
    assertThat(closeRequests).hasSize(2);
  }

  @Test
  void detectsAPauseDuringWhichTheGroupClockStoodStill() {
    observeClock(1_000, true);
    localClockMillis = 16_000;

    assertThat(clocks.getCurrent().getLocalDeadlineMillis()).isLessThan(localClockMillis);
    observeClock(1_100, true);

    assertThat(closeRequests).hasSize(1);
    assertThat(clocks.getCurrent().getLocalDeadlineMillis()).isLessThan(localClockMillis);
    closeRequests.getFirst().complete(Empty.INSTANCE);
    assertThat(clocks.getCurrent().getLocalDeadlineMillis()).isGreaterThan(localClockMillis);
  }

  @Test
  void closesOnceWhenTheGroupsReportOneGapSeparately() {
    IntStream.rangeClosed(1, 17).forEach(groupId -> observeClock(groupId, 1_000, true));
    for (int groupId = 1; groupId <= 17; groupId++) {
      localClockMillis += 100;
      assertThat(clocks.getCurrent().groupClocks().values()).containsOnly(1_000L);
      // A replica that was cut off too still reports the old time.
      observeClock(17, 1_000, true);
      observeClock(groupId, 21_000, true);
      closeRequests.forEach(request -> request.complete(Empty.INSTANCE));
    }

    assertThat(closeRequests).hasSize(1);
    assertThat(clocks.getCurrent().groupClocks().values()).containsOnly(21_000L);
  }

  @Test
  void closesAgainForAGroupThatReportsItsGapAfterTheWait() {
    observeClock(1, 1_000, true);
    observeClock(2, 1_000, true);
    observeClock(1, 21_000, true);
    localClockMillis = 2_000;
    clocks.observeClocks(List.of());
    closeRequests.getFirst().complete(Empty.INSTANCE);
    assertThat(clocks.getCurrent().groupClocks()).isEqualTo(Map.of(1, 21_000L, 2, 1_000L));

    observeClock(2, 23_000, true);
    observeClock(1, 23_000, true);

    assertThat(closeRequests).hasSize(2);
    assertThat(clocks.getCurrent().getGroupClock(2)).isEqualTo(1_000);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public long getMillis() {
    return localClockMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    throw new AssertionError("Deadlines must not depend on timers");
  }

  private void observeClock(long clockMillis, boolean confirming) {
    observeClock(1, clockMillis, confirming);
  }

  private void observeClock(int groupId, long clockMillis, boolean confirming) {
    clocks.observeClocks(
        List.of(
            new GroupStatus(
                groupId,
                EpochRecord.INITIAL,
                0,
                clockMillis,
                false,
                confirming,
                List.of(),
                false,
                0,
                0,
                0)));
  }
}
