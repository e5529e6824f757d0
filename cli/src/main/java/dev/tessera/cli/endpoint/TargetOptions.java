package dev.tessera.cli.endpoint;

import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.loadtest.client.Target;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the gateway and the access key of a command that sends S3 requests. */
public final class TargetOptions {
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Directory of a local cluster, whose gateway and access key to use. Default: AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY if the first is set, or else the default local cluster.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--https-ca",
      paramLabel = "FILE",
      description = "Trust the PEM certificates in FILE, instead of the system's.")
  @Nullable Path caFile;

  public Target createTarget(String bucket) throws IOException {
    try {
      TargetEnvironment environment =
          TargetEnvironment.read(
              dataDirectory == null && System.getenv("AWS_ENDPOINT_URL") == null
                  ? ClusterDirectory.DEFAULT_PATH
                  : dataDirectory);
      URI url = URI.create(environment.getRequired("AWS_ENDPOINT_URL"));
      boolean isHttps = "https".equals(url.getScheme());
      if (url.getHost() == null || !(isHttps || "http".equals(url.getScheme()))) {
        throw new CommandException(
            "AWS_ENDPOINT_URL must have the form http://HOST:PORT or https://HOST:PORT");
      }
      int port = url.getPort() >= 0 ? url.getPort() : isHttps ? HTTPS_PORT : HTTP_PORT;
      Target target =
          environment
              .withEndpoints(url.getHost() + ":" + port)
              .createTarget(bucket)
              .withSdkHeaders(true);
      return isHttps ? target.withHttps(caFile) : target;
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(Failures.describe(invalid));
    }
  }
}
