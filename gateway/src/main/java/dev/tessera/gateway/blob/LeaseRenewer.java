package dev.tessera.gateway.blob;

import dev.tessera.gateway.blob.VolumeSelector.Target;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.RetainBlobs;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Periodically tells storage nodes which blobs and generations one event loop's transfers still
 * need. Collection waits longer than one period, so most transfers end without any message.
 */
final class LeaseRenewer {
  private static final int MAX_BLOBS_PER_REQUEST = 16_384;

  private final WriteContext context;
  private final VolumeDirectory directory;
  private final UploadGenerations generations;
  private final Map<Long, List<BlobRef>> downloads = new LinkedHashMap<>();
  private long nextDownloadId;

  LeaseRenewer(WriteContext context, VolumeDirectory directory, UploadGenerations generations) {
    this.generations = generations;
    this.context = context;
    this.directory = directory;
  }

  Runnable retainBlobs(List<BlobRef> blobs) {
    long downloadId = nextDownloadId++;
    downloads.put(downloadId, blobs);
    return () -> downloads.remove(downloadId);
  }

  void renewLeases() {
    Map<NodeRef, List<BlobRef>> blobsByNode = new LinkedHashMap<>();
    for (List<BlobRef> blobs : downloads.values()) {
      for (BlobRef blob : blobs) {
        for (NodeRef node : directory.getIndex().getReplicas(blob.volumeId())) {
          List<BlobRef> nodeBlobs = blobsByNode.computeIfAbsent(node, _ -> new ArrayList<>());
          nodeBlobs.add(blob);
          if (nodeBlobs.size() == MAX_BLOBS_PER_REQUEST) {
            sendLease(node, new RetainBlobs(nodeBlobs, null));
            blobsByNode.remove(node);
          }
        }
      }
    }
    blobsByNode.forEach((node, blobs) -> sendLease(node, new RetainBlobs(blobs, null)));

    // The orphan collector asks every node, so any volume's replicas can hold this lease.
    Integer generation = generations.getLowestInUse();
    Target target = generation == null ? null : context.selector().selectTarget();
    if (target != null) {
      target.nodes().forEach(node -> sendLease(node, new RetainBlobs(List.of(), generation)));
    }
  }

  /** The next renewal makes up for a failure, so the result is not needed. */
  private void sendLease(NodeRef node, RetainBlobs request) {
    context
        .client()
        .call(node.address(), BlobRpc.RETAIN_BLOBS, request, BlobRpc.LEASE_RENEWAL_MILLIS);
  }
}
