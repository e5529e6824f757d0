package dev.tessera.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskVerificationTest {
  /** A complete verification advances the generation, and replaces the disk's last contacts. */
  @Test
  void isIncompleteUntilTheVotersOfEveryStoredGroupHaveAccepted() {
    DiskVerification verification =
        new DiskVerification("self", List.of("coordinator"), Set.of(), PartialRun.NONE);
    verification.recordStoredGroups(List.of("first", "second"));
    verification.addVoters("first", List.of(new NodeRef(9, "self"), new NodeRef(1, "a")));
    verification.recordOpenedGroup("first");
    verification.recordAcceptance("a", 1, true);

    assertThat(verification.isVerifiedForAnyGroup()).isTrue();
    assertThat(verification.isComplete()).isFalse();

    verification.addVoters("second", List.of(new NodeRef(9, "self"), new NodeRef(2, "b")));
    verification.recordOpenedGroup("second");
    assertThat(verification.isComplete()).isFalse();

    verification.recordAcceptance("b", 2, true);
    assertThat(verification.isComplete()).isTrue();
  }

  @Test
  void neitherAwaitsNorVerifiesASuspendedGroup() {
    DiskVerification verification =
        new DiskVerification("self", List.of("coordinator"), Set.of(), PartialRun.NONE);
    List<NodeRef> lostVoters = List.of(new NodeRef(9, "self"), new NodeRef(2, "b"));
    verification.recordStoredGroups(List.of("kept", "lost"));
    verification.addVoters("kept", List.of(new NodeRef(9, "self"), new NodeRef(1, "a")));
    verification.addVoters("lost", lostVoters);
    List.of("kept", "lost").forEach(verification::recordOpenedGroup);
    verification.recordAcceptance("a", 1, true);

    verification.suspendGroup("lost");

    assertThat(verification.getAwaitedAddresses()).isEmpty();
    assertThat(verification.isComplete()).isFalse();

    assertThat(verification.addVoters("lost", lostVoters)).containsExactly("b");
    verification.recordOpenedGroup("lost");
    verification.recordAcceptance("b", 2, true);
    verification.suspendGroup("lost");

    assertThat(verification.isComplete()).isTrue();
  }
}
