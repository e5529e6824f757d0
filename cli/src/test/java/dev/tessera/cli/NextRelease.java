package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.WireVersions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A copy of this release that also supports the next wire format version, in which a Raft command
 * has a component that this release cannot decode. It follows the steps of docs/formats.md.
 */
final class NextRelease {
  static final int WIRE_VERSION = WireVersions.SUPPORTED.max() + 1;

  /** A replica logs this when it applies the changed command. */
  static final String NEW_COMMAND_LOG_LINE = "Applying a command of the next version";

  private record Patch(String className, String original, String replacement) {
    String getModule() {
      return className.substring(0, className.indexOf('/'));
    }
  }

  private static final List<Patch> PATCHES =
      List.of(
          new Patch(
              "rpc/WireVersions",
              ", " + WireVersions.SUPPORTED.max() + ");",
              ", " + WIRE_VERSION + ");"),
          new Patch(
              "metadata/state/GroupCommand",
              "record Tick(long clockMillis, long dateLimitMillis) implements GroupCommand {",
              "record Tick(long clockMillis, long dateLimitMillis, boolean isNew) implements GroupCommand { public Tick(long millis, long limitMillis) { this(millis, limitMillis, false); }"),
          new Patch(
              "metadata/leader/term/LeaderTerm",
              "CODEC.encode(command)",
              "CODEC.encode(command instanceof GroupCommand.Tick tick ? new GroupCommand.Tick(tick.clockMillis(), tick.dateLimitMillis(), node.clusterMap().get().wireVersion() >= %d) : command)"
                  .formatted(WIRE_VERSION)),
          new Patch(
              "metadata/state/GroupStateMachine",
              "CODEC.decode(entry);",
              "CODEC.decode(entry); if (command instanceof GroupCommand.Tick tick && tick.isNew()) { System.err.println(\"%s\"); }"
                  .formatted(NEW_COMMAND_LOG_LINE)));

  private final Path releaseDirectory;

  NextRelease(Path directory) throws IOException {
    releaseDirectory = directory.resolve("release");
    Launcher.runProcess(
            new ProcessBuilder("cp", "-R", "target/tessera", releaseDirectory.toString()))
        .requireSuccess();
    for (Patch patch : PATCHES) {
      Path outputDirectory = Files.createTempDirectory(directory, "classes");
      compilePatch(patch, outputDirectory);
      replaceClasses(patch.getModule(), outputDirectory);
    }
  }

  /** Runs this release's {@code bin/tessera} on {@code cluster}. */
  Launcher.Result runCommand(LocalCluster cluster, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(releaseDirectory.resolve("bin/tessera").toString());
    command.add("--data-dir=" + cluster.getDirectory());
    return Launcher.runProcess(Launcher.createProcess(List.of()).command(command));
  }

  private void compilePatch(Patch patch, Path outputDirectory) throws IOException {
    Path sourceFile =
        Path.of("..", patch.getModule(), "src/main/java/dev/tessera", patch.className() + ".java");
    String source = Files.readString(sourceFile);
    assertThat(source)
        .as("%s; update NextRelease.PATCHES", sourceFile)
        .containsOnlyOnce(patch.original());
    Path patchedFile =
        Files.writeString(
            outputDirectory.resolveSibling(sourceFile.getFileName()),
            source.replace(patch.original(), patch.replacement()));
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitStatus =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                errors,
                errors,
                "-proc:none",
                "-d",
                outputDirectory.toString(),
                "-cp",
                releaseDirectory.resolve("lib/tessera.jar").toString(),
                patchedFile.toString());
    assertThat(exitStatus).as(errors.toString(UTF_8)).isZero();
  }

  private void replaceClasses(String module, Path classDirectory) throws IOException {
    try (DirectoryStream<Path> jarFiles =
            Files.newDirectoryStream(
                releaseDirectory.resolve("lib"), "tessera-" + module + "-*.jar");
        FileSystem jar = FileSystems.newFileSystem(jarFiles.iterator().next());
        Stream<Path> files = Files.walk(classDirectory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.write(
            jar.getPath(classDirectory.relativize(file).toString()), Files.readAllBytes(file));
      }
    }
  }
}
