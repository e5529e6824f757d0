package dev.tessera.cli.endpoint;

import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The variables that describe an S3 store, from a shell file or from the environment. */
public record TargetEnvironment(Map<String, String> variables, String origin) {
  private static final Pattern ASSIGNMENT =
      Pattern.compile("^(?:export )?(\\w+)=(['\"]?)(.*)\\2$", Pattern.MULTILINE);

  /**
   * Reads {@code dataDirectory/env}, or the process environment if {@code dataDirectory} is null.
   */
  public static TargetEnvironment read(@Nullable Path dataDirectory) {
    if (dataDirectory == null) {
      return new TargetEnvironment(System.getenv(), "the environment; set it or pass --data-dir");
    }
    Path file = dataDirectory.resolve("env");
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + " does not exist; start a cluster in this directory first");
    }
    Map<String, String> variables = new HashMap<>();
    try {
      ASSIGNMENT
          .matcher(Files.readString(file))
          .results()
          .forEach(match -> variables.put(match.group(1), match.group(3)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TargetEnvironment(variables, file.toString());
  }

  public TargetEnvironment withEndpoints(String endpoints) {
    Map<String, String> changed = new HashMap<>(variables);
    changed.put("ENDPOINTS", endpoints);
    return new TargetEnvironment(changed, origin);
  }

  public Target createTarget(String bucket) {
    if (!bucket.matches("[a-z0-9.-]{3,63}")) {
      throw new IllegalArgumentException("'" + bucket + "' is not a valid bucket name");
    }
    return new Target(
        Arrays.stream(getRequired("ENDPOINTS").split(","))
            .map(TargetEnvironment::parseEndpoint)
            .toList(),
        variables.getOrDefault("AWS_REGION", "us-east-1"),
        getRequired("AWS_ACCESS_KEY_ID"),
        getRequired("AWS_SECRET_ACCESS_KEY"),
        bucket);
  }

  /** Returns the processes in {@code PIDS}, which is separated by spaces or commas. */
  public List<ServerProcess> parseProcesses() {
    return Pattern.compile("\\d+")
        .matcher(variables.getOrDefault("PIDS", ""))
        .results()
        .map(match ->
            new ServerProcess(
                "pid-" + match.group(), "server", Long.parseLong(match.group()), null))
        .toList();
  }

  String getRequired(String name) {
    String value = variables.get(name);
    if (value == null || value.isBlank()) {
      throw new IllegalArgumentException(name + " is missing from " + origin);
    }
    return value;
  }

  private static InetSocketAddress parseEndpoint(String text) {
    URI uri = URI.create("http://" + text.strip());
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("ENDPOINTS entry '" + text + "' is not HOST:PORT");
    }
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  @Override
  public String toString() {
    return origin; // The variables include a secret.
  }
}
