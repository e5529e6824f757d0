package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.CommandException;
import dev.tessera.command.PrivateFiles;
import dev.tessera.rpc.netty.ClusterKeys;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates and rotates the file that admits nodes and operators to one cluster. */
@Command(
    name = "credentials",
    description = "Manage the cluster's internal credentials.",
    subcommands = {CredentialsCommand.Rotate.class, CredentialsCommand.Status.class})
public final class CredentialsCommand {
  @Spec @Nullable CommandSpec spec;

  @Command(
      name = "create",
      description = "Create the credentials file that every node of a new cluster needs.")
  void createFile(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    if (Files.exists(file)) {
      throw new CommandException(file + " already exists; replacing it would lock its cluster out");
    }
    PrivateFiles.replaceFile(file, ClusterKeys.generate().toPem());
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(
            "Created " + file + ". Copy it to every machine of the cluster, and keep it secret.");
  }

  @Command(
      name = "rotate",
      description =
          "Take the next of three steps that replace the key in the credentials file, once every node has loaded that file.")
  static final class Rotate extends AdminCommand {
    @Option(
        names = "--force",
        description =
            "Skip the nodes that do not respond. They are locked out until they get the new file.")
    boolean skipsUnreachable;

    @Override
    protected void runCommand(ClusterOptions.Connection connection, PrintWriter output)
        throws IOException, InterruptedException {
      Path file = cluster.getCredentialsFile().toRealPath();
      ClusterKeys keys = ClusterKeys.read(file);
      LoadedKeys.awaitAllNodes(connection, keys, skipsUnreachable);
      if (keys.getNextRotationStep() == ClusterKeys.ROTATION_STEP_COUNT) {
        ConnectionReplacement.replaceOnAllNodes(connection, skipsUnreachable);
      }
      ClusterKeys nextKeys = keys.advanceRotation();
      PrivateFiles.replaceContent(file, nextKeys.toPem());
      output.printf(
          "Step %d of %d: %s has keys %s. Copy it to every machine.%n",
          keys.getNextRotationStep(),
          ClusterKeys.ROTATION_STEP_COUNT,
          file,
          nextKeys.listFingerprints());
    }
  }

  @Command(
      name = "status",
      description =
          "Check that every node has loaded the credentials file. Exits with 1 otherwise.")
  static final class Status extends AdminCommand {
    @Override
    protected void runCommand(ClusterOptions.Connection connection, PrintWriter output)
        throws IOException, InterruptedException {
      ClusterKeys keys = ClusterKeys.read(cluster.getCredentialsFile());
      LoadedKeys.awaitAllNodes(connection, keys, /* skipsUnreachable= */ false);
      int nextStep = keys.getNextRotationStep();
      output.printf(
          "Every node has keys %s. %s%n",
          keys.listFingerprints(),
          nextStep == 1
              ? "No rotation is in progress."
              : "Run 'tessera credentials rotate' for step " + nextStep + ".");
    }
  }
}
