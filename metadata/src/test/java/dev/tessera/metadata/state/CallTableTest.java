package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.protocol.metadata.WriteRequest.Invocation.RETENTION_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.period.CallPeriods;
import dev.tessera.metadata.state.period.ExpiringRows;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallTableTest {
  private static final long PERIOD_MILLIS = RETENTION_MILLIS / 2;
  private static final Mutation DELETE =
      new Mutation.DeleteObject(createKey("key"), Condition.NONE);

  private int callReadCount;
  private int changeCount;
  private final TestGroup group = new TestGroup(createCountingStore());

  @ParameterizedTest(name = "startsWithPeriods={0}")
  @ValueSource(booleans = {false, true})
  void findsACallInEachPeriodUntilItsRetentionHasPassed(boolean startsWithPeriods) {
    if (startsWithPeriods) {
      rotateAt(group, 0);
    }
    group.apply(new GroupCommand.Tick(PERIOD_MILLIS));
    sendAttempt(group, 1, 0);
    group.write(DELETE);

    for (int period = 1; period <= 3; period++) {
      rotateAt(group, period * PERIOD_MILLIS);
      sendAttempt(group, 1, 0);
      group.restart();
      sendAttempt(group, 1, 0);
      assertThat(group.findEtag("key")).as("period=%d", period).isNull();
    }
    assertThat(group.countCallRows()).isOne();

    rotateAt(group, PERIOD_MILLIS + RETENTION_MILLIS + 1);
    assertThat(group.countCallRows()).isZero();
  }

  @Test
  void dropsAPeriodWithoutTouchingItsRows() {
    rotateAt(group, 0);
    sendFirstAttempts(1, 1_000);
    rotateAt(group, PERIOD_MILLIS);
    group.apply(new GroupCommand.Tick(PERIOD_MILLIS + RETENTION_MILLIS + 1));
    changeCount = 0;
    callReadCount = 0;

    rotateAt(group, 0);

    assertThat(changeCount).as("the range deletion, the periods and the state").isEqualTo(3);
    assertThat(callReadCount).isZero();
    assertThat(group.countCallRows()).isZero();
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void readsTheStoreForFewFirstAttempts(boolean restarts) {
    for (int period = 0; period < 3; period++) {
      rotateAt(group, period * PERIOD_MILLIS);
      sendFirstAttempts(period * 20_000 + 1, 20_000);
    }
    if (restarts) {
      group.restart();
    }
    callReadCount = 0;

    sendFirstAttempts(100_000, 1_000);

    assertThat(callReadCount).isLessThan(50);
  }

  @Test
  void readsTheStoreUntilTheFilterOfAPeriodIsComplete() {
    rotateAt(group, 0);
    sendAttempt(group, 1, 0);
    byte[] row = RowKeys.getCallRow(createKey("key"), 1);
    byte[] absentRow = RowKeys.getCallRow(createKey("key"), 2);
    List<Runnable> tasks = new ArrayList<>();
    CallTable table = new CallTable(tasks::add);
    table.restore(group.store);
    KeyValueView view = table.wrapView(group.store);
    callReadCount = 0;

    assertThat(view.get(row)).isNotNull();
    assertThat(view.get(absentRow)).isNull();
    assertThat(callReadCount).isEqualTo(2);

    tasks.removeFirst().run();
    assertThat(view.get(row)).isNotNull();
    assertThat(view.get(absentRow)).isNull();
    assertThat(callReadCount).isEqualTo(3);
  }

  @Test
  void continuesTheLastPeriodAtTheLimit() {
    for (int count = 0; count < 20; count++) {
      group.apply(new GroupCommand.RotateCalls(0, RETENTION_MILLIS));
    }
    assertThat(CallPeriods.readFrom(group.store).periods()).hasSize(CallPeriods.MAX_PERIOD_COUNT);
  }

  @Test
  void storesAnImportedCallInThePeriodOfItsDestinationUnlessItHasExpired() {
    rotateAt(group, 0);
    sendAttempt(group, 1, 0);
    rotateAt(group, PERIOD_MILLIS);
    sendAttempt(group, 2, 0);
    group.apply(new GroupCommand.Tick(RETENTION_MILLIS + 1));
    List<RangeRows.Row> rows = new ArrayList<>();
    RowKeys.getCallRows(KeyRange.ALL)
        .forEachRow(
            ExpiringRows.wrapView(group.store),
            (row, value) -> rows.add(new RangeRows.Row(row, value)));
    TestGroup destination = new TestGroup(new KeyRange[0]);
    rotateAt(destination, 100 * RETENTION_MILLIS);
    MoveState.MoveId id = new MoveState.MoveId(1, 1);
    destination.apply(new GroupCommand.BeginImport(id, KeyRange.ALL));
    destination.apply(
        new GroupCommand.ImportChunk(
            id,
            0,
            new RangeRows.Chunk(
                List.of(), RangeRows.exportRows(group.store, rows), List.of(), List.of())));
    destination.changeEpoch(new RangeChange.Adopt(id, 0, List.of()));

    sendAttempt(destination, 2, 0);
    assertThat(destination.findEtag("key")).isNull();
    assertThat(rows).hasSize(2);
    assertThat(destination.countCallRows()).isOne();

    rotateAt(destination, 101 * RETENTION_MILLIS);
    destination.changeEpoch(new RangeChange.Replace(List.of(), false));
    assertThat(destination.countCallRows()).as("after the range has left").isZero();
  }

  @ParameterizedTest(name = "startsWithPeriods={0}")
  @ValueSource(booleans = {false, true})
  void keepsABoundOfTheDeletedDatesOfADroppedPeriod(boolean startsWithPeriods) {
    long dateMillis = 1_000_000;
    group.ordersTimes = true;
    group.minWallClockMillis = dateMillis;
    if (startsWithPeriods) {
      rotateAt(group, 0);
    }
    group.write(
        new Mutation.PutObject(
            createKey("key"),
            TestGroup.createObject("first").withLastModified(dateMillis),
            Condition.NONE),
        DELETE);
    rotateAt(group, PERIOD_MILLIS);
    assertThat(group.getState().getDates().deletedMillis()).isZero();

    rotateAt(group, PERIOD_MILLIS + RETENTION_MILLIS + 1);

    assertThat(group.countCallRows()).isZero();
    assertThat(group.getState().getDates().deletedMillis()).isEqualTo(dateMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void showsTheSameRowsAsATableWithoutPeriods(long seed) {
    Random random = new Random(seed);
    TestGroup expected = new TestGroup();
    for (int step = 0; step < 500; step++) {
      if (random.nextInt(60) == 0) {
        group.apply(new GroupCommand.RotateCalls(0, RETENTION_MILLIS));
      } else if (random.nextInt(60) == 0) {
        group.restart();
      }
      long callHash = random.nextLong(1, 100);
      int attemptNumber = random.nextInt(1, 6);
      sendAttempt(group, callHash, attemptNumber);
      sendAttempt(expected, callHash, attemptNumber);
    }

    assertThat(CallPeriods.readFrom(group.store).periods()).hasSizeGreaterThan(2);
    assertThat(listCallRows(ExpiringRows.wrapView(group.store)))
        .containsExactlyElementsOf(listCallRows(expected.store));
  }

  private static List<byte[]> listCallRows(KeyValueView view) {
    List<byte[]> keysAndValues = new ArrayList<>();
    RowKeys.getCallRows(KeyRange.ALL)
        .forEachRow(view, (row, value) -> keysAndValues.addAll(List.of(row, value)));
    return keysAndValues;
  }

  private static void rotateAt(TestGroup target, long clockMillis) {
    if (clockMillis > 0) {
      target.apply(new GroupCommand.Tick(clockMillis));
    }
    target.apply(new GroupCommand.RotateCalls(PERIOD_MILLIS, RETENTION_MILLIS));
  }

  private static void sendAttempt(TestGroup target, long callHash, int attemptNumber) {
    target.writeCalls(
        List.of(createPut("key", "first")), List.of(createOrigin(callHash, attemptNumber)));
  }

  private void sendFirstAttempts(long firstCallHash, int count) {
    List<Mutation> mutations = new ArrayList<>();
    List<WriteRequest.Origin> origins = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      mutations.add(createPut("key" + index, "first"));
      origins.add(createOrigin(firstCallHash + index, 1));
    }
    group.writeCalls(mutations, origins);
  }

  private static WriteRequest.Origin createOrigin(long callHash, int attemptNumber) {
    Invocation invocation =
        new Invocation(
            callHash, attemptNumber, callHash, Invocation.Kind.WRITE, attemptNumber == 0, null, 0);
    return new WriteRequest.Origin(0, invocation, 0);
  }

  private KeyValueStore createCountingStore() {
    KeyValueStore store = new InMemoryKeyValueStore();
    return (KeyValueStore)
        Proxy.newProxyInstance(
            KeyValueStore.class.getClassLoader(),
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("get")) {
                byte table = ((byte[]) arguments[0])[0];
                callReadCount += table == RowKeys.CALLS || table == RowKeys.CALLS_BY_PERIOD ? 1 : 0;
              } else if (method.getName().equals("write")) {
                changeCount += ((WriteSet) arguments[0]).getChanges().size();
              }
              return method.invoke(store, arguments);
            });
  }
}
