package dev.tessera.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.command.CommandException;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.NodeRef;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPlanTest {
  private static final int KEYS_PER_RANGE = 2_000;

  @Test
  void usesTheShortestBoundaries() {
    assertThat(SplitPlan.divideEvenly("u/", SplitPlan.HEX_DIGITS, 4, 4))
        .containsExactly("u/4", "u/8", "u/c");
    assertThat(SplitPlan.divideEvenly("", "9876543210", 3, 4)).containsExactly("33", "66");
  }

  @ParameterizedTest
  @CsvSource({"01, 7", "0123456789abcdef, 24", "zyxAB-_, 256", "aé\uFFEE🌅, 5"})
  void givesEachRangeAnEqualShareOfRandomKeys(String characters, int count) {
    List<KeyRange> ranges =
        SplitPlan.listRanges(7, SplitPlan.divideEvenly("u/", characters, count, 256), 256);
    List<ObjectKey> starts = ranges.stream().map(KeyRange::start).toList();
    int[] digits = characters.codePoints().toArray();
    Random random = new Random(1);
    int[] keyCounts = new int[count];

    for (int index = 0; index < count * KEYS_PER_RANGE; index++) {
      int[] name = random.ints(16, 0, digits.length).map(digit -> digits[digit]).toArray();
      ObjectKey key = ObjectKey.of(7, "u/" + new String(name, 0, name.length));
      keyCounts[~Collections.binarySearch(starts, key) - 1]++;
    }

    assertThat(IntStream.of(keyCounts))
        .allMatch(keyCount -> Math.abs(keyCount - KEYS_PER_RANGE) < KEYS_PER_RANGE / 8);
  }

  @Test
  void sortsGivenBoundariesAndCoversTheBucket() {
    KeyRange bucket = KeyRange.ofBucket(7);

    assertThat(SplitPlan.listRanges(7, List.of("m", "c", "m"), 3))
        .containsExactly(
            new KeyRange(bucket.start(), ObjectKey.of(7, "c")),
            new KeyRange(ObjectKey.of(7, "c"), ObjectKey.of(7, "m")),
            new KeyRange(ObjectKey.of(7, "m"), bucket.end()));
  }

  @Test
  void rejectsInvalidInput() {
    for (Runnable call :
        List.<Runnable>of(
            () -> SplitPlan.divideEvenly("", "ab", 1, 3),
            () -> SplitPlan.divideEvenly("", "ab", Integer.MAX_VALUE, 3),
            () -> SplitPlan.divideEvenly("", "aa", 2, 3),
            () -> SplitPlan.divideEvenly("", "a/", 2, 3),
            () -> SplitPlan.listRanges(7, List.of(""), 3),
            () -> SplitPlan.listRanges(7, List.of("é".repeat(513)), 3),
            () -> SplitPlan.listRanges(7, List.of("a", "b", "c"), 3))) {
      assertThatThrownBy(call::run).isInstanceOf(CommandException.class);
    }
  }

  @Test
  void usesEveryCellBeforeASecondGroupOfOne() {
    List<GroupPlacement> groups =
        IntStream.range(0, 9)
            .mapToObj(index -> {
              List<NodeRef> replicas =
                  IntStream.range(index, index + 3)
                      .mapToObj(offset -> new NodeRef(index / 3 * 3 + offset % 3, ""))
                      .toList();
              return new GroupPlacement(index + 1, replicas, List.of(), replicas, 0);
            })
            .toList();

    assertThat(SplitPlan.orderGroups(groups, 5)).containsExactly(5, 7, 1, 6, 8, 2, 9, 3, 4);
  }
}
