package dev.tessera.cli;

import dev.tessera.cli.load.BenchCommand;
import dev.tessera.cli.sdkbench.SdkClients;
import java.util.stream.Stream;
import picocli.CommandLine;

/** {@code tessera bench} with the AWS SDK for Java as its client. {@code bin/sdk-bench} runs it. */
public final class SdkBench {
  private SdkBench() {}

  public static void main(String[] flags) {
    System.exit(runBench(flags));
  }

  /** Returns the exit code of {@code bench}. */
  static int runBench(String... flags) {
    String[] arguments = Stream.concat(Stream.of("bench"), Stream.of(flags)).toArray(String[]::new);
    CommandLine root = Tessera.createCommandLine(System.getenv(), arguments);
    CommandLine bench = root.getSubcommands().get("bench");
    try (SdkClients clients =
        new SdkClients(() -> bench.getCommandSpec().findOption("--https-ca").getValue())) {
      bench.<BenchCommand>getCommand().setSenderFactory(clients);
      return root.execute(arguments);
    }
  }
}
