package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DateLimitsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, GroupStatus> statuses = new HashMap<>();

  @Test
  void equalsASearchOfAllRangesAfterEachPoll() {
    DateLimits limits = DateLimits.NONE;
    for (int count = 0; count < 2_000; count++) {
      GroupStatus status = drawStatus(random.nextInt(1, 5));
      statuses.put(status.groupId(), status);
      limits = limits.withStatuses(List.of(status));

      KeyRange range = drawRange();
      assertThat(limits.getMaxLimitMillis(range)).isEqualTo(searchLimitMillis(range));
      assertThat(limits.getLimitMillis(range.start()))
          .isEqualTo(searchLimitMillis(KeyRange.ofKey(range.start())));
    }
  }

  private long searchLimitMillis(KeyRange range) {
    return statuses.values().stream()
        .filter(status -> status.record().overlaps(range))
        .mapToLong(GroupStatus::dateLimitMillis)
        .max()
        .orElse(0);
  }

  private GroupStatus drawStatus(int groupId) {
    EpochRecord base = MockGroup.RECORD;
    List<OwnedRange> ranges =
        statuses.containsKey(groupId) && random.nextBoolean()
            ? statuses.get(groupId).record().ranges()
            : Stream.generate(() -> new OwnedRange(drawRange(), 0))
                .limit(random.nextInt(3))
                .toList();
    EpochRecord record =
        new EpochRecord(1, false, 1, base.leader(), ranges, base.witness(), base.fenceSet());
    return new GroupStatus(
        groupId,
        record,
        0,
        0,
        true,
        true,
        List.of(),
        false,
        0,
        0,
        0,
        random.nextLong(1, 1_000),
        List.of());
  }

  private KeyRange drawRange() {
    int start = random.nextInt(10, 30);
    return new KeyRange(
        ObjectKey.of(1, "" + start), ObjectKey.of(1, "" + (start + random.nextInt(1, 6))));
  }
}
