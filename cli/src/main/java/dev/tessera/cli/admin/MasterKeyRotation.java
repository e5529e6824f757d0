package dev.tessera.cli.admin;

import dev.tessera.cli.admin.KeyRewrapper.Progress;
import dev.tessera.command.CommandException;
import dev.tessera.command.PrivateFiles;
import dev.tessera.gateway.encryption.MasterKey;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.node.GatewayRefresher;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.GatewayRpc;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The steps of {@code tessera master-key} that involve a running cluster. */
record MasterKeyRotation(
    ClusterOptions.Connection connection, Path file, MasterKeys keys, PrintWriter output) {
  /** Gateways read their file once a second. */
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long CALL_TIMEOUT_MILLIS = 3_000;

  /** A gateway wraps a key just before the commit, whose deadline is half of this. */
  private static final Duration WRITE_WAIT = Duration.ofMillis(2 * WriteRequest.LIFETIME_MILLIS);

  private static final Duration CHECKPOINT_PERIOD = Duration.ofSeconds(2);
  private static final Codec<Progress> PROGRESS_CODEC = Codec.of(Progress.class);

  ClusterMap fetchMap() {
    ClusterMap map = connection.admin().getFormedStatus().join().map();
    if (!map.allowsWireVersion(WrappedKey.WIRE_VERSION)) {
      throw new CommandException("Master keys are available after 'tessera upgrade finalize'.");
    }
    return map;
  }

  /** Throws an error that names the live gateways which lack one of {@code keyIds}. */
  void awaitGateways(ClusterMap map, List<Integer> keyIds) throws InterruptedException {
    List<NodeInfo> gateways =
        GatewayRefresher.listGateways(map).stream().filter(NodeInfo::live).toList();
    long deadlineNanos = System.nanoTime() + RELOAD_TIMEOUT.toNanos();
    while (true) {
      List<String> problems =
          Futures.collectAll(gateways.stream().map(node -> checkGateway(node, keyIds)).toList())
              .join()
              .stream()
              .flatMap(Optional::stream)
              .sorted()
              .toList();
      if (problems.isEmpty()) {
        return;
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            "Not every gateway has the master keys %s. Copy %s to these:\n%s"
                .formatted(MasterKeys.formatIds(keyIds), file, String.join("\n", problems)));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void activateKey(MasterKey key, int previousId) {
    connection
        .admin()
        .executeCommand(new Command.ActivateMasterKey(key.getId(), previousId))
        .join();
  }

  /**
   * Returns when no row needs another master key than {@code activeKey}.
   *
   * @param progressFile lets a later call continue this pass; null for a whole pass
   */
  void rewrapAllKeys(MasterKey activeKey, @Nullable Path progressFile)
      throws IOException, InterruptedException {
    ClusterState state = connection.admin().fetchState().join();
    Progress initial = Progress.createInitial(state.clusterId(), activeKey.getId());
    Progress progress = progressFile == null ? initial : readProgress(progressFile, initial);
    output.printf(
        "Key %s wraps new data keys. Waiting for the writes that may still use another one.%n",
        MasterKey.formatId(activeKey.getId()));
    GatewayRefresher.refreshGateways(
            connection.loop(),
            state.map(),
            () -> connection.admin().awaitPropagation(state.version()))
        .join();
    Thread.sleep(WRITE_WAIT);
    KeyRewrapper rewrapper = new KeyRewrapper(new BucketScanner(connection), keys, activeKey);
    while (!progress.isComplete()) {
      long checkpointNanos = System.nanoTime() + CHECKPOINT_PERIOD.toNanos();
      do {
        progress = rewrapper.rewrapPage(progress);
      } while (!progress.isComplete() && System.nanoTime() - checkpointNanos < 0);
      if (fetchMap().masterKeyId() != activeKey.getId()) {
        throw new CommandException(
            "Another rotation has activated another key. Keep all keys, and repeat the command with its file.");
      }
      if (progressFile != null) {
        PrivateFiles.replaceFile(
            progressFile, Base64.getEncoder().encodeToString(PROGRESS_CODEC.encode(progress)));
      }
      output.printf(
          "Checked %d versions and uploads, and rewrapped %d keys.%n",
          progress.rowCount(), progress.rewrappedCount());
    }
    if (progressFile != null) {
      Files.deleteIfExists(progressFile);
    }
    if (progress.skippedCount() > 0) {
      throw new CommandException(
          "%d versions or uploads need the master keys %s, which %s lacks or which do not unwrap them. Add those keys above its last line and repeat the command, or delete these objects."
              .formatted(
                  progress.skippedCount(), MasterKeys.formatIds(progress.skippedKeyIds()), file));
    }
  }

  /** Returns {@code initial} unless the file continues the same pass. */
  private Progress readProgress(Path progressFile, Progress initial) throws IOException {
    if (Files.notExists(progressFile)) {
      return initial;
    }
    Progress saved;
    try {
      saved = PROGRESS_CODEC.decode(Base64.getDecoder().decode(Files.readAllBytes(progressFile)));
    } catch (RuntimeException damaged) {
      throw new CommandException(
          progressFile + " is damaged. Delete it to start from the first row.");
    }
    if (saved.clusterId() != initial.clusterId() || saved.activeKeyId() != initial.activeKeyId()) {
      return initial;
    }
    output.printf(
        "Continuing after %d versions and uploads, from %s.%n", saved.rowCount(), progressFile);
    return saved;
  }

  private CompletableFuture<Optional<String>> checkGateway(NodeInfo node, List<Integer> keyIds) {
    return connection
        .loop()
        .call(
            node.ref().address(), GatewayRpc.LIST_MASTER_KEYS, Empty.INSTANCE, CALL_TIMEOUT_MILLIS)
        .thenApply(loaded ->
            Optional.of(loaded.ids())
                .filter(ids -> !ids.containsAll(keyIds))
                .map(ids -> node.name() + " has " + MasterKeys.formatIds(ids)))
        .exceptionally(
            failure -> Optional.of(node.name() + ": " + Futures.unwrap(failure).getMessage()));
  }
}
