package dev.tessera.simulation.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.reconcile.BlobDecision;
import dev.tessera.blob.reconcile.BlobResolver;
import dev.tessera.blob.reconcile.LocalReplica;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.reference.GroupReplicas;
import dev.tessera.blob.reference.ReferenceIndex;
import dev.tessera.blob.reference.ReferenceSource;
import dev.tessera.blob.repair.CopyFinder;
import dev.tessera.blob.store.BlobState;
import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.ReferenceQueries;
import dev.tessera.metadata.state.ReferenceState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.GroupStatuses;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs the real decisions of one storage node against real metadata state machines. The node's code
 * blocks, so the other events happen inside its calls: before a request arrives, and before its
 * response does. A seed fixes all of them.
 */
public final class ReconcilerSimulation
    implements RpcClient, Scheduler, LocalReplica, MetadataModel.Listener {
  /** The start of the message of each violation. */
  public enum Violation {
    /** The node has deleted a blob that the current history references, or commits later. */
    REFERENCED_BLOB_DELETED,
    /** Without a recovery, the node has taken a deleted blob for a referenced one. */
    DELETED_BLOB_REVIVED,
    /** After the faults, the node keeps garbage or lacks a blob, or a group keeps stale rows. */
    NO_CONVERGENCE
  }

  private static final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViolationException(Violation violation, String details) {
      super(violation + ": " + details);
    }
  }

  private static final int STEP_COUNT = 16;
  private static final int VOLUME_ID = 1;

  private final Random random;
  private final MetadataModel metadata;
  private final Peers peers;
  private final BlobResolver resolver;
  private final Map<BlobRef, BlobState> states = new TreeMap<>(BlobRef.NAME_ORDER);
  private final Set<BlobRef> peerTombstones = new HashSet<>();
  private final List<BlobRef> pendingUploads = new ArrayList<>();

  /** The node's own deletions since the last recovery, which must stay unreferenced. */
  private final Set<BlobRef> deletedBlobs = new HashSet<>();

  private final Map<String, Integer> countsByName = new TreeMap<>();
  private final boolean hasRecoveries;
  private final boolean hasCorruptions;
  private boolean hasEvents = true;

  private ReconcilerSimulation(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    hasRecoveries = random.nextBoolean();
    hasCorruptions = random.nextInt(3) == 0;
    metadata = new MetadataModel(random, this);
    peers = new Peers(new NodeRef(1, "self"), this, this, this::createMap);
    resolver = new BlobResolver(this, this::listBuckets);
  }

  /** Returns how often each decision and event occurred, or throws at the first violation. */
  static Map<String, Integer> runSeed(long seed) throws InterruptedException {
    ReconcilerSimulation simulation = new ReconcilerSimulation(seed);
    simulation.run();
    return simulation.countsByName;
  }

  /** Returns the description of the first violation, or null. */
  public static String findViolation(long seed) throws InterruptedException {
    try {
      runSeed(seed);
      return null;
    } catch (RuntimeException failure) {
      // A violation inside a call is the cause of that call's failure.
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof ViolationException) {
          return cause.getMessage();
        }
      }
      throw failure;
    }
  }

  private void run() throws InterruptedException {
    for (int step = 0; step < STEP_COUNT; step++) {
      runEvents(random.nextInt(30), /* mayRecover= */ true);
      boolean resolvesConflicts = random.nextBoolean();
      List<BlobRef> blobs = new ArrayList<>(states.keySet());
      blobs.removeIf(blob ->
          resolvesConflicts && !(states.get(blob).hasEntry() && peerTombstones.contains(blob)));
      try {
        resolveBlobs(blobs, resolvesConflicts);
      } catch (RpcException _) {
        count("FAILED_QUERY", 1);
      }
    }
    checkConvergence();
    count("MOVE", metadata.moveCount);
    count("RECOVERY", metadata.recoveryCount);
  }

  private void resolveBlobs(List<BlobRef> blobs, boolean hasPeerTombstones)
      throws InterruptedException {
    ReferenceSource source = openSource();
    BlobResolver.Result result = resolver.resolveBlobs(source, blobs, hasPeerTombstones);
    String sourceName = source instanceof ReferenceIndex ? "_BY_INDEX" : "_BY_SCAN";
    result.decisions().values().forEach(decision -> count(decision + sourceName, 1));
    checkRevival(result.listBlobs(BlobDecision.REPORT_LOST));
  }

  private ReferenceSource openSource() throws InterruptedException {
    return ReferenceSource.open(new GroupReplicas(peers, BlockedSnapshots.NONE, 0));
  }

  private void checkRevival(List<BlobRef> blobs) {
    if (!blobs.isEmpty() && metadata.recoveryCount == 0 && !metadata.hasCorruptedRows) {
      throw new ViolationException(Violation.DELETED_BLOB_REVIVED, blobs.toString());
    }
  }

  private void checkConvergence() throws InterruptedException {
    hasEvents = false;
    metadata.wireVersion = ReferenceRpc.BACK_REFERENCES_VERSION;
    metadata.finishRecoveries();
    while (metadata.isMoving()) {
      metadata.advanceMove();
    }
    for (ReplicatedGroup group : metadata.groups) {
      group.rebuildLeader();
      while (!ReferenceState.isComplete(group.getState().references())) {
        metadata.buildReferences(group);
      }
      group.commit(new GroupCommand.RaiseGeneration(metadata.generation + 1));
      metadata.pruneReferences(group, List.copyOf(states.keySet()));
      group.catchUp();
    }
    resolveBlobs(List.copyOf(states.keySet()), false);

    Set<BlobRef> referencedBlobs = metadata.collectReferencedBlobs();
    Set<BlobRef> listedBlobs = new HashSet<>();
    openSource()
        .visitReferences(
            List.of(BlobSpan.ofVolume(VOLUME_ID)),
            page -> page.forEach(reference -> listedBlobs.add(reference.blob())));
    if (!listedBlobs.equals(referencedBlobs)) {
      throw new ViolationException(
          Violation.NO_CONVERGENCE,
          "listed=%s referenced=%s".formatted(listedBlobs, referencedBlobs));
    }
    states.forEach((blob, state) -> {
      boolean hasCopy = state != BlobState.TOMBSTONE || !peerTombstones.contains(blob);
      if (state.hasEntry() != (referencedBlobs.contains(blob) && hasCopy)) {
        throw new ViolationException(Violation.NO_CONVERGENCE, blob + " has state=" + state);
      }
    });
  }

  private void runEvents(int count, boolean mayRecover) {
    for (int index = 0; hasEvents && index < count; index++) {
      runEvent(mayRecover);
    }
  }

  private void runEvent(boolean mayRecover) {
    ReplicatedGroup group = metadata.drawElement(metadata.groups);
    boolean isRunning = metadata.runningGroups.contains(group);
    switch (random.nextInt(26)) {
      case 0, 1, 2 -> startUpload();
      case 3, 4, 5 -> {
        if (!pendingUploads.isEmpty()) {
          metadata.commitBlob(pendingUploads.remove(random.nextInt(pendingUploads.size())));
        }
      }
      case 6, 7 -> metadata.changeKey();
      case 8, 9, 10, 11 -> metadata.advanceMove();
      case 12, 13 -> metadata.buildReferences(group);
      case 14 -> metadata.pruneReferences(group, List.copyOf(states.keySet()));
      case 15, 16 -> {
        if (isRunning) {
          metadata.drainGarbage(group);
        }
      }
      case 17 -> metadata.generation += random.nextInt(2);
      case 18, 19 -> group.commit(new GroupCommand.RaiseGeneration(metadata.generation));
      case 20, 21, 22, 23 ->
          metadata.drawElement(group.replicas).applyEntries(1 << random.nextInt(8));
      default -> runRareEvent(group, mayRecover);
    }
  }

  private void runRareEvent(ReplicatedGroup group, boolean mayRecover) {
    int choice = random.nextInt(8);
    if (choice == 0 && random.nextInt(8) == 0) {
      metadata.wireVersion = ReferenceRpc.BACK_REFERENCES_VERSION;
    } else if (choice <= 2 && mayRecover) {
      startRecovery();
    } else if (choice == 3) {
      metadata.finishRecoveries();
    } else if (choice <= 5 && hasCorruptions) {
      metadata.corruptLeader(group);
    } else if (choice == 6) {
      group.rebuildLeader();
    }
  }

  private void startRecovery() {
    if (hasEvents && hasRecoveries && metadata.startRecovery()) {
      deletedBlobs.clear();
    }
  }

  private void startUpload() {
    BlobRef blob = new BlobRef(VOLUME_ID, metadata.generation, states.size(), 1);
    states.put(blob, random.nextInt(10) == 0 ? BlobState.ABSENT : BlobState.STORED);
    if (random.nextInt(8) > 0) {
      pendingUploads.add(blob);
    }
  }

  @Override
  public void onCommitted(BlobRef blob) {
    if (deletedBlobs.contains(blob)) {
      throw new ViolationException(
          Violation.REFERENCED_BLOB_DELETED, blob + " has committed after its deletion");
    }
  }

  /** The node, or its peers, may miss a deletion. */
  @Override
  public void onDrained(BlobRef blob) {
    if (random.nextInt(4) > 0) {
      peerTombstones.add(blob);
    }
    if (random.nextInt(3) == 0) {
      states.put(blob, BlobState.TOMBSTONE);
    }
  }

  @Override
  public List<BlobState> readStates(List<BlobRef> blobs) {
    return blobs.stream().map(states::get).toList();
  }

  @Override
  public Set<Integer> collectSyncedVolumeIds() {
    return Set.of(VOLUME_ID);
  }

  @Override
  public CopyFinder.Result findCopies(List<BlobRef> blobs) {
    Set<BlobRef> storedBlobs = new HashSet<>(blobs);
    storedBlobs.removeAll(peerTombstones);
    return new CopyFinder.Result(storedBlobs, Set.of());
  }

  @Override
  public void deleteBlobs(List<BlobRef> blobs) {
    Set<BlobRef> referencedBlobs = metadata.collectReferencedBlobs();
    for (BlobRef blob : blobs) {
      if (referencedBlobs.contains(blob)) {
        throw new ViolationException(Violation.REFERENCED_BLOB_DELETED, blob.toString());
      }
      states.put(blob, BlobState.TOMBSTONE);
      deletedBlobs.add(blob);
    }
  }

  @Override
  public void fetchAbsentBlobs(List<BlobRef> blobs) {
    blobs.forEach(blob -> states.replace(blob, BlobState.ABSENT, BlobState.STORED));
  }

  @Override
  public void fetchDeletedBlobs(List<BlobRef> blobs) {
    checkRevival(blobs);
    blobs.forEach(blob -> states.put(blob, BlobState.STORED));
  }

  @Override
  public void forgetBlobs(List<BlobRef> blobs) {
    blobs.forEach(blob -> states.put(blob, BlobState.ABSENT));
  }

  private CompletableFuture<List<Bucket>> listBuckets() {
    return completedFuture(
        Stream.of(7, 8)
            .map(id -> new Bucket("bucket-" + id, id, 0, 0, false, List.of(), 0))
            .toList());
  }

  private ClusterMap createMap() {
    return new ClusterMap(
        1, List.of(), List.copyOf(metadata.placements), List.of(), metadata.wireVersion);
  }

  /**
   * No recovery starts among the descriptions of the groups. The last of them precedes a deletion,
   * and no protocol tells such a recovery from one just after it.
   */
  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    boolean isDescription = request instanceof Empty;
    runEvents(random.nextInt(isDescription ? 8 : 2) == 0 ? random.nextInt(8) : 0, !isDescription);
    if (hasEvents && random.nextInt(100) == 0) {
      return failedFuture(new RpcException(RpcException.Code.UNAVAILABLE, "Injected loss"));
    }
    try {
      return completedFuture((R) handleRequest(address, request));
    } catch (RpcException failure) {
      return failedFuture(failure);
    } finally {
      runEvents(isDescription ? 0 : random.nextInt(3), /* mayRecover= */ true);
      if (request instanceof ReferenceRpc.FindRequest && random.nextInt(10) == 0) {
        startRecovery();
      }
    }
  }

  private Object handleRequest(String address, Object request) {
    ReplicatedGroup group = metadata.runningGroups.get(address.charAt(0) - '1');
    int replicaIndex = address.charAt(2) - '0';
    KeyValueView view = group.replicas.get(replicaIndex).store;
    GroupState state = GroupState.readFrom(view);
    return switch (request) {
      case ReferenceRpc.ListRequest list ->
          new ReferenceQueries(view, state).listReferences(list.spans(), 1 + random.nextInt(8));
      case ReferenceRpc.FindRequest find ->
          new ReferenceQueries(view, state).findReferences(find.blobs()).page();
      case MetadataRpc.ScanRequest scan when state.record().ownsRange(scan.range()) ->
          RangeRows.scanPage(view, scan, state.minGeneration());
      case Empty _ ->
          new GroupStatuses(
              List.of(
                  new GroupStatus(
                      group.id,
                      state.record(),
                      0,
                      0,
                      replicaIndex == 0,
                      true,
                      group.nodes,
                      false,
                      0,
                      0,
                      0)),
              0);
      default -> throw new RpcException(RpcException.Code.UNAVAILABLE, "Cannot serve " + request);
    };
  }

  private void count(String name, int count) {
    countsByName.merge(name, count, Integer::sum);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public long getMillis() {
    return 0;
  }

  @Override
  public Scheduler.Timer schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException("The reconciler sets no timer");
  }
}
