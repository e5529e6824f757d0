package dev.tessera.raft.identity;

import static dev.tessera.raft.identity.AcceptedGenerations.computeNextGeneration;
import static dev.tessera.raft.identity.AcceptedGenerations.getAcceptanceNumber;
import static dev.tessera.raft.identity.AcceptedGenerations.hasMinorCount;
import static dev.tessera.raft.identity.AcceptedGenerations.incrementGeneration;
import static dev.tessera.raft.identity.AcceptedGenerations.isAbandoned;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptedGenerationsTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
  private static final Position COPY = new Position(100, 3);

  @ParameterizedTest(name = "firstCopyCount={0} firstRetiresPeers={1} secondRetiresPeers={2}")
  @CsvSource({
    "100,true,true",
    "100,false,true",
    "100,true,false",
    "100,false,false",
    "900,true,true"
  })
  void ordersASecondAcceptanceAfterTheRunOfTheFirst(
      long firstCopyCount, boolean firstRetiresPeers, boolean secondRetiresPeers) {
    Position first =
        computeNextGeneration(new Position(firstCopyCount, 0), firstRetiresPeers, 0, NOW);
    Observation seen = new Observation(1, new Position(first.sequence() + 1_000, first.logIndex()));

    Position second = computeNextGeneration(COPY, secondRetiresPeers, 0, NOW.plusSeconds(1));

    assertThat(new Progress(2, second, second).isRolledBackFrom(seen)).isFalse();
    assertThat(isAbandoned(seen, second)).isEqualTo(secondRetiresPeers);
  }

  /** The generations equal those of a copy that was taken before a later acceptance. */
  @Test
  @ExpectedFailure(
      value = "Only the clock orders two acceptances if no running node knows the first",
      message = "the second acceptance counts as a rollback")
  void ordersASecondAcceptanceWhoseClockIsBehindTheFirst() {
    Observation seen = new Observation(1, computeNextGeneration(COPY, true, 0, NOW));

    Position second = computeNextGeneration(COPY, true, 0, NOW.minusSeconds(1));

    assertThat(new Progress(2, second, second).isRolledBackFrom(seen))
        .as("the second acceptance counts as a rollback")
        .isFalse();
  }

  @Test
  void keepsTheFirstAbandonedCountInLaterGenerations() {
    Position accepted = computeNextGeneration(COPY, true, 0, NOW);
    Position minor = new Position(accepted.sequence(), accepted.logIndex() + 1);
    Position later = incrementGeneration(minor);

    assertThat(List.of(accepted, minor, later))
        .allMatch(generation -> isAbandoned(new Observation(1, new Position(101, 0)), generation))
        .noneMatch(generation -> isAbandoned(new Observation(1, COPY), generation))
        .noneMatch(generation -> isAbandoned(new Observation(1, accepted), generation))
        .filteredOn(generation -> hasMinorCount(generation))
        .containsExactly(minor);
  }

  @Test
  void ordersAnAcceptanceAfterEachKnownOneWhateverTheClocks() {
    Position ahead = computeNextGeneration(COPY, true, 0, Instant.MAX);
    PeerLedger ledger = new PeerLedger(List.of(), () -> 0);
    ledger.revokeNode(new NodeRef(2, "revoked"));
    ledger.detectFork(1, ahead);

    Position sameDisk = computeNextGeneration(ahead, true, 0, Instant.EPOCH);
    Position otherDisk =
        computeNextGeneration(COPY, true, ledger.findHighestAcceptanceNumber(), Instant.EPOCH);

    assertThat(List.of(sameDisk, otherDisk))
        .allMatch(generation -> ahead.isBelow(generation))
        .allMatch(generation -> getAcceptanceNumber(generation) == getAcceptanceNumber(ahead) + 1);
  }
}
