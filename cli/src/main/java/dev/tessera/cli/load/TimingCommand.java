package dev.tessera.cli.load;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.timing.Limits;
import dev.tessera.cli.timing.MachineRecorder;
import dev.tessera.cli.timing.TimingTable;
import dev.tessera.command.config.Units;
import dev.tessera.loadtest.driver.PhaseRunner;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tessera timing}: where the time of a benchmark goes, on any number of machines. */
@Command(
    name = "timing",
    description = "Record machines during a benchmark, and show where the time went.",
    subcommands = {TimingCommand.RecordCommand.class, TimingCommand.TableCommand.class})
public final class TimingCommand {
  private TimingCommand() {}

  @Command(
      name = "record",
      description = "Sample this machine and its servers every second, until SIGTERM or SIGINT.")
  static final class RecordCommand implements Callable<Integer> {
    @Option(
        names = "--output",
        paramLabel = "DIR",
        required = true,
        description = "Directory for the samples, created if missing.")
    @Nullable Path outputDirectory;

    @Option(
        names = "--data-dir",
        paramLabel = "DIR",
        description = "Record the nodes of this local cluster.")
    @Nullable Path dataDirectory;

    @Option(
        names = "--duration",
        paramLabel = "TIME",
        converter = Units.DurationConverter.class,
        defaultValue = "24h",
        description = "Stop after this time.")
    Duration duration = Duration.ZERO;

    @Mixin RecordingOptions recording = new RecordingOptions();

    @Override
    public Integer call() throws IOException {
      List<ServerProcess> servers = new ArrayList<>(recording.processes);
      if (dataDirectory != null) {
        servers.addAll(new ManagedCluster(dataDirectory, List.of()).findProcesses());
      }
      CompletableFuture<Boolean> end = PhaseRunner.completeAfter(duration);
      try (var _ = new ShutdownGuard(() -> end.complete(true));
          var _ =
              new MachineRecorder(
                  requireNonNull(outputDirectory), recording.getMachineName(), servers)) {
        end.join();
      }
      return 0;
    }
  }

  @Command(
      name = "table",
      description =
          "Merge the output directories of all generators and recorders, and print Markdown.")
  static final class TableCommand implements Callable<Integer> {
    @Spec @Nullable CommandSpec spec;

    @Parameters(
        paramLabel = "DIR",
        arity = "1..*",
        showDefaultValue = Visibility.NEVER,
        description = "Directories, which are searched recursively.")
    List<Path> directories = List.of();

    @Option(
        names = "--roofline-us",
        paramLabel = "X",
        description = "Least server CPU time of a request, in microseconds.")
    double serverCpuMicros = Limits.MAIN_MIX.serverCpuMicros();

    @Option(
        names = "--round-trip-ms",
        paramLabel = "X",
        description = "Round trip of the idle network, in milliseconds.")
    double roundTripMillis = Limits.MAIN_MIX.roundTripMillis();

    @Option(
        names = "--gateway-rate",
        paramLabel = "N",
        description = "Requests per second that one gateway's network can carry; 0 for no limit.")
    double gatewayRate;

    @Override
    public Integer call() throws IOException {
      TimingTable.print(
          directories,
          new Limits(
              serverCpuMicros, Limits.MAIN_MIX.generatorCpuMicros(), roundTripMillis, gatewayRate),
          requireNonNull(spec).commandLine().getOut());
      return 0;
    }
  }
}
