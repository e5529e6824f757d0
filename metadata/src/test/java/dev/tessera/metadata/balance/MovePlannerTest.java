package dev.tessera.metadata.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.balance.ModeledGroups.Outcome;
import dev.tessera.metadata.balance.ModeledGroups.Workload;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MovePlannerTest {
  private static final Load MAIN_MIX = new Load(90_000, 10_000);
  private static final int USER_COUNT = 100_000;

  private final Random random = new Random(1);
  private final Supplier<ObjectKey> anyUser = createKeys(0, USER_COUNT);
  private final Workload mainWorkload = new Workload(MAIN_MIX, anyUser, anyUser);

  @ParameterizedTest
  @CsvSource({"2, 90000, 10000", "4, 100000, 0", "4, 0, 20000", "16, 900000, 100000"})
  void balancesOneBucketAtPrefixBoundaries(int cellCount, int reads, int writes) {
    ModeledGroups cluster = new ModeledGroups(cellCount);

    assertBalancedWithinOneMinute(cluster, new Workload(new Load(reads, writes), anyUser, anyUser));

    assertThat(cluster.listBoundaries()).allMatch(boundary -> boundary.toString().endsWith("/"));
    assertThat(cluster.listBoundaries()).hasSizeLessThan(4 * cluster.groups.size());
  }

  @ParameterizedTest
  @CsvSource({
    "4, users",
    "8, users",
    "7, flat",
    "8, flat",
    "8, orderedUsers",
    "8, streams",
    "16, users"
  })
  void doublesTheGroupsOfAHotBucketWithEachMove(int cellCount, String layout) {
    ModeledGroups cluster = new ModeledGroups(cellCount);
    int groupCount = cluster.groups.size();
    AtomicInteger counter = new AtomicInteger(100_000_000);
    Supplier<ObjectKey> keys =
        switch (layout) {
          case "users" -> anyUser;
          case "flat" -> () -> ObjectKey.of(9, Long.toHexString(random.nextLong()));
          // Each user's 30 objects follow each other, and the users' names are hashes.
          case "orderedUsers" ->
              () ->
                  ObjectKey.of(
                      9,
                      Integer.toHexString(counter.incrementAndGet() / 30 * 0x9E3779B1)
                          + "/"
                          + counter.get());
          default -> () -> ObjectKey.of(9, random.nextInt(200) + "/" + counter.incrementAndGet());
        };
    Workload workload = new Workload(new Load(0, 50_000), keys, keys);
    int doublingCount = Integer.SIZE - Integer.numberOfLeadingZeros(groupCount - 1);

    Outcome spreading = cluster.runWorkload(workload, doublingCount + 2);

    assertThat(cluster.groups).allMatch(group -> !group.ranges.isEmpty());
    assertThat(cluster.runWorkload(workload, 1).maxNodeLoad()).isLessThan(1.75);
    assertThat(spreading.moveCount() + cluster.runWorkload(workload, 60).moveCount())
        .isLessThan(3 * groupCount);
    assertBalanced(cluster.runWorkload(workload, 60));
  }

  @Test
  void givesTheFirstRangesToGroupsOnOtherNodes() {
    ModeledGroups cluster = new ModeledGroups(4);
    cluster.groups.forEach(group -> group.setWitness(1_000));

    cluster.runWorkload(mainWorkload, 2);

    assertThat(cluster.groups)
        .filteredOn(group -> !group.ranges.isEmpty())
        .extracting(group -> (group.placement.id() - 1) / 3)
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void keepsTheEmptyRangesOfAnOperatorsSplitUntilTheirTime() {
    ModeledGroups cluster = new ModeledGroups(1);
    KeyRange split = new KeyRange(ObjectKey.of(9, "m"), KeyRange.ofBucket(9).end());
    cluster.groups.get(0).setRanges(KeyRange.ALL.subtract(split));
    cluster.groups.get(1).setRanges(List.of(split));
    cluster.objects.apply(new GroupCommand.KeepRanges(9, 300_000));
    Workload idle = new Workload(Load.ZERO, anyUser, anyUser);

    assertThat(cluster.runWorkload(idle, 299).moveCount()).isZero();
    assertThat(cluster.runWorkload(idle, 60).moveCount()).isOne();
  }

  @Test
  void mergesAnEmptyRangeBesideAGroupThatKeepsMoreRanges() {
    ModeledGroups cluster = new ModeledGroups(1);
    List<KeyRange> splits =
        LongStream.of(5, 7, 9)
            .mapToObj(id -> new KeyRange(ObjectKey.of(id, "m"), KeyRange.ofBucket(id).end()))
            .toList();
    cluster.groups.get(0).setRanges(KeyRange.subtractAll(List.of(KeyRange.ALL), splits));
    cluster.groups.get(1).setRanges(splits.subList(0, 2));
    cluster.groups.get(2).setRanges(splits.subList(2, 3));
    cluster.objects.apply(new GroupCommand.KeepRanges(5, Long.MAX_VALUE));
    cluster.objects.apply(new GroupCommand.KeepRanges(7, Long.MAX_VALUE));

    cluster.runWorkload(new Workload(Load.ZERO, anyUser, anyUser), 60);

    assertThat(cluster.groups).extracting(group -> group.ranges.size()).containsExactly(3, 2, 0);
  }

  @Test
  void balancesAgainAfterReadsAndWritesShiftToDifferentPrefixes() {
    ModeledGroups cluster = new ModeledGroups(4);
    cluster.storeObjects(Stream.generate(anyUser).limit(5_000));
    cluster.runWorkload(mainWorkload, 60);

    assertBalancedWithinOneMinute(
        cluster, new Workload(MAIN_MIX, createKeys(0, 2_000), createKeys(70_000, 72_000)));
  }

  @Test
  void stopsMovingAlthoughEachGroupsRateFluctuates() {
    ModeledGroups cluster = new ModeledGroups(16);
    cluster.burstFactor = () -> random.nextGaussian(1, 0.15);
    cluster.runWorkload(mainWorkload, 90);

    Outcome outcome = cluster.runWorkload(mainWorkload, 60);

    assertThat(outcome.maxNodeLoad()).isLessThan(1.25);
    assertThat(outcome.moveCount()).isLessThan(10);
  }

  @Test
  void movesLittleWhileLoadsDriftButStillUsesAnAddedCell() {
    ModeledGroups cluster = new ModeledGroups(8);
    cluster.runWorkload(mainWorkload, 60);

    int moveCount = 0;
    for (int period = 0; period < 10; period++) {
      moveCount += cluster.runWorkload(createSkewedWorkload(), 30).moveCount();
    }
    assertThat(moveCount).isLessThan(2 * cluster.groups.size());

    cluster.addCell();
    cluster.runWorkload(mainWorkload, 20);
    assertThat(cluster.groups).allMatch(group -> !group.ranges.isEmpty());
  }

  /** The load pauses for 13 of every 40 s, or the planner's leader changes every 2 minutes. */
  @ParameterizedTest
  @CsvSource({"13, 600", "0, 120"})
  void movesLittleWhileClientsChangeTheirSpeeds(int pauseSeconds, int termSeconds) {
    ModeledGroups cluster = new ModeledGroups(8);
    DriftingClients clients = new DriftingClients(random, 0.35);
    cluster.storeObjects(Stream.generate(clients.drawWorkload().readKeys()).limit(5_000));
    IntStream.range(0, 60).forEach(_ -> cluster.runWorkload(clients.drawWorkload(), 1));

    int moveCount = 0;
    for (int second = 60; second < 600; second++) {
      if (second % termSeconds == 0) {
        cluster.planner = new MovePlanner();
      }
      Workload workload = clients.drawWorkload();
      boolean isPaused = second % 40 >= 40 - pauseSeconds;
      Workload idle = new Workload(Load.ZERO, anyUser, anyUser);
      moveCount += cluster.runWorkload(isPaused ? idle : workload, 1).moveCount();
    }

    assertThat(moveCount).isLessThan(3 * cluster.groups.size() / 2);
  }

  @Test
  void correctsAModerateImbalanceThatLasts() {
    ModeledGroups cluster = new ModeledGroups(8);
    cluster.storeObjects(Stream.generate(anyUser).limit(5_000));
    cluster.runWorkload(mainWorkload, 120);
    Supplier<ObjectKey> busyUsers = createKeys(40_000, 41_000);
    Supplier<ObjectKey> keys = () -> random.nextInt(40) == 0 ? busyUsers.get() : anyUser.get();
    Workload workload = new Workload(MAIN_MIX, keys, keys);

    assertThat(cluster.runWorkload(workload, 3).maxNodeLoad()).isGreaterThan(1.4);
    cluster.runWorkload(workload, 30);
    assertThat(cluster.runWorkload(workload, 30).maxNodeLoad()).isLessThan(1.25);
  }

  /** Each of 32 sets of users gets 70% to 130% of its requests. */
  private Workload createSkewedWorkload() {
    double[] weights = random.doubles(32, 0.7, 1.3).toArray();
    Supplier<ObjectKey> keys =
        () -> {
          double position;
          do {
            position = random.nextDouble();
          } while (random.nextDouble(1.3) > weights[(int) (position * weights.length)]);
          int user = (int) (position * position * USER_COUNT);
          return ObjectKey.of(9, (USER_COUNT + user) + "/IMG_" + random.nextInt(30));
        };
    return new Workload(MAIN_MIX, keys, keys);
  }

  @Test
  void givesRangesToAddedGroupsWhileTheOthersFluctuateWidely() {
    ModeledGroups cluster = new ModeledGroups(2);
    cluster.burstFactor = () -> random.nextDouble(2);
    cluster.runWorkload(mainWorkload, 60);
    cluster.addCell();

    cluster.runWorkload(mainWorkload, 8);

    assertThat(cluster.groups).allMatch(group -> !group.ranges.isEmpty());
  }

  @Test
  void mergesTheRangesOfAnEmptyBucket() {
    ModeledGroups cluster = new ModeledGroups(4);
    assertThat(cluster.runWorkload(mainWorkload, 30).moveCount()).isGreaterThan(10);

    cluster.runWorkload(new Workload(Load.ZERO, anyUser, anyUser), 900);

    assertThat(cluster.groups).filteredOn(group -> !group.ranges.isEmpty()).hasSize(1);
  }

  @Test
  void keepsRangesWhileIdle() {
    ModeledGroups cluster = new ModeledGroups(4);
    cluster.storeObjects(Stream.generate(anyUser).limit(5_000));
    cluster.runWorkload(mainWorkload, 60);

    assertThat(cluster.runWorkload(new Workload(Load.ZERO, anyUser, anyUser), 600).moveCount())
        .isZero();
    assertBalanced(cluster.runWorkload(mainWorkload, 30));
  }

  @Test
  void movesNothingIfClientsStartASecondApartAfterAPause() {
    ModeledGroups cluster = new ModeledGroups(8);
    cluster.storeObjects(Stream.generate(anyUser).limit(5_000));
    cluster.runWorkload(mainWorkload, 90);
    cluster.runWorkload(new Workload(Load.ZERO, anyUser, anyUser), 20);
    // The users below this number send half of the requests.
    Supplier<ObjectKey> earlyKeys =
        () ->
            Stream.generate(anyUser)
                .filter(key -> key.isBefore(ObjectKey.of(9, "125000")))
                .findFirst()
                .orElseThrow();

    Outcome start =
        cluster.runWorkload(new Workload(MAIN_MIX.multiply(0.5), earlyKeys, earlyKeys), 1);

    assertThat(start.moveCount() + cluster.runWorkload(mainWorkload, 20).moveCount()).isZero();
  }

  @Test
  void movesNothingForTheLastClientsOfALoadUnlessTheyContinue() {
    ModeledGroups cluster = new ModeledGroups(8);
    cluster.storeObjects(Stream.generate(anyUser).limit(5_000));
    cluster.runWorkload(mainWorkload, 90);
    // The users below this number send half of the requests.
    Supplier<ObjectKey> lateKeys = createKeys(0, USER_COUNT / 4);
    Workload tail = new Workload(MAIN_MIX.multiply(0.5), lateKeys, lateKeys);

    int moveCount = cluster.runWorkload(tail, 8).moveCount();
    moveCount += cluster.runWorkload(mainWorkload, 30).moveCount();

    assertThat(moveCount).isZero();
    cluster.runWorkload(tail, 60);
    assertBalancedWithinOneMinute(cluster, tail);
  }

  @Test
  void triesAnotherDestinationAfterAFailureAndThenBacksOff() {
    ModeledGroups cluster = new ModeledGroups(2);
    cluster.groups.getFirst().rates = MAIN_MIX;
    PlannedMove first = cluster.planMoves().getFirst();

    cluster.planner.failMove(first);
    PlannedMove second = cluster.planMoves().getFirst();
    cluster.planner.failMove(second);

    assertThat(second.destinationGroupId()).isNotEqualTo(first.destinationGroupId());
    assertThat(cluster.planMoves()).isEmpty();
  }

  @Test
  void givesRangesToAnAddedCellAlthoughNoNodeIsOverloaded() {
    ModeledGroups cluster = new ModeledGroups(8);
    cluster.runWorkload(mainWorkload, 60);
    cluster.addCell();

    assertBalancedWithinOneMinute(cluster, mainWorkload);

    assertThat(cluster.groups).allMatch(group -> group.rates.reads() > MAIN_MIX.reads() / 27 / 2);
  }

  @Test
  void movesNothingForAscendingNamesASmallHotPrefixOrALightLoad() {
    AtomicInteger counter = new AtomicInteger(1_000_000);
    Supplier<ObjectKey> ascending = () -> ObjectKey.of(9, "log/" + counter.incrementAndGet());
    Supplier<ObjectKey> oneUser = createKeys(7, 8);

    for (Workload workload :
        List.of(
            new Workload(MAIN_MIX, ascending, ascending),
            new Workload(MAIN_MIX, oneUser, oneUser),
            new Workload(new Load(270, 30), anyUser, anyUser))) {
      assertThat(new ModeledGroups(2).runWorkload(workload, 30).moveCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000, 4_000})
  void movesNothingForAscendingNamesThatArriveOutOfOrder(int meanDelay) {
    AtomicInteger counter = new AtomicInteger(10_000_000);
    // One in five requests is late, by up to about a second of the model's requests on average.
    Supplier<ObjectKey> keys =
        () -> {
          int delay = random.nextInt(5) == 0 ? (int) (meanDelay * random.nextExponential()) : 0;
          return ObjectKey.of(9, "log/" + (counter.incrementAndGet() - delay));
        };

    Outcome outcome =
        new ModeledGroups(4).runWorkload(new Workload(new Load(0, 30_000), keys, keys), 30);

    assertThat(outcome.moveCount()).isZero();
  }

  /** The model sends 9,600 keys a second. */
  @ParameterizedTest
  @ValueSource(ints = {30_000, 60_000})
  void movesLittleForAscendingNamesThatAllArriveSecondsOutOfOrder(int maxDelay) {
    AtomicInteger counter = new AtomicInteger(20_000_000);
    Supplier<ObjectKey> keys =
        () -> ObjectKey.of(9, "log/" + (counter.incrementAndGet() - random.nextInt(maxDelay)));

    Outcome outcome =
        new ModeledGroups(8).runWorkload(new Workload(new Load(0, 30_000), keys, keys), 40);

    assertThat(outcome.moveCount()).isLessThan(5);
  }

  @Test
  void spreadsTheOverwritesOfAPrefixThatAlsoGetsAscendingNames() {
    AtomicInteger counter = new AtomicInteger(20_000_000);
    Supplier<ObjectKey> keys =
        () ->
            ObjectKey.of(
                9,
                "log/"
                    + (random.nextInt(20) == 0
                        ? counter.incrementAndGet()
                        : random.nextInt(10_000_000, 20_000_000)));
    ModeledGroups cluster = new ModeledGroups(4);

    cluster.runWorkload(new Workload(new Load(0, 30_000), keys, keys), 15);

    assertThat(cluster.groups).allMatch(group -> group.rates.writes() > 0);
  }

  @Test
  void movesNoRangeWhileAReturnedWitnessGetsItsShardsBack() {
    ModeledGroups cluster = new ModeledGroups(4);
    cluster.runWorkload(mainWorkload, 90);
    List<ModeledGroups.Group> cell = cluster.groups.subList(0, 3);
    int returnedId = cell.getFirst().placement.preferredWitness();
    cluster.groups.forEach(group -> group.healthy = false);
    for (int index = 0; index < cell.size(); index++) {
      cell.get(index).setWitness(cluster.groups.get(3 + 3 * index).placement.preferredWitness());
    }
    cluster.runWorkload(mainWorkload, 20);

    cluster.groups.forEach(group -> group.healthy = true);
    for (ModeledGroups.Group group : cell) {
      group.setWitness(returnedId);
      assertThat(cluster.runWorkload(mainWorkload, 2).moveCount()).isZero();
    }
    assertThat(cluster.runWorkload(mainWorkload, 30).moveCount()).isZero();
  }

  @Test
  void isolatesAHotKeyAndThenStops() {
    ModeledGroups cluster = new ModeledGroups(4);
    ObjectKey hotKey = drawUserKey(40_000, 40_001);
    Workload workload =
        new Workload(MAIN_MIX, () -> random.nextInt(5) == 0 ? hotKey : anyUser.get(), anyUser);
    cluster.runWorkload(workload, 90);

    Outcome outcome = cluster.runWorkload(workload, 60);

    assertThat(outcome.moveCount()).isZero();
    assertThat(outcome.maxWitnessLoad()).isLessThan(1.25);
  }

  @Test
  void splitsASingleCellOnlyNearAGroupsCapacityAndAlsoWithinALargePrefix() {
    ModeledGroups cluster = new ModeledGroups(1);
    Supplier<ObjectKey> randomNames = () -> ObjectKey.of(9, "viral/" + random.nextInt());

    assertThat(cluster.runWorkload(mainWorkload, 30).moveCount()).isZero();
    Workload peakMix = new Workload(new Load(270_000, 30_000), randomNames, randomNames);
    assertThat(cluster.runWorkload(peakMix, 30).moveCount()).isZero();
    cluster.runWorkload(new Workload(new Load(0, 60_000), randomNames, randomNames), 30);

    assertThat(cluster.groups).allMatch(group -> group.rates.writes() < 40_000);
  }

  @Test
  void givesNoRangeToADegradedGroup() {
    ModeledGroups cluster = new ModeledGroups(2);
    ModeledGroups.Group degraded = cluster.groups.getLast();
    degraded.healthy = false;

    assertThat(cluster.runWorkload(mainWorkload, 30).moveCount()).isPositive();
    assertThat(degraded.ranges).isEmpty();
  }

  @Test
  void balancesSizesInParallelAndOnlyAcrossALargeGap() {
    ModeledGroups cluster = new ModeledGroups(2);
    long gapBytes = MovePlanner.MIN_SIZE_GAP_BYTES;
    cluster.groups.get(0).sizeBytes = gapBytes;
    assertThat(cluster.planMoves()).isEmpty();

    cluster.groups.get(0).sizeBytes = 4 * gapBytes;
    cluster.groups.get(1).sizeBytes = 2 * gapBytes;

    assertThat(cluster.planMoves())
        .extracting(PlannedMove::sizeBytes)
        .containsExactly(2 * gapBytes, gapBytes);
  }

  @Test
  void mergesRangesOfAGroupThatHasTooMany() {
    ModeledGroups cluster = new ModeledGroups(1);
    List<KeyRange> fragments =
        IntStream.range(10, 10 + MovePlanner.MAX_RANGE_COUNT)
            .mapToObj(user -> KeyRange.ofPrefix(ObjectKey.of(9, user + "/")))
            .toList();
    cluster.groups.get(0).setRanges(KeyRange.subtractAll(List.of(KeyRange.ALL), fragments));
    cluster.groups.get(2).setRanges(fragments);

    assertThat(cluster.runWorkload(new Workload(Load.ZERO, anyUser, anyUser), 1).moveCount())
        .isOne();
    assertThat(cluster.groups.get(0).ranges).hasSize(MovePlanner.MAX_RANGE_COUNT);
    assertThat(cluster.groups.get(1).ranges).isEmpty();
  }

  private static void assertBalancedWithinOneMinute(ModeledGroups cluster, Workload workload) {
    cluster.runWorkload(workload, 60);
    assertBalanced(cluster.runWorkload(workload, 60));
  }

  private static void assertBalanced(Outcome outcome) {
    assertThat(outcome.maxNodeLoad()).isLessThan(1.25);
    assertThat(outcome.maxWitnessLoad()).isLessThan(1.25);
    assertThat(outcome.moveCount()).isZero();
  }

  private Supplier<ObjectKey> createKeys(int firstUser, int endUser) {
    return () -> drawUserKey(firstUser, endUser);
  }

  /** Users with lower numbers are more active. */
  private ObjectKey drawUserKey(int firstUser, int endUser) {
    int user = firstUser + (int) (Math.pow(random.nextDouble(), 2) * (endUser - firstUser));
    return ObjectKey.of(9, (USER_COUNT + user) + "/IMG_" + random.nextInt(30));
  }
}
