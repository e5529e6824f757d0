package dev.tessera.node;

import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.ClusterKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes of the credentials file to a running process. */
public final class CredentialsReloader {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsReloader.class);
  private static final long POLL_PERIOD_MILLIS = 1_000;

  private final Path file;
  private final ClusterCredentials credentials;
  private boolean hasLoggedFailure;

  public CredentialsReloader(Path file, ClusterCredentials credentials) {
    this.file = file;
    this.credentials = credentials;
  }

  public void start() {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("credentials-reload").daemon().factory())
        .scheduleWithFixedDelay(
            this::reloadFile, POLL_PERIOD_MILLIS, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  void reloadFile() {
    try {
      ClusterKeys keys = ClusterKeys.read(file);
      List<String> fingerprints = keys.listFingerprints();
      if (!fingerprints.equals(credentials.getKeys().listFingerprints())) {
        credentials.setKeys(keys);
        LOG.info("Reloaded credentials={} with fingerprints={}", file, fingerprints);
      }
      hasLoggedFailure = false;
    } catch (IOException | UncheckedIOException | IllegalArgumentException exception) {
      if (!hasLoggedFailure) {
        LOG.warn(
            "Keeping the previous keys; cannot load credentials={}: {}",
            file,
            exception.toString());
      }
      hasLoggedFailure = true;
    }
  }
}
