package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.GroupStatuses;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.metadata.ReferenceRpc.Reference;
import dev.tessera.protocol.metadata.ReferenceRpc.ReferencePage;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.netty.NettyRpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A metadata group of a test. Its references are in the page that starts at {@link #BOUNDARY}. */
final class FakeGroup {
  static final ObjectKey BOUNDARY = ObjectKey.of(1, "m");

  static final int RESTART_EPOCH = 1 + GroupRestart.SKIPPED_EPOCH_COUNT;

  private final BlobCluster cluster;
  private final BlobCluster.Client client;
  private final int groupId;
  private final KeyRange ownedRange;
  private final List<NodeRef> nodes = new ArrayList<>();
  private volatile int epoch = 1;

  final Set<BlobRef> references = ConcurrentHashMap.newKeySet();

  /** Further references, which unlike the others have an owner in the scanned page. */
  final Map<BlobRef, Long> bucketIdsByReference = new ConcurrentHashMap<>();

  final Set<Long> closedBucketIds = ConcurrentHashMap.newKeySet();

  final AtomicInteger minGeneration = new AtomicInteger();
  final AtomicInteger failedScanCount = new AtomicInteger();

  /** Leaves out the call that precedes each read of the fence. */
  private final AtomicInteger describeCount = new AtomicInteger();

  volatile boolean failing;
  volatile boolean caughtUp = true;
  volatile boolean followersCaughtUp = true;

  /** Further members of the fence set, which respond to no request. */
  volatile List<NodeRef> unresponsiveVoters = List.of();

  /** The number of epochs by which the followers are ahead of the first replica. */
  volatile int followerEpochOffset;

  /** Called for each page with references, to add some that have been removed since. */
  volatile Supplier<Set<BlobRef>> staleReferenceSupplier = Set::of;

  /** Called for each lookup of blobs, after its references have been read. */
  volatile Runnable lookupListener = () -> {};

  /** The blobs with a back reference that no row of their key confirms. */
  final Set<BlobRef> staleBackReferences = ConcurrentHashMap.newKeySet();

  volatile boolean hasCompleteBackReferences = true;

  /** The references that the leader has lost, and the followers have. */
  final Set<BlobRef> followerReferences = ConcurrentHashMap.newKeySet();

  FakeGroup(BlobCluster cluster, BlobCluster.Client client) throws IOException {
    this(cluster, client, 1);
  }

  FakeGroup(BlobCluster cluster, BlobCluster.Client client, int replicaCount) throws IOException {
    this(cluster, client, replicaCount, 1, KeyRange.ALL);
  }

  /** Replaces the group {@code groupId} in the map, and keeps the other groups. */
  FakeGroup(
      BlobCluster cluster,
      BlobCluster.Client client,
      int replicaCount,
      int groupId,
      KeyRange ownedRange)
      throws IOException {
    this.groupId = groupId;
    this.ownedRange = ownedRange;
    this.cluster = cluster;
    this.client = client;
    List<NettyRpcServer> servers = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      servers.add(cluster.listen("127.0.0.1:0"));
      nodes.add(new NodeRef(99 * groupId + index, servers.getLast().getAddress()));
    }
    for (int index = 0; index < replicaCount; index++) {
      serveReplica(servers.get(index), /* isLeader= */ index == 0);
    }
    List<GroupPlacement> placements = new ArrayList<>(cluster.getMap().groups());
    placements.removeIf(placement -> placement.id() == groupId);
    placements.add(new GroupPlacement(groupId, nodes, List.of(ownedRange), nodes, 0));
    cluster.setGroups(List.copyOf(placements));
  }

  /** Makes {@code node} the third voter, without room for the first replica's snapshot. */
  void blockSnapshotOn(FaultyNode node) {
    unresponsiveVoters = List.of(node.ref);
    followersCaughtUp = false;
    node.blockedSnapshots = (id, _) -> id == groupId ? nodes.getFirst().address() : null;
  }

  private void serveReplica(NettyRpcServer server, boolean isLeader) {
    server.register(
        MetadataRpc.DESCRIBE_GROUPS,
        _ -> {
          describeCount.incrementAndGet();
          EpochRecord record =
              new EpochRecord(
                  epoch + (isLeader ? 0 : followerEpochOffset),
                  false,
                  1,
                  nodes.getFirst(),
                  List.of(new OwnedRange(ownedRange, 0)),
                  new WitnessIdentity(nodes.getFirst(), 0),
                  Stream.concat(nodes.stream(), unresponsiveVoters.stream()).toList());
          GroupStatus status =
              new GroupStatus(
                  groupId,
                  record,
                  0,
                  0,
                  caughtUp && isLeader,
                  caughtUp && (isLeader || followersCaughtUp),
                  record.fenceSet(),
                  false,
                  0,
                  0,
                  0);
          return completedFuture(new GroupStatuses(List.of(status), 0));
        });
    server.register(
        MetadataRpc.RAISE_GENERATION,
        request -> {
          synchronized (this) {
            minGeneration.accumulateAndGet(request.minGeneration(), Math::max);
          }
          return completedFuture(Empty.INSTANCE);
        });
    server.register(
        MetadataRpc.SCAN_RANGE,
        request -> {
          if (!request.includeBlobs()) {
            describeCount.decrementAndGet();
          }
          return completedFuture(scanPage(request.range(), isLeader));
        });
    server.register(
        ReferenceRpc.LIST_REFERENCES,
        request -> {
          Predicate<BlobRef> isRequested =
              blob -> request.spans().stream().anyMatch(span -> span.contains(blob));
          ReferencePage page = readReferences(isLeader, request.spans().isEmpty(), isRequested);
          staleBackReferences.stream()
              .filter(blob -> !request.omitsStaleRows() && isRequested.test(blob))
              .forEach(blob -> page.references().add(new Reference(blob, 0)));
          return completedFuture(page);
        });
    server.register(
        ReferenceRpc.FIND_REFERENCES,
        request -> {
          ReferencePage page =
              readReferences(isLeader, false, Set.copyOf(request.blobs())::contains);
          lookupListener.run();
          return completedFuture(page);
        });
  }

  private ReferencePage readReferences(
      boolean isLeader, boolean isEmpty, Predicate<BlobRef> isRequested) {
    checkAvailable();
    int fence = minGeneration.get();
    List<Reference> found = new ArrayList<>();
    if (!isEmpty && hasCompleteBackReferences) {
      scanPage(new KeyRange(BOUNDARY, ObjectKey.MAX), isLeader).blobs().stream()
          .filter(isRequested)
          .forEach(blob -> {
            long bucketId = bucketIdsByReference.getOrDefault(blob, 0L);
            found.add(new Reference(blob, bucketId, closedBucketIds.contains(bucketId)));
          });
    }
    return new ReferencePage(
        hasCompleteBackReferences, epoch, fence, List.of(ownedRange), found, null);
  }

  private void checkAvailable() {
    if (failing) {
      failedScanCount.incrementAndGet();
      throw new RpcException(RpcException.Code.UNAVAILABLE, "Injected scan failure");
    }
  }

  /** A read of the fence raises describeCount until its scan arrives, so one sample is no proof. */
  void waitForDescribeCount(int minCount) {
    await()
        .pollInterval(Duration.ofMillis(20))
        .during(Duration.ofMillis(500))
        .atMost(Duration.ofSeconds(60))
        .until(() -> describeCount.get() >= minCount);
  }

  void publishRestart() {
    GroupRestart restart = new GroupRestart(RESTART_EPOCH, 1, nodes, List.of());
    cluster.setGroups(List.of(cluster.getMap().groups().getFirst().withRestart(restart)));
  }

  /** Opens the first epoch of an accepted disk, which the map does not show yet. */
  void openAcceptanceEpoch() {
    epoch = 1 + (1 << 16);
  }

  void openRestartEpoch() {
    epoch = RESTART_EPOCH;
  }

  private ScanPage scanPage(KeyRange range, boolean isLeader) {
    if (range.start().isBefore(BOUNDARY)) {
      return new ScanPage(BOUNDARY, minGeneration.get(), 0, 0, List.of(), List.of(), 0);
    }
    checkAvailable();
    List<BlobRef> blobs = new ArrayList<>();
    List<BlobOwner> owners = new ArrayList<>();
    bucketIdsByReference.forEach((blob, bucketId) -> {
      blobs.add(blob);
      owners.add(new BlobOwner(ObjectKey.of(bucketId, "key"), 1, false, null));
    });
    blobs.addAll(references);
    blobs.addAll(staleReferenceSupplier.get());
    if (!isLeader) {
      blobs.addAll(followerReferences);
    }
    return caughtUp
        ? new ScanPage(range.end(), minGeneration.get(), 0, 0, blobs, owners, 0)
        : new ScanPage(range.end(), minGeneration.get(), 0, 0, List.of(), List.of(), 0);
  }

  synchronized boolean commitBlobs(Set<BlobRef> blobs) {
    return !isFenced(blobs) && references.addAll(blobs);
  }

  synchronized boolean commitBlobs(Set<BlobRef> blobs, long bucketId) {
    if (isFenced(blobs)) {
      return false;
    }
    blobs.forEach(blob -> bucketIdsByReference.put(blob, bucketId));
    return true;
  }

  private boolean isFenced(Set<BlobRef> blobs) {
    return blobs.stream().anyMatch(blob -> blob.generation() < minGeneration.get());
  }

  /** Writes and commits blobs, again whenever the fence has passed them. */
  Map<BlobRef, byte[]> uploadMix(int smallCount) {
    while (true) {
      var contents = client.writeMix(smallCount);
      if (commitBlobs(contents.keySet())) {
        return contents;
      }
    }
  }
}
