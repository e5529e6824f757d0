package dev.tessera.cli.load;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.endpoint.TargetEnvironment;
import dev.tessera.command.Json;
import dev.tessera.command.config.Units;
import dev.tessera.loadtest.bench.BenchSettings;
import dev.tessera.loadtest.bench.ReportPrinter;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.chaos.ChaosReport;
import dev.tessera.loadtest.chaos.Fault;
import dev.tessera.loadtest.chaos.FaultStep;
import dev.tessera.loadtest.chaos.TimelinePage;
import dev.tessera.loadtest.driver.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tessera chaos}: checked load on a local cluster while its nodes fail. */
@Command(
    name = "chaos",
    description =
        "Kill and pause the nodes of a local cluster under checked load, and check each promise.",
    exitCodeOnExecutionException = BenchCommand.EXIT_INCOMPLETE,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:No promise failed",
      "1:A promise failed",
      "2:Invalid options",
      "3:Incomplete run"
    })
public final class ChaosCommand implements Callable<Integer> {
  /** With the default interval, a wiped node would replay the whole log of a short run instead. */
  private static final String FREQUENT_SNAPSHOTS_FLAG =
      "--node-flag=storage:--snapshot-interval=2s";

  @Spec @Nullable CommandSpec spec;

  @Option(
      names = "--faults",
      paramLabel = "NAME",
      split = ",",
      converter = FaultConverter.class,
      description =
          "Faults to inject, in order. Default: all. kill- or pause- followed by witness, all-witnesses, gateway, leader, follower or"
              + " all-coordinators; pause-witness-and-gateway, kill-everything, wipe-disk, restore-old-disk, none;"
              + " wipe-disk-then-, wipe-coordinator-then- or move-range-then- followed by kill, pause or wipe."
              + " With --fault-helper: cut-off- followed by witness, witness-one-way, witness-and-gateway, all-witnesses, leader, zone or gateway;"
              + " slow-leader-disk, slow-follower-disk, lossy-witness, lossy-leader.")
  @Nullable List<Fault> namedFaults;

  @Option(
      names = "--steps",
      paramLabel = "NAME",
      split = ",",
      converter = StepConverter.class,
      description =
          "Steps at which the -then- faults strike; repetitions of a fault take them in turn. Default: all. start, placement,"
              + " snapshot-transfer, snapshot-installed, volume-repair, voter-change, range-copy, range-handoff, range-adoption.")
  @Nullable List<FaultStep> namedSteps;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Units.DurationConverter.class,
      description = "Draw faults at random, by --seed, for this long.")
  @Nullable Duration duration;

  @Option(
      names = "--fault-duration",
      paramLabel = "TIME",
      converter = Units.DurationConverter.class,
      defaultValue = "5s",
      description = "How long a node stays killed or paused.")
  Duration faultDuration = Duration.ZERO;

  @Option(
      names = "--interval",
      paramLabel = "TIME",
      converter = Units.DurationConverter.class,
      defaultValue = "3s",
      description = "Time between a recovery and the next fault.")
  Duration interval = Duration.ZERO;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "New or empty directory for the results. Default: a temporary one.")
  @Nullable Path outputOption;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Use this cluster and leave it running. Default: a new cluster, whose data is deleted after a pass.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--move-ranges",
      description = "Keep moving random key ranges between metadata groups during the faults.")
  boolean movesRanges;

  @Option(
      names = "--fault-helper",
      paramLabel = "PROGRAM",
      description =
          "Run as PROGRAM start|stop cut-off|cut-off-outbound|exempt|packet-loss|slow-disk PID PORT. bin/chaos-isolated sets it.")
  @Nullable Path faultHelper;

  @Option(names = "--no-history", description = "Do not write history.jsonl.")
  boolean skipsHistory;

  @Mixin WorkloadOptions workload = WorkloadOptions.createChaosDefaults();
  @Mixin ScenarioOptions scenario = new ScenarioOptions();

  @Parameters(paramLabel = "START_FLAG", description = "Flags for 'cluster start', after --.")
  @Nullable List<String> startArguments;

  private final CompletableFuture<Void> interrupted = new CompletableFuture<>();

  static final class FaultConverter implements ITypeConverter<Fault> {
    @Override
    public Fault convert(String text) {
      return Units.parseEnum(Fault.class, text);
    }
  }

  static final class StepConverter implements ITypeConverter<FaultStep> {
    @Override
    public FaultStep convert(String text) {
      return Units.parseEnum(FaultStep.class, text);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (workload.rates.size() > 1) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(), "chaos takes only one --rate");
    }
    BenchSettings settings =
        workload.createSettings(Duration.ZERO, scenario.createSettings()).getLast();
    if (!settings.scenario().kind().isContinuous()) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "chaos runs only the scenarios main, viral, hot-object and photos");
    }
    StepSelector stepSelector =
        new StepSelector(
            namedSteps != null ? namedSteps : List.of(FaultStep.values()),
            new SplittableRandom(workload.seed));
    List<Fault> faults = selectFaults(stepSelector);
    Path outputDirectory = createOutputDirectory();
    ManagedCluster cluster =
        new ManagedCluster(
            dataDirectory != null ? dataDirectory : outputDirectory.resolve("cluster"),
            createStartArguments(faults));
    try (var _ = new ShutdownGuard(() -> interrupted.complete(null))) {
      ChaosReport report;
      getProgress().println("Starting the cluster in " + cluster.directory());
      cluster.start();
      try {
        report = runChaos(cluster, settings, faults, stepSelector, outputDirectory);
        writeReport(report, outputDirectory);
      } finally {
        if (dataDirectory == null) {
          cluster.stop();
        }
      }
      if (report.hasFailure()) {
        return BenchCommand.EXIT_VIOLATION;
      }
      if (report.bench().error() != null) {
        return BenchCommand.EXIT_INCOMPLETE;
      }
      if (dataDirectory == null) {
        cluster.deleteData();
      }
      return 0;
    }
  }

  private List<String> createStartArguments(List<Fault> faults) {
    List<String> arguments = new ArrayList<>(startArguments != null ? startArguments : List.of());
    if (faults.stream().anyMatch(fault -> fault.getSteps().contains(FaultStep.SNAPSHOT_TRANSFER))
        && arguments.stream().noneMatch(argument -> argument.contains("--snapshot-interval"))) {
      arguments.add(FREQUENT_SNAPSHOTS_FLAG);
    }
    return arguments;
  }

  private List<Fault> selectFaults(StepSelector stepSelector) {
    Predicate<Fault> lacksStep =
        fault -> !fault.getSteps().isEmpty() && stepSelector.getSteps(fault).isEmpty();
    if (namedFaults == null) {
      return Arrays.stream(Fault.values())
          .filter(fault -> dataDirectory == null || !fault.replacesDisk())
          .filter(fault -> faultHelper != null || !fault.needsHelper())
          .filter(lacksStep.negate())
          .toList();
    }
    if (dataDirectory != null && namedFaults.stream().anyMatch(Fault::replacesDisk)) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "The wipe faults and restore-old-disk destroy a node's data, so they cannot be used with --data-dir");
    }
    if (faultHelper == null && namedFaults.stream().anyMatch(Fault::needsHelper)) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "The cut-off, lossy and slow disk faults need --fault-helper; use bin/chaos-isolated");
    }
    for (Fault fault : namedFaults) {
      if (lacksStep.test(fault)) {
        throw new ParameterException(
            requireNonNull(spec).commandLine(),
            "--steps names no step of the fault " + fault.getLabel());
      }
    }
    return namedFaults;
  }

  private Path createOutputDirectory() throws IOException {
    Path directory =
        outputOption == null
            ? Files.createTempDirectory("tessera-chaos-")
            : Files.createDirectories(outputOption);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new ParameterException(
            requireNonNull(spec).commandLine(), "--output " + directory + " is not empty");
      }
    }
    return directory;
  }

  private ChaosReport runChaos(
      ManagedCluster cluster,
      BenchSettings settings,
      List<Fault> faults,
      StepSelector stepSelector,
      Path outputDirectory)
      throws IOException {
    try (History history =
        skipsHistory ? null : new History(outputDirectory.resolve("history.jsonl"))) {
      Session session =
          new Session(
              TargetEnvironment.read(cluster.directory())
                  .createTarget(workload.getBucket())
                  .withSdkHeaders(workload.sendsSdkHeaders),
              List.of(),
              workload.getThreadCount(),
              workload.seed,
              history,
              getProgress());
      session.setVersioned(workload.isVersioned);
      session.setEncrypted(workload.isEncrypted);
      session.setTenantDepth(workload.getTenantDepth());
      interrupted.thenRun(session::interrupt);
      RangeShuffler shuffler =
          new RangeShuffler(
              cluster.directory(), workload.getBucket(), session, new Random(workload.seed));
      FaultInjector injector =
          new FaultInjector(
              cluster,
              faultHelper,
              session,
              shuffler,
              stepSelector,
              new SplittableRandom(workload.seed),
              interrupted,
              getProgress());
      ChaosRun.Schedule schedule =
          new ChaosRun.Schedule(faults, duration, faultDuration, interval, workload.seed);
      return new ChaosRun(session, injector, shuffler, schedule, interrupted, getProgress())
          .runScenario(settings, movesRanges);
    }
  }

  private void writeReport(ChaosReport report, Path outputDirectory) throws IOException {
    Files.writeString(
        outputDirectory.resolve("report.json"), Json.MAPPER.writeValueAsString(report));
    Path page =
        Files.writeString(outputDirectory.resolve("timeline.html"), TimelinePage.render(report));
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    new ReportPrinter(output).print(report.bench());
    report.print(output);
    output.println();
    output.println("Timeline: " + page);
  }

  private PrintWriter getProgress() {
    return requireNonNull(spec).commandLine().getErr();
  }
}
