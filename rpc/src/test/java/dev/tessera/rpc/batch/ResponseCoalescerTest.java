package dev.tessera.rpc.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client flushes every 16 ms, so a window lasts 4 ms. */
class ResponseCoalescerTest {
  private static final int DELAY_MILLIS = 16;
  private static final long DELAY_NANOS = DELAY_MILLIS * 1_000_000L;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<Long> flushMillis = new ArrayList<>();
  private final List<Long> heldSinceMillis = new ArrayList<>();
  private final List<Long> waitsMillis = new ArrayList<>();
  private final ResponseCoalescer coalescer = new ResponseCoalescer(scheduler, this::recordFlush);

  @Test
  void flushesAsSoonAsAllResponsesOfAPacketAreReady() {
    receivePacket(0, 0);
    receivePacket(0, 1, 0);
    assertThat(flushMillis).containsExactly(0L, 17L);
  }

  @Test
  void sendsALateReadInItsOwnPacket() {
    receivePacket(0, 6);
    receivePacket(0);

    assertThat(flushMillis).containsExactly(4L, 6L, 16L);
  }

  @Test
  void sendsAWriteWithTheNextPacketAndDelaysNoReadForIt() {
    startRequest(5, /* waitsForCommit= */ true);
    receivePacket(0);
    receivePacket(0);
    scheduler.advanceClock(100);

    assertThat(flushMillis).containsExactly(0L, 16L);
    assertThat(waitsMillis).containsExactly(0L, 11L, 0L);
  }

  @Test
  void sendsAWriteAloneIfNoPacketFollows() {
    startRequest(5, /* waitsForCommit= */ true);
    scheduler.advanceClock(100);

    assertThat(flushMillis).containsExactly(25L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void sendsEveryResponseWithinABoundAtAnyTiming(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 2_000; count++) {
      startRequest(
          random.nextBoolean() ? 0 : random.nextInt(3 * DELAY_MILLIS), random.nextBoolean());
      scheduler.advanceClock(random.nextBoolean() ? 0 : random.nextInt(3 * DELAY_MILLIS));
    }
    scheduler.advanceClock(100);
    assertThat(waitsMillis).hasSize(2_000).allMatch(millis -> millis <= DELAY_MILLIS + 4);
  }

  private void receivePacket(int... durationsMillis) {
    for (int durationMillis : durationsMillis) {
      startRequest(durationMillis, /* waitsForCommit= */ false);
    }
    scheduler.advanceClock(DELAY_MILLIS);
  }

  private void startRequest(int durationMillis, boolean waitsForCommit) {
    long window = coalescer.recordRequest(DELAY_NANOS, waitsForCommit);
    Runnable respond =
        () -> {
          heldSinceMillis.add(scheduler.getMillis());
          coalescer.recordResponse(window, DELAY_NANOS);
        };
    if (durationMillis == 0) {
      respond.run();
    } else {
      scheduler.schedule(durationMillis, respond);
    }
  }

  private void recordFlush() {
    flushMillis.add(scheduler.getMillis());
    heldSinceMillis.forEach(millis -> waitsMillis.add(scheduler.getMillis() - millis));
    heldSinceMillis.clear();
  }
}
