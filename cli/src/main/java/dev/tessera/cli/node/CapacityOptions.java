package dev.tessera.cli.node;

import dev.tessera.cli.config.Converters;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The sizes of a gateway or storage node. */
final class CapacityOptions {
  @Option(
      names = "--threads",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Event loop threads.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Cache memory outside the Java heap. Default: half of the maximum heap size.")
  long cacheBytes = Runtime.getRuntime().maxMemory() / 2;

  void validateOptions(CommandSpec spec) {
    if (cacheBytes < 16 << 20) {
      throw new ParameterException(spec.commandLine(), "cache-size must be at least 16MiB");
    }
  }
}
