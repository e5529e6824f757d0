package dev.tessera.protocol.cluster;

import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change that a gateway or an operator requests from the coordinator. */
public sealed interface Command {
  /** Returns the time on the leader's wall clock after which it rejects the command. */
  default long deadlineMillis() {
    return Long.MAX_VALUE;
  }

  /** Returns the SDK call behind a bucket change, if it is known. */
  default @Nullable BucketCall call() {
    return null;
  }

  /** See {@link BucketRegistry#createBucket}. */
  @Tag(1)
  record CreateBucket(
      String name, long deadlineMillis, boolean enablesLock, @Nullable BucketCall call)
      implements Command {
    public CreateBucket(String name, long deadlineMillis) {
      this(name, deadlineMillis, false, null);
    }
  }

  /** See {@link BucketRegistry#configureBucket}. */
  @Tag(2)
  record ConfigureBucket(
      String name,
      long id,
      String document,
      @Nullable String value,
      long deadlineMillis,
      @Nullable BucketCall call)
      implements Command {}

  /** See {@link BucketRegistry#startDeletion}. */
  @Tag(3)
  record StartDeletion(String name, long id, long deadlineMillis, @Nullable BucketCall call)
      implements Command {}

  /** See {@link BucketRegistry#finishDeletion}. */
  @Tag(4)
  record FinishDeletion(String name, long id, int attempt, boolean delete, long dateMillis)
      implements Command {}

  /** Adds a key. It has no effect if a key with the same ID and secret exists. */
  @Tag(5)
  record CreateAccessKey(AccessKey key) implements Command {}

  /** Sets the permission of a key on one bucket and prefix. */
  @Tag(6)
  record PutGrant(String keyId, AccessKey.Grant grant) implements Command {}

  /** Removes a key's grant on {@code prefix} in {@code bucket}; for null, those on all prefixes. */
  @Tag(7)
  record RevokeGrants(String keyId, String bucket, @Nullable String prefix) implements Command {}

  /** Removes a key. */
  @Tag(8)
  record DeleteAccessKey(String keyId) implements Command {}

  /** Starts or cancels the decommissioning of a node. */
  @Tag(9)
  record SetDraining(int nodeId, boolean draining) implements Command {}

  /** Restarts groups from the replicas that they have left, and decommissions the lost nodes. */
  @Tag(10)
  record RestartGroups(List<Request> requests) implements Command {
    /** The restart of one group. */
    public record Request(int groupId, GroupRestart restart) {}
  }

  /** Raises {@link ClusterMap#wireVersion}, if every registered node supports {@code version}. */
  @Tag(11)
  record RaiseWireVersion(int version) implements Command {}

  /** See {@link BucketRegistry#recordMissingBucket}. */
  @Tag(12)
  record RecordMissingBucket(String name) implements Command {}

  /** See {@link BucketRegistry#finishCreation}. Needs wire version 3. */
  @Tag(13)
  record FinishCreation(String name, long id) implements Command {}

  /**
   * Adds, replaces or removes a webhook, if it still equals {@code expected}. Needs wire version 4.
   *
   * @param expected null to add it
   * @param webhook null to remove it
   */
  @Tag(107)
  record ChangeWebhook(String name, @Nullable Webhook expected, @Nullable Webhook webhook)
      implements Command {}

  /**
   * Changes {@link ClusterMap#masterKeyId} from {@code previousId} to {@code id}, unless it is that
   * already. Needs wire version 4.
   */
  @Tag(94)
  record ActivateMasterKey(int id, int previousId) implements Command {}
}
