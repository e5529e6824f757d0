package dev.tessera.node;

import dev.tessera.gateway.encryption.Keyring;
import dev.tessera.gateway.encryption.MasterKey;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.object.WrappedKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a gateway's master key file, and compares it with the key that the cluster uses. The
 * methods that change its state run on one thread, which may block.
 */
final class MasterKeyLoader {
  private static final Logger LOG = LoggerFactory.getLogger(MasterKeyLoader.class);

  private final @Nullable Path file;
  private final Supplier<ClusterMap> map;
  private final Function<Command, CompletableFuture<?>> commandExecutor;
  private volatile MasterKeys keys;
  private CompletableFuture<?> registration = CompletableFuture.completedFuture(true);
  private boolean hasLoggedFailure;
  private int loggedMissingId;

  MasterKeyLoader(
      @Nullable Path file,
      MasterKeys initialKeys,
      Supplier<ClusterMap> map,
      Function<Command, CompletableFuture<?>> commandExecutor) {
    this.file = file;
    this.keys = initialKeys;
    this.map = map;
    this.commandExecutor = commandExecutor;
  }

  Keyring createKeyring() {
    return new Keyring(this::getKeys, () -> map.get().masterKeyId());
  }

  MasterKeys getKeys() {
    return keys;
  }

  boolean lacksActiveKey() {
    int activeId = map.get().masterKeyId();
    return activeId != 0 && keys.findKey(activeId) == null;
  }

  void reloadFile() {
    if (file == null) {
      return;
    }
    try {
      MasterKeys loaded = MasterKeys.read(file);
      if (!loaded.listIds().equals(keys.listIds())) {
        keys = loaded;
        LOG.info(
            "Reloaded master-keys={} with ids={}", file, MasterKeys.formatIds(loaded.listIds()));
      }
      hasLoggedFailure = false;
    } catch (IOException exception) {
      if (!hasLoggedFailure) {
        LOG.warn(
            "Keeping the previous keys; cannot load master-keys={}: {}",
            file,
            exception.toString());
      }
      hasLoggedFailure = true;
    }
  }

  /** Offers the newest key to a cluster that has none, and logs the absence of the active one. */
  void checkActiveKey() {
    ClusterMap current = map.get();
    if (current.masterKeyId() == 0
        && current.allowsWireVersion(WrappedKey.WIRE_VERSION)
        && !keys.keys().isEmpty()
        && registration.isDone()) {
      registration =
          commandExecutor.apply(new Command.ActivateMasterKey(keys.keys().getLast().getId(), 0));
    }
    int missingId = lacksActiveKey() ? current.masterKeyId() : 0;
    if (missingId != 0 && missingId != loggedMissingId) {
      LOG.error(
          "The cluster uses the master key with id={}, but this gateway has ids={} from master-keys={}. It answers requests that need the key with 503.",
          MasterKey.formatId(missingId),
          MasterKeys.formatIds(keys.listIds()),
          file == null ? "(not set)" : file);
    }
    loggedMissingId = missingId;
  }
}
