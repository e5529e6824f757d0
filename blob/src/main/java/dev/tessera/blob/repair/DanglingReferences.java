package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobIndex.Property;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.Volume;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The blobs that have a tombstone here and are referenced nevertheless, because a metadata group
 * has lost their deletion, and that {@link BlobRestorer} finds at no replica. A scan can read a
 * reference just before an ordinary deletion, so a blob is only a suspect until a scan that started
 * after its tombstone was seen finds the reference again. It then counts as lost. It keeps its
 * tombstone, and delays no move. Thread-safe.
 */
public final class DanglingReferences {
  /** Differs from every result of {@link #computeRestartHash}. */
  private static final int NO_RESTART_HASH = -1;

  private final Peers peers;
  private final BlobIndex index;

  /** The volumes that have been checked since the restarts of {@link #restartHash}. */
  private final Set<Integer> checkedVolumeIds = new HashSet<>();

  private int restartHash = NO_RESTART_HASH;
  private boolean scanRequested;
  private Set<BlobRef> suspects = Set.of();
  private NavigableMap<BatchKey, List<BlobRef>> lostBlobsByBatch = new TreeMap<>();
  private Map<Integer, Long> lostCountsByVolumeId = Map.of();

  DanglingReferences(Peers peers, BlobIndex index) {
    this.peers = peers;
    this.index = index;
  }

  /**
   * Returns 0 at first, and another value after each event that can lose history: a group's
   * restart, the acceptance of a disk, and a resume of the coordinators without a storage quorum.
   */
  private static int computeRestartHash(ClusterMap map) {
    int restartSum =
        map.groups().stream()
            .map(GroupPlacement::restart)
            .filter(Objects::nonNull)
            .mapToInt(GroupRestart::firstEpoch)
            .sum();
    long acceptanceSum = map.groups().stream().mapToLong(GroupPlacement::acceptanceNumber).sum();
    return Integer.MAX_VALUE
        & (restartSum + Long.hashCode(acceptanceSum) + ResumedVersions.countResumes(map.version()));
  }

  /** Returns whether {@code map} shows any event that can lose history. */
  public static boolean hasRecovery(ClusterMap map) {
    return computeRestartHash(map) != 0;
  }

  public synchronized void requestScan() {
    scanRequested = true;
  }

  /** Returns whether a scan is due. Call it and {@link #finishScan} from one thread. */
  public boolean prepareScan(Set<Integer> syncedVolumeIds) {
    ClusterMap map = peers.getMap();
    if (map.groups().isEmpty()) {
      return false;
    }
    Set<Integer> volumeIds =
        map.volumes().stream().filter(peers::isReplica).map(Volume::id).collect(Collectors.toSet());
    int currentHash = computeRestartHash(map);
    boolean checked = index.getProperty(Property.CHECKED_RESTART_HASH) == currentHash;
    synchronized (this) {
      if (currentHash != restartHash) {
        checkedVolumeIds.clear();
      }
      // A volume that this node joins after a restart is scanned, because its report must move too.
      if (checked && (currentHash != restartHash || currentHash == 0)) {
        checkedVolumeIds.addAll(volumeIds);
      }
      restartHash = currentHash;
      checkedVolumeIds.retainAll(volumeIds);
      if (scanRequested || !suspects.isEmpty() || !checkedVolumeIds.containsAll(volumeIds)) {
        return scanRequested
            || !suspects.isEmpty()
            || !checkedVolumeIds.containsAll(syncedVolumeIds);
      }
    }
    if (!checked) {
      index.setProperty(Property.CHECKED_RESTART_HASH, currentHash);
    }
    return false;
  }

  /**
   * Records a complete scan.
   *
   * @param deletedBlobs the referenced blobs that keep a tombstone
   * @param syncedVolumeIds the volumes that had merged their peers' indexes throughout the scan
   * @param undecidedVolumeIds the volumes that need another scan before they count as checked, or
   *     report their first lost blob
   */
  public void finishScan(
      Set<BlobRef> deletedBlobs, Set<Integer> syncedVolumeIds, Set<Integer> undecidedVolumeIds) {
    Set<BlobRef> previousSuspects;
    Set<Integer> deferredVolumeIds = new HashSet<>(undecidedVolumeIds);
    synchronized (this) {
      previousSuspects = suspects;
      deferredVolumeIds.removeAll(lostCountsByVolumeId.keySet());
    }
    Map<Boolean, List<BlobRef>> blobsByConfirmation =
        deletedBlobs.stream()
            .collect(
                Collectors.partitioningBy(blob ->
                    previousSuspects.contains(blob)
                        && !deferredVolumeIds.contains(blob.volumeId())));
    List<BlobRef> lostBlobs = blobsByConfirmation.getOrDefault(true, List.of());
    Set<Integer> volumeIds = new HashSet<>(syncedVolumeIds);
    volumeIds.removeAll(deferredVolumeIds);
    blobsByConfirmation
        .getOrDefault(false, List.of())
        .forEach(blob -> volumeIds.remove(blob.volumeId()));
    NavigableMap<BatchKey, List<BlobRef>> blobsByBatch =
        lostBlobs.stream()
            .collect(Collectors.groupingBy(BatchKey::of, TreeMap::new, Collectors.toList()));
    Map<Integer, Long> counts =
        lostBlobs.stream().collect(Collectors.groupingBy(BlobRef::volumeId, Collectors.counting()));
    synchronized (this) {
      scanRequested = false;
      suspects = deletedBlobs;
      lostBlobsByBatch = blobsByBatch;
      lostCountsByVolumeId = counts;
      checkedVolumeIds.addAll(volumeIds);
    }
    if (!lostBlobs.isEmpty()) {
      // The lost blobs are only in memory, so the next process must scan for them.
      index.setProperty(Property.CHECKED_RESTART_HASH, NO_RESTART_HASH);
    }
  }

  synchronized long countLost() {
    return lostCountsByVolumeId.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the lost blobs of up to {@code batchCount} batches, from {@code start} on. */
  synchronized List<BlobRef> listLostBlobs(BatchKey start, int batchCount) {
    return lostBlobsByBatch.tailMap(start).values().stream()
        .limit(batchCount)
        .flatMap(List::stream)
        .toList();
  }

  /**
   * A replica that has joined a volume may have adopted tombstones of an abandoned history, so the
   * check of its earlier volumes does not count for that one.
   */
  private boolean isChecked(VolumeReport report, int currentHash) {
    boolean areEarlierVolumesChecked =
        index.getProperty(Property.CHECKED_RESTART_HASH) == currentHash;
    if (restartHash != currentHash) {
      return areEarlierVolumesChecked;
    }
    return checkedVolumeIds.contains(report.volumeId())
        || (areEarlierVolumesChecked && (currentHash == 0 || report.membershipVersion() == 1));
  }

  /** Adds the lost blobs to {@code report}, and one corrupt blob until its volume is checked. */
  synchronized VolumeReport extendReport(VolumeReport report) {
    boolean checked = isChecked(report, computeRestartHash(peers.getMap()));
    return new VolumeReport(
        report.volumeId(),
        report.membershipVersion(),
        report.liveBytes(),
        report.unsyncedPeers(),
        report.corruptCount() + (checked ? 0 : 1),
        report.lostCount() + lostCountsByVolumeId.getOrDefault(report.volumeId(), 0L));
  }
}
