package dev.tessera.cli.load;

import dev.tessera.cli.load.ManagedCluster.Node;
import dev.tessera.cli.load.ManagedCluster.Status;
import dev.tessera.cli.support.CommandException;
import dev.tessera.loadtest.chaos.Fault;
import dev.tessera.loadtest.chaos.Injection;
import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.driver.PhaseRunner;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Injects one fault at a time into a healthy local cluster, and heals it. Methods block. */
final class FaultInjector {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(20);

  private final ManagedCluster cluster;
  private final Findings findings;
  private final RandomGenerator random;
  private final CompletableFuture<?> interrupted;
  private final PrintWriter progress;

  FaultInjector(
      ManagedCluster cluster,
      Findings findings,
      RandomGenerator random,
      CompletableFuture<?> interrupted,
      PrintWriter progress) {
    this.cluster = cluster;
    this.findings = findings;
    this.random = random;
    this.interrupted = interrupted;
    this.progress = progress;
  }

  /**
   * Holds the fault for {@code duration}, heals it, and observes the cluster for {@code interval}.
   * {@code observer} gets the result also if the cluster does not recover.
   */
  void inject(Fault fault, Duration duration, Duration interval, Consumer<Injection> observer) {
    Status status = cluster.getStatus();
    status.nodes().forEach(Node::getPid); // A node that has crashed by itself ends the run.
    List<Node> nodes = chooseNodes(fault, status);
    List<String> names = nodes.stream().map(Node::name).toList();
    Findings.Summary before = findings.summarize();
    long startMillis = System.currentTimeMillis();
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
      progress.println(
          "== "
              + Instant.ofEpochMilli(healMillis)
              + (fault.isPause() ? " resumed" : " restarting"));
      cluster.start();
      readyMillis = System.currentTimeMillis();
      progress.println("== " + Instant.ofEpochMilli(readyMillis) + " ready");
      sleep(interval);
    } finally {
      long endMillis = System.currentTimeMillis();
      Findings.Summary after = findings.summarize();
      observer.accept(
          new Injection(
              fault,
              names,
              startMillis,
              healMillis,
              readyMillis == 0 ? endMillis : readyMillis,
              endMillis,
              after.countViolations() - before.countViolations(),
              countLateWrites(after) - countLateWrites(before)));
    }
  }

  void restartAllNodes() {
    kill(cluster.getStatus().nodes());
    cluster.start();
  }

  /** Waits for {@code duration}, or until the run is interrupted. */
  void sleep(Duration duration) {
    CompletableFuture.anyOf(interrupted, PhaseRunner.completeAfter(duration)).join();
  }

  private void holdFault(Fault fault, List<Node> nodes, Duration duration) {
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
    String dataDirectory = nodes.getFirst().getDataDirectory().toString();
    switch (fault) {
      case KILL_EVERYTHING -> {}
      case WIPE_DISK -> {
        ManagedCluster.runCommand("rm", List.of("rm", "-r", dataDirectory));
        sleep(duration);
      }
      case RESTORE_OLD_DISK -> {
        String copy = dataDirectory + ".old";
        ManagedCluster.runCommand(
            "cp", List.of("cp", "-aT", "--sparse=always", dataDirectory, copy));
        cluster.start();
        sleep(duration);
        kill(
            cluster.getStatus().nodes().stream()
                .filter(node -> node.name().equals(nodes.getFirst().name()))
                .toList());
        ManagedCluster.runCommand("rm", List.of("rm", "-r", dataDirectory));
        ManagedCluster.runCommand("mv", List.of("mv", "-T", copy, dataDirectory));
      }
      default -> sleep(duration);
    }
  }

  private List<Node> chooseNodes(Fault fault, Status status) {
    Comparator<Node> byLedGroupCount =
        Comparator.comparingLong(node ->
            status.groups().stream().filter(group -> node.name().equals(group.leader())).count());
    List<Node> storageNodes = new ArrayList<>(status.getNodes("storage"));
    Collections.shuffle(storageNodes, random);
    storageNodes.sort(byLedGroupCount);
    return switch (fault) {
      case KILL_WITNESS, PAUSE_WITNESS -> List.of(drawActiveWitness(status));
      case KILL_ALL_WITNESSES, PAUSE_ALL_WITNESSES -> status.getNodes("witness");
      case KILL_GATEWAY, PAUSE_GATEWAY -> List.of(drawNode(status.getNodes("gateway")));
      case KILL_LEADER, PAUSE_LEADER, WIPE_DISK, RESTORE_OLD_DISK ->
          List.of(storageNodes.getLast());
      case KILL_FOLLOWER, PAUSE_FOLLOWER -> List.of(storageNodes.getFirst());
      case PAUSE_WITNESS_AND_GATEWAY ->
          List.of(drawActiveWitness(status), drawNode(status.getNodes("gateway")));
      case KILL_ALL_COORDINATORS, PAUSE_ALL_COORDINATORS -> status.getNodes("coordinator");
      case KILL_EVERYTHING -> status.nodes();
    };
  }

  private Node drawActiveWitness(Status status) {
    List<Node> active =
        status.getNodes("witness").stream()
            .filter(node ->
                status.groups().stream().anyMatch(group -> node.name().equals(group.witness())))
            .toList();
    if (active.isEmpty()) {
      throw new CommandException("No group uses a witness process");
    }
    return drawNode(active);
  }

  private Node drawNode(List<Node> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** Returns once the processes have released their files and ports, even if nobody reaps them. */
  private static void kill(List<Node> nodes) {
    sendSignal("KILL", nodes);
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    for (Node node : nodes) {
      while (countThreads(node) > 1) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              node.name() + " has not exited " + EXIT_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
        LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
      }
    }
  }

  private static int countThreads(Node node) {
    String[] threads = Path.of("/proc", Long.toString(node.getPid()), "task").toFile().list();
    return threads == null ? 0 : threads.length;
  }

  private static void sendSignal(String signal, List<Node> nodes) {
    String pids =
        nodes.stream().map(node -> Long.toString(node.getPid())).collect(Collectors.joining(" "));
    ManagedCluster.runCommand(
        "SIG" + signal, List.of("bash", "-c", "kill -" + signal + " " + pids));
  }

  private static long countLateWrites(Findings.Summary summary) {
    return summary.counts().getOrDefault(Anomaly.LATE_WRITE, 0L);
  }
}
