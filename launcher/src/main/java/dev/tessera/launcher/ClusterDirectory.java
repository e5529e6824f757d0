package dev.tessera.launcher;

import dev.tessera.command.CommandException;
import dev.tessera.command.Json;
import dev.tessera.command.PrivateFiles;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.ClusterKeys;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import tools.jackson.core.JacksonException;

/** The files of a local cluster. Each node has a subdirectory with its log, PID and data. */
public final class ClusterDirectory {
  public static final Path DEFAULT_PATH = Path.of("data");

  static final String REGION = "us-east-1";

  private final Path path;

  public ClusterDirectory(Path path) throws IOException {
    this.path = path.toFile().getCanonicalFile().toPath();
  }

  Path getPath() {
    return path;
  }

  public Path getCredentialsFile() {
    return path.resolve("credentials.pem");
  }

  public Path getMasterKeyFile() {
    return path.resolve("master-keys");
  }

  /** Also gives a key to a cluster of an earlier release, which has no encrypted object. */
  void createMissingMasterKey() throws IOException {
    if (Files.notExists(getMasterKeyFile())) {
      PrivateFiles.replaceFile(getMasterKeyFile(), MasterKeys.generate().formatFile());
    }
  }

  Path getEnvironmentFile() {
    return path.resolve("env");
  }

  private Path getLayoutFile() {
    return path.resolve("cluster.json");
  }

  NodeProcess getProcess(Member member) {
    return new NodeProcess(member.name(), path.resolve(member.name()));
  }

  /** Creates the directory, and waits for other commands that start or change this cluster. */
  FileChannel acquireLock() throws IOException {
    PrivateFiles.createDirectories(path);
    FileChannel channel =
        FileChannel.open(
            path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  boolean hasLayout() {
    return Files.exists(getLayoutFile());
  }

  /** Creates the credentials of a new cluster, unless that would take over someone else's files. */
  void createCredentials() throws IOException {
    for (Path existing : List.of(getEnvironmentFile(), path.resolve("coordinator-1"))) {
      if (Files.exists(existing)) {
        throw new CommandException(
            existing
                + " exists, but "
                + getLayoutFile()
                + " does not. Restore that file, or choose another --data-dir.");
      }
    }
    if (Files.notExists(getCredentialsFile())) {
      PrivateFiles.replaceFile(getCredentialsFile(), ClusterKeys.generate().toPem());
    }
  }

  public ClusterLayout readLayout() throws IOException {
    if (!hasLayout()) {
      throw new CommandException(
          "There is no cluster in "
              + path
              + ". Pass its --data-dir, or run 'tessera cluster start'.");
    }
    ClusterLayout layout;
    try {
      layout = Json.MAPPER.readValue(Files.readString(getLayoutFile()), ClusterLayout.class);
    } catch (JacksonException exception) {
      throw new CommandException(
          getLayoutFile() + " is damaged: " + exception.getOriginalMessage());
    }
    if (layout.formatVersion() != ClusterLayout.FORMAT_VERSION) {
      throw new CommandException(
          getLayoutFile() + " has unsupported formatVersion=" + layout.formatVersion());
    }
    return layout;
  }

  /** Saves {@code layout} and the shell file that is derived from it. */
  void writeLayout(ClusterLayout layout) throws IOException {
    PrivateFiles.replaceFile(getLayoutFile(), Json.MAPPER.writeValueAsString(layout));
    writeEnvironment(layout);
  }

  /** Returns the first gateway's URL, whose scheme depends on the flags of its running process. */
  String formatEndpointUrl(ClusterLayout layout) {
    Member gateway = layout.getMembers(NodeInfo.Role.GATEWAY).getFirst();
    return (getProcess(gateway).hasFlag("--tls-cert") ? "https://" : "http://")
        + gateway.formatS3Address();
  }

  void writeEnvironment(ClusterLayout layout) throws IOException {
    List<String> endpoints =
        layout.getMembers(NodeInfo.Role.GATEWAY).stream().map(Member::formatS3Address).toList();
    PrivateFiles.replaceFile(
        getEnvironmentFile(),
        """
        export ENDPOINTS=%s
        export AWS_ENDPOINT_URL=%s
        export AWS_REGION=%s
        export AWS_DEFAULT_REGION=%3$s
        export AWS_ACCESS_KEY_ID=%s
        export AWS_SECRET_ACCESS_KEY=%s
        """
            .formatted(
                String.join(",", endpoints),
                formatEndpointUrl(layout),
                REGION,
                layout.adminKey().id(),
                layout.adminKey().secret()));
  }

  public ClusterCredentials readCredentials() throws IOException {
    return ClusterCredentials.read(getCredentialsFile());
  }
}
