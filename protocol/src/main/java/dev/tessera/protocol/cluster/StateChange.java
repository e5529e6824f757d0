package dev.tessera.protocol.cluster;

import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One edit of the {@link ClusterState}. The coordinator also stores its rows in this form. */
public sealed interface StateChange {
  /** Adds or replaces a node. */
  @Tag(1)
  record PutNode(NodeInfo node) implements StateChange {}

  /** Removes a node that no group or volume names. */
  @Tag(2)
  record RemoveNode(int nodeId) implements StateChange {}

  /** Adds or replaces a group placement. */
  @Tag(3)
  record PutGroup(GroupPlacement group) implements StateChange {}

  /** Adds or replaces a volume. */
  @Tag(4)
  record PutVolume(Volume volume) implements StateChange {}

  /** Adds or replaces an access key. */
  @Tag(5)
  record PutAccessKey(AccessKey key) implements StateChange {}

  /** Removes an access key. */
  @Tag(6)
  record RemoveAccessKey(String keyId) implements StateChange {}

  /** Adds or replaces a bucket. */
  @Tag(7)
  record PutBucket(Bucket bucket) implements StateChange {}

  /** Frees a bucket name. */
  @Tag(8)
  record RemoveBucket(String name) implements StateChange {}

  /** Raises {@link ClusterMap#wireVersion}. */
  @Tag(9)
  record RaiseWireVersion(int version) implements StateChange {}

  /** Replaces the former IDs of a bucket's name. An empty list removes the row. */
  @Tag(10)
  record PutFormerIds(String name, List<FormerBucketId> ids) implements StateChange {}

  /** Adds or replaces a deleted key, or removes it if {@code key} is null. Needs wire version 4. */
  @Tag(11)
  record PutDeletedKey(String keyId, @Nullable DeletedKey key) implements StateChange {}

  /** Adds or replaces a webhook, or removes it if {@code webhook} is null. Needs wire version 4. */
  @Tag(107)
  record PutWebhook(String name, @Nullable Webhook webhook) implements StateChange {}

  /** Replaces {@link ClusterMap#erasure}. Needs wire version 4. */
  @Tag(100)
  record PutErasure(ErasureState erasure) implements StateChange {}

  /** Sets {@link ClusterMap#masterKeyId}. Needs wire version 4. */
  @Tag(94)
  record SetMasterKeyId(int id) implements StateChange {}
}
