package dev.tessera.raft.jraft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.util.Utils;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.store.StoreOptions;
import dev.tessera.raft.LogRecovery;
import dev.tessera.raft.RaftHost;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.StateMachine;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.raft.jraft.support.Threads;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts replicas in the {@code raft} directory of a node. */
public final class JraftHost implements RaftHost, LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(JraftHost.class);
  private static final int SNAPSHOT_READER_THREADS = 2;
  private static final int MAX_QUEUED_SNAPSHOT_READS = 64;

  static {
    // JRaft grows the buffer for a snapshot read in steps of this size; the default is 1 KiB.
    System.setProperty("jraft.byte_buf.size", String.valueOf(128 << 10));
  }

  private final Path directory;
  private final NodeRef self;
  private final HostResources resources;
  private final Map<String, JraftReplica<?>> replicas = new ConcurrentHashMap<>();
  private final ExecutorService snapshotReaders =
      Threads.createPool("raft-snapshot-read", SNAPSHOT_READER_THREADS, MAX_QUEUED_SNAPSHOT_READS);
  private final HostEraser eraser;
  private volatile boolean allowsComparison;
  private volatile IntSupplier wireVersion = () -> WireVersions.VERSION_3;
  private volatile int electionDelayMillis;
  private boolean closed;

  /**
   * Registers the Raft procedures with {@code server}.
   *
   * @param identity an identity that has been verified
   * @param scheduler an event loop for Raft alone, so that other work cannot delay heartbeats
   * @param client the client of {@code scheduler}
   */
  public JraftHost(
      NodeIdentity identity,
      RpcServer server,
      Scheduler scheduler,
      RpcClient client,
      RaftSettings settings,
      MeterRegistry meters)
      throws IOException {
    self = identity.getSelf();
    directory = identity.getDataDirectory().resolve("raft");
    DurableFiles.createDirectories(directory);
    NodeManager.getInstance().addAddress(PeerIds.toPeerId(self).getEndpoint());
    resources =
        new HostResources(
            identity,
            scheduler,
            client,
            settings,
            new StoreOptions(settings.memoryBudgetBytes()),
            new DiskHealth(directory, settings.minFreeBytes(), meters),
            new SnapshotTransfers(scheduler),
            () -> allowsComparison,
            () -> wireVersion.getAsInt() >= WireVersions.VERSION_4,
            () -> electionDelayMillis,
            meters);
    identity.getVerification().recordStoredGroups(listGroups());
    eraser = new HostEraser(replicas, this::listGroups);
    identity.setPeerAddresses(this::getPeerAddresses);
    identity.getRetirement().thenAccept(this::stopReplicas);
    server.register(Envelope.CALL, this::dispatchRequest);
    server.register(Envelope.READ_SNAPSHOT_FILE, snapshotReaders, this::readSnapshotFile);
    server.register(PageReport.SEND, this::dispatchPageReport);
  }

  @Override
  public NodeRef getSelf() {
    return self;
  }

  @Override
  public void suspendVerification(String groupName) {
    resources.identity().getVerification().suspendGroup(groupName);
  }

  @Override
  public synchronized List<String> listGroups() {
    try {
      List<String> groupNames = new ArrayList<>();
      for (Path file : DurableFiles.listDirectory(directory)) {
        String name = String.valueOf(file.getFileName());
        if (name.endsWith(ReplicaDisk.VOTE_FILE_SUFFIX)) {
          String groupName =
              name.substring(0, name.length() - ReplicaDisk.VOTE_FILE_SUFFIX.length());
          // An interrupted destroy leaves a directory, which the owner destroys again.
          if (Files.exists(directory.resolve(groupName))) {
            groupNames.add(groupName);
          }
        }
      }
      return groupNames;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized <R> RaftReplica<R> openReplica(
      String groupName, List<NodeRef> initialVoters, StateMachine<R> stateMachine) {
    Utils.verifyGroupId(groupName);
    JraftReplica<?> previous = replicas.get(groupName);
    if (closed || (previous != null && !previous.isClosed())) {
      throw new IllegalStateException(
          "The host is closed, or group=" + groupName + " is already open");
    }
    try {
      JraftReplica<R> replica =
          startReplica(
              groupName, initialVoters.contains(self) ? initialVoters : List.of(), stateMachine);
      replicas.put(groupName, replica);
      CompletableFuture<String> retirement = resources.identity().getRetirement();
      if (retirement.isDone()) {
        stopReplicas(retirement.join());
      }
      return replica;
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot open the replica of group=" + groupName, exception);
    }
  }

  private <R> JraftReplica<R> startReplica(
      String groupName, List<NodeRef> initialVoters, StateMachine<R> stateMachine)
      throws IOException {
    ReplicaDisk disk;
    try {
      disk = ReplicaDisk.load(directory, groupName, initialVoters);
    } catch (CorruptDataException votesLost) {
      resources.identity().retireId(String.valueOf(votesLost.getMessage()));
      resources.identity().getRetirement().join();
      throw votesLost;
    }
    try {
      return JraftReplica.start(groupName, resources, disk, stateMachine);
    } catch (CorruptDataException corruption) {
      LOG.error("The replica of group={} is corrupt", groupName, corruption);
      if (!disk.markCorrupt()) {
        throw corruption;
      }
      return JraftReplica.start(groupName, resources, disk, stateMachine);
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      eraser.stop();
      replicas.values().forEach(JraftReplica::close);
      snapshotReaders.close();
      resources.storeOptions().close();
    }
  }

  @Override
  public @Nullable LogSummary summarizeLog(String groupName) {
    VoterReset reset = findVoterReset(groupName);
    return reset == null ? null : reset.summarizeLog();
  }

  @Override
  public long findFirstIndexAfterTerm(String groupName, long term) {
    VoterReset reset = findVoterReset(groupName);
    return reset == null ? 0 : reset.findFirstIndexAfterTerm(term);
  }

  @Override
  public void resetVoters(String groupName, List<NodeRef> voters, long lastTerm) {
    VoterReset reset = findVoterReset(groupName);
    if (reset != null) {
      reset.requestReset(voters, lastTerm);
    }
  }

  @Override
  public void replaceEmptyVoters(String groupName, List<NodeRef> voters, long lastTerm) {
    VoterReset reset = findVoterReset(groupName);
    if (reset != null) {
      reset.requestReplacement(voters, lastTerm);
    }
  }

  @Override
  public void discardLog(String groupName, String reason) {
    JraftReplica<?> replica = replicas.get(groupName);
    if (replica != null) {
      replica.stopWithFailure(new CorruptDataException("Discarding the log, because " + reason));
    }
  }

  @Override
  public void retireNode(String reason) {
    resources.identity().retireId(reason);
  }

  private @Nullable VoterReset findVoterReset(String groupName) {
    JraftReplica<?> replica = replicas.get(groupName);
    return replica == null ? null : replica.findVoterReset();
  }

  /** Returns the free space that the stores' compactions need. Callable from any thread. */
  public long getCompactionBytes() {
    return resources.diskHealth().getCompactionBytes();
  }

  /**
   * Returns the address of the leader whose snapshot of {@code groupName} this host keeps
   * downloading after its disk has had no room for it. Returns null if there is none, or if an
   * acceptance lies between {@code appliedTerm} and that leader's term. Callable from any thread.
   */
  public @Nullable String findBlockedSnapshotSender(String groupName, long appliedTerm) {
    return resources
        .diskHealth()
        .getBlockedDownloads()
        .findSender(groupName, appliedTerm, System.nanoTime());
  }

  /** Returns what the replicas may still write, which is 0 if the disk is full. Blocks. */
  public long readFreeBytes() throws IOException {
    return resources.diskHealth().readFreeBytes();
  }

  /** Returns the size of the replicas' file system. Blocks. */
  public long readCapacityBytes() throws IOException {
    return resources.diskHealth().readCapacityBytes();
  }

  /** Returns whether the disk is persistently slow. Callable from any thread. */
  public boolean isDiskSlow() {
    return resources.diskHealth().isPersistentlySlow();
  }

  /** Sets the source of the cluster's wire version, which any thread may call. */
  public void setWireVersion(IntSupplier supplier) {
    wireVersion = supplier;
  }

  /** Sets what every replica adds to its election timeout. Callable from any thread. */
  public void setElectionDelayMillis(int delayMillis) {
    electionDelayMillis = delayMillis;
  }

  /** Sets whether leaders start comparisons of their replicas. Callable from any thread. */
  public void setComparisonAllowed(boolean allowed) {
    allowsComparison = allowed;
  }

  /**
   * Returns whether the replicas of a group on this node have different rows and no majority of
   * equal ones. Callable from any thread.
   */
  public boolean hasDivergedReplica() {
    return replicas.values().stream()
        .anyMatch(replica -> !replica.isClosed() && replica.hasDiverged());
  }

  /** Returns what remains of each comparison that has a cursor, by group name. Blocks. */
  public Map<String, Long> estimateUncomparedBytes() {
    Map<String, Long> bytesByGroupName = new HashMap<>();
    replicas.forEach((groupName, replica) -> {
      long byteCount = replica.isClosed() ? 0 : replica.estimateUncomparedBytes();
      if (byteCount > 0) {
        bytesByGroupName.put(groupName, byteCount);
      }
    });
    return bytesByGroupName;
  }

  public HostEraser getEraser() {
    return eraser;
  }

  /** Returns the replicas that are open now. Callable from any thread. */
  public List<RaftReplica<?>> getOpenReplicas() {
    return List.copyOf(replicas.values().stream().filter(replica -> !replica.isClosed()).toList());
  }

  private void stopReplicas(String reason) {
    IOException cause = new IOException("The node ID is retired: " + reason);
    replicas.values().forEach(replica -> replica.stopWithFailure(cause));
  }

  private Set<String> getPeerAddresses() {
    return replicas.values().stream()
        .filter(replica -> !replica.isClosed())
        .flatMap(replica -> replica.getVoters().stream())
        .map(NodeRef::address)
        .collect(Collectors.toSet());
  }

  private CompletableFuture<Envelope> dispatchRequest(Envelope request) {
    JraftReplica<?> replica = replicas.get(request.groupName());
    if (replica == null || request.receiverId() != self.id()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "nodeId=%d has no replica of group=%s for nodeId=%d"
              .formatted(self.id(), request.groupName(), request.receiverId()));
    }
    return replica.handleRequest(request);
  }

  private CompletableFuture<Empty> dispatchPageReport(PageReport report) {
    JraftReplica<?> replica = replicas.get(report.groupName());
    if (replica != null) {
      replica.addPageReport(report);
    }
    return completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Envelope.Payload> readSnapshotFile(Envelope.Payload payload) {
    GetFileRequest request = (GetFileRequest) payload.parseMessage();
    resources.snapshotTransfers().recordRead(request.getReaderId());
    return completedFuture(
        Envelope.Payload.of(FileService.getInstance().handleGetFile(request, null)));
  }
}
