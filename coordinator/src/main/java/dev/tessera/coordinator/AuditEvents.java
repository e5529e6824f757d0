package dev.tessera.coordinator;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.AuditEvent.Category;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives audit events from state changes, so that no command or plan can omit its event. */
final class AuditEvents {
  /** The actor of the changes that the leader decides by itself. */
  static final String COORDINATOR_ACTOR = "coordinator";

  private final ClusterState state;
  private final String actor;
  private final List<AuditEvent> events = new ArrayList<>();

  private AuditEvents(ClusterState state, String actor) {
    this.state = state;
    this.actor = actor;
  }

  /** Returns the events of applying {@code changes} to {@code state}. */
  static List<AuditEvent> describeChanges(
      ClusterState state, List<StateChange> changes, String actor) {
    AuditEvents builder = new AuditEvents(state, actor);
    changes.forEach(builder::describeChange);
    return builder.events;
  }

  /** Returns the event that marks a gap: the records between the two states are lost. */
  static AuditEvent describeRecovery(ClusterState state, ClusterState newer) {
    return new AuditEvent(
        Category.NODE,
        COORDINATOR_ACTOR,
        "RecoverClusterState",
        "coordinators",
        "fromVersion=%d toVersion=%d".formatted(state.version(), newer.version()));
  }

  private void describeChange(StateChange change) {
    switch (change) {
      case StateChange.PutAccessKey(AccessKey key) ->
          describeKey(state.accessKeys().get(key.id()), key);
      case StateChange.RemoveAccessKey(String keyId) ->
          addEvent(
              Category.KEY,
              "DeleteKey",
              keyId,
              "name=" + requireNonNull(state.accessKeys().get(keyId)).name());
      case StateChange.PutBucket(Bucket bucket) ->
          describeBucket(state.buckets().get(bucket.name()), bucket);
      case StateChange.RemoveBucket(String name) ->
          addEvent(Category.BUCKET, "FinishBucketDeletion", name, "");
      case StateChange.PutNode(NodeInfo node) -> describeNode(node);
      case StateChange.RemoveNode(int nodeId) ->
          findNode(nodeId).ifPresent(node -> addNodeEvent("RemoveNode", node));
      case StateChange.PutGroup(GroupPlacement group) -> describeGroup(group);
      case StateChange.SetMasterKeyId(int id) ->
          addEvent(Category.KEY, "ActivateMasterKey", "cluster", "id=%08x".formatted(id));
      case StateChange.RaiseWireVersion(int version) ->
          addEvent(Category.NODE, "RaiseWireVersion", "cluster", "version=" + version);
      case StateChange.PutErasure(ErasureState erasure) -> {
        if (erasure.deadlineMillis() != state.map().getErasure().deadlineMillis()) {
          addEvent(
              Category.NODE,
              "SetErasureDeadline",
              "cluster",
              "deadlineMillis=" + erasure.deadlineMillis());
        }
      }
      case StateChange.PutWebhook put -> describeWebhook(put.name(), put.webhook());
      case StateChange.PutVolume _, StateChange.PutFormerIds _, StateChange.PutDeletedKey _ -> {}
    }
  }

  private void describeKey(@Nullable AccessKey previous, AccessKey key) {
    if (previous == null) {
      addEvent(Category.KEY, "CreateKey", key.id(), "name=" + key.name());
    }
    List<Grant> previousGrants = previous == null ? List.of() : previous.grants();
    subtractList(previousGrants, key.grants())
        .forEach(grant -> addGrantEvent("RevokeGrant", key, grant));
    subtractList(key.grants(), previousGrants)
        .forEach(grant -> addGrantEvent("AddGrant", key, grant));
  }

  private void addGrantEvent(String action, AccessKey key, Grant grant) {
    addEvent(
        Category.KEY,
        action,
        key.id(),
        "rights=%s bucket=%s prefix=%s"
            .formatted(grant.describeRights(), grant.bucket(), grant.prefix()));
  }

  private void describeBucket(@Nullable Bucket previous, Bucket bucket) {
    if (previous == null) {
      addEvent(Category.BUCKET, "CreateBucket", bucket.name(), "");
      if (bucket.lockPending()) {
        addEvent(
            Category.BUCKET,
            "PutObjectLockConfiguration",
            bucket.name(),
            "versioning=ENABLED lockEnabled=true");
      }
      return;
    }
    // A request that joins an undecided attempt extends its deadline.
    if (bucket.deletionDeadlineMillis() > previous.deletionDeadlineMillis()) {
      addEvent(Category.BUCKET, "StartBucketDeletion", bucket.name(), "");
    } else if (previous.deleting() && !bucket.deleting()) {
      addEvent(Category.BUCKET, "AbortBucketDeletion", bucket.name(), "");
    }
    for (Attribute document : subtractList(bucket.configuration(), previous.configuration())) {
      addEvent(
          Category.BUCKET,
          "PutBucketConfiguration",
          bucket.name(),
          document.name() + "=" + document.value());
    }
    subtractList(listDocumentNames(previous), listDocumentNames(bucket))
        .forEach(
            name -> addEvent(Category.BUCKET, "DeleteBucketConfiguration", bucket.name(), name));
  }

  private void describeWebhook(String name, @Nullable Webhook webhook) {
    Webhook previous = state.webhooks().get(name);
    if (webhook == null) {
      addEvent(Category.KEY, "RemoveWebhook", name, "");
      return;
    }
    String detail = "origin=" + webhook.formatOrigin() + " " + webhook.limits();
    if (previous == null) {
      addEvent(Category.KEY, "AddWebhook", name, detail);
    } else {
      addEvent(
          Category.KEY,
          "UpdateWebhook",
          name,
          "%s urlChanged=%s secretsChanged=%s"
              .formatted(
                  detail,
                  !previous.url().equals(webhook.url()),
                  !previous.secrets().equals(webhook.secrets())));
    }
  }

  private void describeGroup(GroupPlacement group) {
    GroupRestart restart = group.restart();
    if (restart != null
        && state.map().groups().stream()
            .noneMatch(
                previous -> previous.id() == group.id() && restart.equals(previous.restart()))) {
      addEvent(
          Category.NODE,
          "RestartGroup",
          "group-" + group.id(),
          "survivorIds="
              + restart.survivors().stream().map(NodeRef::id).toList()
              + (restart.yieldedRanges().isEmpty()
                  ? ""
                  : " yieldedRanges=" + restart.yieldedRanges()));
    } else if (!group.yieldedRanges().isEmpty()
        && state.map().groups().stream()
            .noneMatch(previous ->
                previous.id() == group.id()
                    && previous.yieldedRanges().equals(group.yieldedRanges()))) {
      addEvent(
          Category.NODE,
          "RestartGroup",
          "group-" + group.id(),
          "yieldedRanges=" + group.yieldedRanges());
    }
  }

  private void describeNode(NodeInfo node) {
    NodeInfo previous = findNode(node.ref().id()).orElse(null);
    if (previous == null) {
      addNodeEvent("AddNode", node);
    } else if (node.abandoned() && !previous.abandoned()) {
      addNodeEvent("AbandonNode", node);
    } else if (previous.draining() != node.draining()) {
      addNodeEvent(node.draining() ? "StartDecommission" : "CancelDecommission", node);
    } else if (!previous.ref().equals(node.ref()) || !previous.zone().equals(node.zone())) {
      addNodeEvent("ChangeNode", node);
    }
  }

  private void addNodeEvent(String action, NodeInfo node) {
    addEvent(
        Category.NODE,
        action,
        node.name(),
        "nodeId=%d role=%s address=%s zone=%s"
            .formatted(
                node.ref().id(),
                node.role().name().toLowerCase(Locale.ROOT),
                node.ref().address(),
                node.zone()));
  }

  private void addEvent(Category category, String action, String target, String detail) {
    events.addAll(AuditEvent.splitDetail(category, actor, action, target, detail));
  }

  private Optional<NodeInfo> findNode(int nodeId) {
    return state.map().nodes().stream().filter(node -> node.ref().id() == nodeId).findAny();
  }

  private static List<String> listDocumentNames(Bucket bucket) {
    return bucket.configuration().stream().map(Attribute::name).toList();
  }

  private static <T> List<T> subtractList(List<T> elements, List<T> excluded) {
    return elements.stream().filter(element -> !excluded.contains(element)).toList();
  }
}
