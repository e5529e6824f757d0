package dev.tessera.cli.admin;

import dev.tessera.protocol.cluster.ErasureStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes the {@link ErasureStatus} for {@code tessera status}. */
final class ErasureSummary {
  private static final int MAX_LISTED_HOLDERS = 5;

  private ErasureSummary() {}

  static String describeStatus(@Nullable ErasureStatus status) {
    if (status == null) {
      return "starts after 'tessera upgrade finalize'";
    }
    String progress =
        status.erasedBeforeMillis() == 0
            ? "the first pass has not ended"
            : "all that was removed before %s is erased%s"
                .formatted(
                    Instant.ofEpochMilli(status.erasedBeforeMillis())
                        .truncatedTo(ChronoUnit.SECONDS),
                    status.marginMillis() < 0 ? ", which misses the deadline" : "");
    return status.holders().isEmpty()
        ? progress
        : progress + "; waiting for " + listHolders(status.holders());
  }

  private static String listHolders(List<ErasureStatus.Holder> holders) {
    String listed =
        holders.stream()
            .limit(MAX_LISTED_HOLDERS)
            .map(holder -> holder.nodeName() + " (" + holder.reason() + ")")
            .collect(Collectors.joining(", "));
    return holders.size() > MAX_LISTED_HOLDERS
        ? listed + " and " + (holders.size() - MAX_LISTED_HOLDERS) + " more"
        : listed;
  }
}
