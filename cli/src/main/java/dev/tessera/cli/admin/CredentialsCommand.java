package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.CommandException;
import dev.tessera.command.PrivateFiles;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates the file that admits nodes and operators to one cluster. */
@Command(name = "credentials", description = "Manage the cluster's internal credentials.")
public final class CredentialsCommand {
  @Spec @Nullable CommandSpec spec;

  @Command(
      name = "create",
      description = "Create the credentials file that every node of a new cluster needs.")
  void createFile(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    if (Files.exists(file)) {
      throw new CommandException(file + " already exists; replacing it would lock its cluster out");
    }
    PrivateFiles.replaceFile(file, ClusterCredentials.generate().toPem());
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(
            "Created " + file + ". Copy it to every machine of the cluster, and keep it secret.");
  }
}
