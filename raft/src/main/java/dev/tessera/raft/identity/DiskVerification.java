package dev.tessera.raft.identity;

import dev.tessera.rpc.NodeRef;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether enough nodes have accepted the generation that this run found on disk.
 *
 * <p>A majority of a group is not enough: it can consist of an old disk and the replica that missed
 * the same writes. A replica needs all other voters, each with its ID and an intact disk, or a
 * quorum of observers, which exchange generations with this node every second. For a storage node
 * that is a majority of the coordinators, and for a coordinator two storage nodes. The quorum
 * counts only after each {@link DisklessObserver} has had the opportunity to reject the disk.
 *
 * <p>A node that lost contact before a copy was taken accepts that copy, as does a new node. So the
 * quorum also needs evidence from <em>last contacts</em>, which were in contact when the disk
 * stored its generation: from one voter, or from a quorum of observers. A single coordinator can
 * share this node's machine and its backup, whereas a voter is in another zone.
 *
 * <p>The contacts of a {@link PartialRun} are evidence only for the groups that it had verified.
 * Thread-safe.
 */
public final class DiskVerification {
  private static final int STORAGE_OBSERVER_QUORUM = 2;

  private final String ownAddress;
  private final Set<String> coordinatorAddresses;

  /** The responding coordinators that are not in the configured list. */
  private final Set<String> addedCoordinatorAddresses = ConcurrentHashMap.newKeySet();

  private final Set<String> acceptingAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Integer> acceptingIntactIds = ConcurrentHashMap.newKeySet();

  /** The voters that each replica has found on disk, at any of its starts in this run. */
  private final Map<String, Set<Set<NodeRef>>> voterSetsByGroup = new ConcurrentHashMap<>();

  private final Set<Integer> lastContactIds;
  private final Set<String> acceptingLastContacts = new HashSet<>();

  private final PartialRun previousRun;
  private final Set<String> acceptingPartialRunContacts = new HashSet<>();

  /** The groups of {@link #previousRun}, once its contacts and the observers accept the disk. */
  private volatile Set<String> confirmedGroupNames = Set.of();

  /** The groups on disk whose voters are not known yet; null until the disk has been listed. */
  private @Nullable Set<String> unopenedGroupNames;

  private boolean acceptedByOperator;
  private volatile boolean verifiedForAllGroups;
  private volatile boolean isEndObserved;
  private boolean disklessObserversAsked;
  private boolean rolledBack;

  DiskVerification(
      String ownAddress,
      List<String> coordinatorAddresses,
      Set<Integer> lastContactIds,
      PartialRun previousRun) {
    this.previousRun = previousRun;
    this.lastContactIds = lastContactIds;
    this.ownAddress = ownAddress;
    this.coordinatorAddresses = Set.copyOf(coordinatorAddresses);
    acceptingAddresses.add(ownAddress);
  }

  /** Adds the voters that a replica found on disk and returns the newly awaited ones. */
  synchronized List<String> addVoters(String groupName, Collection<NodeRef> voters) {
    Set<NodeRef> added = new HashSet<>(voters);
    listVoters().forEach(added::remove);
    voterSetsByGroup
        .computeIfAbsent(groupName, _ -> ConcurrentHashMap.newKeySet())
        .add(Set.copyOf(voters));
    return listAwaitedAddresses(added);
  }

  /** Notes that the replica of {@code groupName} is destroyed, so that its voters do not matter. */
  public synchronized void removeGroup(String groupName) {
    voterSetsByGroup.remove(groupName);
    recordOpenedGroup(groupName);
  }

  /**
   * Stops waiting for the voters of a replica that stays closed. It then counts as not opened in
   * this run, so its disk is still unverified.
   */
  public synchronized void suspendGroup(String groupName) {
    if (unopenedGroupNames != null
        && !voterSetsByGroup.getOrDefault(groupName, Set.of()).stream()
            .allMatch(voters -> isVerifiedForGroup(groupName, voters))) {
      unopenedGroupNames.add(groupName);
      voterSetsByGroup.remove(groupName);
    }
  }

  private List<NodeRef> listVoters() {
    return streamVoterSets().flatMap(Set::stream).toList();
  }

  private List<NodeRef> listVotersOfUnconfirmedGroups() {
    return voterSetsByGroup.entrySet().stream()
        .filter(group -> !confirmedGroupNames.contains(group.getKey()))
        .flatMap(group -> group.getValue().stream())
        .flatMap(Set::stream)
        .toList();
  }

  private Stream<Set<NodeRef>> streamVoterSets() {
    return voterSetsByGroup.values().stream().flatMap(Set::stream);
  }

  /** Notes the groups that have a replica on disk at the start of this run. */
  public synchronized void recordStoredGroups(Collection<String> groupNames) {
    unopenedGroupNames = new HashSet<>(groupNames);
    checkObservers();
  }

  /** Notes that the voters of {@code groupName} have been added. */
  public synchronized void recordOpenedGroup(String groupName) {
    if (unopenedGroupNames != null) {
      unopenedGroupNames.remove(groupName);
    }
    checkObservers();
  }

  /**
   * Waives the evidence from last contacts. The quorum is still needed, and can reject the disk.
   */
  synchronized void recordOperatorAcceptance() {
    acceptedByOperator = true;
    checkObservers();
  }

  /** Returns whether only the evidence from last contacts is missing. */
  synchronized boolean awaitsOperator() {
    return !isComplete() && isAcceptedByObservers();
  }

  /**
   * Returns whether the replica of {@code groupName}, which stores {@code voters}, may take part.
   */
  public boolean isVerifiedForGroup(String groupName, Collection<NodeRef> voters) {
    return confirmedGroupNames.contains(groupName) || isVerifiedForVoters(voters);
  }

  /**
   * Returns whether a replica with {@code voters} may take part in any group. A node with an empty
   * or old disk accepts anything, so it counts for the voter whose address it has only after {@link
   * #recordObservedEnd}.
   */
  public boolean isVerifiedForVoters(Collection<NodeRef> voters) {
    return verifiedForAllGroups || voters.stream().allMatch(this::hasAccepted);
  }

  private boolean hasAccepted(NodeRef voter) {
    return voter.address().equals(ownAddress)
        || acceptingIntactIds.contains(voter.id())
        || (isEndObserved && acceptingAddresses.contains(voter.address()));
  }

  /** Returns whether the disk is verified, or some node at each of {@code addresses} accepts it. */
  public boolean isVerifiedFor(Collection<String> addresses) {
    return verifiedForAllGroups || acceptingAddresses.containsAll(addresses);
  }

  /** Returns the sorted addresses of the voters for which a replica waits. */
  public List<String> getAwaitedAddresses() {
    return verifiedForAllGroups ? List.of() : listAwaitedAddresses(listVotersOfUnconfirmedGroups());
  }

  private List<String> listAwaitedAddresses(Collection<NodeRef> voters) {
    return voters.stream()
        .filter(voter -> !isVerifiedForVoters(List.of(voter)))
        .map(NodeRef::address)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns those of {@code addresses} whose response could still complete the verification. */
  List<String> filterAwaited(Set<String> addresses) {
    return addresses.stream().filter(each -> !isVerifiedFor(List.of(each))).sorted().toList();
  }

  /** Returns whether each replica on disk, open or not, may take part in its group. */
  synchronized boolean isComplete() {
    return verifiedForAllGroups || (!listVoters().isEmpty() && isAcceptedByAllVoters());
  }

  /**
   * Returns whether some replica may take part in its group, and so can acknowledge writes. That
   * includes one that started without voters, which a leader can add at any time.
   */
  boolean isVerifiedForAnyGroup() {
    return voterSetsByGroup.keySet().stream().anyMatch(this::hasVerifiedReplica);
  }

  /** Returns the groups whose replicas, open or not, are known to be current. */
  Set<String> listVerifiedGroupNames() {
    return Stream.concat(
            confirmedGroupNames.stream(),
            voterSetsByGroup.keySet().stream().filter(this::hasVerifiedReplica))
        .collect(Collectors.toSet());
  }

  private boolean hasVerifiedReplica(String groupName) {
    return voterSetsByGroup.getOrDefault(groupName, Set.of()).stream()
        .anyMatch(voters -> isVerifiedForGroup(groupName, voters));
  }

  /** Notes that this run created the node ID, which therefore has no earlier state to lose. */
  void recordNewId() {
    verifiedForAllGroups = true;
  }

  /** Ignores later acceptances, which come from nodes that know less. */
  synchronized void recordRollback() {
    rolledBack = true;
  }

  /**
   * Returns whether the acceptance counted as that of a last contact. {@code isIntact} is false if
   * the disk of {@code nodeId} has itself rolled back.
   */
  synchronized boolean recordAcceptance(String address, int nodeId, boolean isIntact) {
    if (verifiedForAllGroups || rolledBack) {
      return false;
    }
    acceptingAddresses.add(address);
    if (isIntact) {
      acceptingIntactIds.add(nodeId);
    }
    boolean isLastContact = isIntact && lastContactIds.contains(nodeId);
    if (isLastContact) {
      acceptingLastContacts.add(address);
    }
    if (isIntact && previousRun.contactIds().contains(nodeId)) {
      acceptingPartialRunContacts.add(address);
    }
    checkObservers();
    return isLastContact;
  }

  boolean isCoordinator() {
    return coordinatorAddresses.contains(ownAddress);
  }

  /** Returns whether an acceptance from {@code address} would count as that of a storage node. */
  boolean needsRole(String address) {
    return isCoordinator() && !verifiedForAllGroups && isStorageAddress(address);
  }

  /** Call it before {@link #recordAcceptance} of {@code address}. */
  void recordAddedCoordinator(String address) {
    addedCoordinatorAddresses.add(address);
  }

  private boolean isStorageAddress(String address) {
    return !coordinatorAddresses.contains(address) && !addedCoordinatorAddresses.contains(address);
  }

  /** Notes that one diskless observer has responded, and each other one responded or failed. */
  synchronized void recordDisklessObserversAsked() {
    disklessObserversAsked = true;
    checkObservers();
  }

  /** Notes that a diskless observer has seen this disk's last generation, and no later one. */
  synchronized void recordObservedEnd() {
    isEndObserved = !rolledBack;
    checkObservers();
  }

  private void checkObservers() {
    if (isAcceptedByObservers() && hasContactEvidence(acceptingPartialRunContacts)) {
      confirmedGroupNames = previousRun.verifiedGroupNames();
    }
    if (isAcceptedByObservers() && hasEvidence()) {
      verifiedForAllGroups = true;
    }
  }

  private boolean isAcceptedByObservers() {
    return disklessObserversAsked && !rolledBack && hasObserverQuorum(acceptingAddresses);
  }

  private boolean isAcceptedByAllVoters() {
    return unopenedGroupNames != null
        && unopenedGroupNames.isEmpty()
        && isVerifiedForVoters(listVotersOfUnconfirmedGroups());
  }

  private boolean hasEvidence() {
    return acceptedByOperator
        || isAcceptedByAllVoters()
        || hasContactEvidence(acceptingLastContacts);
  }

  private boolean hasContactEvidence(Set<String> contactAddresses) {
    return listVoters().stream().map(NodeRef::address).anyMatch(contactAddresses::contains)
        || hasObserverQuorum(contactAddresses);
  }

  private boolean hasObserverQuorum(Set<String> addresses) {
    return isCoordinator()
        ? addresses.stream().filter(this::isStorageAddress).count() >= STORAGE_OBSERVER_QUORUM
        : addresses.stream().filter(coordinatorAddresses::contains).count()
            > coordinatorAddresses.size() / 2;
  }
}
