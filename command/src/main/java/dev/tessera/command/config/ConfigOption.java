package dev.tessera.command.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The {@code --config} option. {@link Settings} fills the other options of a command that has it.
 */
public final class ConfigOption {
  static final String NAME = "--config";

  @Option(
      names = NAME,
      paramLabel = "FILE",
      description =
          "TOML file whose keys are the option names without dashes in front. Flags override TESSERA_* environment variables, which override the file.")
  @Nullable Path file;
}
