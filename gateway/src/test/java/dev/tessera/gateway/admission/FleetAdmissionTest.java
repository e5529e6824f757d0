package dev.tessera.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many event loops write to one prefix of a first-in, first-out group, in virtual time. */
class FleetAdmissionTest {
  private static final ObjectKey HOT = ObjectKey.of(1, "viral/IMG_1.jpg");
  private static final ObjectKey OTHER = ObjectKey.of(1, "album/IMG_1.jpg");
  private static final int CAPACITY_PER_MILLI = 20;
  private static final int BATCH_MILLIS = 5;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> backlog = new ArrayDeque<>();
  private List<Admission> loops;
  private long longestMillis;

  @ParameterizedTest
  @ValueSource(ints = {8, 48, 192, 768})
  void boundsTheQueueOfTheGroup(int loopCount) {
    createLoops(loopCount);
    offerWrites(8_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    long initialMillis = longestMillis;

    int acceptedCount = offerWrites(10_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    assertThat(initialMillis).isLessThan(2_000);
    assertThat(longestMillis).isLessThan(1_000);
    assertThat(acceptedCount).isGreaterThan(9_000 * CAPACITY_PER_MILLI);
    assertThat(loops).allMatch(loop -> loop.admitWrite(TestCaller.ofUser(0), OTHER, 1) != null);
    offerWrites(2_000, CAPACITY_PER_MILLI / 2, CAPACITY_PER_MILLI);
    assertThat(offerWrites(1_000, CAPACITY_PER_MILLI / 2, CAPACITY_PER_MILLI))
        .isEqualTo(1_000 * CAPACITY_PER_MILLI / 2);
  }

  @Test
  void shedsNothingDuringAFailover() {
    createLoops(48);
    offerWrites(1_000, 2, CAPACITY_PER_MILLI);

    assertThat(offerWrites(2_000, 2, 0) + offerWrites(2_000, 2, CAPACITY_PER_MILLI))
        .isEqualTo(8_000);
  }

  private void createLoops(int count) {
    loops =
        Stream.generate(() ->
                new Admission(
                    scheduler, () -> 0, new Admission.GatewayLoad(), new SimpleMeterRegistry()))
            .limit(count)
            .toList();
  }

  /**
   * Returns the number of admitted writes, and sets {@code longestMillis} for those that finish.
   */
  private int offerWrites(int durationMillis, int offeredPerMilli, int finishedPerMilli) {
    int acceptedCount = 0;
    longestMillis = 0;
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += BATCH_MILLIS) {
      scheduler.advanceClock(BATCH_MILLIS);
      for (int count = 0; count < finishedPerMilli * BATCH_MILLIS && !backlog.isEmpty(); count++) {
        backlog.remove().run();
      }
      for (int count = 0; count < offeredPerMilli * BATCH_MILLIS; count++) {
        acceptedCount += offerWrite(loops.get(random.nextInt(loops.size()))) ? 1 : 0;
      }
    }
    return acceptedCount;
  }

  private boolean offerWrite(Admission loop) {
    Permit permit = loop.admitWrite(TestCaller.ofUser(0), HOT, 1);
    if (permit == null) {
      return false;
    }
    permit.beginWait();
    long startMillis = scheduler.getMillis();
    backlog.add(() -> {
      permit.release(null);
      longestMillis = Math.max(longestMillis, scheduler.getMillis() - startMillis);
    });
    return true;
  }
}
