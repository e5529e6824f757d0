package dev.tessera.metadata.leader.expiry;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.CallHistory;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.rpc.Empty;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Removes the expired rows of the {@link CallHistory}, one page at a time. */
public record CallExpiry(LeaderTerm term) {
  public static final long PERIOD_MILLIS = 120_000;

  public CompletableFuture<Empty> expireCalls() {
    return expireAfter(new byte[0]);
  }

  private CompletableFuture<Empty> expireAfter(byte[] afterRow) {
    return term.readSnapshot(view -> Optional.ofNullable(CallHistory.readPage(view, afterRow)))
        .thenCompose(found ->
            found.map(page -> expirePage(afterRow, page)).orElse(completedFuture(Empty.INSTANCE)));
  }

  private CompletableFuture<Empty> expirePage(byte[] afterRow, CallHistory.Page page) {
    CompletableFuture<?> expired =
        page.hasExpiredRows()
            ? term.propose(new GroupCommand.ExpireCalls(afterRow, page.lastRow()))
            : completedFuture(Empty.INSTANCE);
    return expired.thenCompose(_ -> expireAfter(page.lastRow()));
  }
}
