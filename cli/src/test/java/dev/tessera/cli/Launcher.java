package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs {@code bin/tessera} of the release directory that the build has laid out. */
public final class Launcher {
  private static final Path SCRIPT = Path.of("target/tessera/bin/tessera").toAbsolutePath();
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);

  /** What a finished command printed and returned. */
  public record Result(int exitStatus, String output, String errors) {
    /** Returns the standard output, after asserting that the command succeeded. */
    public String requireSuccess() {
      assertThat(exitStatus).as("exit status; output:%n%s%n%s", output, errors).isZero();
      return output;
    }
  }

  private Launcher() {}

  public static ProcessBuilder createProcess(List<String> arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(SCRIPT.toString()), arguments.stream()).toList());
    builder.environment().keySet().removeIf(name -> name.startsWith("TESSERA_"));
    builder.environment().put("TESSERA_FIRST_PORT", String.valueOf(PortRange.getFirstPort()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  public static Result runTessera(String... arguments) {
    return runProcess(createProcess(List.of(arguments)));
  }

  /** Runs any program to its end. */
  public static Result runProcess(ProcessBuilder builder) {
    try {
      Process process = builder.start();
      process.getOutputStream().close();
      CompletableFuture<String> output = readAll(process.inputReader(UTF_8));
      CompletableFuture<String> errors = readAll(process.errorReader(UTF_8));
      if (!process.waitFor(COMMAND_TIMEOUT)) {
        process.destroyForcibly();
        throw new AssertionError(builder.command() + " timed out");
      }
      return new Result(process.exitValue(), output.join(), errors.join());
    } catch (IOException | InterruptedException exception) {
      throw new AssertionError("Cannot run " + builder.command(), exception);
    }
  }

  private static CompletableFuture<String> readAll(BufferedReader reader) {
    return CompletableFuture.supplyAsync(
        () -> reader.lines().collect(Collectors.joining("\n")), task -> new Thread(task).start());
  }
}
