package dev.tessera.blob.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps a store's {@link ErasureProgress} true while it copies blobs. A peer may have missed the
 * deletion of any of them, so a copy lowers this store's time to that of its source, until a sweep
 * has compared the copied blobs with their keys' rows. Thread-safe, and blocks.
 */
public final class ErasureTracker {
  /** A running copy. Close it when its blobs are stored, or it has failed. */
  public final class Copy implements AutoCloseable {
    private final int volumeId;
    private final long sourceMillis;

    private Copy(int volumeId, long sourceMillis) {
      this.volumeId = volumeId;
      this.sourceMillis = sourceMillis;
    }

    @Override
    public void close() {
      synchronized (ErasureTracker.this) {
        runningCopies.remove(this);
        unsweptMillisByVolumeId.merge(volumeId, sourceMillis, Math::min);
      }
    }
  }

  private final BlobIndex index;
  private final List<Copy> runningCopies = new ArrayList<>();

  /** The lowest source time of the copies that have ended since the start of the last sweep. */
  private final Map<Integer, Long> unsweptMillisByVolumeId = new HashMap<>();

  /** The same for earlier copies, until a sweep of their volume succeeds. */
  private final Map<Integer, Long> sweepingMillisByVolumeId = new HashMap<>();

  private volatile ErasureProgress progress;

  /** False while the index has no row, which it must not get before wire version 4. */
  private boolean isSaved;

  /** The lowest source time of the copies since {@link #startPass}. */
  private long passLimitMillis = Long.MAX_VALUE;

  /** A store without segments has nothing that was removed before {@code nowMillis}. */
  public ErasureTracker(BlobIndex index, long nowMillis) {
    this.index = index;
    ErasureProgress stored = ErasureProgress.readFrom(index);
    isSaved = stored != null;
    long initialMillis = index.listSegments().isEmpty() ? nowMillis : 0;
    progress = stored == null ? new ErasureProgress(initialMillis, null, 0, initialMillis) : stored;
    // Only the lowered time remains of the copies before the start.
    for (VolumeState volume : index.listVolumes()) {
      unsweptMillisByVolumeId.put(volume.id(), progress.erasedBeforeMillis());
    }
  }

  /** Does not block. */
  public ErasureProgress getProgress() {
    return progress;
  }

  /** Needs wire version 4. */
  public synchronized void saveInitialProgress() {
    if (!isSaved) {
      updateProgress(UnaryOperator.identity());
    }
  }

  /** Needs wire version 4. */
  public synchronized void updateProgress(UnaryOperator<ErasureProgress> change) {
    ErasureProgress next = change.apply(progress);
    next.saveTo(index);
    // A report must not get ahead of the tombstones that survive a power loss.
    index.syncUpdates();
    progress = next;
    isSaved = true;
  }

  /** Returns the time before which none of the volume's live blobs was removed, or 0. */
  public synchronized long computeCleanMillis(int volumeId) {
    long copiedMillis = findCopiedMillis(volumeId);
    return Math.max(
        progress.erasedBeforeMillis(), Math.min(progress.auditedBeforeMillis(), copiedMillis));
  }

  /** Precedes a copy from a peer whose {@link #computeCleanMillis} is {@code sourceMillis}. */
  public synchronized Copy startCopy(int volumeId, long sourceMillis) {
    if (sourceMillis < progress.erasedBeforeMillis()) {
      progress = progress.withPass(progress.passMillis(), sourceMillis);
      if (isSaved) {
        updateProgress(UnaryOperator.identity());
      }
    }
    passLimitMillis = Math.min(passLimitMillis, sourceMillis);
    Copy copy = new Copy(volumeId, sourceMillis);
    runningCopies.add(copy);
    return copy;
  }

  /** Returns whether a sweep of the volume must check each back reference against its key. */
  public synchronized boolean hasCopies(int volumeId) {
    return findCopiedMillis(volumeId) != Long.MAX_VALUE;
  }

  /** Precedes a sweep's first read of the groups. */
  public synchronized void startSweep() {
    unsweptMillisByVolumeId.forEach(
        (volumeId, millis) -> sweepingMillisByVolumeId.merge(volumeId, millis, Math::min));
    unsweptMillisByVolumeId.clear();
    index.indexQueuedCommits();
    // No sweep covers a volume that has moved away.
    sweepingMillisByVolumeId.keySet().removeIf(id -> index.getVolume(id).blobCount() == 0);
  }

  /** Follows a sweep that has decided about each copied blob of {@code volumeIds}. */
  public synchronized void finishSweep(Collection<Integer> volumeIds) {
    volumeIds.forEach(sweepingMillisByVolumeId::remove);
  }

  /** Returns the time that a pass of the {@link SegmentEraser} can reach if it starts now. */
  public synchronized long startPass() {
    passLimitMillis =
        Stream.of(
                runningCopies.stream().map(copy -> copy.sourceMillis).toList(),
                unsweptMillisByVolumeId.values(),
                sweepingMillisByVolumeId.values())
            .flatMap(Collection::stream)
            .reduce(Long.MAX_VALUE, Math::min);
    return Math.min(progress.auditedBeforeMillis(), passLimitMillis);
  }

  /** Saves {@code erasedMillis}, or a lower time if a copy during the pass requires that. */
  public synchronized void finishPass(long startMillis, long erasedMillis) {
    long keptMillis = Math.min(progress.erasedBeforeMillis(), erasedMillis);
    long reachedMillis = Math.max(keptMillis, Math.min(erasedMillis, passLimitMillis));
    updateProgress(current -> current.withPass(startMillis, reachedMillis));
  }

  private long findCopiedMillis(int volumeId) {
    return runningCopies.stream()
        .filter(copy -> copy.volumeId == volumeId)
        .mapToLong(copy -> copy.sourceMillis)
        .reduce(
            Math.min(
                unsweptMillisByVolumeId.getOrDefault(volumeId, Long.MAX_VALUE),
                sweepingMillisByVolumeId.getOrDefault(volumeId, Long.MAX_VALUE)),
            Math::min);
  }
}
