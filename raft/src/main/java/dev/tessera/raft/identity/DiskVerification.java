package dev.tessera.raft.identity;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether enough nodes have accepted the generation that this run found on disk.
 *
 * <p>A majority of a group is not enough: it can consist of an old disk and the replica that missed
 * the same writes. A replica needs all other voters, or a quorum of observers, which exchange
 * generations with this node every second. For a storage node that is a majority of the
 * coordinators, and for a coordinator two storage nodes. The quorum counts only after each {@link
 * DisklessObserver} has had the opportunity to reject the disk.
 *
 * <p>A node that lost contact before a copy was taken accepts that copy, as does a new node. So the
 * quorum also needs evidence from <em>last contacts</em>, which were in contact when the disk
 * stored its generation: from one voter, or from a quorum of observers. A single coordinator can
 * share this node's machine and its backup, whereas a voter is in another zone. Thread-safe.
 */
public final class DiskVerification {
  private static final int STORAGE_OBSERVER_QUORUM = 2;

  private final String ownAddress;
  private final Set<String> coordinatorAddresses;
  private final Set<String> acceptingAddresses = ConcurrentHashMap.newKeySet();
  private final Set<String> voterAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Set<String>> voterSets = ConcurrentHashMap.newKeySet();
  private final Set<Integer> lastContactIds;
  private final Set<String> acceptingLastContacts = new HashSet<>();

  /** The groups on disk whose voters are not known yet; null until the disk has been listed. */
  private @Nullable Set<String> unopenedGroupNames;

  private boolean acceptedByOperator;
  private volatile boolean verifiedForAllGroups;
  private boolean disklessObserversAsked;
  private boolean rolledBack;

  DiskVerification(
      String ownAddress, List<String> coordinatorAddresses, Set<Integer> lastContactIds) {
    this.lastContactIds = lastContactIds;
    this.ownAddress = ownAddress;
    this.coordinatorAddresses = Set.copyOf(coordinatorAddresses);
    acceptingAddresses.add(ownAddress);
  }

  /** Adds the voters that a replica found on disk and returns the newly awaited ones. */
  List<String> addVoters(Collection<String> addresses) {
    Set<String> added = new HashSet<>(addresses);
    added.removeAll(voterAddresses);
    voterAddresses.addAll(added);
    voterSets.add(Set.copyOf(addresses));
    return filterAwaited(added);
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

  /** Returns whether a replica whose voters have {@code addresses} may take part in its group. */
  public boolean isVerifiedFor(Collection<String> addresses) {
    return verifiedForAllGroups || acceptingAddresses.containsAll(addresses);
  }

  /** Returns the sorted addresses of the voters for which a replica waits. */
  public List<String> getAwaitedAddresses() {
    return filterAwaited(voterAddresses);
  }

  /** Returns those of {@code addresses} whose response could still complete the verification. */
  List<String> filterAwaited(Set<String> addresses) {
    return addresses.stream().filter(each -> !isVerifiedFor(List.of(each))).sorted().toList();
  }

  /** Returns whether each replica on disk, open or not, may take part in its group. */
  synchronized boolean isComplete() {
    return verifiedForAllGroups || (!voterAddresses.isEmpty() && isAcceptedByAllVoters());
  }

  /** Returns whether some replica may take part in its group, and so can acknowledge writes. */
  boolean isVerifiedForAnyGroup() {
    return voterSets.stream().anyMatch(voters -> !voters.isEmpty() && isVerifiedFor(voters));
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
    boolean isLastContact = isIntact && lastContactIds.contains(nodeId);
    if (isLastContact) {
      acceptingLastContacts.add(address);
    }
    checkObservers();
    return isLastContact;
  }

  /** Notes that one diskless observer has responded, and each other one responded or failed. */
  synchronized void recordDisklessObserversAsked() {
    disklessObserversAsked = true;
    checkObservers();
  }

  private void checkObservers() {
    if (disklessObserversAsked
        && !rolledBack
        && hasObserverQuorum(acceptingAddresses)
        && hasEvidence()) {
      verifiedForAllGroups = true;
    }
  }

  private boolean isAcceptedByAllVoters() {
    return unopenedGroupNames != null
        && unopenedGroupNames.isEmpty()
        && acceptingAddresses.containsAll(voterAddresses);
  }

  private boolean hasEvidence() {
    return acceptedByOperator
        || isAcceptedByAllVoters()
        || !Collections.disjoint(acceptingLastContacts, voterAddresses)
        || hasObserverQuorum(acceptingLastContacts);
  }

  private boolean hasObserverQuorum(Set<String> addresses) {
    long coordinatorCount = addresses.stream().filter(coordinatorAddresses::contains).count();
    return coordinatorAddresses.contains(ownAddress)
        ? addresses.size() - coordinatorCount >= STORAGE_OBSERVER_QUORUM
        : coordinatorCount > coordinatorAddresses.size() / 2;
  }
}
