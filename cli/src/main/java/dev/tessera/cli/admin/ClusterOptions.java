package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.WaitingNodes.Contact;
import dev.tessera.command.config.ConfigOption;
import dev.tessera.command.config.MembershipOptions;
import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.node.CredentialsReloader;
import dev.tessera.node.RpcLoop;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that select the cluster of an administrative command. */
public final class ClusterOptions {
  /** A connection to a running cluster. */
  public record Connection(RpcLoop loop, CoordinatorAdmin admin) {}

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec spec;

  @Mixin ConfigOption config = new ConfigOption();

  @Mixin MembershipOptions membership = new MembershipOptions();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Directory of a local cluster; an alternative to --coordinators.")
  Path dataDirectory = ClusterDirectory.DEFAULT_PATH;

  /** Returns a connection whose thread lasts as long as the process. */
  public Connection connect() throws IOException {
    List<String> addresses;
    ClusterCredentials credentials;
    if (isLocal()) {
      ClusterDirectory directory = new ClusterDirectory(dataDirectory);
      addresses = directory.readLayout().getCoordinatorAddresses();
      credentials = directory.readCredentials();
    } else {
      addresses = membership.getCoordinatorAddresses(requireNonNull(spec));
      credentials = membership.readCredentials(requireNonNull(spec));
    }
    new CredentialsReloader(getCredentialsFile(), credentials).start();
    RpcLoop loop = RpcLoop.start("admin", credentials);
    return new Connection(loop, loop.createAdmin(addresses));
  }

  Path getCredentialsFile() throws IOException {
    return isLocal()
        ? new ClusterDirectory(dataDirectory).getCredentialsFile()
        : membership.getCredentialsFile(requireNonNull(spec));
  }

  Path getLocalMasterKeyFile() throws IOException {
    if (!isLocal()) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(), "master-keys is required with coordinators");
    }
    return new ClusterDirectory(dataDirectory).getMasterKeyFile();
  }

  /** Returns the nodes whose addresses are known without a coordinator. */
  List<Contact> listContacts() throws IOException {
    if (isLocal()) {
      return new ClusterDirectory(dataDirectory)
          .readLayout().members().stream()
              .map(member -> new Contact(member.name(), member.role(), member.formatRpcAddress()))
              .toList();
    }
    return membership.getCoordinatorAddresses(requireNonNull(spec)).stream()
        .map(address -> new Contact(address, Role.COORDINATOR, address))
        .toList();
  }

  /** An explicit --data-dir wins over a cluster that the environment names. */
  private boolean isLocal() {
    return membership.isEmpty()
        || requireNonNull(spec).commandLine().getParseResult().hasMatchedOption("--data-dir");
  }
}
