package dev.tessera.coordinator;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One identity of a storage node, with the repair protocol of its blob service on sets of IDs. */
final class ModeledBlobNode {
  private static final long BLOB_BYTES = 4 << 20;
  private static final long CAPACITY_BYTES = 1L << 40;
  private static final int MAX_BLOBS_PER_PASS = 8;

  /** A volume on this node. */
  static final class Replica {
    final Set<Integer> blobIds = new TreeSet<>();
    final Set<Integer> corruptBlobIds = new TreeSet<>();
    final Set<Integer> unsyncedPeerIds = new TreeSet<>();

    /** The outgoing replicas that may hold a blob which this one lost before its start. */
    final Set<Integer> outgoingIds = new TreeSet<>();

    final Set<Integer> mergedPeerIds = new TreeSet<>();
    boolean referencesChecked;

    /** The membership that the node has read from its map; 0 after a start. */
    int version;

    int fenceVersion;
    List<Integer> peerIds = List.of();
    List<Integer> targetIds = List.of();

    boolean needsReferenceCheck() {
      return !referencesChecked && !mergedPeerIds.containsAll(outgoingIds);
    }

    boolean hasIntactCopy(int blobId) {
      return blobIds.contains(blobId) && !corruptBlobIds.contains(blobId);
    }
  }

  final NodeInfo info;
  final Map<Integer, Replica> replicas = new TreeMap<>();
  boolean running = true;
  boolean servesBlobs = true;

  /** Whether the node reports no free space, and copies no blob. */
  boolean diskFull;

  ModeledBlobNode(int id, String address, String zone) {
    info =
        new NodeInfo(
            new NodeRef(id, address), address, NodeInfo.Role.STORAGE, zone, "", true, false);
  }

  int getId() {
    return info.ref().id();
  }

  Replica getReplica(int volumeId) {
    return replicas.computeIfAbsent(volumeId, _ -> new Replica());
  }

  /** Forgets the state that a process keeps in memory. */
  void kill() {
    running = false;
    for (Replica replica : replicas.values()) {
      replica.version = 0;
      replica.mergedPeerIds.clear();
      replica.referencesChecked = false;
    }
  }

  void followMap(ClusterMap map, Map<Integer, ModeledBlobNode> nodes) {
    for (Volume volume : map.volumes()) {
      if (!volume.replicas().contains(info.ref())) {
        replicas.remove(volume.id());
        continue;
      }
      Replica replica = getReplica(volume.id());
      if (replica.version != volume.membershipVersion()) {
        replica.version = volume.membershipVersion();
        replica.fenceVersion = Math.max(replica.fenceVersion, replica.version);
        replica.peerIds =
            volume.replicas().stream().map(NodeRef::id).filter(id -> id != getId()).toList();
        replica.targetIds = volume.listTarget().stream().map(NodeRef::id).toList();
        replica.outgoingIds.clear();
        if (!volume.incomingIds().contains(getId())) {
          volume.listOutgoing().forEach(node -> replica.outgoingIds.add(node.id()));
          replica.outgoingIds.remove(getId());
          replica.outgoingIds.removeAll(volume.incomingIds());
        }
        replica.unsyncedPeerIds.clear();
        replica.unsyncedPeerIds.addAll(replica.peerIds);
        replica.peerIds.forEach(
            id -> nodes.get(id).getReplica(volume.id()).unsyncedPeerIds.add(getId()));
      }
    }
  }

  /** Advances the comparison with one random peer in each volume, and repairs from that peer. */
  void repairVolumes(Map<Integer, ModeledBlobNode> nodes, Random random) {
    replicas.forEach((volumeId, replica) -> {
      if (replica.version == 0) {
        return;
      }
      ModeledBlobNode peer = nodes.get(replica.peerIds.get(random.nextInt(replica.peerIds.size())));
      Replica source = peer.replicas.get(volumeId);
      if (!peer.running || source == null || source.fenceVersion > replica.version) {
        return;
      }
      if (!diskFull) {
        replica.corruptBlobIds.removeIf(source::hasIntactCopy);
      } else if (!replica.targetIds.contains(getId()) && replica.targetIds.contains(peer.getId())) {
        // An outgoing replica without room discards the corrupt records that the target has.
        replica.blobIds.removeIf(
            id -> source.hasIntactCopy(id) && replica.corruptBlobIds.remove(id));
      }
      if (replica.unsyncedPeerIds.contains(peer.getId())) {
        source.fenceVersion = replica.version;
        replica.blobIds.addAll(
            source.blobIds.stream()
                .filter(id -> source.hasIntactCopy(id) && !replica.blobIds.contains(id))
                .limit(diskFull ? 0 : MAX_BLOBS_PER_PASS)
                .toList());
        if (replica.blobIds.containsAll(source.blobIds)) {
          replica.unsyncedPeerIds.remove(peer.getId());
          replica.mergedPeerIds.add(peer.getId());
        }
      }
    });
  }

  /** Marks the absent ones of {@code volumeIdsByBlobId} as corrupt, where a drop waits for that. */
  void checkReferences(
      Map<Integer, Integer> volumeIdsByBlobId, Map<Integer, ModeledBlobNode> nodes) {
    replicas.forEach((volumeId, replica) -> {
      if (replica.version > 0
          && replica.needsReferenceCheck()
          && (diskFull
              || replica.unsyncedPeerIds.stream().noneMatch(id -> nodes.get(id).running))) {
        volumeIdsByBlobId.forEach((blobId, blobVolumeId) -> {
          if (blobVolumeId.equals(volumeId) && replica.blobIds.add(blobId)) {
            replica.corruptBlobIds.add(blobId);
          }
        });
        replica.referencesChecked = true;
      }
    });
  }

  BlobReport createReport(Map<Integer, ModeledBlobNode> nodes) {
    List<VolumeReport> volumes = new ArrayList<>();
    replicas.forEach((volumeId, replica) -> {
      if (replica.version > 0) {
        long lostCount =
            replica.corruptBlobIds.stream()
                .filter(blobId ->
                    replica.peerIds.stream()
                        .noneMatch(id -> nodes.get(id).canRead(volumeId, blobId)))
                .count();
        volumes.add(
            new VolumeReport(
                volumeId,
                replica.version,
                replica.blobIds.size() * BLOB_BYTES,
                replica.peerIds.stream().filter(replica.unsyncedPeerIds::contains).toList(),
                replica.corruptBlobIds.size() + (replica.needsReferenceCheck() ? 1 : 0),
                lostCount));
      }
    });
    return new BlobReport(CAPACITY_BYTES, diskFull ? 0 : CAPACITY_BYTES, 0, 0, 0, volumes);
  }

  boolean canRead(int volumeId, int blobId) {
    return running && holdsCopy(volumeId, blobId);
  }

  boolean holdsCopy(int volumeId, int blobId) {
    return replicas.containsKey(volumeId) && replicas.get(volumeId).hasIntactCopy(blobId);
  }
}
