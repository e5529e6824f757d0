package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills, pauses and wipes one coordinator after every step of a procedure. Commands must succeed
 * during the failure, and the procedure must finish without an operator.
 */
class CoordinatorFailureTest {
  private static final long PAUSE_MILLIS = 12_000;
  private static final long REPAIR_TIMEOUT_MILLIS = 20_000;
  private static final int SEEDS_PER_CASE = Integer.getInteger("simulation.seedsPerCase", 1);

  enum Procedure {
    /** A step is one millisecond, which is the latency of a message. */
    BUCKET_DELETION,
    /** In this and the next two, a step is one entry or configuration change of the Raft group. */
    DISK_REPLACEMENT,
    /** The second failure strikes the replacement, at another address. */
    MACHINE_REPLACEMENT,
    DECOMMISSIONING
  }

  enum Failure {
    KILL,
    PAUSE,
    WIPE
  }

  record FailureCase(Procedure procedure, Failure failure, boolean failsLeader) {}

  @TempDir Path directory;

  static Stream<FailureCase> generateCases() {
    return Stream.of(Procedure.values())
        .flatMap(procedure ->
            Stream.of(Failure.values())
                .flatMap(failure ->
                    Stream.of(true, false)
                        .map(failsLeader -> new FailureCase(procedure, failure, failsLeader))));
  }

  @ParameterizedTest
  @MethodSource("generateCases")
  void servesAndFinishesTheProcedure(FailureCase failureCase) {
    for (int seed = 0; seed < SEEDS_PER_CASE; seed++) {
      boolean finished = false;
      int stepCount = 0;
      for (; !finished; stepCount++) {
        Run run = new Run(failureCase, directory.resolve(seed + "-" + stepCount), seed);
        finished = run.runSteps(stepCount);
        assertThatCode(run::injectFailureAndVerify)
            .as("seed=%d stepCount=%d", seed, stepCount)
            .doesNotThrowAnyException();
      }
      assertThat(stepCount).as("failures injected").isGreaterThan(1);
    }
  }

  private static final class Run {
    private final FailureCase failureCase;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final BucketRegistry registry;
    private final Bucket bucket;
    private String failingAddress;
    private @Nullable CompletableFuture<Optional<Bucket>> deletion;
    private @Nullable NodeRef decommissioned;

    Run(FailureCase failureCase, Path directory, long seed) {
      this.failureCase = failureCase;
      cluster = new SimulatedCluster(directory, seed);
      network = cluster.network;
      cluster.raft.detectsPauses = true;
      cluster.startCluster(3);
      registry = cluster.getRegistry("gateway1");
      bucket = network.await(registry.createBucket("photos", Long.MAX_VALUE)).orElseThrow();
      String leaderAddress = cluster.raft.getLeader().address();
      failingAddress =
          ADDRESSES.stream()
              .filter(address -> address.equals(leaderAddress) == failureCase.failsLeader)
              .findFirst()
              .orElseThrow();
      startProcedure();
    }

    private void startProcedure() {
      switch (failureCase.procedure) {
        // A new leader rejects its predecessor's deadline, and the S3 client then retries.
        case BUCKET_DELETION ->
            deletion =
                deleteBucket()
                    .exceptionallyCompose(failure -> {
                      assertThat(failure).hasMessageContaining("A later change of bucket=photos");
                      return deleteBucket();
                    });
        case DISK_REPLACEMENT -> cluster.startNode(failingAddress);
        case MACHINE_REPLACEMENT -> {
          cluster.killNode(failingAddress);
          failingAddress = cluster.startNode("coordinator4").ref().address();
        }
        case DECOMMISSIONING -> {
          cluster.startNode("coordinator4");
          network.waitUntil(REPAIR_TIMEOUT_MILLIS, this::isFinished);
          decommissioned = cluster.nodes.get(failingAddress).ref();
          cluster.execute(new Command.SetDraining(decommissioned.id(), true));
        }
      }
    }

    private CompletableFuture<Optional<Bucket>> deleteBucket() {
      return registry
          .fetchDeadline()
          .thenCompose(deadlineMillis -> registry.startDeletion(bucket, deadlineMillis))
          .thenCompose(started -> registry.finishDeletion(started.orElseThrow(), true));
    }

    /** Returns whether the procedure has finished after {@code stepCount} steps. */
    boolean runSteps(int stepCount) {
      int lastChangeCount = cluster.raft.getChangeCount() + stepCount;
      for (int elapsedMillis = 0; !isFinished(); elapsedMillis++) {
        if (deletion != null
            ? elapsedMillis == stepCount
            : cluster.raft.getChangeCount() >= lastChangeCount) {
          return false;
        }
        assertThat(elapsedMillis).isLessThan((int) REPAIR_TIMEOUT_MILLIS);
        network.runFor(1);
      }
      return true;
    }

    void injectFailureAndVerify() {
      SimulatedCluster.Node node = cluster.nodes.get(failingAddress);
      switch (failureCase.failure) {
        case KILL, WIPE -> cluster.killNode(failingAddress);
        case PAUSE -> node.host().pauseFor(PAUSE_MILLIS);
      }
      if (failureCase.failure == Failure.WIPE) {
        cluster.startNode(failingAddress);
      }
      cluster.execute(new Command.CreateBucket("during", Long.MAX_VALUE));
      if (deletion != null) {
        assertThat(network.await(deletion)).isEmpty();
        assertThat(network.await(registry.createBucket("photos", Long.MAX_VALUE))).isPresent();
      }
      network.runFor(PAUSE_MILLIS / 2);
      cluster.execute(new Command.CreateBucket("later", Long.MAX_VALUE));
      if (failureCase.failure == Failure.KILL) {
        cluster.startNode(node.ref());
      }
      network.runFor(PAUSE_MILLIS / 2);
      network.waitUntil(REPAIR_TIMEOUT_MILLIS, this::isFinished);

      // The repaired group tolerates the failure of another machine.
      cluster.killNode(
          cluster.raft.getVoters().stream()
              .map(NodeRef::address)
              .filter(address -> !address.equals(failingAddress))
              .findFirst()
              .orElseThrow());
      cluster.execute(new Command.CreateBucket("repaired", Long.MAX_VALUE));
      List<Bucket> buckets = network.await(cluster.getRegistry("gateway2").listBuckets());
      assertThat(buckets)
          .extracting(Bucket::name)
          .containsExactly("during", "later", "photos", "repaired");
      assertThat(buckets.contains(bucket)).isEqualTo(deletion == null);
    }

    /** The voters are the running coordinators, and no identity of a wiped disk is registered. */
    private boolean isFinished() {
      Set<NodeRef> expectedVoters =
          cluster.nodes.values().stream()
              .filter(node -> node.ref().address().startsWith("coordinator"))
              .filter(node -> node.host().isRunning() && !node.ref().equals(decommissioned))
              .map(SimulatedCluster.Node::ref)
              .collect(Collectors.toSet());
      return (deletion == null || deletion.isDone())
          && Set.copyOf(cluster.raft.getVoters()).equals(expectedVoters)
          && cluster.getClient("gateway2").getMap().nodes().stream()
              .map(NodeInfo::ref)
              .allMatch(ref -> ref.equals(cluster.nodes.get(ref.address()).ref()));
    }
  }
}
