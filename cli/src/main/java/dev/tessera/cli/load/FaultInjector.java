package dev.tessera.cli.load;

import static dev.tessera.cli.load.Processes.getPid;
import static dev.tessera.cli.load.Processes.killNodes;
import static dev.tessera.cli.load.Processes.runCommand;
import static dev.tessera.cli.load.Processes.sendSignal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.launcher.ClusterStatusCommand.Report;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.chaos.Fault;
import dev.tessera.loadtest.chaos.FaultStep;
import dev.tessera.loadtest.chaos.Injection;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.driver.PhaseRunner;
import dev.tessera.rpc.netty.Addresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Injects one fault at a time into a healthy local cluster, and heals it. Methods block. */
final class FaultInjector {
  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(20);
  private static final long MILLIS_PER_CLOCK_TICK = 10;

  private final ManagedCluster cluster;
  private final @Nullable Path helper;
  private final Session session;
  private final RangeShuffler shuffler;
  private final StepSelector stepSelector;
  private final NodeSelector selector;
  private final CompletableFuture<?> interrupted;
  private final PrintWriter progress;

  FaultInjector(
      ManagedCluster cluster,
      @Nullable Path helper,
      Session session,
      RangeShuffler shuffler,
      StepSelector stepSelector,
      RandomGenerator random,
      CompletableFuture<?> interrupted,
      PrintWriter progress) {
    this.cluster = cluster;
    this.helper = helper;
    this.session = session;
    this.shuffler = shuffler;
    this.stepSelector = stepSelector;
    this.selector = new NodeSelector(random);
    this.interrupted = interrupted;
    this.progress = progress;
  }

  /**
   * Holds the fault for {@code duration}, heals it, and observes the cluster for {@code interval}.
   * {@code observer} gets the result also if the cluster does not recover.
   */
  void injectFault(
      Fault fault, Duration duration, Duration interval, Consumer<Injection> observer) {
    Report status = cluster.getStatus();
    // A node that has crashed by itself ends the run.
    status.nodes().forEach(Processes::getPid);
    List<NodeRow> nodes = selector.chooseNodes(fault, status);
    List<String> names = nodes.stream().map(NodeRow::name).toList();
    Findings.Summary before = session.getFindings().getSummary();
    long startMillis = System.currentTimeMillis();
    long startStealMillis = readStealMillis();
    long healMillis = startMillis;
    long readyMillis = 0;
    FaultStep reachedStep = null;
    DiskProbe probe = new DiskProbe(cluster.directory());
    progress.println(
        "== "
            + Instant.ofEpochMilli(startMillis)
            + " "
            + fault.getLabel()
            + ": "
            + String.join(" ", names));
    try {
      FaultStep step = stepSelector.chooseStep(fault).orElse(null);
      if (step == null) {
        holdFault(fault, nodes, duration);
      } else if (fault.interruptsRangeMove()
          ? interruptRangeMove(fault.getActionAtStep(), step, nodes.getFirst(), duration)
          : interruptRecovery(fault.getActionAtStep(), step, nodes.getFirst(), duration)) {
        reachedStep = step;
      }
      healMillis = System.currentTimeMillis();
      progress.println("== " + Instant.ofEpochMilli(healMillis) + " healing");
      cluster.start();
      cluster.awaitRepair();
      readyMillis = System.currentTimeMillis();
      progress.println("== " + Instant.ofEpochMilli(readyMillis) + " ready");
      checkNoOtherNodeRestarted(status, fault.killsNodes() ? nodes : List.of());
      sleepInterruptibly(interval);
      // The backlog of this fault must not count as an outage of the next.
      CompletableFuture.anyOf(
              interrupted, session.awaitNormalLatency(), PhaseRunner.completeAfter(BACKLOG_TIMEOUT))
          .join();
    } finally {
      Findings.Summary after = session.getFindings().getSummary();
      observer.accept(
          new Injection(
              fault,
              names,
              reachedStep,
              startMillis,
              healMillis,
              readyMillis == 0 ? System.currentTimeMillis() : readyMillis,
              after.countViolations() - before.countViolations(),
              (double) (readStealMillis() - startStealMillis)
                  / Math.max(1, System.currentTimeMillis() - startMillis),
              probe.stopAndGetLongestMillis()));
    }
  }

  /** Healing starts every node that is down, which would hide a crash that the fault provoked. */
  private void checkNoOtherNodeRestarted(Report before, List<NodeRow> killedNodes) {
    Set<@Nullable Long> currentPids = new HashSet<>();
    cluster.getStatus().nodes().forEach(node -> currentPids.add(node.pid()));
    for (NodeRow node : before.nodes()) {
      if (!killedNodes.contains(node) && !currentPids.contains(node.pid())) {
        throw Processes.createExitFailure(node);
      }
    }
  }

  /** Throws if a node is not running. No fault may be in progress. */
  void checkAllNodesRun() {
    cluster.getStatus().nodes().forEach(Processes::getPid);
  }

  void restartAllNodes() {
    killNodes(cluster.getStatus().nodes());
    cluster.start();
  }

  /** Waits for {@code duration}, or until the run is interrupted. */
  void sleepInterruptibly(Duration duration) {
    CompletableFuture.anyOf(interrupted, PhaseRunner.completeAfter(duration)).join();
  }

  private void holdFault(Fault fault, List<NodeRow> nodes, Duration duration) {
    if (fault == Fault.NONE) {
      sleepInterruptibly(duration);
      return;
    }
    if (fault.needsHelper()) {
      String kind = requireNonNull(fault.getHelperKind());
      exemptGatewayCalls("start", fault, nodes);
      nodes.parallelStream().forEach(node -> runHelper("start", kind, node, node));
      sleepInterruptibly(duration);
      nodes.parallelStream().forEach(node -> runHelper("stop", kind, node, node));
      exemptGatewayCalls("stop", fault, nodes);
      return;
    }
    if (fault.isPause()) {
      try {
        sendSignal("STOP", nodes);
        sleepInterruptibly(duration);
      } finally {
        sendSignal("CONT", nodes);
      }
      return;
    }
    killNodes(nodes);
    String dataDirectory = nodes.getFirst().dataDirectory();
    switch (fault) {
      case KILL_EVERYTHING -> {}
      case WIPE_DISK -> {
        runCommand("rm", "-r", dataDirectory);
        sleepInterruptibly(duration);
      }
      case RESTORE_OLD_DISK -> {
        String copy = dataDirectory + ".old";
        runCommand("cp", "-aT", "--sparse=always", dataDirectory, copy);
        cluster.start();
        sleepInterruptibly(duration);
        killNodes(List.of(cluster.refreshPid(nodes.getFirst())));
        runCommand("rm", "-r", dataDirectory);
        runCommand("mv", "-T", copy, dataDirectory);
      }
      default -> sleepInterruptibly(duration);
    }
  }

  /**
   * Wipes {@code node}, and applies {@code action} at {@code step} of its recovery. Returns false
   * if it did not reach the step.
   */
  private boolean interruptRecovery(Fault action, FaultStep step, NodeRow node, Duration duration) {
    holdFault(Fault.WIPE_DISK, List.of(node), duration);
    StepWatcher watcher = new StepWatcher(node, cluster.getStatus().nodes());
    CompletableFuture<Void> recovery =
        CompletableFuture.runAsync(cluster::start, task -> new Thread(task, "recovery").start());
    // A coordinator is ready before it has become a voter.
    boolean reached =
        watcher.awaitStep(step, recovery.thenCompose(_ -> PhaseRunner.completeAfter(STEP_TIMEOUT)));
    if (!reached) {
      recovery.join();
    }
    holdFaultAtStep(action, step, reached, cluster.refreshPid(node), duration);
    // 'cluster start' fails if a node is killed while it waits.
    (action.killsNodes() ? recovery.exceptionally(_ -> null) : recovery).join();
    return reached;
  }

  /**
   * Moves ranges until {@code node} reaches {@code step}, and applies {@code action}. Returns false
   * if it did not reach the step.
   */
  private boolean interruptRangeMove(
      Fault action, FaultStep step, NodeRow node, Duration duration) {
    StepWatcher watcher = new StepWatcher(node, List.of(node));
    CompletableFuture<Object> end =
        CompletableFuture.anyOf(interrupted, PhaseRunner.completeAfter(STEP_TIMEOUT));
    CompletableFuture<Void> moves =
        CompletableFuture.runAsync(
            () -> shuffler.moveUntil(end), task -> new Thread(task, "moves").start());
    boolean reached = watcher.awaitStep(step, end);
    end.complete(null);
    holdFaultAtStep(action, step, reached, node, duration);
    moves.join();
    return reached;
  }

  private void holdFaultAtStep(
      Fault action, FaultStep step, boolean reached, NodeRow node, Duration duration) {
    progress.println(
        "== " + Instant.now() + (reached ? " at " : " did not reach ") + step.getLabel());
    holdFault(action, List.of(node), duration);
  }

  /** Keeps the gateway's connections to the witness, which precedes it in {@code nodes}. */
  private void exemptGatewayCalls(String action, Fault fault, List<NodeRow> nodes) {
    if (fault == Fault.CUT_OFF_WITNESS_AND_GATEWAY) {
      runHelper(action, "exempt", nodes.getLast(), nodes.getFirst());
    }
  }

  private void runHelper(String action, String kind, NodeRow client, NodeRow server) {
    runCommand(
        requireNonNull(helper).toString(),
        action,
        kind,
        Long.toString(getPid(client)),
        Integer.toString(Addresses.parse(server.address()).getPort()));
  }

  /** Returns the CPU time that the hypervisor has withheld, from column 8 of /proc/stat. */
  private static long readStealMillis() {
    try (Scanner fields = new Scanner(Path.of("/proc/stat"), UTF_8)) {
      return MILLIS_PER_CLOCK_TICK
          * Long.parseLong(fields.tokens().skip(8).findFirst().orElseThrow());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
