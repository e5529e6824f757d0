package dev.tessera.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tessera.cli.local.ClusterStatusCommand.GroupRow;
import dev.tessera.cli.local.ClusterStatusCommand.NodeRow;
import dev.tessera.cli.local.ClusterStatusCommand.Report;
import dev.tessera.cli.support.CommandException;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.chaos.Fault;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Injects one fault at a time into a healthy local cluster, and heals it. Methods block. */
final class FaultInjector {
  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(20);

  private static final long MILLIS_PER_CLOCK_TICK = 10;

  private final ManagedCluster cluster;
  private final @Nullable Path helper;
  private final Session session;
  private final RandomGenerator random;
  private final CompletableFuture<?> interrupted;
  private final PrintWriter progress;

  FaultInjector(
      ManagedCluster cluster,
      @Nullable Path helper,
      Session session,
      RandomGenerator random,
      CompletableFuture<?> interrupted,
      PrintWriter progress) {
    this.cluster = cluster;
    this.helper = helper;
    this.session = session;
    this.random = random;
    this.interrupted = interrupted;
    this.progress = progress;
  }

  /**
   * Holds the fault for {@code duration}, heals it, and observes the cluster for {@code interval}.
   * {@code observer} gets the result also if the cluster does not recover.
   */
  void inject(Fault fault, Duration duration, Duration interval, Consumer<Injection> observer) {
    Report status = cluster.getStatus();
    status
        .nodes()
        .forEach(FaultInjector::getPid); // A node that has crashed by itself ends the run.
    List<NodeRow> nodes = chooseNodes(fault, status);
    List<String> names = nodes.stream().map(NodeRow::name).toList();
    Findings.Summary before = session.getFindings().summarize();
    long startMillis = System.currentTimeMillis();
    long startStealMillis = readStealMillis();
    long healMillis = startMillis;
    long readyMillis = 0;
    progress.println(
        "== "
            + Instant.ofEpochMilli(startMillis)
            + " "
            + fault.getLabel()
            + ": "
            + String.join(" ", names));
    try {
      holdFault(fault, nodes, duration);
      healMillis = System.currentTimeMillis();
      progress.println("== " + Instant.ofEpochMilli(healMillis) + " healing");
      cluster.start();
      readyMillis = System.currentTimeMillis();
      progress.println("== " + Instant.ofEpochMilli(readyMillis) + " ready");
      sleep(interval);
      // The backlog of this fault must not count as an outage of the next.
      CompletableFuture.anyOf(
              interrupted, session.awaitNormalLatency(), PhaseRunner.completeAfter(BACKLOG_TIMEOUT))
          .join();
    } finally {

      Findings.Summary after = session.getFindings().summarize();
      observer.accept(
          new Injection(
              fault,
              names,
              startMillis,
              healMillis,
              readyMillis == 0 ? System.currentTimeMillis() : readyMillis,
              after.countViolations() - before.countViolations(),
              (double) (readStealMillis() - startStealMillis)
                  / Math.max(1, System.currentTimeMillis() - startMillis)));
    }
  }

  void restartAllNodes() {
    kill(cluster.getStatus().nodes());
    cluster.start();
  }

  /** Deletes the data of a stopped cluster, and keeps its logs. */
  static void deleteData(ManagedCluster cluster) {
    cluster.getStatus().nodes().forEach(node -> runCommand("rm", "-rf", node.dataDirectory()));
  }

  /** Waits for {@code duration}, or until the run is interrupted. */
  void sleep(Duration duration) {
    CompletableFuture.anyOf(interrupted, PhaseRunner.completeAfter(duration)).join();
  }

  private void holdFault(Fault fault, List<NodeRow> nodes, Duration duration) {
    if (fault == Fault.NONE) {
      sleep(duration);
      return;
    }
    if (fault.needsHelper()) {
      runHelper("start", fault, nodes.getFirst());
      sleep(duration);
      runHelper("stop", fault, nodes.getFirst());
      return;
    }
    if (fault.isPause()) {
      try {
        sendSignal("STOP", nodes);
        sleep(duration);
      } finally {
        sendSignal("CONT", nodes);
      }
      return;
    }
    kill(nodes);
    String dataDirectory = nodes.getFirst().dataDirectory();
    switch (fault) {
      case KILL_EVERYTHING -> {}
      case WIPE_DISK -> {
        runCommand("rm", "-r", dataDirectory);
        sleep(duration);
      }
      case RESTORE_OLD_DISK -> {
        String copy = dataDirectory + ".old";
        runCommand("cp", "-aT", "--sparse=always", dataDirectory, copy);
        cluster.start();
        sleep(duration);
        kill(
            cluster.getStatus().nodes().stream()
                .filter(node -> node.name().equals(nodes.getFirst().name()))
                .toList());
        runCommand("rm", "-r", dataDirectory);
        runCommand("mv", "-T", copy, dataDirectory);
      }
      default -> sleep(duration);
    }
  }

  private List<NodeRow> chooseNodes(Fault fault, Report status) {
    return switch (fault) {
      case KILL_WITNESS, PAUSE_WITNESS, CUT_OFF_WITNESS ->
          List.of(findBusiestNode(status, "witness", GroupRow::witness));
      case KILL_ALL_WITNESSES, PAUSE_ALL_WITNESSES -> getNodes(status, "witness");
      case KILL_GATEWAY, PAUSE_GATEWAY -> List.of(drawNode(getNodes(status, "gateway")));
      case KILL_LEADER,
          PAUSE_LEADER,
          WIPE_DISK,
          RESTORE_OLD_DISK,
          CUT_OFF_LEADER,
          SLOW_LEADER_DISK ->
          List.of(findBusiestNode(status, "storage", GroupRow::leader));
      case KILL_FOLLOWER, PAUSE_FOLLOWER, SLOW_FOLLOWER_DISK ->
          List.of(findBusiestNode(status, "storage", this::drawFollower));
      case PAUSE_WITNESS_AND_GATEWAY ->
          List.of(
              findBusiestNode(status, "witness", GroupRow::witness),
              drawNode(getNodes(status, "gateway")));
      case KILL_ALL_COORDINATORS, PAUSE_ALL_COORDINATORS -> getNodes(status, "coordinator");
      case KILL_EVERYTHING -> status.nodes();
      case NONE -> List.of();
    };
  }

  /** Returns the node of {@code role} that {@code getName} finds in the busiest possible group. */
  private static NodeRow findBusiestNode(
      Report status, String role, Function<GroupRow, @Nullable String> getName) {
    return status.groups().stream()
        .sorted(Comparator.comparingInt(GroupRow::requestsPerSecond).reversed())
        .map(getName)
        .flatMap(name -> getNodes(status, role).stream().filter(node -> node.name().equals(name)))
        .findFirst()
        .orElseThrow(() -> new CommandException("No group uses a node of role=" + role));
  }

  private @Nullable String drawFollower(GroupRow group) {
    List<@Nullable String> followers = new ArrayList<>(group.replicas());
    followers.remove(group.leader());
    return followers.isEmpty() ? null : followers.get(random.nextInt(followers.size()));
  }

  private void runHelper(String action, Fault fault, NodeRow node) {
    runCommand(
        requireNonNull(helper).toString(),
        action,
        fault.isCutOff() ? "cut-off" : "slow-disk",
        Long.toString(getPid(node)),
        Integer.toString(Addresses.parse(node.address()).getPort()));
  }

  private NodeRow drawNode(List<NodeRow> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** Returns once the processes have released their files and ports, even if nobody reaps them. */
  private static void kill(List<NodeRow> nodes) {
    sendSignal("KILL", nodes);
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    for (NodeRow node : nodes) {
      while (countThreads(node) > 1) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              node.name() + " has not exited " + EXIT_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
        LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
      }
    }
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

  private static int countThreads(NodeRow node) {
    String[] threads = Path.of("/proc", Long.toString(getPid(node)), "task").toFile().list();
    return threads == null ? 0 : threads.length;
  }

  private static void sendSignal(String signal, List<NodeRow> nodes) {
    String pids =
        nodes.stream().map(node -> Long.toString(getPid(node))).collect(Collectors.joining(" "));
    runCommand("bash", "-c", "kill -" + signal + " " + pids);
  }

  private static List<NodeRow> getNodes(Report status, String role) {
    return status.nodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  private static long getPid(NodeRow node) {
    Long pid = node.pid();
    if (pid == null) {
      throw new CommandException(node.name() + " has exited by itself; see " + node.logFile());
    }
    return pid;
  }

  private static void runCommand(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = process.inputReader(UTF_8).readAllAsString();
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException(String.join(" ", command) + " failed: " + output.strip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
