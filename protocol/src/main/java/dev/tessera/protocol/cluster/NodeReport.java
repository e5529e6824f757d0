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
 */
public record NodeReport(@Nullable List<GroupStatus> groups, @Nullable BlobReport blobs) {
  public static final NodeReport EMPTY = new NodeReport(null, null);
}
