package dev.tessera.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The operating system process of one local node. It outlives the command that starts it. */
record NodeProcess(String name, Path directory) {
  private static final int LOG_TAIL_BYTES = 2_000;

  /** Job control gives the node its own process group, out of reach of the terminal's signals. */
  private static final String LAUNCH_SCRIPT =
      "set -m; log=$1; shift; \"$@\" </dev/null >>\"$log\" 2>&1 & echo $! >\"$0\"";

  Path getLogFile() {
    return directory.resolve("node.log");
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  /** Tells this node from a process that reuses its PID, and from a node of a copied directory. */
  private String getMarker() {
    return "-Dtessera.node=" + name + "-" + Integer.toHexString(directory.hashCode());
  }

  /** Starts a JVM with {@code javaArguments}, and returns when its PID is recorded. */
  void start(List<String> javaArguments) throws IOException {
    Files.createDirectories(directory);
    List<String> command =
        new ArrayList<>(
            List.of("bash", "-c", LAUNCH_SCRIPT, getPidFile().toString(), getLogFile().toString()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarker());
    command.addAll(javaArguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder
        .environment()
        .keySet()
        .removeIf(variable -> variable.startsWith("TESSERA_") || variable.startsWith("AWS_"));
    if (builder.start().onExit().join().exitValue() != 0) {
      throw new IOException("Cannot write " + getPidFile());
    }
  }

  /** Returns the process if it is running or paused. A zombie has no command line. */
  Optional<ProcessHandle> findHandle() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(handle -> handle.info().commandLine().orElse("").contains(getMarker() + " "));
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Returns whether the process is running, and has {@code name=VALUE} in its command line. */
  boolean hasFlag(String name) {
    return findHandle()
        .flatMap(handle -> handle.info().commandLine())
        .filter(commandLine -> commandLine.contains(" " + name + "="))
        .isPresent();
  }

  /** Returns the last whole lines of the log. */
  String readLogTail() throws IOException {
    try (FileChannel log = FileChannel.open(getLogFile())) {
      long offset = Math.max(0, log.size() - LOG_TAIL_BYTES);
      ByteBuffer tail = ByteBuffer.allocate(LOG_TAIL_BYTES);
      log.read(tail, offset);
      String text = UTF_8.decode(tail.flip()).toString();
      return text.substring(offset == 0 ? 0 : text.indexOf('\n') + 1).strip();
    }
  }
}
