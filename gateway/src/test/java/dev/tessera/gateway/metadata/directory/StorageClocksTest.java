package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.VirtualScheduler;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageClocksTest {
  /** Offsets of wall clocks from the scheduler's clock. */
  private static final long CORRECT = 900_000;

  private static final long SLOW = 100_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final StorageClocks clocks = new StorageClocks(scheduler, () -> {});

  @ParameterizedTest
  @CsvSource({
    "10000, 50000 50000 50000, 50000",
    "90000, 50000 50000 99000, 50000",
    "50100, 50000 50000 99000, 50100",
    "50000, 50000 52000, 50000"
  })
  void oneWrongClockHasNoEffect(long localMillis, String storageClocks, long expectedMillis) {
    addSamples(storageClocks);
    assertThat(clocks.correctTime(localMillis)).hasValue(expectedMillis);
  }

  @Test
  void oneWrongClockOfTwoHasNoEffectAfterAnAgreement() {
    addSamples("50000 50000 99000");
    scheduler.advanceClock(60_000);
    addSamples("110000 159000");

    assertThat(clocks.correctTime(110_000)).hasValue(110_000);
    assertThat(clocks.correctTime(159_000)).hasValue(110_000);
  }

  /** The local clock may share the error of either node, so it cannot decide between them. */
  @ParameterizedTest
  @CsvSource({"50000, 50000 99000", "99000, 50000 99000", "50000, 99000", "99000, 99000"})
  void oneWrongClockGivesNoTimeWithoutAnAgreement(long localMillis, String storageClocks) {
    addSamples(storageClocks);
    assertThat(clocks.correctTime(localMillis)).isEmpty();
  }

  @Test
  void hasNoTimeIfOnlyTheClocksOfOneMachineAgree() {
    addSample("a1", SLOW);
    assertThat(correctOffset(SLOW)).isEmpty();
    addSample("a2", SLOW);
    addSample("b1", CORRECT);
    assertThat(correctOffset(SLOW)).isEmpty();
    addSample("c1", CORRECT);
    assertThat(correctOffset(SLOW)).hasValue(CORRECT);
  }

  @Test
  void continuesAnAgreementWhileOneNodeConfirmsIt() {
    addSample("a1", SLOW);
    addSample("b1", CORRECT);
    addSample("c1", CORRECT);

    scheduler.advanceClock(60_000);
    addSample("b1", CORRECT);
    assertThat(correctOffset(SLOW)).hasValue(CORRECT);
    addSample("a1", SLOW);
    assertThat(correctOffset(SLOW)).hasValue(CORRECT);

    scheduler.advanceClock(60_000);
    addSample("a1", SLOW);
    assertThat(correctOffset(SLOW)).isEmpty();
  }

  @Test
  void discardsAnAgreementFromBeforeASuspensionOfItsMachine() {
    addSample("a1", SLOW);
    addSample("b1", SLOW);
    addSample("c1", SLOW);

    // The gateway and a1 have stopped together, and c1 is down.
    addSample("b1", CORRECT, 1 + CORRECT - SLOW);
    addSample("a1", SLOW);
    assertThat(correctOffset(SLOW)).isEmpty();
  }

  @Test
  void keepsAnAgreementIfOnlyTheWallClockOfANodeJumpsAhead() {
    addSample("a1", CORRECT);
    addSample("b1", CORRECT);

    addSample("b1", 2 * CORRECT);
    assertThat(correctOffset(CORRECT)).hasValue(CORRECT);
  }

  @Test
  void usesSlowResponsesWithoutOutvotingACorrectClock() {
    long startMillis = scheduler.getMillis();
    scheduler.advanceClock(2_000);
    clocks.addSample("a1", "a", startMillis + CORRECT, 0, startMillis);
    clocks.addSample("b1", "b", startMillis + CORRECT, 0, startMillis);

    assertThat(correctOffset(CORRECT)).hasValue(CORRECT);
    assertThat(correctOffset(SLOW)).hasValue(CORRECT - 2_000);
  }

  /** Adds a sample of each clock in {@code storageClocks}, each from a zone of its own. */
  private void addSamples(String storageClocks) {
    int nodeCount = 0;
    for (String clock : storageClocks.split(" ", -1)) {
      String name = "node" + nodeCount++;
      clocks.addSample(name, name, Long.parseLong(clock), 0, scheduler.getMillis());
    }
  }

  private void addSample(String address, long offsetMillis) {
    addSample(address, offsetMillis, 1);
  }

  /** The first character of {@code address} is its zone. */
  private void addSample(String address, long offsetMillis, long monotonicOffsetMillis) {
    long nowMillis = scheduler.getMillis();
    clocks.addSample(
        address,
        address.substring(0, 1),
        nowMillis + offsetMillis,
        nowMillis + monotonicOffsetMillis,
        nowMillis);
  }

  private OptionalLong correctOffset(long localOffsetMillis) {
    long nowMillis = scheduler.getMillis();
    return clocks.correctTime(nowMillis + localOffsetMillis).stream()
        .map(millis -> millis - nowMillis)
        .findAny();
  }
}
