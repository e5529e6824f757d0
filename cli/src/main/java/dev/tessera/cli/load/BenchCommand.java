package dev.tessera.cli.load;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.endpoint.TargetEnvironment;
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
import dev.tessera.loadtest.workload.UserSessions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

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
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      description = "Every gateway. Default: ENDPOINTS.")
  @Nullable String endpoints;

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

  @Option(
      names = "--sessions",
      paramLabel = "N",
      description =
          "Sign the main traffic with at least N temporary credentials from AssumeRole, and at least one for each prefix; 0 uses the access key.")
  int minSessionCount;

  @Option(
      names = "--notifications",
      description =
          "Send each write's event to a webhook in this process, and report the delays. Needs the --data-dir of a local cluster.")
  boolean receivesEvents;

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

  @Option(
      names = "--table",
      description =
          "Print the table of where the time went, as Markdown. The report goes to standard error.")
  boolean printsTable;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "Save the report, and samples of this machine and its servers, for 'tessera timing table'.")
  @Nullable Path outputDirectory;

  @Mixin RecordingOptions recording = new RecordingOptions();
  @Mixin ScheduleOptions schedule = new ScheduleOptions();

  private CallSender.Factory senderFactory = S3Client::new;
  private boolean hasOtherClient;

  /** Replaces the built-in client, for example with an AWS SDK. */
  public void setSenderFactory(CallSender.Factory senderFactory) {
    this.senderFactory = senderFactory;
    hasOtherClient = true;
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
    if (minSessionCount != 0) {
      if (hasOtherClient) {
        throw new ParameterException(command.commandLine(), "--sessions needs the built-in client");
      }
      UserSessions.checkCount(settings.getFirst().dataSet(), minSessionCount);
    }
    if (receivesEvents && dataDirectory == null) {
      throw new ParameterException(command.commandLine(), "--notifications needs --data-dir");
    }
    TargetEnvironment environment = TargetEnvironment.read(dataDirectory);
    if (endpoints != null) {
      environment = environment.withEndpoints(endpoints);
    }
    Target target =
        environment
            .createTarget(workload.getBucket())
            .withLeastBusyPreference(prefersLeastBusy)
            .withSdkHeaders(workload.sendsSdkHeaders);
    if (caFile != null) {
      target = target.withHttps(caFile);
    }
    List<ServerProcess> servers = new ArrayList<>(recording.processes);
    servers.addAll(
        dataDirectory != null && Files.exists(dataDirectory.resolve("cluster.json"))
            ? new ManagedCluster(dataDirectory, List.of()).findProcesses()
            : environment.parseProcesses());
    // Generators that start together must not draw the same arrival times and gateways.
    long seed =
        workload.seed
            + (schedule.startTime == null ? 0 : settings.getFirst().dataSet().root().hashCode());
    try (History history = historyFile == null ? null : new History(historyFile);
        EventReceiver receiver =
            receivesEvents ? new EventReceiver(requireNonNull(dataDirectory), target) : null;
        RunRecorder recorder =
            outputDirectory == null && !printsTable
                ? null
                : new RunRecorder(outputDirectory, recording.getMachineName(), servers)) {
      Session session =
          new Session(
              target,
              senderFactory,
              servers,
              workload.getThreadCount(),
              seed,
              history,
              command.commandLine().getErr());
      session.setMinSessionCount(minSessionCount);
      session.setVersioned(workload.isVersioned);
      session.setEncrypted(workload.isEncrypted);
      session.setTenantDepth(workload.getTenantDepth());
      try (var _ = new ShutdownGuard(session::interrupt)) {
        BenchReport report = runSession(session, settings, receiver);
        printReport(report, receiver == null ? List.of() : receiver.collectEvents(report.phases()));
        if (stateFile != null) {
          session.saveState(stateFile);
        }
        if (recorder != null) {
          recorder.saveReport(report);
          if (printsTable && !report.phases().isEmpty()) {
            recorder.printTable(command.commandLine().getOut());
          }
        }
        return report.violations() > 0
            ? EXIT_VIOLATION
            : report.error() == null ? 0 : EXIT_INCOMPLETE;
      }
    }
  }

  private BenchReport runSession(
      Session session, List<BenchSettings> settings, @Nullable EventReceiver receiver)
      throws IOException {
    if (stateFile != null && Files.exists(stateFile)) {
      session.loadState(stateFile);
    }
    return session.runSteps(() -> {
      if (receiver != null) {
        receiver.enableNotifications();
      }
      if (schedule.preloadTime != null) {
        session.waitUntil(schedule.preloadTime);
      }
      for (int index = 0; index < settings.size(); index++) {
        session.setWarmUpTime(schedule.computeWarmUpTime(index, settings.get(index)));
        new Scenarios(session, settings.get(index)).runScenario();
      }
      if (!skipsVerification) {
        session.verifyDataSets();
      }
    });
  }

  private void printReport(BenchReport report, List<EventReceiver.PhaseEvents> events) {
    CommandLine commandLine = requireNonNull(spec).commandLine();
    PrintWriter output = printsTable ? commandLine.getErr() : commandLine.getOut();
    if (printsJson) {
      ObjectNode json = Json.MAPPER.valueToTree(report);
      if (receivesEvents) {
        json.putPOJO("events", events);
      }
      output.println(Json.MAPPER.writeValueAsString(json));
      output.flush();
    } else {
      new ReportPrinter(output).print(report);
      EventReceiver.printEvents(events, output);
    }
  }
}
