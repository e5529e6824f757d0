package dev.tessera.metadata.leader.fence;

import static java.util.Objects.requireNonNull;

import dev.tessera.metadata.leader.fence.WriteTable.Bounds;
import dev.tessera.metadata.leader.fence.WriteTable.Overwrite;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MovedWrites;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What one replica remembers of its group's writes, for the {@link WriteFence}. Every replica
 * follows the log, and a move takes the entries along, so a new leader or owner can tell whether a
 * key was written while a write was waiting for it. Nothing is stored on disk.
 *
 * <p>Times are upper bounds, on this node's monotonic clock. Thread-safe; the fence holds this
 * object's monitor while it uses the package's methods.
 */
public final class RecentWrites {
  /** About 18,000 writes, in 200 KB of the adoption's log entry. */
  private static final int MAX_MOVED_SEGMENT_COUNT = 12;

  private static final int MAX_ADOPTION_COUNT = 16;
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** The rates of two monotonic clocks differ by at most one part in this many. */
  private static final long DRIFT_DIVISOR = 1_000;

  /** With these results, a write is sent again or has not reached its key's owner. */
  private static final Set<MutationStatus> UNEVALUATED_STATUSES =
      EnumSet.of(
          MutationStatus.STALE_STAMP,
          MutationStatus.OVERTAKEN,
          MutationStatus.BATCH_FULL,
          MutationStatus.WRONG_RANGE);

  /**
   * The writes of {@code range} before it arrived here. They are kept apart, because their table
   * also has the previous owner's other keys.
   */
  private record Adoption(KeyRange range, long timeNanos, WriteTable table) {}

  private final LongSupplier nanoClock;
  private final WriteTable table = new WriteTable();
  private final WriteHasher hasher = new WriteHasher();
  private final List<Adoption> adoptions = new ArrayList<>();

  /** The last term that this process has led, whose times therefore need no conversion. */
  private long ledTerm = -1;

  // An upper bound on this node's clock minus that of the leader of offsetTerm, at offsetTimeNanos.
  private long offsetTerm = -1;
  private long offsetNanos;
  private long offsetTimeNanos;

  public RecentWrites(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Records that the replica has skipped the log up to {@code version}. */
  public synchronized void recordRestore(long version) {
    if (version > 0) {
      table.getEvictedBounds().raiseBounds(version, nanoClock.getAsLong());
    }
  }

  /**
   * Records a command that the replica has applied, before its leader learns of that.
   *
   * @param ageNanos a lower bound on the time since the replica has received its log entry. A
   *     follower may apply a term's last writes only after an election, when their clients have
   *     already sent the next ones.
   */
  public synchronized void recordCommand(GroupCommand command, ApplyResult result, long ageNanos) {
    long nowNanos = nanoClock.getAsLong();
    long appendNanos = nowNanos - ageNanos;
    if (result.accepted() && command instanceof GroupCommand.Batch batch) {
      recordBatch(batch, result, appendNanos, nowNanos);
    } else if (result.accepted() && command instanceof GroupCommand.Open open) {
      recordOpen(open, result.state().record(), result.state().version(), nowNanos);
    }
    table.evictOldSegments(nowNanos);
    while (adoptions.size() > MAX_ADOPTION_COUNT
        || (!adoptions.isEmpty()
            && adoptions.getFirst().timeNanos() < nowNanos - WriteTable.RETENTION_NANOS)) {
      table.getEvictedBounds().raiseBounds(adoptions.removeFirst().table().getBounds());
    }
  }

  /** Returns what the next owner of {@code range} must know. Hashes cannot be filtered by range. */
  public synchronized MovedWrites exportWrites(KeyRange range) {
    long nowNanos = nanoClock.getAsLong();
    LongStream.Builder hashes = LongStream.builder();
    IntStream.Builder ages = IntStream.builder();
    WriteTable.EntryVisitor visitor =
        (hash, arrivalNanos) -> {
          hashes.add(hash);
          ages.add(computeAgeMillis(arrivalNanos, nowNanos));
        };
    long minNanos = nowNanos - WriteTable.RETENTION_NANOS;
    long omittedNanos = table.visitNewestEntries(MAX_MOVED_SEGMENT_COUNT, minNanos, visitor);
    int segmentCount = MAX_MOVED_SEGMENT_COUNT;
    for (Adoption adoption : adoptions.reversed()) {
      if (adoption.range().overlaps(range)) {
        omittedNanos =
            Math.max(
                omittedNanos, adoption.table().visitNewestEntries(segmentCount, minNanos, visitor));
        segmentCount -= adoption.table().getSegmentCount();
      }
    }
    return new MovedWrites(
        hashes.build().toArray(),
        ages.build().toArray(),
        computeAgeMillis(omittedNanos, nowNanos),
        /* receivedNanos= */ 0);
  }

  /** Declares that this process leads {@code term}. */
  public synchronized void startTerm(long term) {
    ledTerm = term;
  }

  WriteTable getTable() {
    return table;
  }

  WriteHasher getHasher() {
    return hasher;
  }

  /**
   * Raises {@code later} by the moved writes of {@code hashes} that exceed {@code stamp} or {@code
   * arrivalNanos}, and {@code unknown} by all writes of {@code key} that are not remembered.
   */
  void findMovedAndEvictedWrites(
      ObjectKey key, long[] hashes, long stamp, long arrivalNanos, Bounds later, Bounds unknown) {
    unknown.raiseBounds(table.getEvictedBounds());
    for (Adoption adoption : adoptions) {
      if (adoption.range().contains(key)) {
        adoption.table().findLaterWrites(hashes, stamp, arrivalNanos, later);
        unknown.raiseBounds(adoption.table().getEvictedBounds());
      }
    }
  }

  private void recordBatch(
      GroupCommand.Batch batch, ApplyResult result, long appendNanos, long nowNanos) {
    EpochRecord record = result.state().record();
    long leaderNanos = batch.leaderNanos();
    long batchNanos = convertLeaderTime(leaderNanos, record.term(), appendNanos);
    int batchIndex = 0;
    for (int requestIndex = 0; requestIndex < batch.requests().size(); requestIndex++) {
      WriteRequest request = batch.requests().get(requestIndex);
      WriteResult writeResult = result.writeResults().get(requestIndex);
      for (int index = 0; index < request.mutations().size(); index++, batchIndex++) {
        WriteRequest.Origin origin = request.findOrigin(index);
        if (origin == null
            || !origin.fencesOthers()
            || !(writeResult instanceof WriteResult.Applied applied)
            || applied.version() == 0
            || UNEVALUATED_STATUSES.contains(applied.results().get(index).status())) {
          continue;
        }
        Arrival arrival = origin.arrival();
        boolean hasTime =
            arrival != null && leaderNanos != 0 && arrival.leaderId() == record.leader().id();
        long arrivalNanos = batchNanos;
        // As in the fence, a write whose body was held keeps its exact time.
        if (arrival != null
            && hasTime
            && (arrival.nanos() < leaderNanos || arrival.heldNanos() != 0)) {
          arrivalNanos += arrival.nanos() - leaderNanos;
        }
        long firstVersion = origin.getFirstVersion(batch.version());
        for (long hash : hasher.computeHashes(request.mutations().get(index)).raised()) {
          table.addWrite(hash, firstVersion, arrivalNanos);
          // A converted time can make an overwrite seem to follow a write that it has preceded.
          if (hasTime
              && record.term() == ledTerm
              && Arrays.binarySearch(result.overwriteIndexes(), batchIndex) >= 0) {
            long minVersion = Math.clamp(origin.stamp(), 1, firstVersion);
            table.markOverwrite(
                hash,
                new Overwrite(
                    minVersion, arrivalNanos - requireNonNull(arrival).heldNanos(), nowNanos));
          }
        }
      }
    }
  }

  private void recordOpen(GroupCommand.Open open, EpochRecord record, long version, long nowNanos) {
    if (!(open.rangeChange() instanceof RangeChange.Adopt
        || open.rangeChange() instanceof RangeChange.Replace)) {
      return;
    }
    WriteTable adopted = new WriteTable();
    long unknownNanos = nowNanos;
    if (open.rangeChange() instanceof RangeChange.Adopt adopt && adopt.recentWrites() != null) {
      MovedWrites moved = adopt.recentWrites();
      long receivedNanos = convertLeaderTime(moved.receivedNanos(), record.term(), nowNanos);
      // The oldest come last, and the next export takes the segments that were filled last.
      for (int index = moved.hashes().length - 1; index >= 0; index--) {
        long arrivalNanos = receivedNanos - NANOS_PER_MILLI * moved.agesMillis()[index];
        adopted.addWrite(moved.hashes()[index], version, arrivalNanos);
      }
      unknownNanos = receivedNanos - NANOS_PER_MILLI * moved.omittedAgeMillis();
    }
    adopted.getEvictedBounds().raiseBounds(version, unknownNanos);
    for (OwnedRange owned : record.ranges()) {
      if (owned.arrivalVersion() == version) {
        adoptions.add(new Adoption(owned.range(), nowNanos, adopted));
      }
    }
  }

  /**
   * Returns an upper bound on the local time at which the leader of {@code term} read {@code
   * leaderNanos}, which is 0 if unknown, from an entry that was here at {@code receivedNanos}. The
   * error is the least delay of a recent log entry.
   */
  private long convertLeaderTime(long leaderNanos, long term, long receivedNanos) {
    if (leaderNanos == 0) {
      return receivedNanos;
    } else if (term == ledTerm) {
      return leaderNanos;
    }
    long previousNanos =
        term == offsetTerm
            ? offsetNanos + Math.abs(receivedNanos - offsetTimeNanos) / DRIFT_DIVISOR
            : Long.MAX_VALUE;
    offsetNanos = Math.min(previousNanos, receivedNanos - leaderNanos);
    offsetTerm = term;
    offsetTimeNanos = receivedNanos;
    return leaderNanos + offsetNanos;
  }

  private static int computeAgeMillis(long arrivalNanos, long nowNanos) {
    return arrivalNanos == Long.MIN_VALUE
        ? Integer.MAX_VALUE
        : Math.clamp((nowNanos - arrivalNanos) / NANOS_PER_MILLI, 0, Integer.MAX_VALUE);
  }
}
