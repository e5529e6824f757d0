package dev.tessera.cli.load;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.Json;
import dev.tessera.command.config.Units;
import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.bench.BenchSettings;
import dev.tessera.loadtest.bench.ReportPrinter;
import dev.tessera.loadtest.bench.Scenarios;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.driver.History;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tessera bench}: checked load against any S3 store. */
@Command(
    name = "bench",
    description = "Generate S3 load, check every response, and report throughput and latency.",
    defaultValueProvider = Preset.DefaultProvider.class,
    exitCodeOnExecutionException = BenchCommand.EXIT_INCOMPLETE,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:No violation", "1:Violation", "2:Invalid options", "3:Incomplete run"})
public final class BenchCommand implements Callable<Integer> {
  static final int EXIT_VIOLATION = 1;
  static final int EXIT_INCOMPLETE = 3;

  @Spec @Nullable CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Read ENDPOINTS, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and PIDS from DIR/env, not from the environment.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Units.DurationConverter.class,
      defaultValue = "60s",
      description = "Measured time; 0 only preloads and verifies.")
  Duration duration = Duration.ZERO;

  @Option(
      names = Preset.OPTION_NAME,
      paramLabel = "NAME",
      description = "Defaults for the keys, sizes and operations: main, uuid or archive.")
  Preset preset = Preset.MAIN;

  @Option(
      names = "--https-ca",
      paramLabel = "FILE",
      description = "Use HTTPS, and trust the PEM certificates in FILE.")
  @Nullable Path caFile;

  @Option(
      names = "--least-connections",
      description =
          "Choose the gateway with the fewest requests in flight, as a load balancer can.")
  boolean prefersLeastBusy;

  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin ScenarioOptions scenario = new ScenarioOptions();

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description =
          "Reuse the data set that FILE describes, if it exists, and save it there at the end.")
  @Nullable Path stateFile;

  @Option(names = "--no-verify", description = "Skip the final GET and LIST of every key.")
  boolean skipsVerification;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write one JSON line per attempt.")
  @Nullable Path historyFile;

  @Option(names = "--json", description = "Print the report as JSON, with a per-second timeline.")
  boolean printsJson;

  private CallSender.Factory senderFactory = S3Client::new;

  /** Replaces the built-in client, for example with an AWS SDK. */
  public void setSenderFactory(CallSender.Factory senderFactory) {
    this.senderFactory = senderFactory;
  }

  @Override
  public Integer call() throws IOException {
    CommandSpec command = requireNonNull(spec);
    List<BenchSettings> settings = workload.createSettings(duration, scenario.createSettings());
    if (stateFile != null && !Files.isWritable(stateFile.toAbsolutePath().resolveSibling("."))) {
      throw new ParameterException(
          command.commandLine(),
          "the directory of --state " + stateFile + " is missing or not writable");
    }
    TargetEnvironment environment = TargetEnvironment.read(dataDirectory);
    Target target =
        environment
            .createTarget(workload.getBucket())
            .withLeastBusyPreference(prefersLeastBusy)
            .withSdkHeaders(workload.sendsSdkHeaders);
    if (caFile != null) {
      target = target.withHttps(caFile);
    }
    List<ServerProcess> servers =
        dataDirectory != null && Files.exists(dataDirectory.resolve("cluster.json"))
            ? new ManagedCluster(dataDirectory, List.of()).findProcesses()
            : environment.parseProcesses();
    try (History history = historyFile == null ? null : new History(historyFile)) {
      Session session =
          new Session(
              target,
              senderFactory,
              servers,
              workload.getThreadCount(),
              workload.seed,
              history,
              command.commandLine().getErr());
      session.setVersioned(workload.isVersioned);
      try (var _ = new ShutdownGuard(session::interrupt)) {
        return runSession(session, settings);
      }
    }
  }

  private int runSession(Session session, List<BenchSettings> settings) throws IOException {
    if (stateFile != null && Files.exists(stateFile)) {
      session.loadState(stateFile);
    }
    BenchReport report =
        session.runSteps(() -> {
          settings.forEach(step -> new Scenarios(session, step).runScenario());
          if (!skipsVerification) {
            session.verifyDataSets();
          }
        });
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    if (printsJson) {
      output.println(Json.MAPPER.writeValueAsString(report));
      output.flush();
    } else {
      new ReportPrinter(output).print(report);
    }
    if (stateFile != null) {
      session.saveState(stateFile);
    }
    if (report.violations() > 0) {
      return EXIT_VIOLATION;
    }
    return report.error() == null ? 0 : EXIT_INCOMPLETE;
  }
}
