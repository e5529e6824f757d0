package dev.tessera.command.config;

import dev.tessera.command.Failures;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options with which a node or an operator finds and enters a cluster. */
public final class MembershipOptions {
  @Option(
      names = "--coordinators",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = Converters.Address.class,
      description = "Advertised addresses of all coordinators.")
  @Nullable List<String> coordinatorAddresses;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = "The file from 'tessera credentials create'.")
  @Nullable Path credentialsFile;

  @Option(
      names = "--encrypt-loopback",
      description =
          "Use TLS on internal loopback connections too. Set it on all nodes of a machine or on none.")
  boolean encryptsLoopback;

  public boolean isEmpty() {
    return coordinatorAddresses == null && credentialsFile == null;
  }

  public List<String> getCoordinatorAddresses(CommandSpec spec) {
    List<String> addresses = Settings.requireValue(spec, "coordinators", coordinatorAddresses);
    if (addresses.isEmpty() || Set.copyOf(addresses).size() < addresses.size()) {
      throw new ParameterException(
          spec.commandLine(), "coordinators=" + addresses + " must list each address once");
    }
    return addresses;
  }

  public Path getCredentialsFile(CommandSpec spec) {
    return Settings.requireValue(spec, "credentials", credentialsFile);
  }

  public ClusterCredentials readCredentials(CommandSpec spec) {
    try {
      ClusterCredentials credentials = ClusterCredentials.read(getCredentialsFile(spec));
      return encryptsLoopback ? credentials.withLoopbackEncryption() : credentials;
    } catch (IOException exception) {
      throw new ParameterException(
          spec.commandLine(), "credentials: " + Failures.describe(exception), exception);
    }
  }
}
