package dev.tessera.raft.jraft;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.tessera.raft.jraft.ComparisonEntry.PassResult;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the stores of all voters, page by page. Only the whole pass has a result: a majority for
 * one page may include a store that is wrong in another, and must not become a rebuild's source.
 *
 * <p>While all pages are equal, a pass also continues after a store has been reopened. It can then
 * only confirm that the stores are equal: a difference, or a copy that awaits its verification,
 * makes it start again.
 */
final class ComparisonPass {
  /** The IDs of the stores, grouped by equality of all pages so far. Empty before the first. */
  private List<List<Long>> equalStoreIds = List.of();

  private byte[] startKey = new byte[0];
  private boolean repeatsPage;

  /** Whether other stores than those of {@link #equalStoreIds} have hashed some earlier pages. */
  private boolean hasChangedStores;

  ComparisonPass() {}

  ComparisonPass(ComparisonCursor cursor) {
    startKey = cursor.startKey();
    equalStoreIds = List.of(cursor.storeIds());
  }

  /** Returns null at the first page, and once a page has differed. */
  @Nullable ComparisonCursor getCursor() {
    return startKey.length == 0 || equalStoreIds.size() > 1
        ? null
        : new ComparisonCursor(startKey, hasChangedStores ? List.of() : equalStoreIds.getFirst());
  }

  /** Returns the start of the page to hash next. */
  byte[] getStartKey() {
    return startKey;
  }

  /**
   * Adds the {@code reports} of all voters for one log entry with {@link #getStartKey}. Returns the
   * result after the last page, and null before.
   */
  @Nullable PassResult addPage(Collection<PageReport> reports) {
    Map<Long, ByteBuffer> hashesByStoreId =
        reports.stream()
            .collect(toMap(PageReport::storeId, report -> ByteBuffer.wrap(report.digest().hash())));
    if (equalStoreIds.isEmpty()) {
      equalStoreIds = List.of(List.copyOf(hashesByStoreId.keySet()));
    }
    List<Long> storeIds = equalStoreIds.stream().flatMap(List::stream).toList();
    if (storeIds.size() != reports.size() || !hashesByStoreId.keySet().containsAll(storeIds)) {
      // The earlier pages say nothing about another voter or a replaced store.
      if (getCursor() == null) {
        return restartPass();
      }
      hasChangedStores = true;
      equalStoreIds = List.of(List.copyOf(hashesByStoreId.keySet()));
    }
    List<List<Long>> refined =
        equalStoreIds.stream()
            .flatMap(ids ->
                ids.stream()
                    .collect(groupingBy(id -> requireNonNull(hashesByStoreId.get(id))))
                    .values()
                    .stream())
            .toList();
    // A new difference counts only if a second hash shows one too.
    repeatsPage = !repeatsPage && refined.size() > equalStoreIds.size();
    if (repeatsPage) {
      return null;
    }
    if (hasChangedStores && (refined.size() > 1 || reports.stream().anyMatch(PageReport::isCopy))) {
      return restartPass();
    }
    equalStoreIds = refined;
    // The pages of stores that differ can end at different keys. The lowest one skips no row.
    startKey =
        reports.stream()
            .map(report -> report.digest().endKey())
            .filter(endKey -> endKey.length > 0)
            .min(Arrays::compareUnsigned)
            .orElse(new byte[0]);
    return startKey.length > 0 ? null : createResult(reports);
  }

  private @Nullable PassResult restartPass() {
    equalStoreIds = List.of();
    startKey = new byte[0];
    repeatsPage = false;
    hasChangedStores = false;
    return null;
  }

  /** A copy has the errors of its source, so it does not count toward a majority. */
  private PassResult createResult(Collection<PageReport> reports) {
    List<Long> storeIds = reports.stream().map(PageReport::storeId).toList();
    for (List<Long> equalIds : equalStoreIds) {
      long voteCount =
          reports.stream()
              .filter(report -> equalIds.contains(report.storeId()) && !report.isCopy())
              .count();
      if (equalIds.size() == storeIds.size() || voteCount > storeIds.size() / 2) {
        return new PassResult(
            storeIds.stream().filter(equalIds::contains).toList(),
            storeIds.stream().filter(id -> !equalIds.contains(id)).toList());
      }
    }
    return new PassResult(List.of(), storeIds);
  }
}
