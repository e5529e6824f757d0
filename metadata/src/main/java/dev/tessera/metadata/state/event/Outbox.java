package dev.tessera.metadata.state.event;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowDeleter;
import dev.tessera.protocol.notification.DroppedEvents;
import dev.tessera.protocol.notification.Sequencer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a group's events that wait for their webhooks. A batch adds its events in the same
 * atomic write as its changes. They stay in this group when their range moves.
 *
 * @param lastNumber the highest {@link Sequencer#number} of this group, and of those from which it
 *     has adopted a range
 * @param checkpointCount see {@link SequencerHistory}
 * @param backlogs those with events or an unreported drop
 * @param rulesVersion the group's version when the settings of a bucket with rules last changed
 */
public record Outbox(
    long lastNumber, long checkpointCount, List<Backlog> backlogs, long rulesVersion) {
  public static final Outbox EMPTY = new Outbox(0, 0, List.of(), 0);

  /**
   * The events of one webhook, from {@code startIndex} to before {@code endIndex}. An index is
   * never reused, because a new backlog starts at {@link #lastNumber}.
   *
   * @param dropped null unless the receiver has yet to acknowledge the report of a drop
   */
  public record Backlog(
      String webhookName, long startIndex, long endIndex, @Nullable DroppedEvents dropped) {
    public long countEvents() {
      return endIndex - startIndex;
    }
  }

  /**
   * Removes a webhook's events before {@code endIndex}. Idempotent.
   *
   * @param droppedCount how many of them the receiver has not acknowledged
   * @param reported a drop whose report the receiver has acknowledged, or null
   */
  public record Trim(
      String webhookName, long endIndex, long droppedCount, @Nullable DroppedEvents reported) {}

  public @Nullable Backlog findBacklog(String webhookName) {
    for (Backlog backlog : backlogs) {
      if (backlog.webhookName.equals(webhookName)) {
        return backlog;
      }
    }
    return null;
  }

  /** Returns the time of the oldest event in {@code view}, or {@link Long#MAX_VALUE}. */
  public long findOldestMillis(KeyValueView view) {
    return backlogs.stream()
        .mapToLong(backlog -> EventRows.findTimeMillis(view, backlog, backlog.startIndex))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Continues above {@code sourceNumber}, for the keys of an adopted range. */
  public Outbox raiseNumber(long sourceNumber) {
    return new Outbox(Math.max(lastNumber, sourceNumber), checkpointCount, backlogs, rulesVersion);
  }

  public Outbox withRulesVersion(long version) {
    return new Outbox(lastNumber, checkpointCount, backlogs, version);
  }

  /** {@code trims} has at most one element for each webhook. */
  public Outbox applyTrims(List<Trim> trims, KeyValueView view, WriteSet changes) {
    RowDeleter deleter = new RowDeleter(view, changes);
    List<Backlog> remaining = new ArrayList<>(backlogs);
    for (Trim trim : trims) {
      remaining.replaceAll(backlog ->
          backlog.webhookName.equals(trim.webhookName)
              ? trimBacklog(backlog, trim, view, deleter)
              : backlog);
    }
    remaining.removeIf(backlog -> backlog.countEvents() == 0 && backlog.dropped == null);
    return new Outbox(lastNumber, checkpointCount, remaining, rulesVersion);
  }

  private static Backlog trimBacklog(
      Backlog backlog, Trim trim, KeyValueView view, RowDeleter deleter) {
    DroppedEvents dropped = backlog.dropped;
    if (dropped != null && trim.reported != null) {
      dropped = dropped.subtract(trim.reported);
    }
    long startIndex = Math.clamp(trim.endIndex, backlog.startIndex, backlog.endIndex);
    long droppedCount = Math.min(trim.droppedCount, startIndex - backlog.startIndex);
    if (droppedCount > 0) {
      DroppedEvents added =
          new DroppedEvents(
              backlog.startIndex,
              startIndex,
              droppedCount,
              EventRows.findTimeMillis(view, backlog, backlog.startIndex),
              EventRows.findTimeMillis(view, backlog, startIndex - 1));
      dropped = dropped == null ? added : dropped.append(added);
    }
    if (startIndex > backlog.startIndex) {
      deleter.deleteRows(EventRows.getRows(backlog.webhookName, backlog.startIndex, startIndex));
    }
    return new Backlog(backlog.webhookName, startIndex, backlog.endIndex, dropped);
  }
}
