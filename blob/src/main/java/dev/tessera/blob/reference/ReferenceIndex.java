package dev.tessera.blob.reference;

import dev.tessera.blob.node.Peers;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.metadata.ReferenceRpc.FindRequest;
import dev.tessera.protocol.metadata.ReferenceRpc.ListRequest;
import dev.tessera.protocol.metadata.ReferenceRpc.Reference;
import dev.tessera.protocol.metadata.ReferenceRpc.ReferencePage;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the groups' back references. Each request goes to every group that owns a range, and the
 * responses count only if their ranges tile the key space. So whichever key references a blob, one
 * response comes from a snapshot that owned that key, even while ranges move.
 */
public final class ReferenceIndex extends ReferenceSource {
  /** The rows in the responses of all groups to one request, unless there are many groups. */
  private static final int MAX_ROUND_ROW_COUNT = 65_536;

  private static final int MIN_PAGE_ROW_COUNT = 1024;
  private static final int MAX_LOOKUP_BLOB_COUNT = 4096;

  /** The responses of all groups, which cover the requested blobs before {@code next}. */
  private record Round(List<Reference> references, int minGeneration, @Nullable BlobRef next) {}

  private int fencedGeneration;

  private ReferenceIndex(GroupReplicas groups) {
    super(groups);
  }

  /** Returns null unless the leaders of all groups have complete back references. */
  public static @Nullable ReferenceIndex openIfComplete(GroupReplicas groups)
      throws InterruptedException {
    if (!groups.getPeers().getMap().allowsWireVersion(ReferenceRpc.BACK_REFERENCES_VERSION)) {
      return null;
    }
    ReferenceIndex index = new ReferenceIndex(groups);
    return groups.retryCall(attempt -> index.readFence(attempt)) ? index : null;
  }

  /** Returns whether all back references are complete. */
  private boolean readFence(int attempt) throws InterruptedException {
    List<ReferencePage> pages =
        callGroups(
            groups.new Selection(),
            attempt,
            ReferenceRpc.LIST_REFERENCES,
            groupId -> new ListRequest(groupId, List.of(), 1, /* omitsStaleRows= */ false));
    if (pages.stream().anyMatch(page -> !page.isComplete())) {
      return false;
    }
    fencedGeneration = mergePages(pages).minGeneration();
    return true;
  }

  /** Returns the generation below which all groups rejected new references at the opening. */
  public int getFencedGeneration() {
    return fencedGeneration;
  }

  @Override
  public int getMaxBlobCount() {
    return ReferenceRpc.MAX_PAGE_BLOB_COUNT;
  }

  @Override
  public void visitReferences(List<BlobSpan> spans, Visitor visitor) throws InterruptedException {
    int maxRowCount =
        Math.max(
            MIN_PAGE_ROW_COUNT, MAX_ROUND_ROW_COUNT / Math.max(1, groups.collectOwners().size()));
    visitPages(spans, maxRowCount, /* omitsStaleRows= */ false, visitor);
  }

  @Override
  public void visitVerifiedReferences(List<BlobSpan> spans, Visitor visitor)
      throws InterruptedException {
    visitPages(spans, MIN_PAGE_ROW_COUNT, /* omitsStaleRows= */ true, visitor);
  }

  private void visitPages(
      List<BlobSpan> spans, int maxRowCount, boolean omitsStaleRows, Visitor visitor)
      throws InterruptedException {
    List<BlobSpan> remainingSpans = spans;
    while (!remainingSpans.isEmpty()) {
      List<BlobSpan> requestedSpans = remainingSpans;
      Round round =
          readRound(
              groups.new Selection(),
              ReferenceRpc.LIST_REFERENCES,
              groupId -> new ListRequest(groupId, requestedSpans, maxRowCount, omitsStaleRows));
      visitor.visitPage(round.references());
      remainingSpans = BlobSpan.startAllAt(requestedSpans, round.next());
    }
  }

  @Override
  int visitReferenced(
      NavigableSet<BlobRef> blobs, GroupReplicas.Selection selection, Visitor visitor)
      throws InterruptedException {
    int minGeneration = Integer.MAX_VALUE;
    NavigableSet<BlobRef> remainingBlobs = blobs;
    while (!remainingBlobs.isEmpty()) {
      List<BlobRef> slice = remainingBlobs.stream().limit(MAX_LOOKUP_BLOB_COUNT).toList();
      Round round =
          readRound(
              selection, ReferenceRpc.FIND_REFERENCES, groupId -> new FindRequest(groupId, slice));
      visitor.visitPage(round.references());
      minGeneration = Math.min(minGeneration, round.minGeneration());
      BlobRef next = round.next();
      remainingBlobs =
          next == null ? blobs.tailSet(slice.getLast(), false) : blobs.tailSet(next, true);
    }
    return minGeneration;
  }

  private <Q> Round readRound(
      GroupReplicas.Selection selection,
      RpcMethod<Q, ReferencePage> method,
      IntFunction<Q> requestFactory)
      throws InterruptedException {
    return groups.retryCall(
        attempt -> mergePages(callGroups(selection, attempt, method, requestFactory)));
  }

  private <Q> List<ReferencePage> callGroups(
      GroupReplicas.Selection selection,
      int attempt,
      RpcMethod<Q, ReferencePage> method,
      IntFunction<Q> requestFactory)
      throws InterruptedException {
    Map<Integer, NodeRef> replicasByGroupId = new LinkedHashMap<>();
    for (int groupId : groups.collectOwners().keySet()) {
      replicasByGroupId.put(groupId, selection.selectReplica(groupId, attempt));
    }
    List<CompletableFuture<ReferencePage>> calls = new ArrayList<>();
    replicasByGroupId.forEach((groupId, replica) ->
        calls.add(groups.getPeers().callNodeAsync(replica, method, requestFactory.apply(groupId))));
    List<ReferencePage> pages = Peers.awaitResults(calls);
    Iterator<ReferencePage> iterator = pages.iterator();
    replicasByGroupId.keySet().forEach(id -> groups.recordReadEpoch(id, iterator.next().epoch()));
    return pages;
  }

  private static Round mergePages(List<ReferencePage> pages) {
    List<KeyRange> ranges =
        pages.stream()
            .filter(ReferencePage::isComplete)
            .flatMap(page -> page.ranges().stream())
            .sorted(Comparator.comparing(KeyRange::start))
            .toList();
    List<KeyRange> gaps = KeyRange.subtractAll(List.of(KeyRange.ALL), ranges);
    if (!gaps.isEmpty()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "No response with complete back references covers range=" + gaps.getFirst());
    }
    BlobRef next =
        pages.stream()
            .flatMap(page -> Stream.ofNullable(page.next()))
            .min(BlobRef.NAME_ORDER)
            .orElse(null);
    return new Round(
        pages.stream()
            .flatMap(page -> page.references().stream())
            .filter(found -> next == null || BlobRef.NAME_ORDER.compare(found.blob(), next) < 0)
            .toList(),
        pages.stream().mapToInt(ReferencePage::minGeneration).min().orElseThrow(),
        next);
  }
}
