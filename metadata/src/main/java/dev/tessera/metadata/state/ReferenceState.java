package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a group's {@link BackReferences}.
 *
 * @param buildPosition where the indexing of older rows continues, or null once it has ended
 * @param releaseCount how often the group has given up the rows of a range
 * @param prunedReleaseCount the {@code releaseCount} at the start of the last complete pruning
 */
public record ReferenceState(
    @Nullable BuildPosition buildPosition, long releaseCount, long prunedReleaseCount) {
  static final ReferenceState INITIAL =
      new ReferenceState(new BuildPosition(ObjectKey.MIN, 0, null), 0, 0);

  /** The start of the next page of a scan; see {@link MetadataRpc.ScanRequest}. */
  public record BuildPosition(ObjectKey key, long sequenceLimit, byte @Nullable [] lastPartRow) {}

  /** Returns whether every blob of every stored row has a back reference. */
  public static boolean isComplete(@Nullable ReferenceState state) {
    return state != null && state.buildPosition == null;
  }

  ReferenceState withBuildPosition(@Nullable BuildPosition position) {
    return new ReferenceState(position, releaseCount, prunedReleaseCount);
  }

  /** Counts a release if the stored ranges {@code after} an entry lack some of those before. */
  ReferenceState countRelease(List<KeyRange> before, List<KeyRange> after) {
    return before.equals(after) || KeyRange.subtractAll(before, after).isEmpty()
        ? this
        : new ReferenceState(buildPosition, releaseCount + 1, prunedReleaseCount);
  }

  ReferenceState raisePrunedReleaseCount(long count) {
    return new ReferenceState(buildPosition, releaseCount, Math.max(prunedReleaseCount, count));
  }
}
