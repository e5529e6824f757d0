package dev.tessera.metadata.state.query;

import dev.tessera.protocol.metadata.MetadataRpc.KnownResult;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.ResultDigest;
import java.util.List;

/** Evaluates the conditions of refills. */
public final class KnownResults {
  private static final QueryResult UNCHANGED = new QueryResult.Unchanged();

  private KnownResults() {}

  /** Replaces each of {@code results} that its reader has with {@link QueryResult.Unchanged}. */
  public static void omitKnownResults(List<QueryResult> results, List<KnownResult> knownResults) {
    for (KnownResult known : knownResults) {
      if (known.queryIndex() < results.size()
          && known.digest().equals(ResultDigest.of(results.get(known.queryIndex())))) {
        results.set(known.queryIndex(), UNCHANGED);
      }
    }
  }
}
