package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.OrphanRpc.Generation;
import dev.tessera.blob.orphan.OrphanRpc.GenerationState;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.rpc.NodeRef;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rounds of orphan collection on the live replica with the lowest ID. Two collectors at once
 * only waste work. Timing decides whether an upload is disturbed, never whether a referenced blob
 * survives: that rests on the fence in the metadata groups.
 */
public final class OrphanCollector {
  /** The pause after a round is this many times its scan, so a large cluster scans rarely. */
  private static final int PAUSE_PER_SCAN_TIME = 20;

  private static final Logger LOG = LoggerFactory.getLogger(OrphanCollector.class);

  private final Peers peers;
  private final BucketLister bucketLister;
  private final long graceMillis;
  private final Counter roundCounter;
  private long nextRoundMillis = Long.MIN_VALUE;

  public OrphanCollector(
      Peers peers, BucketLister bucketLister, long graceMillis, MeterRegistry metrics) {
    this.peers = peers;
    this.bucketLister = bucketLister;
    this.graceMillis = graceMillis;
    roundCounter = metrics.counter("tessera.blob.orphan.rounds");
  }

  /** Runs a round if it is this node's turn. A failed scan ends it with {@link RpcException}. */
  public void collectOrphans() throws InterruptedException {
    List<NodeRef> nodes = peers.listLiveReplicas();
    if (nodes.isEmpty()
        || nodes.getFirst().id() != peers.self().id()
        || peers.getMillis() < nextRoundMillis) {
      return;
    }
    int generation =
        1
            + advanceGeneration(nodes, 0).values().stream()
                .mapToInt(GenerationState::generation)
                .max()
                .orElse(0);
    advanceGeneration(nodes, generation);
    // Uploads of older generations either finish in this time or take a lease.
    Thread.sleep(graceMillis);
    Map<NodeRef, GenerationState> states = advanceGeneration(nodes, generation);
    int lowestInUse =
        states.values().stream().mapToInt(GenerationState::lowestInUse).min().orElse(0);
    int minGeneration = Math.min(generation, lowestInUse);
    if (minGeneration > 0) {
      markAndSweep(states.keySet(), minGeneration);
    }
  }

  private void markAndSweep(Set<NodeRef> nodes, int minGeneration) throws InterruptedException {
    long startMillis = peers.getMillis();
    MarkRound round = new MarkRound(peers, nodes, minGeneration);
    ReferenceScanner scanner = new ReferenceScanner(peers, minGeneration);
    BucketFilter filter = new BucketFilter(bucketLister);
    for (ScanPage page = scanner.readNextPage(); page != null; page = scanner.readNextPage()) {
      BucketFilter.References references = filter.splitReferences(page);
      round.markBlobs(references.registered(), /* checksCopies= */ true);
      round.markBlobs(references.unregistered(), /* checksCopies= */ false);
    }
    scanner.startSecondPass();
    for (ScanPage page = scanner.readNextPage(); page != null; page = scanner.readNextPage()) {
      round.markBlobs(page.blobs(), /* checksCopies= */ false);
    }
    long scanMillis = peers.getMillis() - startMillis;
    nextRoundMillis = peers.getMillis() + PAUSE_PER_SCAN_TIME * scanMillis;
    // Downloads of objects that were deleted just before the scan take a lease in this time.
    Thread.sleep(graceMillis);
    round.sendMarks();
    scanner.checkHistory();
    round.sweepNodes();
    roundCounter.increment();
    LOG.info(
        "Started an orphan sweep below minGeneration={} after scanMillis={}",
        minGeneration,
        scanMillis);
  }

  private Map<NodeRef, GenerationState> advanceGeneration(List<NodeRef> nodes, int generation)
      throws InterruptedException {
    return peers.callEachNode(nodes, OrphanRpc.ADVANCE_GENERATION, _ -> new Generation(generation));
  }
}
