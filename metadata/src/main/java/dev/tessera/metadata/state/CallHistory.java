package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.DateRange;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each SDK call has done to a key, as one batch sees it. Of all attempts of a call at most one
 * applies a mutation, and none applies after a later attempt has got a final result.
 *
 * <p>A client may reuse an invocation ID. So a request succeeds without an effect only if it is a
 * retry for certain: its attempt number is higher, it has the same signature, or its SDK is known
 * to have unique IDs. {@link ReusedIdRules} decides for clients of which none of that is proof.
 *
 * <p>A call has one row for each of its keys, which moves with that key. Rows are removed only by
 * age, through the {@link CallTable}. A row of the same kind keeps the dates of a key's deleted
 * object for {@link DateConflicts}.
 */
public final class CallHistory {
  private static final int PAGE_ROW_COUNT = 4_096;
  private static final Codec<Call> CODEC = Codec.of(Call.class);
  private static final Codec<Long> EXPIRY_CODEC = Codec.of(Long.class);
  private static final Call NO_CALL = new Call(0, 0, List.of(), null, 0);

  /** The call hash of the row with a key's {@code deletedDates}. */
  private static final long DELETED_DATES_HASH = 0;

  /**
   * The value of a row.
   *
   * @param expiryMillis on the group's clock; relative to that clock in a range move
   * @param finalAttemptNumber the last attempt that has got a final result
   * @param mutations the last content, and the last rejections. Under a reused ID, those of several
   *     calls.
   * @param deletedDates the dates of the key's last deleted object, or null
   * @param originMillis 0 in the group that wrote the row. A range move sets it to that group's
   *     {@link ErasureRow#readCallOrigin}, and further moves keep it.
   */
  record Call(
      long expiryMillis,
      int finalAttemptNumber,
      List<AppliedMutation> mutations,
      @Nullable DateRange deletedDates,
      long originMillis) {}

  /**
   * A mutation whose result was {@code OK}, unless it has a {@code rejection}.
   *
   * @param attemptNumber 0 if it is unknown, or says nothing about later requests
   * @param rejection the status of a failed condition, for repetitions with the same attempt
   *     number, or {@code ATTEMPT_ABORTED} after any other error response
   */
  record AppliedMutation(
      long hash,
      int attemptNumber,
      @Nullable VersionInfo version,
      @Nullable ResponseDetails response,
      long signatureHash,
      @Nullable MutationStatus rejection) {
    static AppliedMutation of(Invocation invocation, MutationResult result) {
      return new AppliedMutation(
          invocation.hash(),
          invocation.attemptNumber(),
          result.version(),
          invocation.response(),
          invocation.signatureHash(),
          invocation.kind() == Invocation.Kind.REJECTION
              ? MutationStatus.ATTEMPT_ABORTED
              : result.status() == MutationStatus.OK ? null : result.status());
    }

    AppliedMutation withAttemptNumber(int number) {
      return new AppliedMutation(hash, number, version, response, signatureHash, rejection);
    }

    /** A repetition that its gateway rejects too gets that error again. */
    boolean abortsRepetition(Invocation invocation) {
      return rejection == MutationStatus.ATTEMPT_ABORTED
          && invocation.kind() != Invocation.Kind.REJECTION
          && isRepeatedBy(invocation);
    }

    boolean isRetriedBy(Invocation invocation) {
      return isRepeatedBy(invocation)
          || (attemptNumber != 0 && attemptNumber < invocation.attemptNumber());
    }

    boolean isRepeatedBy(Invocation invocation) {
      return invocation.hasUniqueId()
          || Invocation.isRepetition(
              signatureHash, invocation.signatureHash(), invocation.mayReuseId());
    }
  }

  /** The rows up to {@code lastRow}, for which an expiry is due if {@code hasExpiredRows}. */
  public record Page(byte[] lastRow, boolean hasExpiredRows) {}

  private final KeyValueView view;
  private final long clockMillis;
  private final boolean keepsEvictedCalls;
  private final NavigableMap<byte[], Call> changedCalls = new TreeMap<>(Arrays::compareUnsigned);

  /** The last row that {@link #findResult} did not find, which {@link #addResult} needs next. */
  private byte @Nullable [] absentCallRow;

  /** Without {@code keepsEvictedCalls}, as before wire version 4, a full row forgets its oldest. */
  CallHistory(KeyValueView view, long clockMillis, boolean keepsEvictedCalls) {
    this.keepsEvictedCalls = keepsEvictedCalls;
    this.view = view;
    this.clockMillis = clockMillis;
  }

  /** Returns the result that another attempt has decided, or null if {@code mutation} may apply. */
  @Nullable MutationResult findResult(
      Mutation mutation, Invocation invocation, Supplier<MutationEffect> effect) {
    byte[] row = RowKeys.getCallRow(mutation.key(), invocation.callHash());
    Call call = readCall(row);
    if (call.equals(NO_CALL)) {
      absentCallRow = row;
      return invocation.kind() == Invocation.Kind.RENEWAL ? MutationResult.OK : null;
    }
    if (invocation.kind() == Invocation.Kind.RENEWAL) {
      putCall(row, call.finalAttemptNumber(), call.mutations());
      return MutationResult.OK;
    }
    int number = invocation.attemptNumber();
    boolean isOvertaken = number != 0 && number < call.finalAttemptNumber();
    List<AppliedMutation> mutations =
        invocation.mayReuseId()
            ? ReusedIdRules.updateNumbers(call.mutations(), mutation, invocation, isOvertaken)
            : resolveReusedNumber(mutation, invocation, call.mutations());
    if (!mutations.equals(call.mutations())) {
      putCall(row, call.finalAttemptNumber(), mutations);
    }
    List<AppliedMutation> evicted =
        keepsEvictedCalls
                && invocation.mayReuseId()
                && mutations.size() >= ReusedIdRules.MAX_CALL_COUNT
            ? updateEvictedCalls(mutation, invocation, isOvertaken)
            : List.of();
    if (isOvertaken) {
      return MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
    }
    MutationResult result =
        invocation.mayReuseId()
            ? ReusedIdRules.findResult(
                mutation,
                invocation,
                Stream.concat(evicted.stream(), mutations.stream()).toList(),
                effect)
            : findAppliedResult(mutation, invocation, mutations);
    // An abort is no final result, and its number would overtake the next calls of a reused ID.
    if (result != null
        && number > call.finalAttemptNumber()
        && !(invocation.mayReuseId() && result.status() == MutationStatus.ATTEMPT_ABORTED)) {
      putCall(row, number, mutations);
    }
    return result == null
            && Stream.concat(evicted.stream(), call.mutations().stream())
                .anyMatch(stored -> stored.abortsRepetition(invocation))
        ? MutationResult.of(MutationStatus.ATTEMPT_ABORTED)
        : result;
  }

  /** Returns the evicted calls that have the content or the signature of {@code invocation}. */
  private List<AppliedMutation> updateEvictedCalls(
      Mutation mutation, Invocation invocation, boolean isOvertaken) {
    List<AppliedMutation> evicted = new ArrayList<>();
    for (byte[] row :
        listEvictionRows(mutation, invocation, invocation.hash(), invocation.signatureHash())) {
      List<AppliedMutation> stored = readCall(row).mutations();
      List<AppliedMutation> updated =
          ReusedIdRules.updateNumbers(stored, mutation, invocation, isOvertaken);
      if (!updated.equals(stored)) {
        putCall(row, 0, updated);
      }
      evicted.addAll(updated);
    }
    return evicted;
  }

  /** Moves one of {@code mutations}, which exceed their row, to rows of its own. */
  private void evictCall(
      Mutation mutation, Invocation invocation, List<AppliedMutation> mutations) {
    AppliedMutation evicted = ReusedIdRules.removeOldest(mutations);
    for (byte[] row :
        listEvictionRows(mutation, invocation, evicted.hash(), evicted.signatureHash())) {
      List<AppliedMutation> stored = new ArrayList<>(readCall(row).mutations());
      stored.remove(evicted);
      stored.add(evicted);
      if (stored.size() > ReusedIdRules.MAX_CALL_COUNT) {
        ReusedIdRules.removeOldest(stored);
      }
      putCall(row, 0, stored);
    }
  }

  /** A retry finds an evicted call by its content, and a repetition also by its signature. */
  private static List<byte[]> listEvictionRows(
      Mutation mutation, Invocation invocation, long contentHash, long signatureHash) {
    long signature = signatureHash & ~Invocation.REUSED_CONNECTION_BIT;
    return List.of(
        RowKeys.getCallRow(mutation.key(), deriveHash(invocation.callHash(), contentHash, 1)),
        RowKeys.getCallRow(mutation.key(), deriveHash(invocation.callHash(), signature, 2)));
  }

  private static long deriveHash(long callHash, long value, int purpose) {
    return callHash + 0x9e3779b97f4a7c15L * (Long.rotateLeft(value, 17) + purpose);
  }

  /**
   * Handles a request that has the attempt number of an applied one, but is not the same request.
   * Its own retries must not get that result. Without a signature, it is a new call. Otherwise it
   * may also be a retry that was signed again, so all of them are refused.
   */
  private static List<AppliedMutation> resolveReusedNumber(
      Mutation mutation, Invocation invocation, List<AppliedMutation> mutations) {
    List<AppliedMutation> resolved = new ArrayList<>(mutations.size());
    for (AppliedMutation applied : mutations) {
      if (invocation.attemptNumber() == 0
          || applied.rejection() != null
          || applied.attemptNumber() != invocation.attemptNumber()
          || applied.isRetriedBy(invocation)
          || (applied.hash() != invocation.hash() && !hasVaryingContent(mutation, invocation))) {
        resolved.add(applied);
      } else if (invocation.signatureHash() != 0) {
        resolved.add(new AppliedMutation(applied.hash(), 0, null, null, 0, null));
      }
    }
    return resolved;
  }

  private static @Nullable MutationResult findAppliedResult(
      Mutation mutation, Invocation invocation, List<AppliedMutation> mutations) {
    boolean isCheck = mutation instanceof Mutation.CheckAttempt;
    for (AppliedMutation applied : mutations) {
      boolean hasSameContent = applied.hash() == invocation.hash();
      MutationStatus rejection = applied.rejection();
      if (rejection != null) {
        if (rejection != MutationStatus.ATTEMPT_ABORTED
            && applied.isRepeatedBy(invocation)
            && (hasSameContent || hasVaryingContent(mutation, invocation))) {
          return MutationResult.of(rejection);
        }
      } else if (applied.isRetriedBy(invocation)) {
        if (hasSameContent && !isCheck) {
          return new MutationResult(MutationStatus.OK, applied.version(), applied.response());
        } else if (isCheck || hasVaryingContent(mutation, invocation)) {
          return MutationResult.of(MutationStatus.CALL_APPLIED);
        }
      } else if (hasSameContent
          || (invocation.attemptNumber() != 0 && hasVaryingContent(mutation, invocation))) {
        // It may be a retry or a new call, so it can neither apply nor succeed without an effect.
        return MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
      }
    }
    return null;
  }

  /** Returns whether each attempt derives {@code mutation} from the state that it has read. */
  static boolean hasVaryingContent(Mutation mutation, Invocation invocation) {
    return mutation instanceof Mutation.ChangeSettings
        || (invocation.kind() == Invocation.Kind.COPY
            && !(mutation instanceof Mutation.CheckAttempt));
  }

  /** Returns whether {@link #addResult} stores a row for a result with {@code status}. */
  static boolean needsRow(Mutation mutation, Invocation invocation, MutationStatus status) {
    return RetryHistory.FINAL_STATUSES.contains(status)
        && (isApplied(mutation, invocation, status)
            || storesRejection(mutation, invocation)
            || invocation.attemptNumber() > 1);
  }

  private static boolean isApplied(
      Mutation mutation, Invocation invocation, MutationStatus status) {
    return status == MutationStatus.OK
        && (!(mutation instanceof Mutation.CheckAttempt)
            || invocation.kind() == Invocation.Kind.FINISHED_CHANGE);
  }

  /** Attempt numbers cannot keep a delayed repetition from applying after a rejection. */
  private static boolean storesRejection(Mutation mutation, Invocation invocation) {
    return (mutation instanceof Mutation.PutObject
            || mutation instanceof Mutation.CompleteUpload
            || invocation.kind() == Invocation.Kind.REJECTION)
        && (invocation.hasUniqueId() || invocation.signatureHash() != 0);
  }

  /** Records that {@code mutation} was evaluated, with a {@code result} that {@link #needsRow}. */
  void addResult(Mutation mutation, Invocation invocation, MutationResult result) {
    boolean isApplied = isApplied(mutation, invocation, result.status());
    boolean storesRejection = !isApplied && storesRejection(mutation, invocation);
    byte[] row = RowKeys.getCallRow(mutation.key(), invocation.callHash());
    Call call = readCall(row);
    List<AppliedMutation> mutations = new ArrayList<>(call.mutations());
    if (invocation.mayReuseId() && (isApplied || storesRejection)) {
      // The other calls with this ID may still be sent again.
      AppliedMutation added = AppliedMutation.of(invocation, result);
      mutations.removeIf(applied ->
          applied.hash() == added.hash()
              && applied.signatureHash() == added.signatureHash()
              && applied.attemptNumber() == added.attemptNumber()
              && applied.rejection() == added.rejection());
      mutations.add(added);
      if (mutations.size() > ReusedIdRules.MAX_CALL_COUNT && keepsEvictedCalls) {
        evictCall(mutation, invocation, mutations);
      } else if (mutations.size() > ReusedIdRules.MAX_CALL_COUNT) {
        mutations.removeFirst();
      }
    } else if (isApplied) {
      // Other content has replaced the earlier one, so a further request for that must apply.
      mutations.clear();
      mutations.add(AppliedMutation.of(invocation, result));
    } else if (storesRejection) {
      mutations.removeIf(applied ->
          applied.rejection() != null
              && (invocation.kind() != Invocation.Kind.REJECTION
                  || applied.hash() == invocation.hash()));
      mutations.add(AppliedMutation.of(invocation, result));
    }
    putCall(row, Math.max(call.finalAttemptNumber(), invocation.attemptNumber()), mutations);
  }

  @Nullable DateRange findDeletedDates(ObjectKey key) {
    return readCall(RowKeys.getCallRow(key, DELETED_DATES_HASH)).deletedDates();
  }

  /** Returns the dates in the {@code value} of {@code row}, if that is a deleted object's. */
  static @Nullable DateRange findDeletedDates(byte[] row, byte[] value) {
    return ByteBuffer.wrap(row).getLong(row.length - Long.BYTES) == DELETED_DATES_HASH
        ? CODEC.decode(value).deletedDates()
        : null;
  }

  static long readExpiryMillis(byte[] value) {
    return Codec.readFirstComponent(EXPIRY_CODEC, value);
  }

  void putDeletedDates(ObjectKey key, DateRange dates) {
    changedCalls.put(
        RowKeys.getCallRow(key, DELETED_DATES_HASH),
        new Call(clockMillis + Invocation.RETENTION_MILLIS, 0, List.of(), dates, 0));
  }

  void saveTo(WriteSet changes) {
    changedCalls.forEach((row, call) -> changes.put(row, CODEC.encode(call)));
  }

  private Call readCall(byte[] row) {
    Call changed = changedCalls.get(row);
    if (changed != null) {
      return changed;
    }
    if (Arrays.equals(row, absentCallRow)) {
      return NO_CALL;
    }
    byte[] value = view.get(row);
    return value == null ? NO_CALL : CODEC.decode(value);
  }

  private void putCall(byte[] row, int finalAttemptNumber, List<AppliedMutation> mutations) {
    changedCalls.put(
        row,
        new Call(
            clockMillis + Invocation.RETENTION_MILLIS, finalAttemptNumber, mutations, null, 0));
  }

  /** Returns the page after {@code afterRow}, which is empty for the first, or null at the end. */
  public static @Nullable Page readPage(KeyValueView view, byte[] afterRow) {
    long clockMillis = GroupState.readFrom(view).clockMillis();
    Page page = null;
    try (KeyValueView.Cursor cursor =
        RowKeys.getCallRows(KeyRange.ALL).startAfter(afterRow).openCursor(view)) {
      for (int count = 0; cursor.isValid() && count < PAGE_ROW_COUNT; count++, cursor.next()) {
        page =
            new Page(
                cursor.getKey(),
                (page != null && page.hasExpiredRows())
                    || isExpired(cursor.getValue(), clockMillis));
      }
    }
    return page;
  }

  static void deleteExpiredRows(
      GroupCommand.ExpireCalls command,
      KeyValueView view,
      long clockMillis,
      WriteSet changes,
      Consumer<DateRange> onDatesRemoved) {
    byte[] end = Arrays.copyOf(command.lastRow(), command.lastRow().length + 1);
    new RowKeys.RowRange(RowKeys.getCallRows(KeyRange.ALL).start(), end)
        .startAfter(command.afterRow())
        .forEachRow(
            view,
            (row, value) -> {
              if (isExpired(value, clockMillis)) {
                changes.delete(row);
                Optional.ofNullable(CODEC.decode(value).deletedDates()).ifPresent(onDatesRemoved);
              }
            });
  }

  /** Returns the lowest origin of the unexpired calls among exported {@code rows}, if any. */
  static OptionalLong findMinOrigin(List<RangeRows.Row> rows) {
    return rows.stream()
        .filter(row -> row.key()[0] == RowKeys.CALLS && readExpiryMillis(row.value()) >= 0)
        .mapToLong(row -> CODEC.decode(row.value()).originMillis())
        .min();
  }

  /**
   * Returns {@code rows}, with the expiry of each call among them later by {@code millis}. Those
   * without an origin get {@code originMillis}.
   */
  static List<RangeRows.Row> moveCalls(List<RangeRows.Row> rows, long millis, long originMillis) {
    return rows.stream()
        .map(row -> {
          if (row.key()[0] != RowKeys.CALLS) {
            return row;
          }
          Call call = CODEC.decode(row.value());
          return new RangeRows.Row(
              row.key(),
              CODEC.encode(
                  new Call(
                      call.expiryMillis() + millis,
                      call.finalAttemptNumber(),
                      call.mutations(),
                      call.deletedDates(),
                      call.originMillis() == 0 ? originMillis : call.originMillis())));
        })
        .toList();
  }

  private static boolean isExpired(byte[] value, long clockMillis) {
    return CODEC.decode(value).expiryMillis() < clockMillis;
  }
}
