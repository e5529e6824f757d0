package dev.tessera.cli.load;

import dev.tessera.cli.timing.GeneratorReport;
import dev.tessera.cli.timing.Limits;
import dev.tessera.cli.timing.MachineRecorder;
import dev.tessera.cli.timing.TimingTable;
import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records a generator, its machine and the servers on that machine during one run. */
final class RunRecorder implements AutoCloseable {
  private final Path directory;
  private final boolean isTemporary;
  private final String machine;
  private final ServerProcess generator = MachineRecorder.describeGenerator();
  private final MachineRecorder recorder;

  /** Without an {@code outputDirectory}, the files last only until {@link #close}. */
  RunRecorder(@Nullable Path outputDirectory, String machine, List<ServerProcess> servers)
      throws IOException {
    isTemporary = outputDirectory == null;
    directory =
        outputDirectory == null ? Files.createTempDirectory("tessera-bench") : outputDirectory;
    this.machine = machine;
    recorder =
        new MachineRecorder(
            directory, machine, Stream.concat(servers.stream(), Stream.of(generator)).toList());
  }

  void saveReport(BenchReport report) throws IOException {
    new GeneratorReport(machine, generator.name(), report).save(directory);
  }

  void printTable(PrintWriter output) throws IOException {
    TimingTable.print(List.of(directory), Limits.MAIN_MIX, output);
  }

  @Override
  public void close() throws IOException {
    recorder.close();
    if (isTemporary) {
      Processes.runCommand("rm", "-rf", directory.toString());
    }
  }
}
