package dev.tessera.cli.latewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cli.LoadBalancer;
import dev.tessera.cli.LocalCluster;
import dev.tessera.cli.Programs;
import dev.tessera.cli.latewrite.SequenceVariant.Route;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A write that its client has abandoned during a fault must not undo a later, acknowledged write.
 * CONTRIBUTING.md has the command of the long form.
 */
class LateWriteIT {
  /** How many sequences each fault must interrupt on each route. */
  private static final int SEQUENCE_COUNT = Integer.getInteger("sequenceCount", 30);

  private static final String FAULT_NAMES =
      System.getProperty("faults", "PAUSE_LEADER,PAUSE_GATEWAY,PAUSE_WITNESS");

  private static final int ROUND_SIZE = Math.clamp(SEQUENCE_COUNT / 4, 200, 500);
  private static final int MAX_ROUND_COUNT = 10 + SEQUENCE_COUNT / 10;

  /** From just above a client timeout to beyond the time for which a gateway holds a write. */
  private static final List<Integer> FAULT_DURATIONS_MILLIS =
      List.of(3000, 1500, 700, 2500, 1200, 3800, 9000);

  /** The writes of this period are in flight when the fault starts. */
  private static final int FAULT_DELAY_MILLIS = 30;

  private static final int BURST_MILLIS = 150;

  /** Longer than the time for which a gateway may keep sending a write. */
  private static final Duration READ_DELAY = Duration.ofSeconds(16);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose LocalCluster cluster;
  @AutoClose SingleAttemptClient client;
  @AutoClose LoadBalancer firstAttemptProxy;
  @AutoClose LoadBalancer hidingProxy;
  @AutoClose LoadBalancer retryProxy;
  @AutoClose final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Random random = new Random(1);
  private List<NodeRow> gateways;

  private interface Step {
    void run(WriteSequence sequence) throws InterruptedException;
  }

  @BeforeEach
  void startCluster() throws IOException {
    Programs.assumeWorking("haproxy", "-v");
    cluster = LocalCluster.start(directory.resolve("cluster"), "--groups=1", "--gateways=2");
    gateways = List.of(cluster.getNode("gateway-1"), cluster.getNode("gateway-2"));
    // With both gateways, leastconn would send almost no first attempt to the failed one.
    firstAttemptProxy = new LoadBalancer(directory, gateways.subList(0, 1), 0);
    hidingProxy =
        new LoadBalancer(directory, gateways.subList(0, 1), 2, /* hidesDisconnects= */ true);
    retryProxy = new LoadBalancer(directory, gateways, 1);
    client = new SingleAttemptClient(cluster.readEnvironment());
    try (var sdkClient = cluster.createClient(0)) {
      sdkClient.createBucket(request -> request.bucket(WriteSequence.BUCKET));
    }
  }

  @Test
  void keepsLaterWriteAfterAbandonedWrite() throws Exception {
    Map<NodeFault, List<WriteSequence>> sequencesByFault = new EnumMap<>(NodeFault.class);
    for (NodeFault fault : Stream.of(FAULT_NAMES.split(",")).map(NodeFault::valueOf).toList()) {
      sequencesByFault.put(fault, runRounds(fault));
    }
    List<WriteSequence> sequences =
        sequencesByFault.values().stream().flatMap(List::stream).toList();
    Thread.sleep(READ_DELAY);
    awaitAll(startStep(sequences, WriteSequence::checkFinalContent, index -> index));

    sequencesByFault.forEach(LateWriteIT::printReport);
    assertThat(sequences.stream().filter(WriteSequence::hasViolation).limit(50)).isEmpty();
  }

  private List<WriteSequence> runRounds(NodeFault fault) throws Exception {
    List<WriteSequence> sequences = new ArrayList<>();
    for (int roundIndex = 0; ; roundIndex++) {
      List<Route> routes =
          Stream.of(Route.values())
              // These clients give up within 100 ms, which the assumptions exclude for that route.
              .filter(route -> route != Route.HIDING_PROXY || fault != NodeFault.PAUSE_WITNESS)
              .filter(route ->
                  filterSequences(sequences, route, WriteSequence::wasInterrupted).count()
                      < SEQUENCE_COUNT)
              .toList();
      if (routes.isEmpty()) {
        return sequences;
      }
      assertThat(roundIndex)
          .as("rounds of %s to interrupt sequenceCount=%d", fault, SEQUENCE_COUNT)
          .isLessThan(MAX_ROUND_COUNT);
      List<WriteSequence> round = createSequences(routes);
      runRound(
          fault, round, FAULT_DURATIONS_MILLIS.get(roundIndex % FAULT_DURATIONS_MILLIS.size()));
      sequences.addAll(round);
    }
  }

  private void runRound(NodeFault fault, List<WriteSequence> round, int durationMillis)
      throws Exception {
    awaitAll(startStep(round, WriteSequence::prepareWrites, index -> 2 * index));
    NodeRow node = fault.findNode(cluster);
    // Some clients time out just before the fault ends, or just after it.
    List<Future<?>> writes =
        startStep(
            round,
            sequence -> sequence.sendWrites(fault),
            _ -> random.nextInt(random.nextInt(4) == 0 ? durationMillis : BURST_MILLIS));
    Thread.sleep(FAULT_DELAY_MILLIS);
    fault.setActive(node, true);
    try {
      Thread.sleep(durationMillis);
    } finally {
      fault.setActive(node, false);
    }
    awaitAll(writes);
    cluster.startMissingNodes(); // Waits for full redundancy.
  }

  private List<WriteSequence> createSequences(List<Route> routes) {
    List<WriteSequence> sequences = new ArrayList<>();
    for (int index = 0; index < ROUND_SIZE; index++) {
      SequenceVariant variant =
          SequenceVariant.drawVariant(routes.get(index % routes.size()), random);
      String firstEndpoint =
          switch (variant.route()) {
            case DIRECT -> gateways.getFirst().endpoint();
            case PROXY -> firstAttemptProxy.getEndpoint();
            case HIDING_PROXY -> hidingProxy.getEndpoint();
          };
      String retryEndpoint =
          variant.route() == Route.DIRECT
              ? gateways.getLast().endpoint()
              : retryProxy.getEndpoint();
      sequences.add(new WriteSequence(client, variant, firstEndpoint, retryEndpoint));
    }
    return sequences;
  }

  /** Runs {@code step} for each of {@code sequences} concurrently, after the delay of its index. */
  private List<Future<?>> startStep(
      List<WriteSequence> sequences, Step step, IntUnaryOperator getDelayMillis) {
    List<Future<?>> results = new ArrayList<>();
    for (WriteSequence sequence : sequences) {
      int delayMillis = getDelayMillis.applyAsInt(results.size());
      results.add(
          executor.submit(() -> {
            Thread.sleep(delayMillis);
            step.run(sequence);
            return null;
          }));
    }
    return results;
  }

  private static void awaitAll(List<Future<?>> results) throws Exception {
    for (Future<?> result : results) {
      result.get();
    }
  }

  private static Stream<WriteSequence> filterSequences(
      List<WriteSequence> sequences, Route route, Predicate<WriteSequence> isIncluded) {
    return sequences.stream()
        .filter(sequence -> sequence.getVariant().route() == route)
        .filter(isIncluded);
  }

  private static void printReport(NodeFault fault, List<WriteSequence> sequences) {
    for (Route route : Route.values()) {
      System.out.printf(
          "%1$s %2$s interrupted: %3$s%n%1$s %2$s violations: %4$s%n",
          fault,
          route,
          countCategories(filterSequences(sequences, route, WriteSequence::wasInterrupted)),
          countCategories(filterSequences(sequences, route, WriteSequence::hasViolation)));
    }
  }

  private static Map<String, Long> countCategories(Stream<WriteSequence> sequences) {
    return sequences
        .flatMap(sequence -> sequence.getVariant().streamCategories())
        .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
  }
}
