package dev.tessera.blob.store;

import dev.tessera.blob.store.IndexDatabase.Change;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps blobs to their records, and counts the live bytes of segments and volumes. It is
 * thread-safe: updates take a lock, reads do not. A location is indexed only after its record is
 * durable, and a segment's indexed length is written with it, so recovery replays what a crash took
 * from the index.
 *
 * <p>For the same reason a commit need not wait for the database. Commits are queued and indexed in
 * bulk, at the latest before a lookup or an update that could depend on them. Only the counters of
 * segments and volumes lag.
 */
public final class BlobIndex implements AutoCloseable {
  /** Single values in the index. The numbers are part of the disk format. */
  public enum Property {
    FORMAT_VERSION(0),
    UPLOAD_GENERATION(1),
    /** The ID of the segment that the scrubber verified last in its current pass. */
    SCRUBBED_SEGMENT_ID(2),
    /** Identifies the group restarts after which no reference to a deleted blob was found. */
    CHECKED_RESTART_HASH(3),
    /** Identifies the recoveries after which the volumes' swept generations were reset. */
    SWEPT_RECOVERY_HASH(4);

    private final int number;

    Property(int number) {
      this.number = number;
    }
  }

  /**
   * A durable record to index.
   *
   * @param replaced the location that it replaces; null if the blob is expected to be absent
   * @param copied whether it comes from a peer, which may retain a deleted blob for a download
   */
  record NewRecord(
      BlobRef blob, BlobLocation location, @Nullable BlobLocation replaced, boolean copied) {
    NewRecord(BlobRef blob, BlobLocation location, @Nullable BlobLocation replaced) {
      this(blob, location, replaced, false);
    }
  }

  /**
   * The durable records that extended a segment from {@code startOffset} to {@code endOffset}. The
   * last two components are those of the {@link SegmentState}.
   */
  record Commit(
      int segmentId,
      int startOffset,
      int endOffset,
      boolean sealed,
      List<NewRecord> records,
      int footerLength,
      int volumeId) {
    Commit(int segmentId, int startOffset, int endOffset, boolean sealed, List<NewRecord> records) {
      this(segmentId, startOffset, endOffset, sealed, records, 0, SegmentState.SHARED);
    }
  }

  static final int FORMAT_VERSION = 3;

  /** Bounds how long a bulk update can delay a lookup that needs the queued commits. */
  private static final int MAX_ROWS_PER_UPDATE = 512;

  /** Bounds the queue, and what recovery has to read again. */
  private static final long MAX_QUEUED_BYTES = 1L << 30;

  private static final int MAX_QUEUED_RECORDS = 1 << 17;

  private static final long MAX_ROW_CACHE_BYTES = 128 << 20;

  private static final Codec<SegmentState> SEGMENT_CODEC = Codec.of(SegmentState.class);
  private static final Codec<VolumeState> VOLUME_CODEC = Codec.of(VolumeState.class);

  private final IndexDatabase database;
  private final IndexDigests digests;
  private final Map<Integer, SegmentState> segments = new ConcurrentHashMap<>();
  private final Map<Integer, VolumeState> volumes = new ConcurrentHashMap<>();
  private final Map<Property, Integer> properties = new ConcurrentHashMap<>();
  private final AtomicLong diskBytes = new AtomicLong();

  private final Queue<Commit> queuedCommits = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicInteger queuedRecordCount = new AtomicInteger();

  /** Fair, so that a bulk update yields to a lookup between its parts. */
  private final ReentrantLock lock = new ReentrantLock(true);

  /** For each volume, the lowest generation that has been lowered to since its sweep started. */
  private final Map<Integer, Integer> sweepLimits = new ConcurrentHashMap<>();

  BlobIndex(Path directory) {
    database =
        new IndexDatabase(
            directory, Math.min(MAX_ROW_CACHE_BYTES, Runtime.getRuntime().maxMemory() / 16));
    for (Property property : Property.values()) {
      byte[] value = database.get(IndexKeys.encodeId(IndexKeys.PROPERTY, property.number));
      properties.put(property, value == null ? 0 : ByteBuffer.wrap(value).getInt());
    }
    int formatVersion = getProperty(Property.FORMAT_VERSION);
    if (formatVersion > FORMAT_VERSION) {
      database.close();
      throw new IllegalStateException(
          "Blob index directory=%s has formatVersion=%d, but this release reads up to %d"
              .formatted(directory, formatVersion, FORMAT_VERSION));
    }
    digests = new IndexDigests(this, database);
    setProperty(Property.FORMAT_VERSION, FORMAT_VERSION);
    loadTable(IndexKeys.SEGMENT, SEGMENT_CODEC, this::publishSegment);
    loadTable(IndexKeys.VOLUME, VOLUME_CODEC, volume -> volumes.put(volume.id(), volume));
    if (volumes.isEmpty()) {
      digests.rebuildBuckets(BatchKey.MIN, MAX_ROWS_PER_UPDATE);
    }
  }

  public IndexDigests getDigests() {
    return digests;
  }

  private <T> void loadTable(byte table, Codec<T> codec, Consumer<T> consumer) {
    database.scan(
        new byte[] {table},
        1,
        (_, value) -> {
          consumer.accept(codec.decode(value));
          return true;
        });
  }

  byte @Nullable [] readValue(byte[] key) {
    return database.get(key);
  }

  public int getProperty(Property property) {
    return properties.getOrDefault(property, 0);
  }

  public void setProperty(Property property, int value) {
    byte[] key = IndexKeys.encodeId(IndexKeys.PROPERTY, property.number);
    byte[] encoded = ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    applyUpdate(update -> update.otherChanges.add(new Change(key, encoded)));
    properties.put(property, value);
  }

  public VolumeState getVolume(int id) {
    VolumeState volume = volumes.get(id);
    return volume == null ? VolumeState.createEmpty(id, 0, false) : volume;
  }

  public Collection<VolumeState> listVolumes() {
    return Collections.unmodifiableCollection(volumes.values());
  }

  SegmentState getSegment(int id) {
    SegmentState segment = segments.get(id);
    return segment == null ? SegmentState.createEmpty(id) : segment;
  }

  public Collection<SegmentState> listSegments() {
    return Collections.unmodifiableCollection(segments.values());
  }

  /** Returns the total length of the segments. */
  public long getDiskBytes() {
    return diskBytes.get() + queuedBytes.get();
  }

  /** Returns the total length of the stored blobs. */
  public long computeLiveBytes() {
    return volumes.values().stream().mapToLong(VolumeState::liveBytes).sum();
  }

  /** Returns the row without the queued commits. */
  BatchRow readStoredRow(BatchKey key) {
    return BatchRow.decode(database.get(IndexKeys.encodeBatch(IndexKeys.BATCH, key)));
  }

  BatchRow readRow(BatchKey key) {
    indexQueuedCommits();
    return readStoredRow(key);
  }

  public @Nullable BlobLocation findLocation(BlobRef blob) {
    return readRow(BatchKey.of(blob)).getLocation(blob.getSlot());
  }

  public BatchSummary readSummary(BatchKey key) {
    return readRow(key).toSummary(key);
  }

  /** Returns the state of each of {@code blobs}. Sort them, so that each row is read once. */
  public List<BlobState> readStates(List<BlobRef> blobs) {
    indexQueuedCommits();
    List<BlobState> states = new ArrayList<>(blobs.size());
    BatchKey key = null;
    BatchRow row = null;
    for (BlobRef blob : blobs) {
      if (row == null || !BatchKey.of(blob).equals(key)) {
        key = BatchKey.of(blob);
        row = readStoredRow(key);
      }
      states.add(row.getState(blob.getSlot()));
    }
    return states;
  }

  /**
   * Returns the summary of each of {@code keys}, which are sorted and of one volume. Replicas have
   * nearly the same rows, so one sequential read finds almost all keys of a peer's page.
   */
  public List<BatchSummary> readSummaries(List<BatchKey> keys) {
    Map<BatchKey, BatchSummary> page = new HashMap<>();
    if (!keys.isEmpty()) {
      listBatches(keys.getFirst(), keys.size()).forEach(batch -> page.put(batch.key(), batch));
    }
    return keys.stream()
        .map(key -> page.computeIfAbsent(key, _ -> readStoredRow(key).toSummary(key)))
        .toList();
  }

  /** Returns the deleted blobs of a batch whose records have not been reclaimed. */
  public List<BlobRef> listDeferredBlobs(BatchKey key) {
    BatchRow row = readStoredRow(key);
    List<BlobRef> blobs = new ArrayList<>();
    for (int slot = 0; slot < BlobRef.SLOTS_PER_BATCH; slot++) {
      BlobLocation location = row.getLocation(slot);
      if (location != null && row.isDeleted(slot)) {
        blobs.add(key.getBlob(slot, location.length()));
      }
    }
    return blobs;
  }

  /** Returns up to {@code limit} batches of the volume of {@code start}, from that key on. */
  public List<BatchSummary> listBatches(BatchKey start, int limit) {
    indexQueuedCommits();
    List<BatchSummary> batches = new ArrayList<>();
    database.scan(
        IndexKeys.encodeBatch(IndexKeys.BATCH, start),
        IndexKeys.ID_KEY_LENGTH,
        (key, value) -> {
          batches.add(BatchRow.decode(value).toSummary(IndexKeys.decodeBatch(key)));
          return batches.size() < limit;
        });
    return batches;
  }

  /** Returns up to {@code limit} batch keys of {@code table}, from {@code start} on. */
  List<BatchKey> listKeys(byte table, BatchKey start, int limit) {
    List<BatchKey> keys = new ArrayList<>();
    database.scan(
        IndexKeys.encodeBatch(table, start),
        1,
        (key, _) -> keys.add(IndexKeys.decodeBatch(key)) && keys.size() < limit);
    return keys;
  }

  /** Returns the blobs whose records are in a segment, in the order of their offsets. */
  public List<LocatedBlob> listSegmentBlobs(int segmentId) {
    indexQueuedCommits();
    Set<BatchKey> keys = new TreeSet<>();
    scanSegmentContent(
        segmentId, (key, value) -> keys.addAll(IndexKeys.decodeSegmentContent(key, value)));
    List<LocatedBlob> blobs = new ArrayList<>();
    for (BatchKey key : keys) {
      BatchRow row = readStoredRow(key);
      for (int slot = 0; slot < BlobRef.SLOTS_PER_BATCH; slot++) {
        BlobLocation location = row.getLocation(slot);
        if (location != null && location.segmentId() == segmentId) {
          blobs.add(new LocatedBlob(key.getBlob(slot, location.length()), location));
        }
      }
    }
    blobs.sort(Comparator.comparingInt(blob -> blob.location().offset()));
    return blobs;
  }

  private void scanSegmentContent(int segmentId, BiConsumer<byte[], byte[]> visitor) {
    database.scan(
        IndexKeys.encodeId(IndexKeys.SEGMENT_CONTENT, segmentId),
        IndexKeys.ID_KEY_LENGTH,
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }

  void addEmptySegment(int segmentId) {
    applyUpdate(update -> update.segments.put(segmentId, getSegment(segmentId)));
  }

  /** Sets {@link SegmentState#needsVerification}. Call it before the commit of the footer. */
  void requestVerification(int segmentId) {
    applyUpdate(update ->
        update.segments.put(segmentId, getSegment(segmentId).withNeedsVerification(true)));
  }

  /** Clears {@link SegmentState#needsVerification}, unless compaction has removed the segment. */
  void markVerified(int segmentId) {
    applyUpdate(update -> {
      SegmentState segment = segments.get(segmentId);
      if (segment != null) {
        update.segments.put(segmentId, segment.withNeedsVerification(false));
      }
    });
  }

  /** Sets {@link SegmentState#erasedLiveBytes} of a segment that exists. */
  void markErased(int segmentId, int liveBytes) {
    applyUpdate(update ->
        update.segments.put(segmentId, getSegment(segmentId).withErasedLiveBytes(liveBytes)));
  }

  /** Queues a commit. The commits of one segment must arrive in order. */
  void addCommit(Commit commit) {
    countQueuedCommit(commit, 1);
    queuedCommits.add(commit);
    if (queuedBytes.get() > MAX_QUEUED_BYTES || queuedRecordCount.get() > MAX_QUEUED_RECORDS) {
      indexQueuedCommits();
    }
  }

  /** Indexes the commits that have been added so far. Call it periodically. */
  public void indexQueuedCommits() {
    // A commit leaves the queue only after its update, so an empty queue needs no lock.
    if (queuedCommits.isEmpty()) {
      return;
    }
    lock.lock();
    try {
      // The commits are acknowledged, so they stay queued if the update fails.
      List<Commit> commits = List.copyOf(queuedCommits);
      applyUpdate(update -> update.addCommits(commits));
      commits.forEach(_ -> countQueuedCommit(queuedCommits.remove(), -1));
    } finally {
      lock.unlock();
    }
  }

  private void countQueuedCommit(Commit commit, int sign) {
    queuedBytes.addAndGet((long) sign * (commit.endOffset() - commit.startOffset()));
    queuedRecordCount.addAndGet(sign * commit.records().size());
  }

  /** Forgets a sealed segment that has no live records and whose file is gone. */
  void removeSegment(int segmentId) {
    List<Change> changes = new ArrayList<>();
    scanSegmentContent(segmentId, (key, _) -> changes.add(new Change(key, null)));
    changes.add(new Change(IndexKeys.encodeId(IndexKeys.SEGMENT, segmentId), null));
    lock.lock();
    try {
      database.write(changes);
      diskBytes.addAndGet(-getSegment(segmentId).length());
      segments.remove(segmentId);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Sets the tombstones whose bits are given for each batch. The blobs of a batch that {@code
   * isRetained} stay readable until {@link #reclaimDeferred} finds that it no longer is.
   */
  public void deleteSlots(Map<BatchKey, Long> slotsByBatch, Predicate<BatchKey> isRetained) {
    updateRows(
        slotsByBatch.keySet(),
        (update, key) -> {
          BatchRow row = update.editRow(key);
          row.setDeletedSlots(row.getDeletedSlots() | slotsByBatch.getOrDefault(key, 0L));
          long garbageSlots = row.getDeletedSlots() & row.getStoredSlots();
          if (garbageSlots != 0 && isRetained.test(key)) {
            update.deferReclamation(key);
          } else {
            update.clearLocations(key, row, garbageSlots);
          }
        });
  }

  /**
   * Sets those of the given tombstones whose slots have no record, so it deletes no bytes. Returns
   * the other slots that have no tombstone.
   */
  public Map<BatchKey, Long> deleteAbsentSlots(Map<BatchKey, Long> slotsByBatch) {
    Map<BatchKey, Long> liveSlotsByBatch = new HashMap<>();
    updateRows(
        slotsByBatch.keySet(),
        (update, key) -> {
          BatchRow row = update.editRow(key);
          long slots = slotsByBatch.getOrDefault(key, 0L) & ~row.getDeletedSlots();
          row.setDeletedSlots(row.getDeletedSlots() | (slots & ~row.getStoredSlots()));
          if ((slots & row.getStoredSlots()) != 0) {
            liveSlotsByBatch.put(key, slots & row.getStoredSlots());
          }
        });
    return liveSlotsByBatch;
  }

  /** Like {@link #deleteSlots}, for single blobs. */
  public void deleteBlobs(List<BlobRef> blobs, Predicate<BatchKey> isRetained) {
    deleteSlots(collectSlots(blobs), isRetained);
  }

  private static Map<BatchKey, Long> collectSlots(Collection<BlobRef> blobs) {
    Map<BatchKey, Long> slotsByBatch = new HashMap<>();
    blobs.forEach(blob ->
        slotsByBatch.merge(BatchKey.of(blob), 1L << blob.getSlot(), (slots, slot) -> slots | slot));
    return slotsByBatch;
  }

  /** Turns the deleted blobs that are no longer retained into garbage. */
  public void reclaimDeferred(Predicate<BatchKey> isRetained) {
    List<BatchKey> keys = listKeys(IndexKeys.DEFERRED, BatchKey.MIN, Integer.MAX_VALUE);
    keys.removeIf(isRetained);
    updateRows(
        keys,
        (update, key) -> {
          BatchRow row = update.editRow(key);
          update.clearLocations(key, row, row.getDeletedSlots() & row.getStoredSlots());
          update.otherChanges.add(new Change(IndexKeys.encodeBatch(IndexKeys.DEFERRED, key), null));
        });
  }

  /** Removes the rows that have only tombstones and are {@code isPurgeable}. It reads no others. */
  public void purgeTombstones(Predicate<BatchKey> isPurgeable) {
    List<BatchKey> keys = listKeys(IndexKeys.TOMBSTONES, BatchKey.MIN, MAX_ROWS_PER_UPDATE);
    while (!keys.isEmpty()) {
      updateRows(
          keys.stream().filter(isPurgeable).toList(),
          (update, key) -> {
            BatchRow row = update.editRow(key);
            if (row.getStoredSlots() == 0) {
              row.setDeletedSlots(0);
            }
            update.otherChanges.add(
                new Change(IndexKeys.encodeBatch(IndexKeys.TOMBSTONES, key), null));
          });
      keys = listKeys(IndexKeys.TOMBSTONES, keys.getLast().getSuccessor(), MAX_ROWS_PER_UPDATE);
    }
  }

  /** Returns the volume's swept generation. Call it before reading the rows above that. */
  public int startSweep(int volumeId) {
    indexQueuedCommits();
    lock.lock();
    try {
      sweepLimits.remove(volumeId);
      return getVolume(volumeId).sweptGeneration();
    } finally {
      lock.unlock();
    }
  }

  /** Raises the swept generation, but not above one that has changed since {@link #startSweep}. */
  public void raiseSweptGeneration(int volumeId, int generation) {
    applyUpdate(update -> {
      VolumeState volume = getVolume(volumeId);
      int limited = Math.min(generation, sweepLimits.getOrDefault(volumeId, generation));
      if (limited > volume.sweptGeneration()) {
        update.volumes.put(volumeId, volume.withSweptGeneration(limited));
      }
    });
  }

  /** Makes the next sweep of the volume include {@code generation}. */
  public void lowerSweptGeneration(int volumeId, int generation) {
    applyUpdate(update -> update.lowerSweptGeneration(volumeId, generation));
  }

  public BatchKey readAuditCursor() {
    byte[] value = database.get(new byte[] {IndexKeys.AUDIT_CURSOR});
    return value == null ? BatchKey.MIN : IndexKeys.decodeBatch(value);
  }

  public void setAuditCursor(BatchKey key) {
    Change change =
        new Change(new byte[] {IndexKeys.AUDIT_CURSOR}, IndexKeys.encodeBatchList(List.of(key)));
    applyUpdate(update -> update.otherChanges.add(change));
  }

  /**
   * Removes rows of {@code volume} without leaving tombstones, because other replicas keep their
   * blobs. Only the records of {@code keptBlobs} stay. Does nothing once the volume has another
   * membership than the one that removed this node.
   */
  public void discardBatches(
      VolumeState volume, Collection<BatchKey> keys, Collection<BlobRef> keptBlobs) {
    Map<BatchKey, Long> keptSlotsByBatch = collectSlots(keptBlobs);
    updateRows(
        keys,
        (update, key) -> {
          if (getVolume(key.volumeId()).membershipVersion() == volume.membershipVersion()) {
            BatchRow row = update.editRow(key);
            long keptSlots = keptSlotsByBatch.getOrDefault(key, 0L) & ~row.getDeletedSlots();
            update.clearLocations(key, row, row.getStoredSlots() & ~keptSlots);
            row.setDeletedSlots(0);
          }
        });
  }

  /**
   * Returns whether {@code volume} has no rows, and then clears what damage left in its counters.
   */
  public boolean resetEmptyVolume(VolumeState volume) {
    lock.lock();
    try {
      boolean empty = listBatches(new BatchKey(volume.id(), 0, 0), 1).isEmpty();
      if (empty) {
        VolumeState state = getVolume(volume.id());
        applyUpdate(update ->
            update.volumes.put(
                state.id(),
                VolumeState.createEmpty(state.id(), state.membershipVersion(), state.removed())));
      }
      return empty;
    } finally {
      lock.unlock();
    }
  }

  /** Records a volume's membership if its version is higher, or a move to another disk under it. */
  public void fenceVolume(int volumeId, int membershipVersion, boolean removed) {
    indexQueuedCommits();
    applyUpdate(update -> {
      VolumeState volume = getVolume(volumeId);
      if (membershipVersion > volume.membershipVersion()
          || (removed && !volume.removed() && membershipVersion == volume.membershipVersion())) {
        update.volumes.put(volumeId, volume.withMembership(membershipVersion, removed));
      }
    });
  }

  /** Makes all earlier updates durable. */
  public void syncUpdates() {
    database.sync();
  }

  /** Returns whether no update has followed the last {@link #syncUpdates}. */
  boolean isSynced() {
    return database.isSynced();
  }

  /** Throws once a lookup or an update has found the index damaged, which halts a node. */
  public void checkIntact() throws IOException {
    database.checkIntact();
  }

  /** Makes updates fail, instead of waiting, while the disk is full. Call it before a shutdown. */
  public void stopWaitingForSpace() {
    database.stopWaitingForSpace();
  }

  @Override
  public void close() {
    try (database) {
      indexQueuedCommits();
    }
  }

  void updateRows(Collection<BatchKey> keys, BiConsumer<IndexUpdate, BatchKey> action) {
    if (keys.isEmpty()) {
      return;
    }
    indexQueuedCommits();
    Iterator<BatchKey> iterator = keys.stream().sorted().iterator();
    while (iterator.hasNext()) {
      applyUpdate(update -> {
        for (int count = 0; count < MAX_ROWS_PER_UPDATE && iterator.hasNext(); count++) {
          action.accept(update, iterator.next());
        }
      });
    }
  }

  void applyUpdate(Consumer<IndexUpdate> action) {
    lock.lock();
    try {
      IndexUpdate update = new IndexUpdate(this);
      action.accept(update);
      List<Change> changes = update.otherChanges;
      update.rows.forEach((key, row) -> {
        changes.add(new Change(IndexKeys.encodeBatch(IndexKeys.BATCH, key), row.encode()));
        if (row.getStoredSlots() == 0 && row.getDeletedSlots() != 0) {
          changes.add(
              new Change(
                  IndexKeys.encodeBatch(IndexKeys.TOMBSTONES, key), IndexUpdate.EMPTY_VALUE));
        }
      });
      update.unsweptGenerations.forEach((volumeId, generation) -> {
        sweepLimits.merge(volumeId, generation, Math::min);
        VolumeState volume = update.volumes.getOrDefault(volumeId, getVolume(volumeId));
        if (generation < volume.sweptGeneration()) {
          update.volumes.put(volumeId, volume.withSweptGeneration(generation));
        }
      });
      update.segments.forEach((id, segment) ->
          changes.add(
              new Change(
                  IndexKeys.encodeId(IndexKeys.SEGMENT, id), SEGMENT_CODEC.encode(segment))));
      update.volumes.forEach((id, volume) ->
          changes.add(
              new Change(IndexKeys.encodeId(IndexKeys.VOLUME, id), VOLUME_CODEC.encode(volume))));
      update.digests.addRows(update.rows);
      update.digests.encodeChanges(changes);
      if (!changes.isEmpty()) {
        database.write(changes);
      }
      update.digests.publishChanges();
      update.segments.values().forEach(this::publishSegment);
      volumes.putAll(update.volumes);
    } finally {
      lock.unlock();
    }
  }

  private void publishSegment(SegmentState segment) {
    SegmentState previous = segments.put(segment.id(), segment);
    diskBytes.addAndGet(segment.length() - (previous == null ? 0 : previous.length()));
  }
}
