package dev.tessera.raft.identity;

import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What this node has seen of other nodes' disks, and of its own replicas. Thread-safe. */
public final class PeerLedger {
  /** The scope of a node's generation. The scope of a replica is the name of its Raft group. */
  static final String NODE_SCOPE = "";

  /**
   * The scope of a last contact's latest acceptance. Its observation holds this node's ID and the
   * position that was accepted. No group has this name, because a group's name is a file name.
   */
  private static final String LAST_CONTACT_SCOPE = "/last-contact";

  /** Like {@link #LAST_CONTACT_SCOPE}, for each node that accepts a minor generation. */
  private static final String PARTIAL_RUN_CONTACT_SCOPE = "/partial-run-contact";

  /** Precedes the name of a verified group. The observation holds this node's ID and position. */
  private static final String VERIFIED_GROUP_SCOPE_PREFIX = "/verified-group/";

  /** In a {@link DisklessObserver}, the scope of the last generation that a verified run stored. */
  static final String VERIFIED_RUN_SCOPE = "/verified-run";

  static final int MAX_ENTRIES = 16_384;
  private static final Observation REVOKED = new Observation(0, new Position(Long.MAX_VALUE, 0));

  /**
   * A stored observation.
   *
   * @param seenAtGeneration this node's generation at the last report, which orders entries by age
   */
  record Entry(NodeRef node, String scope, Observation observation, long seenAtGeneration) {}

  private record Key(int nodeId, String scope) {}

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final Map<Key, Long> storedSeenAtGenerations = new HashMap<>();
  private final Set<Integer> forkedNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<List<Long>> acceptances = ConcurrentHashMap.newKeySet();
  private final LongSupplier ownGeneration;

  /** The highest acceptance number that {@link #detectFork} has received in this run. */
  private final AtomicLong reportedAcceptanceNumber = new AtomicLong();

  PeerLedger(List<Entry> stored, LongSupplier ownGeneration) {
    this.ownGeneration = ownGeneration;
    stored.forEach(entry -> entries.put(new Key(entry.node().id(), entry.scope()), entry));
    entries.forEach((key, entry) -> storedSeenAtGenerations.put(key, entry.seenAtGeneration()));
    listAcceptedNodes().forEach(this::recordAcceptance);
  }

  /**
   * Returns the IDs of the last contacts of the disk that node {@code ownId} found at {@code
   * start}. Call it before this run records anything.
   *
   * <p>A run that stores minor generations is not verified for all groups, so it gains no last
   * contacts. Some of its groups write, so it loses those that stop accepting its reports.
   */
  Set<Integer> findLastContactIds(int ownId, Position start) {
    return AcceptedGenerations.hasMinorCount(start)
        ? findMinorContactIds(LAST_CONTACT_SCOPE, ownId, start)
        : findStoredContactsAt(start.sequence());
  }

  /**
   * Returns what node {@code ownId} stored with the minor generation {@code start}. Call it before
   * this run records anything.
   */
  PartialRun findPartialRun(int ownId, Position start) {
    if (!AcceptedGenerations.hasMinorCount(start)) {
      return PartialRun.NONE;
    }
    Set<String> groupNames =
        entries.values().stream()
            .filter(entry -> entry.scope().startsWith(VERIFIED_GROUP_SCOPE_PREFIX))
            .filter(entry -> entry.observation().equals(new Observation(ownId, start)))
            .map(entry -> entry.scope().substring(VERIFIED_GROUP_SCOPE_PREFIX.length()))
            .collect(Collectors.toUnmodifiableSet());
    return new PartialRun(groupNames, findMinorContactIds(PARTIAL_RUN_CONTACT_SCOPE, ownId, start));
  }

  private Set<Integer> findMinorContactIds(String scope, int ownId, Position start) {
    Set<Observation> recent =
        Set.of(
            new Observation(ownId, start),
            new Observation(ownId, new Position(start.sequence(), start.logIndex() - 1)));
    return entries.values().stream()
        .filter(entry -> entry.scope().equals(scope))
        .filter(entry -> recent.contains(entry.observation()))
        .map(entry -> entry.node().id())
        .collect(Collectors.toSet());
  }

  /** Records that the last contact {@code node} has accepted {@code position} of {@code ownId}. */
  void recordLastContact(NodeRef node, int ownId, Position position) {
    putOwnPosition(node, LAST_CONTACT_SCOPE, ownId, position);
  }

  /**
   * Records that {@code node} has accepted {@code own}, if this run stored it as a minor
   * generation.
   */
  void recordPartialRunContact(NodeRef node, int ownId, Progress own) {
    if (AcceptedGenerations.hasMinorCount(own.current()) && own.start().isBelow(own.current())) {
      putOwnPosition(node, PARTIAL_RUN_CONTACT_SCOPE, ownId, own.current());
    }
  }

  /**
   * Replaces the verified groups of {@code self} with those of the minor generation {@code
   * position}.
   */
  void recordVerifiedGroups(NodeRef self, Set<String> groupNames, Position position) {
    entries.keySet().removeIf(key -> key.scope().startsWith(VERIFIED_GROUP_SCOPE_PREFIX));
    for (String groupName : groupNames) {
      putOwnPosition(self, VERIFIED_GROUP_SCOPE_PREFIX + groupName, self.id(), position);
    }
  }

  private void putOwnPosition(NodeRef node, String scope, int ownId, Position position) {
    entries.put(
        new Key(node.id(), scope),
        new Entry(node, scope, new Observation(ownId, position), position.sequence()));
  }

  /**
   * Returns the IDs of the nodes that had reported to an earlier run during {@code generation} or
   * the one before. An entry with a higher generation is from a former ID of this node.
   */
  private Set<Integer> findStoredContactsAt(long generation) {
    return storedSeenAtGenerations.entrySet().stream()
        .filter(entry -> entry.getKey().scope().equals(NODE_SCOPE))
        .filter(entry -> entry.getValue() >= generation - 1 && entry.getValue() <= generation)
        .map(entry -> entry.getKey().nodeId())
        .collect(Collectors.toSet());
  }

  /** Returns {@code entry} with the {@code seenAtGeneration} that this run found on disk. */
  Entry restoreSeenAtGeneration(Entry entry) {
    return new Entry(
        entry.node(),
        entry.scope(),
        entry.observation(),
        storedSeenAtGenerations.getOrDefault(
            new Key(entry.node().id(), entry.scope()), Long.MIN_VALUE));
  }

  public @Nullable Observation getObservation(int nodeId, String scope) {
    Entry entry = entries.get(new Key(nodeId, scope));
    return entry == null ? null : entry.observation();
  }

  /**
   * Records {@code progress}. Returns false, and records nothing, if it shows a rollback or a
   * {@link #detectFork fork}.
   */
  public boolean recordProgress(NodeRef node, String scope, Progress progress) {
    if (scope.equals(NODE_SCOPE) && detectFork(node.id(), progress.current())) {
      return false;
    }
    Entry result =
        entries.compute(
            new Key(node.id(), scope),
            (_, known) -> {
              if (known != null
                  && (progress.isRolledBackFrom(known.observation())
                      || progress.current().isBelow(known.observation().position()))) {
                return known;
              }
              Observation observation = new Observation(progress.incarnation(), progress.current());
              return new Entry(node, scope, observation, ownGeneration.getAsLong());
            });
    if (scope.equals(NODE_SCOPE)) {
      recordAcceptance(result);
    }
    return !progress.isRolledBackFrom(result.observation());
  }

  private void recordAcceptance(Entry entry) {
    Position generation = entry.observation().position();
    if (AcceptedGenerations.followsAcceptance(generation) && !entry.observation().equals(REVOKED)) {
      acceptances.add(
          List.of((long) entry.node().id(), AcceptedGenerations.getAcceptanceNumber(generation)));
    }
  }

  /** Returns the number of acceptances of other nodes' disks that this run knows. It only grows. */
  int getAcceptanceCount() {
    return acceptances.size();
  }

  /** Returns the highest acceptance number that is stored here or was reported in this run. */
  long findHighestAcceptanceNumber() {
    return entries.values().stream()
        .map(Entry::observation)
        .filter(observation -> !observation.equals(REVOKED))
        .mapToLong(observation -> AcceptedGenerations.getAcceptanceNumber(observation.position()))
        .reduce(reportedAcceptanceNumber.get(), Math::max);
  }

  /** Applies {@link #detectFork} to each of {@code acceptedNodes}. */
  boolean detectAnyFork(List<Entry> acceptedNodes) {
    boolean isForked = false;
    for (Entry accepted : acceptedNodes) {
      isForked |= detectFork(accepted.node().id(), accepted.observation().position());
    }
    return isForked;
  }

  /**
   * Returns whether this node has shared a group with a run that {@code nodeId}, which is now at
   * {@code generation}, has abandoned. Its log may then conflict with acknowledged writes. A later
   * acceptance of this node's disk supersedes that of {@code nodeId}.
   */
  boolean detectFork(int nodeId, Position generation) {
    long acceptanceNumber = AcceptedGenerations.getAcceptanceNumber(generation);
    reportedAcceptanceNumber.accumulateAndGet(acceptanceNumber, Math::max);
    boolean isForked =
        AcceptedGenerations.followsAcceptance(generation)
            && AcceptedGenerations.isAbandoned(getObservation(nodeId, NODE_SCOPE), generation)
            && !listReplicaEntries(nodeId).isEmpty()
            && AcceptedGenerations.getAcceptanceNumber(new Position(ownGeneration.getAsLong(), 0))
                <= acceptanceNumber;
    if (isForked) {
      forkedNodeIds.add(nodeId);
    }
    return isForked;
  }

  /** Removes the abandoned runs, which do not concern a new ID of this node. */
  void removeForkedNodes() {
    entries.keySet().removeIf(key -> forkedNodeIds.contains(key.nodeId()));
    forkedNodeIds.clear();
  }

  List<Entry> listReplicaEntries(int nodeId) {
    return entries.values().stream()
        .filter(entry -> entry.node().id() == nodeId && isReplicaEntry(entry))
        .toList();
  }

  List<Entry> listAcceptedNodes() {
    return entries.values().stream()
        .filter(entry -> entry.scope().equals(NODE_SCOPE) && !entry.observation().equals(REVOKED))
        .filter(entry -> AcceptedGenerations.followsAcceptance(entry.observation().position()))
        .toList();
  }

  private static boolean isReplicaEntry(Entry entry) {
    return !entry.scope().equals(NODE_SCOPE)
        && !entry.scope().equals(LAST_CONTACT_SCOPE)
        && !entry.scope().equals(PARTIAL_RUN_CONTACT_SCOPE)
        && !entry.scope().startsWith(VERIFIED_GROUP_SCOPE_PREFIX);
  }

  /** Returns the addresses of the replicas whose nodes have reported since {@code generation}. */
  List<String> findRaftPeersSeenSince(long generation) {
    return entries.values().stream()
        .filter(PeerLedger::isReplicaEntry)
        .map(entry -> entries.get(new Key(entry.node().id(), NODE_SCOPE)))
        .filter(entry -> entry != null && entry.seenAtGeneration() >= generation)
        .map(entry -> entry.node().address())
        .toList();
  }

  /** Makes every disk of {@code node} count as rolled back, in any run. */
  void revokeNode(NodeRef node) {
    entries.compute(
        new Key(node.id(), NODE_SCOPE),
        (_, known) ->
            known != null && known.observation().equals(REVOKED)
                ? known
                : new Entry(node, NODE_SCOPE, REVOKED, ownGeneration.getAsLong()));
  }

  /** Evicts the oldest entries above the limit, and returns the others, newest first. */
  List<Entry> trimEntries() {
    List<Entry> sorted = new ArrayList<>(entries.values());
    sorted.sort(Comparator.comparingLong(Entry::seenAtGeneration).reversed());
    while (sorted.size() > MAX_ENTRIES) {
      Entry oldest = sorted.removeLast();
      entries.remove(new Key(oldest.node().id(), oldest.scope()), oldest);
    }
    return sorted;
  }
}
