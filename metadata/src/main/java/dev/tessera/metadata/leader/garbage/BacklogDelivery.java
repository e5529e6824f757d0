package dev.tessera.metadata.leader.garbage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.DeletionBacklog;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Delivers the {@link DeletionBacklog} of each node that responds again. */
final class BacklogDelivery {
  /** A node that returns later finds these deletions in its peers' indexes. */
  static final long MAX_ROW_AGE_MILLIS = Duration.ofDays(1).toMillis();

  private static final int MAX_PAGE_BLOB_COUNT = 16_384;
  private static final int MAX_NODES_PER_ROUND = 8;

  private final LeaderTerm term;
  private final DeletionSender sender;

  /** The nodes that have a backlog, as of the last read and this leader's trims since. */
  private final Set<Integer> nodeIds = new TreeSet<>();

  private long trimCount;
  private boolean isLoaded;

  BacklogDelivery(LeaderTerm term) {
    this.term = term;
    sender = new DeletionSender(term);
  }

  boolean hasBacklog(int nodeId) {
    return nodeIds.contains(nodeId);
  }

  /** Records a trim of the garbage queue that has committed, or may still commit. */
  void addNodes(List<DeletionBacklog.MissedVolumes> missed) {
    missed.forEach(volumes -> nodeIds.add(volumes.nodeId()));
    trimCount += missed.isEmpty() ? 0 : 1;
  }

  /** Delivers pages to a few nodes, until none of them that responds has any left. */
  CompletableFuture<Empty> deliverBacklogs() {
    if ((isLoaded && nodeIds.isEmpty()) || term.getState().references() == null) {
      return completedFuture(Empty.INSTANCE);
    }
    return loadNodeIds()
        .thenCompose(_ -> {
          List<NodeRef> nodes = selectNodes();
          return sender
              .probeNodes(nodes)
              .thenCompose(failedNodes -> {
                nodes.removeAll(failedNodes);
                return deliverPages(nodes);
              });
        });
  }

  /** Draws a few of many, because each node of a zone that has returned needs a new connection. */
  private List<NodeRef> selectNodes() {
    List<NodeRef> nodes =
        new ArrayList<>(
            term.getNode().clusterMap().get().nodes().stream()
                .map(NodeInfo::ref)
                .filter(node -> hasBacklog(node.id()))
                .toList());
    if (nodes.size() > MAX_NODES_PER_ROUND) {
      nodes.removeIf(node -> term.getNode().rpc().getFailureDetector().isSuspected(node.address()));
      Collections.shuffle(nodes, term.getNode().random());
      nodes.subList(Math.min(nodes.size(), MAX_NODES_PER_ROUND), nodes.size()).clear();
    }
    return nodes;
  }

  private CompletableFuture<Empty> loadNodeIds() {
    long initialTrimCount = trimCount;
    return term.readSnapshot(DeletionBacklog::listNodeIds)
        .thenApply(storedIds -> {
          if (trimCount == initialTrimCount) {
            nodeIds.clear();
          }
          nodeIds.addAll(storedIds);
          isLoaded = true;
          return Empty.INSTANCE;
        });
  }

  /** Sends one page to each of {@code liveNodes}, and drops the obsolete rows of all nodes. */
  private CompletableFuture<Empty> deliverPages(List<NodeRef> liveNodes) {
    Map<Integer, NodeRef> receivers = new TreeMap<>();
    liveNodes.stream()
        .filter(node -> hasBacklog(node.id()))
        .forEach(node -> receivers.put(node.id(), node));
    List<Integer> readNodeIds = List.copyOf(nodeIds);
    ClusterMap map = term.getNode().clusterMap().get();
    long minClockMillis = term.getState().clockMillis() - MAX_ROW_AGE_MILLIS;
    // After a recovery, another group may reference these blobs again. The nodes then sweep all.
    int recoveryHash = map.computeRecoveryHash();
    Predicate<DeletionBacklog.Row> isObsolete =
        row -> row.clockMillis() < minClockMillis || row.recoveryHash() != recoveryHash;
    if (readNodeIds.isEmpty() || map.groups().isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    return term.readSnapshot(view ->
            readNodeIds.stream()
                .map(id ->
                    DeletionBacklog.readPage(
                        view, id, receivers.containsKey(id) ? MAX_PAGE_BLOB_COUNT : 0, isObsolete))
                .filter(page -> page.prefix().endIndex() > 0)
                .toList())
        .thenCompose(pages ->
            pages.isEmpty()
                ? completedFuture(Empty.INSTANCE)
                : sendPages(pages, receivers, liveNodes));
  }

  private CompletableFuture<Empty> sendPages(
      List<DeletionBacklog.Page> pages, Map<Integer, NodeRef> receivers, List<NodeRef> liveNodes) {
    Map<NodeRef, List<BlobRef>> blobsByNode = new LinkedHashMap<>();
    pages.stream()
        .filter(page -> !page.blobs().isEmpty())
        .forEach(page ->
            blobsByNode.put(requireNonNull(receivers.get(page.prefix().nodeId())), page.blobs()));
    return sender
        .sendDeletions(blobsByNode)
        .thenCompose(failedNodes -> {
          liveNodes.removeAll(failedNodes);
          List<DeletionBacklog.Prefix> prefixes =
              pages.stream()
                  .map(DeletionBacklog.Page::prefix)
                  .filter(prefix -> !failedNodes.contains(receivers.get(prefix.nodeId())))
                  .toList();
          return prefixes.isEmpty()
              ? completedFuture(Empty.INSTANCE)
              : term.propose(new GroupCommand.TrimBacklog(prefixes))
                  .thenCompose(_ -> loadNodeIds())
                  .thenCompose(_ -> deliverPages(liveNodes));
        });
  }
}
