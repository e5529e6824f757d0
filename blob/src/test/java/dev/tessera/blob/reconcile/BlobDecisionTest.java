package dev.tessera.blob.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.blob.reconcile.BlobDecision.Copy;
import dev.tessera.blob.reconcile.BlobDecision.Facts;
import dev.tessera.blob.reconcile.BlobDecision.Referrer;
import dev.tessera.blob.store.BlobState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Properties of the decisions for every combination of facts. */
class BlobDecisionTest {
  private static List<Facts> listFacts(BlobDecision decision) {
    List<Facts> facts = new ArrayList<>();
    for (BlobState state : BlobState.values()) {
      for (Referrer referrer : Referrer.values()) {
        for (Copy copy : Copy.values()) {
          for (int bits = 0; bits < 16; bits++) {
            facts.add(
                new Facts(
                    state,
                    referrer,
                    (bits & 1) != 0,
                    (bits & 2) != 0,
                    (bits & 4) != 0,
                    (bits & 8) != 0,
                    copy));
          }
        }
      }
    }
    return facts.stream().filter(each -> BlobDecision.decide(each) == decision).toList();
  }

  @Test
  void deletesOnlyAnUnreferencedBlobThatCanGainNoReference() {
    assertThat(listFacts(BlobDecision.DELETE))
        .isNotEmpty()
        .allMatch(facts -> facts.referrer() == Referrer.NONE)
        .allMatch(facts -> facts.hasPeerTombstone() || (facts.isFenced() && facts.isCurrent()));
  }

  @Test
  void forgetsNoBytes() {
    assertThat(listFacts(BlobDecision.FORGET))
        .isNotEmpty()
        .allMatch(facts -> facts.state() == BlobState.LOST_PLACEHOLDER)
        .allMatch(facts -> facts.referrer() == Referrer.UNREGISTERED_BUCKET);
  }

  @Test
  void reportsOnlyAReadableObjectsBlobThatNoReplicaHas() {
    assertThat(listFacts(BlobDecision.REPORT_LOST))
        .isNotEmpty()
        .allMatch(facts -> facts.state() == BlobState.TOMBSTONE && facts.copy() == Copy.NONE)
        .allMatch(facts -> facts.referrer() == Referrer.BUCKET && facts.isCurrent());
  }

  /** A sweep raises its watermark past these, so only the garbage queue will delete them. */
  @Test
  void keepsAnEntryOnlyWhileALeaderReferencesIt() {
    assertThat(listFacts(BlobDecision.KEEP))
        .filteredOn(facts -> facts.state().hasEntry())
        .isNotEmpty()
        .allMatch(facts -> facts.isCurrent())
        .noneMatch(facts -> facts.referrer() == Referrer.NONE)
        .noneMatch(facts -> facts.referrer() == Referrer.SECOND_REPLICA_ONLY);
  }
}
