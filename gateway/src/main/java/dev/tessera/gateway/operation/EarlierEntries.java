package dev.tessera.gateway.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.tessera.rpc.Futures;
import dev.tessera.s3.Names;
import dev.tessera.s3.xml.XmlElement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Finds the entries of a DeleteObjects that an earlier attempt of its SDK call has applied. */
record EarlierEntries(Store store) {
  /**
   * Returns the {@link CallTarget#ofObject objects} that several of {@code entries} name, and that
   * an earlier attempt has deleted. A condition that failed for that reason has left no row.
   */
  CompletableFuture<Set<CallTarget>> findDeletedObjects(Request request, List<XmlElement> entries) {
    if (!Invocations.isRetry(request) && !store.buckets().mayBeRepeated(request)) {
      return completedFuture(Set.of());
    }
    List<CompletableFuture<Optional<CallTarget>>> checks =
        entries.stream().collect(groupingBy(CallTarget::ofObject)).values().stream()
            .filter(group -> group.size() > 1)
            .filter(group -> group.stream().anyMatch(entry -> entry.findText("ETag") != null))
            .flatMap(EarlierEntries::selectValidEntries)
            .map(entry ->
                isApplied(request, entry)
                    .thenApply(isApplied ->
                        Optional.of(CallTarget.ofObject(entry)).filter(_ -> isApplied)))
            .toList();
    return Futures.collectAll(checks)
        .thenApply(objects -> objects.stream().flatMap(Optional::stream).collect(toSet()));
  }

  /** Fails with {@link CallAppliedException} if an earlier attempt has applied any entry. */
  CompletableFuture<?> checkEntries(Request request, List<XmlElement> entries) {
    return Futures.collectAll(
        selectValidEntries(entries).map(entry -> checkEntry(request, entry)).toList());
  }

  private CompletableFuture<Boolean> isApplied(Request request, XmlElement entry) {
    return checkEntry(request, entry)
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof CallAppliedException
                ? completedFuture(true)
                : failedFuture(failure));
  }

  /** Completes with false, or fails. */
  private CompletableFuture<Boolean> checkEntry(Request request, XmlElement entry) {
    return store.attempts().checkEntry(request, CallTarget.ofEntry(entry)).thenApply(_ -> false);
  }

  private static Stream<XmlElement> selectValidEntries(List<XmlElement> entries) {
    return entries.stream()
        .filter(entry -> entry.getText("Key").getBytes(UTF_8).length <= Names.MAX_KEY_BYTES);
  }
}
