package dev.tessera.metadata.state;

import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.metadata.state.period.CallPeriods;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a group's Raft log. */
public sealed interface GroupCommand {
  Codec<GroupCommand> CODEC = Codec.of(GroupCommand.class);

  /**
   * Writes whose {@code hashes} the witness has already raised to {@code version}. With {@code
   * diskFull}, only those that free space succeed.
   *
   * @param staleIndexes the mutations, counted across the requests, whose stamp the leader rejects
   * @param minWallClockMillis a time that a majority of the replicas' clocks has reached, or 0
   * @param maxReadBytes once the mutations have read this much of the stored rows, the others get
   *     {@code BATCH_FULL}; 0 for no limit, which is the only value before wire version 3
   * @param ordersTimes whether a key's versions get distinct times, and IDs that depend on the
   *     group, and {@link DateConflicts} applies; needs wire version 3
   * @param deletesWhenFull whether {@code diskFull} permits a delete marker that hides an object or
   *     replaces a version, and lets any other deletion succeed without a marker; needs wire
   *     version 3
   * @param leaderNanos the leader's monotonic clock, for its followers' write fences; 0 before wire
   *     version 4
   * @param overtakenIndexes like {@code staleIndexes}, the mutations that get {@code OVERTAKEN}
   * @param overwrittenIndexes those that succeed without an effect, because a concurrent write has
   *     replaced their key's content
   * @param keepsNullIndex whether a key remembers the position of its removed null version; needs
   *     wire version 4
   */
  @Tag(1)
  record Batch(
      long version,
      long clockMillis,
      int[] hashes,
      List<WriteRequest> requests,
      boolean diskFull,
      int[] staleIndexes,
      long minWallClockMillis,
      int maxReadBytes,
      boolean ordersTimes,
      boolean deletesWhenFull,
      long leaderNanos,
      int[] overtakenIndexes,
      int[] overwrittenIndexes,
      boolean keepsNullIndex)
      implements GroupCommand {
    /** Returns a number that another batch, of any group or history, has only by chance. */
    long computeUniqueNumber() {
      int groupId = requests.isEmpty() ? 0 : requests.getFirst().groupId();
      return version * 0x9e3779b97f4a7c15L + groupId * 0xc2b2ae3d27d4eb4fL;
    }

    /** Creates a batch whose writes have no arrival times. */
    public Batch(
        long version,
        long clockMillis,
        int[] hashes,
        List<WriteRequest> requests,
        boolean diskFull,
        int[] staleIndexes,
        long minWallClockMillis,
        int maxReadBytes,
        boolean ordersTimes,
        boolean deletesWhenFull) {
      this(
          version,
          clockMillis,
          hashes,
          requests,
          diskFull,
          staleIndexes,
          minWallClockMillis,
          maxReadBytes,
          ordersTimes,
          deletesWhenFull,
          0,
          new int[0],
          new int[0],
          false);
    }

    /** Creates a batch without a read limit. */
    public Batch(
        long version,
        long clockMillis,
        int[] hashes,
        List<WriteRequest> requests,
        boolean diskFull,
        int[] staleIndexes,
        long minWallClockMillis) {
      this(
          version,
          clockMillis,
          hashes,
          requests,
          diskFull,
          staleIndexes,
          minWallClockMillis,
          0,
          false,
          false);
    }
  }

  /**
   * Advances the clock of a group that has no writes.
   *
   * @param dateLimitMillis the least {@link GroupState#dateLimitMillis} afterwards; 0 before wire
   *     version 3
   */
  @Tag(2)
  record Tick(long clockMillis, long dateLimitMillis) implements GroupCommand {
    public Tick(long clockMillis) {
      this(clockMillis, 0);
    }
  }

  /** Ends the current epoch. */
  @Tag(3)
  record Seal() implements GroupCommand {}

  /**
   * Starts {@code epoch}. Accepted only if the epoch before it is sealed; a restart skips epochs.
   */
  @Tag(4)
  record Open(
      int epoch,
      NodeRef leader,
      WitnessIdentity witness,
      List<NodeRef> fenceSet,
      RangeChange rangeChange)
      implements GroupCommand {}

  /**
   * Removes the garbage rows before {@code endIndex}, whose blobs have been deleted.
   *
   * @param missed the deletions that go to the {@link DeletionBacklog}; empty before wire version 4
   * @param recoveryHash see {@link DeletionBacklog.Row}; 0 if {@code missed} is empty
   */
  @Tag(5)
  record TrimGarbage(long endIndex, List<DeletionBacklog.MissedVolumes> missed, int recoveryHash)
      implements GroupCommand {
    public TrimGarbage(long endIndex) {
      this(endIndex, List.of(), 0);
    }
  }

  /** Removes delivered or obsolete rows of the {@link DeletionBacklog}. Needs wire version 4. */
  @Tag(24)
  record TrimBacklog(List<DeletionBacklog.Prefix> prefixes) implements GroupCommand {}

  /** Adds the {@link BackReferences} of one page of older rows. Needs wire version 4. */
  @Tag(25)
  record BuildReferences() implements GroupCommand {}

  /**
   * Removes those {@link BackReferences} of {@code blobs} that are stale. Needs wire version 4.
   *
   * @param releaseCount the least {@link ReferenceState#prunedReleaseCount} afterwards
   */
  @Tag(26)
  record PruneReferences(List<BlobRef> blobs, long releaseCount) implements GroupCommand {}

  /** Removes delivered or dropped events from the {@link Outbox}. Needs wire version 4. */
  @Tag(107)
  record TrimOutbox(List<Outbox.Trim> trims) implements GroupCommand {}

  /** Stores or removes rows of {@link LifecycleCursors}. Needs wire version 4. */
  @Tag(60)
  record SaveLifecycleCursors(List<LifecycleCursors.Change> changes) implements GroupCommand {}

  /** Rejects new references to blobs below {@code minGeneration}. */
  @Tag(6)
  record RaiseGeneration(int minGeneration) implements GroupCommand {}

  /** Starts an outgoing move, if there is none and the group owns {@code range}. */
  @Tag(7)
  record StartMove(int destinationGroupId, KeyRange range) implements GroupCommand {}

  /** Aborts an outgoing move, unless it was handed off. */
  @Tag(8)
  record AbortMove(long number) implements GroupCommand {}

  /** Forgets an outgoing move whose decision the destination has acknowledged. */
  @Tag(9)
  record FinishMove(long number) implements GroupCommand {}

  /**
   * Clears {@code range} for an incoming move.
   *
   * @param erasure null before wire version 4
   */
  @Tag(10)
  record BeginImport(MoveState.MoveId id, KeyRange range, ErasureRow.@Nullable Origin erasure)
      implements GroupCommand {
    public BeginImport(MoveState.MoveId id, KeyRange range) {
      this(id, range, null);
    }
  }

  /** Stores one chunk of an incoming move. Chunks apply once each, in order. */
  @Tag(11)
  record ImportChunk(MoveState.MoveId id, int chunkIndex, RangeRows.Chunk chunk)
      implements GroupCommand {}

  /** Discards the rows of an incoming move that its source has aborted. */
  @Tag(12)
  record AbortImport(MoveState.MoveId id) implements GroupCommand {}

  /** Stores those of another group's bucket settings that have a higher revision. */
  @Tag(20)
  record MergeSettings(List<SettingsRows.Entry> entries) implements GroupCommand {}

  /**
   * Removes the expired rows of the {@link CallHistory} after {@code afterRow}, up to {@code
   * lastRow}. Wire version 4 replaces it with {@link RotateCalls}.
   */
  @Tag(21)
  record ExpireCalls(byte[] afterRow, byte[] lastRow) implements GroupCommand {}

  /** Raises {@link MoveState#choiceCount}. Needs wire version 3. */
  @Tag(22)
  record AcknowledgeChoices(int choiceCount) implements GroupCommand {}

  /**
   * Applies {@link CallPeriods#rotatePeriods} at the group's clock. The first one makes the group
   * store its calls by period. Needs wire version 4.
   */
  @Tag(23)
  record RotateCalls(long periodMillis, long retentionMillis) implements GroupCommand {}

  /** Changes no row. Releases before wire version 4 read the rows of a move at this entry. */
  @Tag(30)
  record ReadRange(long requestId, List<RangeRead> reads) implements GroupCommand {}

  /**
   * Changes no row. Ends a segment of each replica's {@link RangeExport} of the outgoing move, with
   * the next {@code maxPageBytes} of its scan. Needs wire version 4.
   *
   * @param isFirst whether the export starts here
   */
  @Tag(31)
  record ExportSegment(MoveState.MoveId id, boolean isFirst, int maxPageBytes)
      implements GroupCommand {}

  /** Stores a row of {@link KeptRanges}. Needs wire version 4. */
  @Tag(32)
  record KeepRanges(long bucketId, long untilMillis) implements GroupCommand {}

  /**
   * Records that every tenant in {@code range} was counted in {@code epoch}, unless that has ended.
   * Needs wire version 4.
   */
  @Tag(50)
  record MarkCounted(int epoch, KeyRange range) implements GroupCommand {}

  /**
   * Starts an {@link ErasureRow.Pass}, unless the group's last imports are no longer {@code
   * imports}. Needs wire version 4.
   */
  @Tag(100)
  record StartErasure(long cutoffMillis, long boundariesMillis, List<MoveState.MoveId> imports)
      implements GroupCommand {}

  /**
   * Ends the pass with {@code cutoffMillis} under the same condition, and removes the remaining
   * rows from before it. Needs wire version 4.
   */
  @Tag(101)
  record FinishErasure(long cutoffMillis, long cleanedBeforeMillis, List<MoveState.MoveId> imports)
      implements GroupCommand {}

  /** Removes the rows of a bucket that the coordinators have deleted. Needs wire version 4. */
  @Tag(102)
  record EraseBucket(long bucketId) implements GroupCommand {}
}
