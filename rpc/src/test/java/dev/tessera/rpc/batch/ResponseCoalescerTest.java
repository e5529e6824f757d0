package dev.tessera.rpc.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client flushes every 16 ms, so a window lasts 2 ms. */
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
  void sendsALateResponseWithThoseOfTheNextPacket() {
    receivePacket(0, 5);
    receivePacket(0);
    scheduler.advanceClock(100);
    assertThat(flushMillis).containsExactly(2L, 16L);
    assertThat(waitsMillis).containsExactly(2L, 11L, 0L);
  }

  @Test
  void sendsALateResponseAloneIfNoPacketFollows() {
    receivePacket(5);
    scheduler.advanceClock(100);
    assertThat(flushMillis).containsExactly(23L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void sendsEveryResponseWithinABoundAtAnyTiming(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 2_000; count++) {
      startRequest(random.nextBoolean() ? 0 : random.nextInt(3 * DELAY_MILLIS));
      scheduler.advanceClock(random.nextBoolean() ? 0 : random.nextInt(3 * DELAY_MILLIS));
    }
    scheduler.advanceClock(100);
    assertThat(waitsMillis).hasSize(2_000).allMatch(millis -> millis <= DELAY_MILLIS + 2);
  }

  private void receivePacket(int... durationsMillis) {
    for (int durationMillis : durationsMillis) {
      startRequest(durationMillis);
    }
    scheduler.advanceClock(DELAY_MILLIS);
  }

  private void startRequest(int durationMillis) {
    long window = coalescer.recordRequest(DELAY_NANOS);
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
