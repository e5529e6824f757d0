package dev.tessera.protocol.tenant;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.Codec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of a key's current object.
 *
 * @param name the key without its tenant
 * @param summary for a deletion, only its time
 * @param versionId null for a deletion, and for an object from before versioning was enabled
 */
public record KeyChange(
    byte[] name, boolean isDeleted, ObjectSummary summary, @Nullable VersionId versionId) {
  public static final Codec<KeyChange> CODEC = Codec.of(KeyChange.class);

  public ObjectKey getKey(ObjectKey tenant) {
    byte[] key = Arrays.copyOf(tenant.bytes(), tenant.bytes().length + name.length);
    System.arraycopy(name, 0, key, tenant.bytes().length, name.length);
    return new ObjectKey(key);
  }
}
