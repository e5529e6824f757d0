package dev.tessera.raft.jraft.storage;

import static dev.tessera.raft.jraft.storage.BlockedDownloads.MAX_REQUEST_AGE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.raft.AcceptanceTerms;
import org.junit.jupiter.api.Test;

class BlockedDownloadsTest {
  private static final long TERM = 5;

  @Test
  void namesNoSenderForAStateFromBeforeAnAcceptance() {
    BlockedDownloads downloads = new BlockedDownloads();
    long acceptanceTerm = AcceptanceTerms.computeNextTerm(TERM, /* epochSeconds= */ 0);

    downloads.recordRequest("group", "first", acceptanceTerm + 1, /* hasRoom= */ false, 0);

    assertThat(downloads.findSender("group", TERM, 0)).isNull();
    assertThat(downloads.findSender("group", acceptanceTerm, 0)).isEqualTo("first");
  }

  @Test
  void namesTheLatestSenderFromARefusalUntilTheRequestsEnd() {
    BlockedDownloads downloads = new BlockedDownloads();
    downloads.recordRequest("group", "first", TERM, /* hasRoom= */ true, 0);
    assertThat(downloads.findSender("group", TERM, 0)).isNull();

    downloads.recordRequest("group", "first", TERM, /* hasRoom= */ false, 0);
    assertThat(downloads.findSender("group", TERM, 0)).isEqualTo("first");
    assertThat(downloads.findSender("other", TERM, 0)).isNull();

    downloads.recordRequest("group", "second", TERM, /* hasRoom= */ true, MAX_REQUEST_AGE_NANOS);
    assertThat(downloads.findSender("group", TERM, 2 * MAX_REQUEST_AGE_NANOS)).isEqualTo("second");

    long expiryNanos = 2 * MAX_REQUEST_AGE_NANOS + 1;
    downloads.recordRequest("group", "second", TERM, /* hasRoom= */ true, expiryNanos);
    assertThat(downloads.findSender("group", TERM, expiryNanos)).isNull();
  }
}
