package dev.tessera.raft.identity;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.raft.identity.GenerationExchange.ExchangeResult;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ID of a node, which lives in its directory: an empty disk is a new node.
 *
 * <p>The node syncs a generation counter once a second and reports it to its Raft peers, the
 * coordinators and a few diskless observers. If one of them has seen a higher generation than the
 * disk holds, the disk has rolled back and the node takes a new ID. Each ID has its own data
 * directory, so one atomic write sets the old data aside, unchanged.
 */
public final class NodeIdentity implements AutoCloseable {
  /** An operator creates this file in the directory to accept a disk that may be old. */
  public static final String ACCEPTANCE_FILE_NAME = "accept-disk";

  private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
  private static final long GENERATION_PERIOD_MILLIS = 1000;
  private static final long EARLY_RETRY_MILLIS = 100;
  private static final int MAX_EARLY_RETRY_COUNT = 30;
  private static final int MAX_REMEMBERED_CONTACTS = 32;
  private static final String LATER_GENERATION_SEEN =
      "another node has seen a later generation, or knows that the ID was declared lost or that an operator has accepted an old disk in its absence";
  private static final Position FIRST_GENERATION = new Position(0, 0);
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * The content of the identity file.
   *
   * @param minorGeneration advances instead of {@code generation} while only some replicas are
   *     verified
   * @param observerAddresses the diskless observers that receive the next generation
   */
  record Stored(
      int nodeId,
      long generation,
      List<PeerLedger.Entry> peers,
      long minorGeneration,
      List<String> observerAddresses) {}

  private static final RecordFormat<Stored> FORMAT = new RecordFormat<>(1, Codec.of(Stored.class));

  /** The ID and the durable generation, which change together. */
  private record State(int nodeId, Progress progress) {
    static State startRun(int nodeId, Position start) {
      return new State(nodeId, new Progress(RANDOM.nextLong(), start, start));
    }
  }

  private final Path directory;
  private final FileChannel lockFile;
  private final boolean createdInThisRun;
  private final PeerLedger ledger;
  private final CompletableFuture<String> retirement = new CompletableFuture<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("node-generation").daemon().factory());
  private final WriteFailureDetector writeFailures = new WriteFailureDetector();
  private final AtomicBoolean retiring = new AtomicBoolean();
  private final Map<String, Supplier<Progress>> progressByGroup = new ConcurrentHashMap<>();
  private volatile State state;
  private volatile @Nullable String address;
  private volatile Supplier<Set<String>> peerAddresses = Set::of;
  private volatile List<String> registeredCoordinatorAddresses = List.of();
  private volatile List<String> storedObserverAddresses;
  private volatile List<String> selectedObserverAddresses;

  private volatile @Nullable DiskVerification verification;
  private volatile @Nullable GenerationExchange generationExchange;
  private volatile @Nullable ForkChecks forkChecks;

  private NodeIdentity(
      Path directory, FileChannel lockFile, Stored stored, boolean createdInThisRun) {
    this.createdInThisRun = createdInThisRun;
    this.directory = directory;
    this.lockFile = lockFile;
    state =
        State.startRun(
            stored.nodeId(), new Position(stored.generation(), stored.minorGeneration()));
    storedObserverAddresses = stored.observerAddresses();
    selectedObserverAddresses = storedObserverAddresses;
    ledger = new PeerLedger(stored.peers(), this::getGeneration);
  }

  /** Locks {@code directory}, and loads or creates its identity. */
  public static NodeIdentity open(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    FileChannel lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockFile.tryLock() == null) {
        throw new IOException("Another process is using directory=" + directory);
      }
      Path file = getIdentityFile(directory);
      Stored stored = readIdentity(file);
      boolean isNew = stored == null;
      if (stored == null) {
        stored = new Stored(drawNodeId(), 0, List.of(), 0, List.of());
        DurableFiles.replaceFile(file, FORMAT.encode(stored));
      }
      return new NodeIdentity(directory, lockFile, stored, isNew);
    } catch (IOException | OverlappingFileLockException failure) {
      lockFile.close();
      throw failure;
    }
  }

  /** Returns null if {@code file} is missing, or corrupt: nothing then dates the node's data. */
  private static @Nullable Stored readIdentity(Path file) throws IOException {
    if (Files.notExists(file)) {
      return null;
    }
    try {
      return FORMAT.decode(CheckedReads.readFile(file), file);
    } catch (CorruptDataException corruption) {
      LOG.error(
          "{}. The node rejoins empty under a new ID. Its old data stays in directory={}; delete"
              + " that of the old ID after the cluster has repaired itself.",
          corruption.getMessage(),
          file.getParent());
      DurableFiles.renamePath(file, file.resolveSibling("identity.corrupt"));
      return null;
    }
  }

  /**
   * Asks the coordinators and the remembered peers and observers whether the disk has rolled back,
   * takes a new ID if so, and starts to report the generation. Blocks for at most about two
   * seconds. Call it once, before anything uses the ID or the data directory.
   *
   * <p>A node that does not answer now is asked again at least each second. Replicas wait until
   * {@link #getVerification} has enough answers.
   */
  public void verifyDisk(
      String ownAddress,
      List<String> coordinatorAddresses,
      RpcServer server,
      Scheduler scheduler,
      RpcClient client)
      throws IOException {
    address = ownAddress;
    Set<Integer> lastContactIds =
        ledger.findLastContactIds(state.nodeId(), state.progress().start());
    PartialRun previousRun = ledger.findPartialRun(state.nodeId(), state.progress().start());
    verification =
        new DiskVerification(ownAddress, coordinatorAddresses, lastContactIds, previousRun);
    GenerationExchange exchange =
        new GenerationExchange(
            this::createExchangeReport, ledger, getVerification(), server, scheduler, client);
    generationExchange = exchange;
    Set<String> contacts = new HashSet<>(coordinatorAddresses);
    Map<String, NodeRef> rememberedNodes = listRememberedNodes();
    contacts.addAll(rememberedNodes.keySet());
    ExchangeResult result =
        exchange.sendFirstReports(
            contacts,
            () ->
                Stream.concat(storedObserverAddresses.stream(), selectedObserverAddresses.stream())
                    .collect(Collectors.toSet()),
            this::retireIfRolledBack);
    if (result == ExchangeResult.ROLLED_BACK) {
      state = State.startRun(storeNewId(LATER_GENERATION_SEEN), FIRST_GENERATION);
    }
    if (createdInThisRun || result == ExchangeResult.ROLLED_BACK) {
      getVerification().recordNewId();
    }
    ForkChecks checks = new ForkChecks(ledger, scheduler, client);
    checks.registerHandler(
        server,
        isForked -> {
          if (isForked) {
            retireId(LATER_GENERATION_SEEN);
          }
          return retiring.get();
        });
    forkChecks = checks;
    DurableFiles.createDirectories(getDataDirectory());
    // The data includes users' objects and the secrets of access keys.
    Files.setPosixFilePermissions(getDataDirectory(), PosixFilePermissions.fromString("rwx------"));
    // From this report on, a copy taken while the node was stopped is recognizably old.
    reportGeneration(
        exchange,
        contacts,
        result != ExchangeResult.NO_RESPONSE
            && getVerification().isVerifiedFor(contacts)
            && getVerification().isVerifiedForVoters(rememberedNodes.values()));
    executor.scheduleWithFixedDelay(
        () -> {
          checkAcceptanceFile();
          Set<String> addresses = new HashSet<>(coordinatorAddresses);
          addresses.addAll(registeredCoordinatorAddresses);
          addresses.addAll(peerAddresses.get());
          addresses.addAll(getVerification().getAwaitedAddresses());
          addresses.addAll(getVerification().filterAwaited(contacts));
          if (getVerification().isCoordinator() && !getVerification().isComplete()) {
            // A coordinator knows a storage node only from its reports, which may start in this
            // run.
            addresses.addAll(getVerification().filterAwaited(listRememberedNodes().keySet()));
          }
          reportGeneration(exchange, addresses, getVerification().isComplete());
        },
        GENERATION_PERIOD_MILLIS,
        GENERATION_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
    retryAwaitedContacts(exchange, contacts, scheduler, MAX_EARLY_RETRY_COUNT);
  }

  /** Returns the nodes that have reported last, by address. */
  private Map<String, NodeRef> listRememberedNodes() {
    Map<String, NodeRef> nodes = new HashMap<>();
    for (PeerLedger.Entry entry : ledger.trimEntries()) {
      if (nodes.size() < MAX_REMEMBERED_CONTACTS) {
        nodes.putIfAbsent(entry.node().address(), entry.node());
      }
    }
    return nodes;
  }

  /** Deletes the file once it has taken effect, so that it does not accept a later copy. */
  private void checkAcceptanceFile() {
    Path file = directory.resolve(ACCEPTANCE_FILE_NAME);
    if (!Files.exists(file)) {
      return;
    }
    try {
      if (getVerification().awaitsOperator()) {
        acceptDisk();
      }
      if (getVerification().isComplete()) {
        LOG.warn("An operator has accepted the disk with file={}", file);
        Files.delete(file);
      }
    } catch (IOException failure) {
      LOG.warn("Cannot apply or delete file={}: {}", file, failure.toString());
    }
  }

  /** Abandons any later run of this disk, before a replica can acknowledge a write. */
  private synchronized void acceptDisk() throws IOException {
    if (retiring.get()) {
      return;
    }
    State previous = state;
    Position current = previous.progress().current();
    Set<String> awaited = new HashSet<>(getVerification().getAwaitedAddresses());
    awaited.addAll(
        getVerification()
            .filterAwaited(Set.copyOf(ledger.findRaftPeersSeenSince(current.sequence() - 1))));
    // Two peers that rejoin empty could be the majority of a group.
    boolean retiresPeers = awaited.size() <= 1;
    Position next =
        AcceptedGenerations.computeNextGeneration(
            current, retiresPeers, ledger.findHighestAcceptanceNumber(), Instant.now());
    storeIdentity(previous.nodeId(), next);
    state =
        new State(previous.nodeId(), new Progress(previous.progress().incarnation(), next, next));
    getVerification().recordOperatorAcceptance();
  }

  /** After a power loss, the other nodes start to listen well within one generation period. */
  private void retryAwaitedContacts(
      GenerationExchange exchange, Set<String> contacts, Scheduler scheduler, int retryCount) {
    Set<String> awaited = Set.copyOf(getVerification().filterAwaited(contacts));
    if (retryCount > 0 && !awaited.isEmpty() && !retiring.get() && !executor.isShutdown()) {
      scheduler.schedule(
          EARLY_RETRY_MILLIS,
          () ->
              exchange
                  .sendReports(awaited)
                  .thenAccept(result -> {
                    retireIfRolledBack(result);
                    retryAwaitedContacts(exchange, contacts, scheduler, retryCount - 1);
                  }));
    }
  }

  /** Returns the node's ID and address. Valid after {@link #verifyDisk}. */
  public NodeRef getSelf() {
    return new NodeRef(state.nodeId(), requireNonNull(address, "Call verifyDisk before getSelf"));
  }

  /**
   * Returns the directory for all data that belongs to this ID. Valid after {@link #verifyDisk}.
   */
  public Path getDataDirectory() {
    return directory.resolve("node-" + getSelf().id());
  }

  public long getGeneration() {
    return state.progress().current().sequence();
  }

  /**
   * Returns the sequence that each replica's position must reach after an operator's latest
   * acceptance of this disk, or 0. It exceeds every position from before that acceptance.
   */
  public long getAcceptedSequence() {
    return AcceptedGenerations.getAcceptedSequence(state.progress().current());
  }

  /** Asks the {@code voters} of a group about this disk, if needed. Blocks for at most 2 s. */
  public void verifyWithVoters(String groupName, List<NodeRef> voters) {
    Set<String> awaited = Set.copyOf(getVerification().addVoters(groupName, voters));
    retireIfRolledBack(requireNonNull(generationExchange).sendReports(awaited).join());
  }

  /**
   * Passes on what each node that has accepted this disk had seen of the replica of {@code
   * groupName}, with the ID of that node.
   */
  public void visitPeerObservations(String groupName, ObjIntConsumer<Observation> visitor) {
    requireNonNull(generationExchange)
        .getHistories()
        .getEntries(groupName)
        .forEach((observerId, entry) -> {
          if (entry.node().id() == state.nodeId()) {
            visitor.accept(entry.observation(), observerId);
          }
        });
  }

  /** Returns whether the sender of {@code report} last saw a run that an operator has abandoned. */
  public boolean isFromAbandonedHistory(DiskReport report) {
    return AcceptedGenerations.isAbandoned(report.ofReceiver(), state.progress().current());
  }

  /**
   * Revokes a {@code peer} that last saw an abandoned run, if this node is a coordinator. The peer
   * of a storage node decides that itself, because its disk may have been accepted after this one.
   */
  public void revokeIfCoordinator(NodeRef peer) {
    // A coordinator has no cluster map before its group has a leader.
    if (getVerification().isCoordinator()) {
      revokeNode(peer);
    }
  }

  /** Valid after {@link #verifyDisk}. */
  public DiskVerification getVerification() {
    return requireNonNull(verification, "Call verifyDisk before getVerification");
  }

  public PeerLedger getLedger() {
    return ledger;
  }

  /** Returns the generation report that accompanies a message to {@code receiverId}. */
  public DiskReport createReport(int receiverId) {
    return new DiskReport(
        state.progress(), ledger.getObservation(receiverId, PeerLedger.NODE_SCOPE));
  }

  /**
   * Returns whether neither node has rolled back and this one's generation advances. Retires this
   * one if it has rolled back. Does not block.
   */
  public boolean admitReport(NodeRef sender, DiskReport report) {
    Progress own = state.progress();
    if (own.isRolledBackFrom(report.ofReceiver())
        || own.isRolledBackWithinRun(report.ofReceiver())) {
      retireId(LATER_GENERATION_SEEN);
    }
    return !retiring.get()
        && ledger.recordProgress(sender, PeerLedger.NODE_SCOPE, report.progress())
        && requireNonNull(forkChecks).admitPeer(sender)
        && !writeFailures.blocksReplicas();
  }

  /**
   * Stores the {@code progress} of this node's replica of {@code groupName} with each generation.
   */
  public void trackReplica(String groupName, Supplier<Progress> progress) {
    progressByGroup.put(groupName, progress);
  }

  /** Sets the source of the Raft peers that receive this node's generation. */
  public void setPeerAddresses(Supplier<Set<String>> addresses) {
    peerAddresses = addresses;
  }

  /**
   * Sets the coordinators of the cluster map, which receive this node's generation beside the
   * configured ones. An added coordinator needs that to have its own disk confirmed.
   */
  public void setRegisteredCoordinatorAddresses(List<String> addresses) {
    registeredCoordinatorAddresses = List.copyOf(addresses);
  }

  /** Selects the {@link DisklessObserver}s that receive this node's generation. */
  public void setObserverAddresses(List<String> addresses) {
    selectedObserverAddresses = List.copyOf(addresses);
  }

  /**
   * Completes with the reason if the ID is retired after {@link #verifyDisk}. The node must then
   * stop; its next start has a new ID and an empty data directory.
   */
  public CompletableFuture<String> getRetirement() {
    return retirement;
  }

  /**
   * Completes if the disk keeps rejecting writes although it has space. The node must then stop.
   */
  public CompletableFuture<IOException> getDiskFailure() {
    return writeFailures.getDiskFailure();
  }

  /** Rejects the messages of {@code node}, which gives up its ID at its next contact with this. */
  public void revokeNode(NodeRef node) {
    if (node.id() == state.nodeId()) {
      retireId("an operator has declared the node lost");
    } else {
      ledger.revokeNode(node);
    }
  }

  /** Makes the ledger durable now. Blocks. */
  public synchronized void storeLedger() throws IOException {
    if (retiring.get()) {
      throw new IOException("nodeId=" + state.nodeId() + " is retired");
    }
    storeIdentity(state.nodeId(), state.progress().current());
  }

  /** Gives up the ID, because the disk has lost state that other nodes rely on. Does not block. */
  public void retireId(String reason) {
    if (retiring.getAndSet(true)) {
      return;
    }
    executor.execute(() -> {
      try {
        storeNewId(reason);
      } catch (IOException failure) {
        LOG.error("Cannot store a new node ID in directory={}", directory, failure);
      }
      retirement.complete(reason);
    });
  }

  /** Stores what this node knows about its peers, and unlocks the directory. */
  @Override
  public void close() throws IOException {
    executor.close();
    try (lockFile) {
      if (lockFile.isOpen() && !retiring.get()) {
        storeIdentity(state.nodeId(), state.progress().current());
      }
    }
  }

  /** Advances the generation only if {@code isVerified}: an old disk must not pass the real one. */
  private synchronized void reportGeneration(
      GenerationExchange exchange, Set<String> addresses, boolean isVerified) {
    if (retiring.get()) {
      return;
    }
    State previous = state;
    Position next = computeNextGeneration(isVerified);
    // A copy names the previous observers, so they too must receive a later generation.
    Set<String> receivers = new HashSet<>(storedObserverAddresses);
    List<String> selected = selectedObserverAddresses;
    receivers.addAll(selected);
    receivers.addAll(addresses);
    if (isVerified) {
      storedObserverAddresses = selected;
    } else if (previous.progress().current().isBelow(next)) {
      ledger.recordVerifiedGroups(getSelf(), getVerification().listVerifiedGroupNames(), next);
    }
    try {
      storeIdentity(previous.nodeId(), next);
      writeFailures.recordSuccess();
      Progress progress = previous.progress();
      state =
          new State(
              previous.nodeId(), new Progress(progress.incarnation(), progress.start(), next));
    } catch (IOException failure) {
      LOG.warn("Cannot store the generation in directory={}: {}", directory, failure.toString());
      writeFailures.recordFailure(failure, directory.toFile().getUsableSpace());
    }
    exchange.sendReports(receivers).thenAccept(this::retireIfRolledBack);
  }

  /** The minor generation dates the writes of verified replicas while other replicas wait. */
  private Position computeNextGeneration(boolean isVerified) {
    Position current = state.progress().current();
    if (isVerified) {
      return AcceptedGenerations.incrementGeneration(current);
    }
    return getVerification().isVerifiedForAnyGroup()
        ? new Position(current.sequence(), current.logIndex() + 1)
        : current;
  }

  private void retireIfRolledBack(ExchangeResult result) {
    if (result == ExchangeResult.ROLLED_BACK) {
      retireId(LATER_GENERATION_SEEN);
    }
  }

  private GenerationExchange.Report createExchangeReport() {
    State current = state;
    return new GenerationExchange.Report(
        new NodeRef(current.nodeId(), requireNonNull(address)), current.progress());
  }

  private synchronized int storeNewId(String reason) throws IOException {
    int nodeId = drawNodeId();
    ledger.removeForkedNodes();
    storeIdentity(nodeId, FIRST_GENERATION);
    LOG.error(
        "The disk of nodeId={} has lost data: {}. The node rejoins empty as nodeId={}. Its old"
            + " data stays in directory={}; delete that after the cluster has repaired itself.",
        state.nodeId(),
        reason,
        nodeId,
        getDataDirectory());
    return nodeId;
  }

  private void storeIdentity(int nodeId, Position generation) throws IOException {
    progressByGroup.forEach(
        (groupName, progress) -> ledger.recordProgress(getSelf(), groupName, progress.get()));
    List<PeerLedger.Entry> peers = ledger.trimEntries();
    DiskVerification current = verification;
    if (generation.sequence() == state.progress().start().sequence()
        && (current == null || !current.isComplete())) {
      // The contacts of an unverified run have not observed the run that stored this generation.
      peers = peers.stream().map(ledger::restoreSeenAtGeneration).toList();
    }
    DurableFiles.replaceFile(
        getIdentityFile(directory),
        FORMAT.encode(
            new Stored(
                nodeId,
                generation.sequence(),
                peers,
                generation.logIndex(),
                storedObserverAddresses)));
  }

  private static Path getIdentityFile(Path directory) {
    return directory.resolve("identity");
  }

  private static int drawNodeId() {
    return RANDOM.nextInt(1, Integer.MAX_VALUE);
  }
}
