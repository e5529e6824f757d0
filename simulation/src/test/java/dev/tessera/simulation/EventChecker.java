package dev.tessera.simulation;

import dev.tessera.gateway.metadata.BucketSettingsClient;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.NotificationRule;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Derives the events of the permanent bucket from the reference model, and compares the delivered
 * ones.
 */
final class EventChecker {
  private static final int TIMEOUT_MILLIS = 60_000;

  /** What a receiver sees of an event, apart from its key and sequencer. */
  private record Content(EventType type, String etag, String versionId) {
    static Content of(EventType type, ObjectRecord object, VersionId id) {
      return new Content(
          type, object == null ? "" : object.summary().etag(), id == null ? "null" : id.format());
    }
  }

  private record Commit(long time, Content content) {}

  /**
   * A write without an effect. Its event follows the commits before {@code minTime}, and precedes
   * those from {@code maxTime}.
   */
  private record OverwrittenWrite(Content content, long minTime, long maxTime) {}

  private final Cluster cluster;
  private final Simulator simulator;
  private final Map<ObjectKey, List<Commit>> commitsByKey = new TreeMap<>();
  private final Map<ObjectKey, List<OverwrittenWrite>> overwrittenByKey = new TreeMap<>();
  private final Map<Integer, BucketSettings> settingsByGroupId = new TreeMap<>();

  /** The settings of the group whose batch is being checked, as of its current mutation. */
  private BucketSettings batchSettings = BucketSettings.INITIAL;

  EventChecker(Cluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    for (ObjectKey key : KeySpace.KEYS) {
      commitsByKey.put(key, new ArrayList<>());
      overwrittenByKey.put(key, new ArrayList<>());
    }
  }

  /** Call it before the first write. */
  void enableNotifications() {
    CompletableFuture<?> change = changeRules(true);
    simulator.runUntil(
        Invariant.LIVENESS,
        TIMEOUT_MILLIS,
        () -> change.state() == Future.State.SUCCESS ? null : "the notifications are not enabled");
  }

  /** Removes and adds the rules in turn, until {@code endMillis}. A change may fail. */
  void toggleRules(boolean hasRules, long endMillis) {
    if (simulator.getMillis() < endMillis) {
      changeRules(hasRules);
      simulator.scheduleWithin(50, 400, () -> toggleRules(!hasRules, endMillis));
    }
  }

  private CompletableFuture<?> changeRules(boolean hasRules) {
    NotificationSettings settings =
        new NotificationSettings(
            "bucket",
            "region",
            List.of(
                createRule(SimulatedWebhooks.COMPLETE), createRule(SimulatedWebhooks.OVERFLOWING)));
    return cluster
        .getGateways()
        .getFirst()
        .sendRequest(client ->
            new BucketSettingsClient(client)
                .changeSettings(
                    KeySpace.PERMANENT_BUCKET_ID,
                    current -> current.withNotifications(hasRules ? settings : null),
                    mutation ->
                        client.writeMutation(
                            mutation, WriteSource.withoutClient(client.createDeadline()))));
  }

  /** Precedes the writes of each command that {@code group} has committed. */
  void startCommand(SimulatedGroup group) {
    batchSettings = settingsByGroupId.getOrDefault(group.getId(), BucketSettings.INITIAL);
    settingsByGroupId.put(
        group.getId(),
        BucketFence.readFrom(group.getStore(), KeySpace.PERMANENT_BUCKET_ID).getSettings());
  }

  /** {@code mutation} has succeeded. */
  void recordSettings(Mutation mutation) {
    BucketSettings settings =
        switch (mutation) {
          case Mutation.ChangeSettings change -> change.settings();
          case Mutation.CopySettings copy -> copy.settings();
          default -> batchSettings;
        };
    if (mutation.key().getBucketId() == KeySpace.PERMANENT_BUCKET_ID
        && settings.revision() > batchSettings.revision()) {
      batchSettings = settings;
    }
  }

  /**
   * {@code mutation} has got {@code result}, and changed its key's versions from {@code before}.
   */
  void recordWrite(
      Mutation mutation,
      MutationResult result,
      List<VersionModel.Version> before,
      List<VersionModel.Version> after) {
    if (!isSelected(mutation) || result.status() != MutationStatus.OK) {
      return;
    }
    VersionId id = result.version() == null ? null : result.version().id();
    Content content =
        switch (mutation) {
          case Mutation.PutObject put -> Content.of(EventType.CREATED_BY_PUT, put.object(), id);
          case Mutation.CompleteUpload complete ->
              Content.of(EventType.CREATED_BY_COMPLETION, complete.object(), id);
          case Mutation.DeleteObject _ when id != null ->
              Content.of(EventType.MARKER_CREATED, null, id);
          case Mutation.DeleteObject _, Mutation.DeleteVersion _
              when after.size() < before.size() ->
              Content.of(EventType.REMOVED, null, id);
          case Mutation.SetTags set ->
              Content.of(
                  set.tags().isEmpty() ? EventType.TAGS_DELETED : EventType.TAGS_PUT,
                  after.getFirst().object(),
                  id);
          default -> null;
        };
    if (content != null) {
      commitsByKey.get(mutation.key()).add(new Commit(simulator.nextSequence(), content));
    }
  }

  /** {@code overwriteTime} precedes the event of the write that has replaced {@code mutation}. */
  void recordOverwrittenWrite(Mutation mutation, long sentTime, long overwriteTime) {
    if (isSelected(mutation)) {
      simulator.countPath(RarePath.OVERWRITTEN_EVENT);
      List<Commit> commits = commitsByKey.get(mutation.key());
      if (mutation instanceof Mutation.PutObject
          && countCommits(commits, sentTime) == commits.size()) {
        simulator.reportViolation(
            Invariant.EXACT_EVENTS, mutation + " has no effect, but the latest event of its key");
      }
      Content content =
          mutation instanceof Mutation.PutObject put
              ? Content.of(EventType.CREATED_BY_PUT, put.object(), null)
              : Content.of(EventType.REMOVED, null, null);
      overwrittenByKey
          .get(mutation.key())
          .add(new OverwrittenWrite(content, sentTime, overwriteTime));
    }
  }

  /** Call it after the last write. One receiver gets every event while the other is still down. */
  void checkDelivery() {
    SimulatedWebhooks webhooks = cluster.getWebhooks();
    webhooks.stopFailures();
    awaitBacklogs(SimulatedWebhooks.COMPLETE, backlog -> backlog == null);
    awaitBacklogs(
        SimulatedWebhooks.OVERFLOWING,
        backlog ->
            backlog == null
                || backlog.countEvents() <= SimulatedWebhooks.OVERFLOWING.limits().backlogCount());
    webhooks.startOverflowingReceiver();
    awaitBacklogs(SimulatedWebhooks.OVERFLOWING, backlog -> backlog == null);

    Map<ObjectKey, Map<String, ObjectEvent>> complete = collectEvents(SimulatedWebhooks.COMPLETE);
    Map<ObjectKey, Map<String, ObjectEvent>> partial = collectEvents(SimulatedWebhooks.OVERFLOWING);
    long missingCount = 0;
    for (ObjectKey key : KeySpace.KEYS) {
      checkKey(key, List.copyOf(complete.get(key).values()));
      if (!complete.get(key).keySet().containsAll(partial.get(key).keySet())) {
        simulator.reportViolation(
            Invariant.EXACT_EVENTS, "The webhooks got different events of key=" + key);
      }
      missingCount += complete.get(key).size() - partial.get(key).size();
    }
    long reportedCount =
        webhooks.getMessages(SimulatedWebhooks.OVERFLOWING).stream()
            .map(EventMessage::dropped)
            .filter(Objects::nonNull)
            .collect(
                Collectors.toMap(
                    EventMessage.DropReport::formatId,
                    report -> report.events().count(),
                    Math::max))
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    simulator.countPath(RarePath.EVENT_DROPPED, missingCount);
    if (reportedCount < missingCount) {
      simulator.reportViolation(
          Invariant.REPORTED_DROPS,
          "reportedCount=" + reportedCount + " is below missingCount=" + missingCount);
    }
  }

  private void awaitBacklogs(Webhook webhook, Predicate<Outbox.Backlog> condition) {
    simulator.runUntil(
        Invariant.LIVENESS,
        TIMEOUT_MILLIS,
        () ->
            cluster.getGroups().stream()
                .map(group -> group.getState().getOutbox().findBacklog(webhook.name()))
                .filter(condition.negate())
                .map(backlog -> "a group has " + backlog)
                .findAny()
                .orElse(null));
  }

  /** Returns the events by key and sequencer. */
  private Map<ObjectKey, Map<String, ObjectEvent>> collectEvents(Webhook webhook) {
    Map<ObjectKey, Map<String, ObjectEvent>> eventsByKey = new TreeMap<>();
    KeySpace.KEYS.forEach(key -> eventsByKey.put(key, new TreeMap<>()));
    for (EventMessage message : cluster.getWebhooks().getMessages(webhook)) {
      for (EventBatch batch : message.batches()) {
        for (ObjectEvent event : batch.events()) {
          ObjectKey key = ObjectKey.of(KeySpace.PERMANENT_BUCKET_ID, event.name());
          ObjectEvent earlier = eventsByKey.get(key).put(event.sequencer().format(), event);
          simulator.countPathIf(earlier != null, RarePath.EVENT_REPEATED);
          if (earlier != null && !getContent(earlier).equals(getContent(event))) {
            simulator.reportViolation(
                Invariant.EXACT_EVENTS, earlier + " and " + event + " have one sequencer");
          }
        }
      }
    }
    return eventsByKey;
  }

  /** {@code events} are in the order of their sequencers. */
  private void checkKey(ObjectKey key, List<ObjectEvent> events) {
    List<Commit> commits = commitsByKey.get(key);
    List<OverwrittenWrite> unmatched = new ArrayList<>(overwrittenByKey.get(key));
    unmatched.sort(Comparator.comparingLong(OverwrittenWrite::maxTime));
    List<Content> applied = new ArrayList<>();
    for (ObjectEvent event : events) {
      int rank = applied.size();
      OverwrittenWrite match =
          unmatched.stream()
              .filter(_ -> event.sequencer().position() != event.sequencer().number())
              .filter(write -> write.content.equals(getContent(event)))
              .filter(write ->
                  rank >= countCommits(commits, write.minTime)
                      && rank <= countCommits(commits, write.maxTime))
              .findFirst()
              .orElse(null);
      if (match == null) {
        applied.add(getContent(event));
      } else {
        unmatched.remove(match);
      }
    }
    List<Content> expected = commits.stream().map(Commit::content).toList();
    if (!applied.equals(expected) || !unmatched.isEmpty()) {
      simulator.reportViolation(
          Invariant.EXACT_EVENTS,
          "key=%s has events=%s, expected %s; without an event in their order: %s"
              .formatted(key, applied, expected, unmatched));
    }
  }

  private static long countCommits(List<Commit> commits, long beforeTime) {
    return commits.stream().filter(commit -> commit.time < beforeTime).count();
  }

  private boolean isSelected(Mutation mutation) {
    return batchSettings.notifications() != null
        && mutation.key().getBucketId() == KeySpace.PERMANENT_BUCKET_ID;
  }

  private static Content getContent(ObjectEvent event) {
    return new Content(
        event.type(),
        event.etag(),
        event.versionId() == null ? "null" : event.versionId().format());
  }

  private static NotificationRule createRule(Webhook webhook) {
    return new NotificationRule(
        webhook.name(),
        webhook.name(),
        NotificationRule.Element.QUEUE,
        List.of(),
        /* eventMask= */ -1,
        NotificationRule.Affix.EMPTY,
        NotificationRule.Affix.EMPTY);
  }
}
