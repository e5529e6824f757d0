package dev.tessera.metadata.state;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.DateRange;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sets {@link ObjectRecord#replacedMillis}, so that a date that a client was given for one content
 * never validates another content of its key. An HTTP date has whole seconds, and an older version
 * can become current again, so the time of a write does not ensure that.
 *
 * <p>A gateway selects a date from an object's {@link DateRange} with a date limit that the leader
 * had applied before the read. The limit never falls, so the same selection at the write that
 * replaces the object covers every date that was sent, however late that write commits. The limit
 * also keeps the dates of a busy key from running ahead by a second for each write.
 */
final class DateConflicts {
  /** Above the age of a write's time at its commit, plus the difference between agreeing clocks. */
  static final long RECENT_MILLIS = 60_000;

  private final ObjectChanges objects;
  private final CallHistory calls;
  private final long nowMillis;
  private final long dateLimitMillis;
  private DateHistory dates;

  /** {@code nowMillis} is a lower bound of the time, and at most {@code dateLimitMillis}. */
  DateConflicts(
      ObjectChanges objects,
      CallHistory calls,
      long nowMillis,
      long dateLimitMillis,
      DateHistory dates) {
    this.objects = objects;
    this.calls = calls;
    this.nowMillis = nowMillis;
    this.dateLimitMillis = dateLimitMillis;
    this.dates = dates;
  }

  DateHistory getDates() {
    return dates;
  }

  /** Runs {@code write}, which applies {@code mutation}, and checks the object that it leaves. */
  @SuppressWarnings("ReferenceEquality")
  MutationResult trackWrite(Mutation mutation, Supplier<MutationResult> write) {
    if (!(mutation instanceof Mutation.PutObject
        || mutation instanceof Mutation.CompleteUpload
        || mutation instanceof Mutation.DeleteObject
        || mutation instanceof Mutation.DeleteVersion
        || mutation instanceof Mutation.ExpireVersion)) {
      return write.get();
    }
    ObjectChanges.Slot slot = objects.getSlot(mutation.key());
    ObjectRecord before = slot.getObject();
    MutationResult result = write.get();
    ObjectRecord after = slot.getObject();
    if (after == null && before != null) {
      recordDeletion(mutation.key(), markLostDates(mutation.key(), before));
    } else if (after != null && after != before) {
      long replacedMillis =
          findReplacedMillis(
              mutation, before == null ? null : markLostDates(mutation.key(), before), after);
      if (replacedMillis > after.replacedMillis()
          && replacedMillis / 1_000 >= after.summary().lastModifiedMillis() / 1_000) {
        slot.setAdjustedObject(after.withReplacedMillis(replacedMillis));
      }
    }
    return result;
  }

  /** Returns {@code object} with the dates that gateways send for it. */
  private ObjectRecord markLostDates(ObjectKey key, ObjectRecord object) {
    return LostDates.markConflict(LostDates.selectForKey(dates.lostDates(), key), object);
  }

  private long findReplacedMillis(
      Mutation mutation, @Nullable ObjectRecord before, ObjectRecord after) {
    // The versions between an uncovered one and the removed one may have been removed before.
    boolean uncovers = mutation instanceof Mutation.DeleteVersion;
    if (before != null && uncovers) {
      // The lost dates of a restart cover only writes whose dates are recent.
      return Math.max(dateLimitMillis, before.getDateRange().minMillis());
    }
    if (before != null) {
      // A new null version also succeeds a noncurrent one, whose content may differ. The date range
      // of the current object covers that version's.
      boolean mayReplaceOtherVersion =
          after.getVersion().id().isNull() && !before.getVersion().id().isNull();
      return !mayReplaceOtherVersion && before.summary().etag().equals(after.summary().etag())
          ? before.replacedMillis()
          : before.getDateRange().selectMillis(dateLimitMillis);
    }
    long baseMillis = Math.max(uncovers ? dateLimitMillis : 0, dates.deletedMillis());
    DateRange deletedDates = calls.findDeletedDates(mutation.key());
    // A date that is far ahead stems from wrong clocks, and a write after a deletion drops it. An
    // uncovered version has no current time to compare it with, and the date limit may be behind.
    return deletedDates == null
            || (!uncovers
                && deletedDates.minMillis()
                    > Math.max(dateLimitMillis, after.summary().lastModifiedMillis())
                        + RECENT_MILLIS)
        ? baseMillis
        : Math.max(baseMillis, deletedDates.selectMillis(dateLimitMillis));
  }

  /** Older dates need no row: they conflict with a later write only if clocks are set back. */
  private void recordDeletion(ObjectKey key, ObjectRecord object) {
    if (object.getChangedMillis() > nowMillis - RECENT_MILLIS) {
      calls.putDeletedDates(key, object.getDateRange());
    } else {
      dates = dates.addDeletedDates(object.getDateRange(), dateLimitMillis);
    }
  }
}
