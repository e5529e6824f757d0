package dev.tessera.node;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.config.ConfigOption;
import dev.tessera.command.config.Converters;
import dev.tessera.command.config.MembershipOptions;
import dev.tessera.command.logging.Logging;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.netty.Addresses;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and the lifecycle that the four roles share. A subclass assembles one role. */
public abstract class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

  @Spec @Nullable CommandSpec spec;

  @Mixin ConfigOption config = new ConfigOption();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = Converters.Address.class,
      description = "Address for connections from other nodes.")
  String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      converter = Converters.Address.class,
      description = "Address at which other nodes reach this one. Default: the listen address.")
  @Nullable String advertisedAddress;

  @Mixin MembershipOptions membership = new MembershipOptions();

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      converter = Converters.Address.class,
      description =
          "Address for /metrics, /health/live and /health/ready, without authentication. Default: loopback, on the port after the listen port.")
  @Nullable String metricsAddress;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      converter = Converters.Name.class,
      description = "Name in status output. Default: the role and the advertised address.")
  @Nullable String name;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      converter = Converters.Name.class,
      description = "Failure domain; replicas go to different zones. Default: the advertised host.")
  @Nullable String zone;

  @Option(names = "--log-format", paramLabel = "FORMAT", description = "text or json.")
  Logging.Format logFormat = Logging.Format.TEXT;

  @Option(names = "--log-level", paramLabel = "LEVEL", description = "debug, info, warn or error.")
  Logging.Threshold logLevel = Logging.Threshold.INFO;

  @Option(
      names = "--stopped-upgrade",
      description =
          "Open a cluster that still uses wire format version 2, after every node of the previous release has stopped. That release cannot open it afterwards.")
  boolean isStoppedUpgrade;

  private final NodeInfo.Role role;

  NodeCommand(NodeInfo.Role role, int defaultPort) {
    this.role = role;
    listenAddress = "127.0.0.1:" + defaultPort;
  }

  /** Checks the role's own settings, before anything is opened. */
  void validateSettings(CommandSpec commandSpec, Node.Description description) {}

  /** Returns the number of event loops that serve incoming RPC connections. */
  int getServerThreadCount() {
    return 1;
  }

  /** Returns the role's classes that have slow static initializers. */
  abstract List<Class<?>> listPreloadedClasses();

  /** Starts the role's services, and registers their shutdown steps with {@code node}. */
  abstract void startRole(Node node) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    CommandSpec commandSpec = requireNonNull(spec);
    Node.Description description = describeNode(commandSpec);
    validateSettings(commandSpec, description);
    ClusterCredentials credentials = membership.readCredentials(commandSpec);
    Logging.configureNode(logFormat, logLevel);
    Thread.setDefaultUncaughtExceptionHandler(Lifecycle::haltOnDefect);
    ClassPreloader.startInitializers(listPreloadedClasses());
    Node node = new Node(description, credentials, getServerThreadCount());
    new CredentialsReloader(membership.getCredentialsFile(commandSpec), credentials).start();
    startRole(node);
    LOG.info(
        "Started name={} address={} metricsUrl={}",
        description.name(),
        description.advertisedAddress(),
        description.metricsUrl());
    node.getLifecycle().runUntilSignal();
    return 0;
  }

  private Node.Description describeNode(CommandSpec commandSpec) {
    String advertised = Objects.requireNonNullElse(advertisedAddress, listenAddress);
    String host = Addresses.parse(advertised).getHostString();
    if (isWildcard(host)) {
      throw new ParameterException(
          commandSpec.commandLine(),
          "Other nodes cannot connect to "
              + advertised
              + ": set 'advertise' to an address of this machine");
    }
    InetSocketAddress metrics =
        Addresses.parse(
            Objects.requireNonNullElse(
                metricsAddress,
                "127.0.0.1:" + (Addresses.parse(listenAddress).getPort() % 65_535 + 1)));
    String metricsHost = isWildcard(metrics.getHostString()) ? host : metrics.getHostString();
    return new Node.Description(
        role,
        Objects.requireNonNullElse(name, commandSpec.name() + "-" + advertised),
        Objects.requireNonNullElse(zone, host),
        listenAddress,
        advertised,
        metrics.getHostString() + ":" + metrics.getPort(),
        "http://" + metricsHost + ":" + metrics.getPort() + "/metrics",
        membership.getCoordinatorAddresses(commandSpec),
        isStoppedUpgrade);
  }

  private static boolean isWildcard(String host) {
    return host.equals("0.0.0.0") || host.equals("[::]");
  }
}
