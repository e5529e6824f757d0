package dev.tessera.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.ParameterException;

/** Rejects text in which the JVM has replaced bytes that the locale's encoding lacks. */
final class UndecodableText {
  private static final char REPLACEMENT_CHARACTER = '\ufffd';

  private UndecodableText() {}

  static void rejectInput(
      CommandLine command, List<String> arguments, Map<String, String> environment) {
    arguments.forEach(argument -> requireDecoded(command, "argument '" + argument + "'", argument));
    environment.forEach((name, value) -> {
      if (name.startsWith("TESSERA_")) {
        requireDecoded(command, "variable " + name, value);
      }
    });
  }

  /** The JVM would resolve such a path against a directory with another name. */
  static void rejectRelativePaths(CommandLine command, String workingDirectory) {
    for (ArgSpec argument : command.getCommandSpec().args()) {
      if (argument.getValue() instanceof Path path && !path.isAbsolute()) {
        requireDecoded(
            command,
            "the working directory '%s' of the path '%s'".formatted(workingDirectory, path),
            workingDirectory);
      }
    }
  }

  private static void requireDecoded(CommandLine command, String description, String text) {
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new ParameterException(
          command,
          "%s is not valid in the locale's encoding %s; pass UTF-8 and set LC_ALL=C.UTF-8"
              .formatted(description, System.getProperty("native.encoding")));
    }
  }
}
