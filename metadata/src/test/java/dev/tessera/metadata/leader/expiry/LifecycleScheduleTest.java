package dev.tessera.metadata.leader.expiry;

import static dev.tessera.metadata.leader.expiry.LifecycleSchedule.SCAN_PERIOD_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.expiry.VersionExpiry.BucketScan;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.LifecycleCursors;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.protocol.ObjectKey;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The schedules of consecutive leaders, with the cursors in a real state machine. */
class LifecycleScheduleTest {
  private static final long START_MILLIS = 100 * SCAN_PERIOD_MILLIS;
  private static final ObjectKey MIDDLE = ObjectKey.of(1, "middle");

  private final TestGroup group = new TestGroup();
  private Map<Long, Long> revisionsById = Map.of(1L, 5L);

  @Test
  void aNewLeaderContinuesAtTheNewestVersionOfTheCursorsKey() {
    LifecycleSchedule first = startLeader(START_MILLIS);
    first.finishPage(first.getNextScan(), new BucketScan(5, START_MILLIS, MIDDLE, 7, List.of()));
    planAndSave(first, START_MILLIS);

    assertThat(startLeader(START_MILLIS + 1).getNextScan())
        .isEqualTo(new BucketScan(5, START_MILLIS + 1, MIDDLE, VersionCursor.NO_LIMIT, List.of()));
  }

  @Test
  void aNewLeaderRepeatsAScanOnlyAfterItsPeriodOrAChangeOfSettings() {
    finishFirstScan();

    LifecycleSchedule second = startLeader(START_MILLIS + SCAN_PERIOD_MILLIS - 1);
    assertThat(second.getNextScan()).isNull();
    second.planScans(revisionsById, Map.of(), START_MILLIS + SCAN_PERIOD_MILLIS, 1);
    assertThat(second.getNextScan()).isNotNull();

    revisionsById = Map.of(1L, 6L);
    assertThat(startLeader(START_MILLIS).getNextScan())
        .isEqualTo(BucketScan.startScan(1, 6, START_MILLIS));
  }

  @Test
  void aCursorFromTheFuturePostponesNoScan() {
    finishFirstScan();

    assertThat(startLeader(START_MILLIS / 2).getNextScan()).isNotNull();
  }

  @Test
  void removesTheCursorOfABucketWithoutRules() {
    finishFirstScan();
    revisionsById = Map.of();

    startLeader(START_MILLIS);

    assertThat(LifecycleCursors.readCursors(group.store)).isEmpty();
  }

  private void finishFirstScan() {
    LifecycleSchedule schedule = startLeader(START_MILLIS);
    schedule.finishPage(schedule.getNextScan(), null);
    planAndSave(schedule, START_MILLIS);
    assertThat(schedule.listChanges(LifecycleCursors.readCursors(group.store))).isEmpty();
  }

  private LifecycleSchedule startLeader(long wallMillis) {
    LifecycleSchedule schedule = new LifecycleSchedule();
    planAndSave(schedule, wallMillis);
    return schedule;
  }

  private void planAndSave(LifecycleSchedule schedule, long wallMillis) {
    var cursorsById = LifecycleCursors.readCursors(group.store);
    schedule.planScans(revisionsById, cursorsById, wallMillis, 0);
    group.apply(new GroupCommand.SaveLifecycleCursors(schedule.listChanges(cursorsById)));
  }
}
