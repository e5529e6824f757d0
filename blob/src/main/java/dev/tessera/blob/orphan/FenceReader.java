package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the upload generation to the lowest one that the metadata groups accept. Without that, no
 * blob could be committed after every blob index was rebuilt or restored.
 */
public final class FenceReader {
  private static final Logger LOG = LoggerFactory.getLogger(FenceReader.class);

  /** The mean number of nodes that read a fence in a round. The others learn it by gossip. */
  private static final int READER_COUNT = 8;

  private final Peers peers;
  private final UploadGeneration generation;
  private boolean hasReadFence;

  public FenceReader(Peers peers, UploadGeneration generation) {
    this.peers = peers;
    this.generation = generation;
  }

  /** Reads the fence of a random group that owns a range, at first in every round. Blocks. */
  public void readFences() throws InterruptedException {
    if (hasReadFence
        && ThreadLocalRandom.current().nextDouble() * peers.listLiveReplicas().size()
            > READER_COUNT) {
      return;
    }
    List<NodeRef> nodes =
        peers.getMap().groups().stream().flatMap(group -> group.replicas().stream()).toList();
    if (nodes.isEmpty()) {
      return;
    }
    NodeRef node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    try {
      List<GroupStatus> owners =
          peers.callNode(node, MetadataRpc.DESCRIBE_GROUPS, Empty.INSTANCE).groups().stream()
              .filter(status -> !status.record().ranges().isEmpty())
              .toList();
      if (!owners.isEmpty()) {
        GroupStatus status = owners.get(ThreadLocalRandom.current().nextInt(owners.size()));
        KeyRange range = KeyRange.ofKey(status.record().ranges().getFirst().range().start());
        ScanRequest request =
            new ScanRequest(status.groupId(), range, /* includeBlobs= */ false, 0);
        generation.advanceTo(peers.callNode(node, MetadataRpc.SCAN_RANGE, request).minGeneration());
        hasReadFence = true;
      }
    } catch (RpcException failure) {
      LOG.debug("Cannot read the fences of node={}: {}", node, failure.getMessage());
    }
  }
}
