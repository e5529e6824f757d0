package dev.tessera.metadata.state.event;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.NotificationRule;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.protocol.notification.Sequencer;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.VersionInfo;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The events of one batch, which it appends to the {@link Outbox}. */
public final class EventChanges {
  /**
   * A number is at least the time, shifted by this. So it also grows for a bucket that is created
   * again in another group, and after a forced recovery.
   */
  private static final int NUMBER_BITS_PER_MILLI = 16;

  /** The events that one rule of {@code settings} has selected. */
  private record Selection(NotificationSettings settings, List<ObjectEvent> events) {}

  private final Outbox initial;
  private final long version;
  private final long timeMillis;
  private final KeyValueView view;

  /** Two buckets may have equal rules, and a batch decodes each bucket's once. */
  private final IdentityHashMap<NotificationRule, Selection> selections = new IdentityHashMap<>();

  /** The keys of {@link #selections}, in an order that is equal on all replicas. */
  private final List<NotificationRule> rules = new ArrayList<>();

  private long lastNumber;
  private long rulesVersion;

  /** The reads of {@code view} must not count toward the batch's read limit. */
  public EventChanges(Outbox initial, long version, long timeMillis, KeyValueView view) {
    this.initial = initial;
    this.version = version;
    this.timeMillis = timeMillis;
    this.view = view;
    lastNumber = Math.max(initial.lastNumber(), timeMillis << NUMBER_BITS_PER_MILLI);
    rulesVersion = initial.rulesVersion();
  }

  /** Records that this batch may change the rules of a bucket. */
  public void recordRuleChange() {
    rulesVersion = version;
  }

  /**
   * Adds the event of a mutation that has applied, if its kind has one.
   *
   * @param object the version that it has created or changed, or else the one that it has removed
   */
  public void addWrite(
      NotificationSettings settings, Mutation mutation, ObjectRecord object, boolean isRemoved) {
    EventType type = selectType(mutation, isRemoved);
    if (type != null) {
      addEvent(settings, type, mutation.key(), object, lastNumber + 1);
    }
  }

  /**
   * Returns whether {@link #addOverwrittenWrite} accepts {@code laterVersion}. Under earlier rules,
   * the write that has replaced the overwritten one may have had no event.
   */
  public boolean coversVersion(long laterVersion) {
    return laterVersion > rulesVersion
        && SequencerHistory.coversVersion(view, initial, laterVersion);
  }

  /**
   * Adds the event of a PUT or DELETE that succeeds without an effect.
   *
   * @param laterVersion a batch after the write's arrival, and not after the write that replaces it
   */
  public void addOverwrittenWrite(
      NotificationSettings settings, Mutation mutation, long laterVersion) {
    addEvent(
        settings,
        requireNonNull(selectType(mutation, /* isRemoved= */ true)),
        mutation.key(),
        mutation instanceof Mutation.PutObject put ? put.object() : null,
        SequencerHistory.findNumberBefore(view, initial, laterVersion));
  }

  /** Adds the rows to {@code changes}, and returns the outbox. */
  public Outbox saveTo(ValueBuffer buffer, WriteSet changes) {
    if (rules.isEmpty()) {
      return rulesVersion == initial.rulesVersion()
          ? initial
          : initial.withRulesVersion(rulesVersion);
    }
    Map<String, Outbox.Backlog> backlogs = new TreeMap<>();
    initial.backlogs().forEach(backlog -> backlogs.put(backlog.webhookName(), backlog));
    for (NotificationRule rule : rules) {
      Selection selection = requireNonNull(selections.get(rule));
      EventBatch batch =
          new EventBatch(
              timeMillis,
              selection.settings.bucketName(),
              selection.settings.region(),
              rule.id(),
              selection.events);
      Outbox.Backlog backlog =
          backlogs.getOrDefault(
              rule.webhookName(),
              new Outbox.Backlog(
                  rule.webhookName(), initial.lastNumber(), initial.lastNumber(), null));
      for (int start = 0; start < batch.events().size(); start += EventRows.MAX_ROW_EVENT_COUNT) {
        int end = Math.min(start + EventRows.MAX_ROW_EVENT_COUNT, batch.events().size());
        backlog = EventRows.appendRow(backlog, batch.sliceEvents(start, end), buffer, changes);
      }
      backlogs.put(rule.webhookName(), backlog);
    }
    return new Outbox(
        lastNumber,
        SequencerHistory.addCheckpoint(initial, version, changes),
        List.copyOf(backlogs.values()),
        rulesVersion);
  }

  private void addEvent(
      NotificationSettings settings,
      EventType type,
      ObjectKey key,
      @Nullable ObjectRecord object,
      long position) {
    ObjectEvent event = null;
    for (NotificationRule rule : settings.rules()) {
      if (!rule.matches(type, key)) {
        continue;
      }
      if (event == null) {
        event = createEvent(type, key, object, new Sequencer(position, ++lastNumber));
      }
      Selection selection = selections.get(rule);
      if (selection == null) {
        selection = new Selection(settings, new ArrayList<>());
        selections.put(rule, selection);
        rules.add(rule);
      }
      selection.events.add(event);
    }
  }

  private static ObjectEvent createEvent(
      EventType type, ObjectKey key, @Nullable ObjectRecord object, Sequencer sequencer) {
    ObjectSummary summary = object == null || type.isRemoval() ? null : object.summary();
    VersionInfo info = object == null ? null : object.version();
    return new ObjectEvent(
        type,
        key.getName(),
        sequencer,
        summary == null ? 0 : summary.size(),
        summary == null ? "" : summary.etag(),
        info == null ? null : info.id());
  }

  private static @Nullable EventType selectType(Mutation mutation, boolean isRemoved) {
    return switch (mutation) {
      case Mutation.PutObject put -> requireNonNullElse(put.eventType(), EventType.CREATED_BY_PUT);
      case Mutation.CompleteUpload _ -> EventType.CREATED_BY_COMPLETION;
      case Mutation.DeleteObject _, Mutation.DeleteVersion _ ->
          isRemoved ? EventType.REMOVED : EventType.MARKER_CREATED;
      case Mutation.ExpireVersion _ ->
          isRemoved ? EventType.EXPIRED : EventType.EXPIRY_MARKER_CREATED;
      case Mutation.SetTags set ->
          set.tags().isEmpty() && !set.putsEmptySet() ? EventType.TAGS_DELETED : EventType.TAGS_PUT;
      case Mutation.SetRetention _ -> EventType.RETENTION_PUT;
      default -> null;
    };
  }
}
