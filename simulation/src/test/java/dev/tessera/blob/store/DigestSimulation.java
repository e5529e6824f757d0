package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Compares two real indexes by their digests while both change, restart and build their digests.
 * The expected blobs come from a model, which no digest affects. It is in this package because it
 * writes rows without segment files.
 */
public final class DigestSimulation {
  public enum Violation {
    /** A comparison has omitted a blob that only the listing replica had throughout. */
    HIDDEN_BLOB,
    /** A comparison has omitted the tombstone of a blob that the other replica stores. */
    HIDDEN_DELETION,
    /** A comparison has omitted a deleted blob that a download retains. */
    HIDDEN_RETAINED_BLOB,
    /** A comparison has listed a row although the replicas are equal. */
    EXCESS_LISTING
  }

  private static final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViolationException(Violation violation, Object details) {
      super(violation + ": " + details);
    }
  }

  private static final int ROUND_COUNT = 60;
  private static final int VOLUME_COUNT = 2;
  private static final int KEY_COUNT = 48;
  private static final int SLOT_COUNT = 3;
  private static final int BLOB_LENGTH = 100;
  private static final BlobLocation LOCATION =
      new BlobLocation(BlobLocation.NO_SEGMENT, 0, BLOB_LENGTH);

  /** An index, and the model of its blobs. */
  private static final class Replica implements AutoCloseable {
    final Path directory;
    final Set<BlobRef> liveBlobs = new HashSet<>();
    final Set<BlobRef> deletedBlobs = new HashSet<>();
    final Set<BlobRef> deferredBlobs = new HashSet<>();
    BlobIndex index;

    Replica(Path directory) {
      this.directory = directory;
      index = new BlobIndex(directory);
    }

    /** Leaves the commit in the queue, like an acknowledged write. */
    void addBlob(BlobRef blob) {
      if (!deletedBlobs.contains(blob) && liveBlobs.add(blob)) {
        index.addCommit(
            new BlobIndex.Commit(
                1, 0, 0, false, List.of(new BlobIndex.NewRecord(blob, LOCATION, null))));
      }
    }

    void deleteBlob(BlobRef blob, boolean isRetained) {
      index.deleteBlobs(List.of(blob), _ -> isRetained);
      deletedBlobs.add(blob);
      if (liveBlobs.remove(blob) && isRetained) {
        deferredBlobs.add(blob);
      } else if (!isRetained) {
        deferredBlobs.removeIf(other -> BatchKey.of(other).equals(BatchKey.of(blob)));
      }
    }

    void purgeTombstones() {
      index.reclaimDeferred(_ -> false);
      deferredBlobs.clear();
      index.purgeTombstones(_ -> true);
      deletedBlobs.removeIf(
          blob -> !index.readSummary(BatchKey.of(blob)).isDeleted(blob.getSlot()));
    }

    void discardBatch(BatchKey key) {
      index.discardBatches(index.getVolume(key.volumeId()), List.of(key), List.of());
      forgetBatch(key);
    }

    void restoreBlob(BlobRef blob) {
      new CorruptRecords(index, new SimpleMeterRegistry()).restoreDeleted(List.of(blob));
      if (deletedBlobs.remove(blob)) {
        deferredBlobs.remove(blob);
        liveBlobs.add(blob);
      }
    }

    /** Removes a row as 0.2.0 does, which keeps no digests and lists no rows for their purge. */
    void discardInOldRelease(BatchKey key) throws RocksDBException {
      index.close();
      try (RocksDB database = RocksDB.open(directory.toString())) {
        database.delete(IndexKeys.encodeBatch(IndexKeys.BATCH, key));
        database.deleteRange(
            IndexKeys.encodeBatch(IndexKeys.TOMBSTONES, BatchKey.MIN),
            IndexKeys.encodeBatch(IndexKeys.TOMBSTONES, BatchKey.MAX));
      }
      forgetBatch(key);
      index = new BlobIndex(directory);
    }

    void forgetBatch(BatchKey key) {
      for (Set<BlobRef> blobs : List.of(liveBlobs, deletedBlobs, deferredBlobs)) {
        blobs.removeIf(blob -> BatchKey.of(blob).equals(key));
      }
    }

    void buildDigests(int rowLimit) {
      index.getDigests().rebuildBuckets(index.getDigests().getCoveredEnd(), rowLimit);
    }

    @Override
    public void close() {
      index.close();
    }
  }

  private final Random random;
  private final List<Replica> replicas;
  private final List<BatchKey> keys;

  private DigestSimulation(long seed, List<Replica> replicas) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.replicas = replicas;
    Set<BatchKey> uniqueKeys = new TreeSet<>(List.of(new BatchKey(1, 0, 0)));
    while (uniqueKeys.size() < KEY_COUNT) {
      BatchKey key =
          new BatchKey(
              1 + random.nextInt(VOLUME_COUNT), random.nextInt(3), random.nextInt(1 << 20));
      // A quarter of the keys start a bucket.
      if (DigestTable.isBoundary(key) || random.nextInt(85) == 0) {
        uniqueKeys.add(key);
      }
    }
    keys = List.copyOf(uniqueKeys);
  }

  /** Runs {@code seed} in the empty {@code directory}, and returns its violation or null. */
  public static String findViolation(long seed, Path directory) throws RocksDBException {
    try (Replica first = new Replica(directory.resolve("first"));
        Replica second = new Replica(directory.resolve("second"))) {
      new DigestSimulation(seed, List.of(first, second)).runRounds();
      return null;
    } catch (ViolationException violation) {
      return violation.getMessage();
    }
  }

  private void runRounds() throws RocksDBException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int count = random.nextInt(12); count > 0; count--) {
        changeReplicas();
      }
      Replica replica = chooseReplica();
      switch (random.nextInt(40)) {
        case 0 -> replica.discardInOldRelease(chooseKey());
        case 1 -> {
          replica.close();
          replica.index = new BlobIndex(replica.directory);
        }
        default -> {}
      }
      int sourceIndex = random.nextInt(2);
      compareVolume(
          replicas.get(sourceIndex), replicas.get(1 - sourceIndex), chooseKey().volumeId());
      if (random.nextInt(3) == 0) {
        keys.forEach(this::equalizeBatch);
      }
    }
    checkEqualReplicas();
  }

  /** Most changes reach both replicas, so that many buckets are equal. */
  private void changeReplicas() {
    BlobRef blob = chooseKey().getBlob(random.nextInt(SLOT_COUNT), BLOB_LENGTH);
    boolean isRetained = random.nextInt(4) == 0;
    int rowLimit = 1 + random.nextInt(8);
    Consumer<Replica> change =
        switch (random.nextInt(16)) {
          case 0, 1, 2, 3 -> replica -> replica.deleteBlob(blob, isRetained);
          case 4 -> Replica::purgeTombstones;
          case 5 -> replica -> replica.discardBatch(BatchKey.of(blob));
          case 6 -> replica -> replica.restoreBlob(blob);
          case 7 -> replica -> replica.buildDigests(rowLimit);
          default -> replica -> replica.addBlob(blob);
        };
    (random.nextInt(4) == 0 ? List.of(chooseReplica()) : replicas).forEach(change);
  }

  private void compareVolume(Replica source, Replica target, int volumeId) {
    Set<BlobRef> missingBlobs = new HashSet<>(source.liveBlobs);
    Set<BlobRef> missedDeletions = new HashSet<>(source.deletedBlobs);
    boolean hasLeases = random.nextBoolean();
    Set<BlobRef> retainedBlobs = new HashSet<>(hasLeases ? source.deferredBlobs : Set.of());
    Runnable dropChangedBlobs =
        () -> {
          missingBlobs.retainAll(source.liveBlobs);
          missingBlobs.removeAll(target.liveBlobs);
          missedDeletions.retainAll(source.deletedBlobs);
          missedDeletions.retainAll(target.liveBlobs);
          retainedBlobs.retainAll(source.deferredBlobs);
        };
    dropChangedBlobs.run();
    BatchKey start = new BatchKey(volumeId, 0, 0);
    while (start != null) {
      DigestPage page = target.index.getDigests().listDigests(start, 1 + random.nextInt(6));
      while (random.nextInt(4) == 0) {
        changeReplicas();
        dropChangedBlobs.run();
      }
      List<BatchSummary> batches =
          source
              .index
              .getDigests()
              .listDifferingBatches(start, page, _ -> hasLeases, 1 + random.nextInt(6));
      for (BatchSummary batch : batches) {
        batch.listLiveBlobs().forEach(missingBlobs::remove);
        for (Set<BlobRef> blobs : List.of(missedDeletions, retainedBlobs)) {
          blobs.removeIf(
              blob -> BatchKey.of(blob).equals(batch.key()) && batch.isDeleted(blob.getSlot()));
        }
      }
      start = page.findNextStart(batches);
    }
    checkListed(Violation.HIDDEN_BLOB, missingBlobs, volumeId);
    checkListed(Violation.HIDDEN_DELETION, missedDeletions, volumeId);
    checkListed(Violation.HIDDEN_RETAINED_BLOB, retainedBlobs, volumeId);
  }

  private static void checkListed(Violation violation, Set<BlobRef> omittedBlobs, int volumeId) {
    omittedBlobs.removeIf(blob -> blob.volumeId() != volumeId);
    if (!omittedBlobs.isEmpty()) {
      throw new ViolationException(violation, "blobs=" + omittedBlobs);
    }
  }

  /** Gives both replicas the live blobs of the first, without rebuilding any digest. */
  private void equalizeBatch(BatchKey key) {
    List<BlobRef> blobs = replicas.getFirst().index.readSummary(key).listLiveBlobs();
    BatchSummary other = replicas.getLast().index.readSummary(key);
    if (!blobs.equals(other.listLiveBlobs())) {
      replicas.getLast().discardBatch(key);
      blobs.forEach(replicas.getLast()::addBlob);
    }
  }

  private void checkEqualReplicas() throws RocksDBException {
    keys.forEach(this::equalizeBatch);
    if (random.nextInt(3) == 0) {
      chooseReplica().discardInOldRelease(BatchKey.MIN);
    }
    for (Replica replica : replicas) {
      while (replica.index.getDigests().getCoveredEnd().isBefore(BatchKey.MAX)) {
        replica.buildDigests(KEY_COUNT);
      }
      replica.purgeTombstones();
    }
    List<BatchSummary> batches = new ArrayList<>();
    for (int volumeId = 1; volumeId <= VOLUME_COUNT; volumeId++) {
      BatchKey start = new BatchKey(volumeId, 0, 0);
      DigestPage page = replicas.getFirst().index.getDigests().listDigests(start, KEY_COUNT);
      batches.addAll(
          replicas.getLast().index.getDigests().listDifferingBatches(start, page, _ -> true, 1));
    }
    if (!batches.isEmpty()) {
      throw new ViolationException(Violation.EXCESS_LISTING, "key=" + batches.getFirst().key());
    }
  }

  private Replica chooseReplica() {
    return replicas.get(random.nextInt(replicas.size()));
  }

  private BatchKey chooseKey() {
    return keys.get(random.nextInt(keys.size()));
  }
}
