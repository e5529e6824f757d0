package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.VersionId;
import java.util.List;
import org.junit.jupiter.api.Test;

class DateConflictsTest {
  private static final Mutation DELETE =
      new Mutation.DeleteObject(createKey("key"), Condition.NONE);

  private final TestGroup group = new TestGroup();

  @Test
  void changesNoObjectOfABatchOfAnEarlierWireVersion() {
    group.write(createPutAt(5_100));
    group.write(createPutAt(5_900));

    assertThat(readReplacedMillis(group)).isZero();
  }

  @Test
  void keepsAGatewayFromCachingAnObjectWithoutItsConflict() {
    group.ordersTimes = true;
    group.write(createPutAt(5_100), DELETE);
    WriteResult.Applied result =
        (WriteResult.Applied) group.applyRequest(group.createRequest(createPutAt(5_900)));

    assertThat(readReplacedMillis(group)).isEqualTo(5_100);
    assertThat(result.supersededIndexes()).containsExactly(0);
  }

  @Test
  void findsAConflictWithAnObjectThatWasDeletedBeforeAMove() {
    TestGroup destination = new TestGroup(new KeyRange[0]);
    group.ordersTimes = true;
    destination.ordersTimes = true;
    group.write(createPutAt(5_100), DELETE);

    moveBucket(destination);
    destination.write(createPutAt(5_900));

    assertThat(readReplacedMillis(destination)).isEqualTo(5_100);
  }

  @Test
  void countsTheDateLimitOfTheSourceAfterAMove() {
    TestGroup destination = new TestGroup(new KeyRange[0]);
    group.ordersTimes = true;
    destination.ordersTimes = true;
    group.write(createPutAt(5_100), createPutAt(5_900));
    group.apply(new GroupCommand.Tick(0, 6_050));

    moveBucket(destination);
    destination.write(createPutAt(5_950));

    assertThat(readReplacedMillis(destination)).isEqualTo(6_050);
  }

  @Test
  void countsTheLaterDateOfADeletedObject() {
    group.ordersTimes = true;
    group.write(createPutAt(5_100), createPutAt(5_900), DELETE);
    group.apply(new GroupCommand.Tick(0, 6_050));
    group.write(createPutAt(6_000));

    assertThat(readReplacedMillis(group)).isEqualTo(6_050);
  }

  @Test
  void storesNoDateLimitForABatchOfAnEarlierWireVersion() {
    group.minWallClockMillis = 5_000;
    group.write(createPutAt(5_100), DELETE);

    assertThat(group.getState().dateLimitMillis()).isZero();
    assertThat(group.countRows(RowKeys.CALLS)).isZero();
  }

  @Test
  void findsAConflictWithAnOldDeletedObjectAfterAMove() {
    TestGroup destination = new TestGroup(new KeyRange[0]);
    group.ordersTimes = true;
    destination.ordersTimes = true;
    group.minWallClockMillis = 500_000;
    group.write(createPutAt(5_100), DELETE);
    assertThat(group.countRows(RowKeys.CALLS)).isZero();

    moveBucket(destination);
    destination.write(createPutAt(3_000));

    assertThat(readReplacedMillis(destination)).isEqualTo(5_100);
  }

  @Test
  void movesOnlyTheLostDatesThatOverlapTheMovedRange() {
    KeyRange range = KeyRange.ofBucket(TestGroup.BUCKET_ID);
    LostDates overlapping = new LostDates(range, 1_000, 9_000);
    LostDates other = new LostDates(KeyRange.ofBucket(TestGroup.BUCKET_ID + 1), 1_000, 9_000);
    group.changeEpoch(
        new RangeChange.Replace(List.of(KeyRange.ALL), false, 1, List.of(overlapping, other)));
    TestGroup destination = new TestGroup(new KeyRange[0]);

    moveBucket(destination);
    destination.changeEpoch(new RangeChange.Keep());

    assertThat(destination.getState().getDates().lostDates()).containsExactly(overlapping);
  }

  /** The lost dates of a restart start near the surviving date limit. */
  @Test
  void datesAnUncoveredVersionAtTheDateLimit() {
    group.ordersTimes = true;
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    group.write(createPutAt(5_000));
    VersionId removed = group.writeVersion(createPutAt(7_000));
    group.apply(new GroupCommand.Tick(0, 500_000));

    group.write(new Mutation.DeleteVersion(createKey("key"), removed, Condition.NONE, false));

    assertThat(readReplacedMillis(group)).isEqualTo(500_000);
  }

  private void moveBucket(TestGroup destination) {
    KeyRange range = KeyRange.ofBucket(TestGroup.BUCKET_ID);
    MoveState.MoveId id = new MoveState.MoveId(1, 1);
    destination.apply(new GroupCommand.BeginImport(id, range));
    destination.apply(new GroupCommand.ImportChunk(id, 0, group.exportRows(range)));
    destination.changeEpoch(
        new RangeChange.Adopt(
            id,
            0,
            List.of(),
            0,
            group.getState().dateLimitMillis(),
            group.getState().getDates().deletedMillis(),
            group.getState().getDates().lostDates()));
  }

  private static Mutation createPutAt(long millis) {
    return new Mutation.PutObject(
        createKey("key"), createObject("at" + millis).withLastModified(millis), Condition.NONE);
  }

  private static long readReplacedMillis(TestGroup owner) {
    return owner
        .evaluate(new Query.GetObject(createKey("key")))
        .findObject()
        .orElseThrow()
        .replacedMillis();
  }
}
