package dev.tessera.protocol.metadata;

import dev.tessera.protocol.object.VersionInfo;
import org.jspecify.annotations.Nullable;

/**
 * The committed result of a mutation, with what the state machine has assigned.
 *
 * @param version the object version that the mutation created, changed or removed; null if
 *     versioning was never enabled
 * @param earlierResponse set if an earlier attempt of the SDK call has applied, and its response
 *     differs
 */
public record MutationResult(
    MutationStatus status,
    @Nullable VersionInfo version,
    @Nullable ResponseDetails earlierResponse) {
  public static final MutationResult OK = new MutationResult(MutationStatus.OK, null);

  public MutationResult(MutationStatus status, @Nullable VersionInfo version) {
    this(status, version, null);
  }

  /** Returns the result that consists of {@code status} alone. */
  public static MutationResult of(MutationStatus status) {
    return status == MutationStatus.OK ? OK : new MutationResult(status, null);
  }
}
