package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import java.util.concurrent.CompletableFuture;

/** Linearizable reads from one event loop. */
public interface QueryReader {
  /** Answers {@code query} for the part of its range that the owner of its first position holds. */
  CompletableFuture<QueryResult> readQuery(Query query, Requester requester);
}
