package dev.tessera.gateway.encryption;

import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * A gateway's master keys. The cluster selects the one that wraps new data keys, so a gateway with
 * another key cannot store an object that the others cannot read.
 *
 * @param activeKeyId returns {@code ClusterMap.masterKeyId}
 */
public record Keyring(Supplier<MasterKeys> loadedKeys, IntSupplier activeKeyId) {
  public static final Keyring EMPTY = new Keyring(() -> MasterKeys.NONE, () -> 0);

  /** Returns the key for new objects, or throws the error for the client. */
  public MasterKey getActiveKey() {
    int id = activeKeyId.getAsInt();
    if (id != 0) {
      return getKey(id);
    }
    throw loadedKeys.get().keys().isEmpty()
        ? S3Error.NOT_IMPLEMENTED.withMessage(
            "SSE-S3 needs a master key, and this gateway has no master-keys setting.")
        : S3Error.SERVICE_UNAVAILABLE.withMessage(
            "The coordinators have not registered the master key yet.");
  }

  /** Throws the error for the client if this gateway lacks the master key of {@code wrapped}. */
  public DataKey unwrapKey(WrappedKey wrapped) {
    return getKey(wrapped.masterKeyId()).unwrapKey(wrapped);
  }

  private MasterKey getKey(int id) {
    MasterKey key = loadedKeys.get().findKey(id);
    if (key == null) {
      throw createMissingKey(id);
    }
    return key;
  }

  /** Another gateway may have the key, so the client should retry. */
  private static S3Exception createMissingKey(int id) {
    return S3Error.SERVICE_UNAVAILABLE.withMessage(
        "This gateway lacks the master key with ID %s. Check its master-keys file."
            .formatted(MasterKey.formatId(id)));
  }
}
