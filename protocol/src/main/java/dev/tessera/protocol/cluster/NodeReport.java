package dev.tessera.protocol.cluster;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node hosts.
 *
 * @param groups null unless the node runs the metadata service
 * @param blobs null unless the node runs the blob service
 * @param unreachableNodeIds live nodes that have not responded for {@link #MIN_FAULT_MILLIS}
 * @param slowDisk whether the node's disk is persistently slow
 * @param unready whether the node has been unable to serve for {@link #MIN_FAULT_MILLIS}
 * @param divergedReplica see {@link ClusterStatus.Impairment#DIVERGED_REPLICA}
 * @param lostGroupIds the {@link ClusterMap#isLostGroup lost groups} that have a closed replica on
 *     the node's disk; empty before wire version 3
 * @param metadataDisk null unless the node runs the metadata service, and before wire version 3
 * @param lostHistory null unless a resume has removed groups from the node's copy of the state, and
 *     before wire version 3
 * @param speed null unless the node is a storage node or a witness, and before wire version 4
 * @param erasure null unless the node has a disk, and before wire version 4
 */
public record NodeReport(
    @Nullable List<GroupStatus> groups,
    @Nullable BlobReport blobs,
    List<Integer> unreachableNodeIds,
    boolean slowDisk,
    boolean unready,
    boolean divergedReplica,
    List<Integer> lostGroupIds,
    @Nullable MetadataDisk metadataDisk,
    @Nullable LostHistory lostHistory,
    @Nullable MachineSpeed speed,
    @Nullable ErasureReport erasure) {
  /**
   * The file system of a node's metadata replicas.
   *
   * @param freeBytes what the replicas may use, after the reserve; 0 when their groups refuse
   *     writes
   */
  public record MetadataDisk(long capacityBytes, long freeBytes) {}

  /** How long a fault lasts before it changes the cluster's health. */
  public static final long MIN_FAULT_MILLIS = 5_000;

  public static final NodeReport EMPTY = new NodeReport(null, null);

  public NodeReport(@Nullable List<GroupStatus> groups, @Nullable BlobReport blobs) {
    this(groups, blobs, List.of(), false, false, false);
  }

  public NodeReport(
      @Nullable List<GroupStatus> groups,
      @Nullable BlobReport blobs,
      List<Integer> unreachableNodeIds,
      boolean slowDisk,
      boolean unready,
      boolean divergedReplica) {
    this(
        groups,
        blobs,
        unreachableNodeIds,
        slowDisk,
        unready,
        divergedReplica,
        List.of(),
        null,
        null,
        null,
        null);
  }

  public NodeReport withSpeed(MachineSpeed newSpeed) {
    return new NodeReport(
        groups,
        blobs,
        unreachableNodeIds,
        slowDisk,
        unready,
        divergedReplica,
        lostGroupIds,
        metadataDisk,
        lostHistory,
        newSpeed,
        erasure);
  }
}
