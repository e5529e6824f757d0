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
 * @param suspectedAddresses peers that the node's failure detector suspects
 * @param slowDisk whether the node's disk was slow within the last minute
 */
public record NodeReport(
    @Nullable List<GroupStatus> groups,
    @Nullable BlobReport blobs,
    List<String> suspectedAddresses,
    boolean slowDisk) {
  public static final NodeReport EMPTY = new NodeReport(null, null);

  public NodeReport(@Nullable List<GroupStatus> groups, @Nullable BlobReport blobs) {
    this(groups, blobs, List.of(), false);
  }
}
