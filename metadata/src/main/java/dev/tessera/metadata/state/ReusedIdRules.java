package dev.tessera.metadata.state;

import dev.tessera.metadata.state.CallHistory.AppliedMutation;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides the requests of clients that {@link Invocation#mayReuseId}. One that equals a retry of an
 * applied call may also be a new call. So it applies if that leaves its key as it is, which is
 * right for both, and is aborted otherwise.
 */
final class ReusedIdRules {
  /** The calls with one ID that a row keeps. Older ones get rows of their own. */
  static final int MAX_CALL_COUNT = 64;

  private ReusedIdRules() {}

  /** Returns the result that {@code mutations} decide, or null if {@code mutation} may apply. */
  static @Nullable MutationResult findResult(
      Mutation mutation,
      Invocation invocation,
      List<AppliedMutation> mutations,
      Supplier<MutationEffect> effect) {
    boolean isCheck = mutation instanceof Mutation.CheckAttempt;
    boolean mayBeRetry = false;
    AppliedMutation match = null;
    for (AppliedMutation applied : mutations) {
      boolean isSameWrite =
          applied.hash() == invocation.hash()
              || CallHistory.hasVaryingContent(mutation, invocation);
      if (applied.rejection() != null) {
        // A new call must not get that rejection. Unlike a delayed request, it has a retry.
        if (isSameWrite && !isCheck && applied.isRepeatedBy(invocation)) {
          return MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
        }
      } else if ((isSameWrite || isCheck) && applied.isRetriedBy(invocation)) {
        match = applied;
        mayBeRetry |=
            invocation.hasUniqueId() || applied.attemptNumber() < invocation.attemptNumber();
      }
    }
    if (match == null) {
      return null;
    } else if (isCheck || mutation instanceof Mutation.ChangeSettings) {
      return MutationResult.of(MutationStatus.CALL_APPLIED);
    } else if (isIrreversible(mutation)) {
      return new MutationResult(MutationStatus.OK, match.version(), match.response());
    }
    return switch (effect.get()) {
      case NONE -> null;
      // Forked processes that start together send equal first attempts without any fault.
      case EQUAL_VERSION -> mayBeRetry ? MutationResult.of(MutationStatus.ATTEMPT_ABORTED) : null;
      case CHANGE -> MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
    };
  }

  /**
   * Removes the oldest call whose attempt number and rejection a later one has too, or else the
   * oldest. A retry that matches any of {@code mutations} by its number then still matches one.
   */
  static AppliedMutation removeOldest(List<AppliedMutation> mutations) {
    for (int index = 0; index < mutations.size(); index++) {
      AppliedMutation older = mutations.get(index);
      for (AppliedMutation later : mutations.subList(index + 1, mutations.size())) {
        if (later.attemptNumber() == older.attemptNumber()
            && later.rejection() == older.rejection()) {
          return mutations.remove(index);
        }
      }
    }
    return mutations.removeFirst();
  }

  static List<AppliedMutation> updateNumbers(
      List<AppliedMutation> mutations,
      Mutation mutation,
      Invocation invocation,
      boolean isOvertaken) {
    return mutations.stream()
        .map(applied -> updateNumber(applied, mutation, invocation, isOvertaken))
        .toList();
  }

  /**
   * Returns {@code applied} as the retries of {@code invocation} must see it. A new call whose
   * attempt is overtaken by an earlier call's number can only apply as a retry, so that call no
   * longer counts for retries, unless its own request is sent again.
   */
  private static AppliedMutation updateNumber(
      AppliedMutation applied, Mutation mutation, Invocation invocation, boolean isOvertaken) {
    if (applied.isRepeatedBy(invocation)) {
      return applied.withAttemptNumber(invocation.attemptNumber());
    }
    return isOvertaken
            && applied.attemptNumber() == invocation.attemptNumber()
            && (applied.hash() == invocation.hash()
                || CallHistory.hasVaryingContent(mutation, invocation))
        ? applied.withAttemptNumber(Invocation.MAX_ATTEMPT_NUMBER)
        : applied;
  }

  /** Returns whether {@code mutation} removes something whose ID never returns. */
  private static boolean isIrreversible(Mutation mutation) {
    return mutation instanceof Mutation.AbortUpload
        || mutation instanceof Mutation.CompleteUpload
        || (mutation instanceof Mutation.DeleteVersion delete && !delete.versionId().isNull());
  }
}
