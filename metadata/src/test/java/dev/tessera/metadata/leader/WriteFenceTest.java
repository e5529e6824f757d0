package dev.tessera.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteFenceTest {
  private static final long OPEN_VERSION = 100;

  private final WriteFence fence = new WriteFence(OPEN_VERSION);

  @Test
  void rejectsAStampOfAnEarlierEpoch() {
    assertThat(passes("key", OPEN_VERSION - 1, 0, 101)).isFalse();
    assertThat(passes("key", 101, 101, 102)).isTrue();
  }

  @Test
  void rejectsOnlyTheKeysThatWereWrittenSinceTheStamp() {
    assertThat(passes("key", OPEN_VERSION, 0, 101)).isTrue();
    assertThat(passes("key", OPEN_VERSION, 0, 102)).isFalse();
    assertThat(passes("other", OPEN_VERSION, 0, 103)).isTrue();
  }

  @Test
  void passesAllWritesThatOneBatchHasRejected() {
    for (int count = 0; count < 5; count++) {
      assertThat(passes("key", 101, 101, 102)).isTrue();
    }
  }

  /** Two near gateways and a distant one each overwrite the key in every batch. */
  @Test
  void distantGatewayDoesNotStarveOnAHotKey() {
    record Write(int roundTrip, long firstVersion) {}
    Map<Long, List<Write>> arrivals = new HashMap<>();
    long longestWait = 0;
    int passedCount = 0;
    for (long version = 200; version < 20_400; version++) {
      List<Write> writes = arrivals.computeIfAbsent(version, _ -> new ArrayList<>());
      if (version < 20_200) {
        writes.addAll(List.of(new Write(1, 0), new Write(2, 0), new Write(7, 0)));
      }
      for (Write write : writes) {
        long firstVersion = write.firstVersion == 0 ? version : write.firstVersion;
        if (passes("key", version - write.roundTrip, write.firstVersion, version)) {
          passedCount++;
          longestWait = Math.max(longestWait, version - firstVersion);
        } else {
          arrivals
              .computeIfAbsent(version + write.roundTrip, _ -> new ArrayList<>())
              .add(new Write(write.roundTrip, firstVersion));
        }
      }
    }
    assertThat(passedCount).isEqualTo(60_000);
    assertThat(longestWait).as("in batches").isLessThanOrEqualTo(10 * 7);
  }

  @Test
  void reservationOutlastsTheProbeOfADistantClient() {
    assertThat(passes("key", 102, 0, 103)).isTrue();
    assertThat(passes("key", 101, 101, 104)).isFalse();

    assertThat(passes("key", 399, 0, 400)).as("a newer write").isFalse();
    assertThat(passes("key", 104, 101, 404)).isTrue();
  }

  /** A batch takes 1 ms. */
  private boolean passes(String name, long stamp, long firstVersion, long version) {
    WriteRequest request =
        new WriteRequest(
            1,
            new WriteRequest.Id(1, version),
            0,
            List.of(new Mutation.DeleteObject(ObjectKey.of(1, name), Condition.NONE)),
            List.of(new WriteRequest.Origin(firstVersion, null, stamp)));
    return fence.findStaleMutations(List.of(request), version, version).length == 0;
  }
}
