package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.xml.XmlElement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds the entries of a DeleteObjects that an earlier attempt of its SDK call has applied. */
public record EarlierEntries(Store store) {
  /**
   * Returns the {@link CallTarget#ofObject objects} that an earlier attempt has deleted, of the
   * keys that several of {@code entries} name. A condition that failed for that reason has left no
   * row.
   */
  public CompletableFuture<Set<CallTarget>> findDeletedObjects(
      Request request, List<XmlElement> entries) {
    if (!request.getClient().mayHaveOtherAttempts()) {
      return completedFuture(Set.of());
    }
    return Futures.collectAll(
            entries.stream()
                .filter(BatchEntries::hasValidKey)
                .collect(groupingBy(entry -> entry.getText("Key")))
                .values()
                .stream()
                .filter(group ->
                    group.size() > 1 && group.stream().anyMatch(EarlierEntries::hasCondition))
                .map(group -> findDeletedObjectsOfKey(request, group))
                .toList())
        .thenApply(objects -> objects.stream().flatMap(Set::stream).collect(toSet()));
  }

  private CompletableFuture<Set<CallTarget>> findDeletedObjectsOfKey(
      Request request, List<XmlElement> entries) {
    return Futures.collectAll(entries.stream().map(entry -> isApplied(request, entry)).toList())
        .thenApply(results -> {
          Set<CallTarget> deleted =
              IntStream.range(0, entries.size())
                  .filter(results::get)
                  .mapToObj(index -> CallTarget.ofObject(entries.get(index)))
                  .collect(toSet());
          // Such an entry may have failed because another version was deleted, or not have arrived.
          if (entries.stream().anyMatch(entry -> hasCondition(entry) && mayAlias(entry, deleted))) {
            throw new CallAppliedException();
          }
          return deleted;
        });
  }

  private static boolean hasCondition(XmlElement entry) {
    return entry.findText("ETag") != null;
  }

  /** Returns whether {@code entry} may name one of its key's {@code objects} in another way. */
  private static boolean mayAlias(XmlElement entry, Set<CallTarget> objects) {
    if (objects.isEmpty() || objects.contains(CallTarget.ofObject(entry))) {
      return false;
    }
    String versionId = entry.findText("VersionId");
    return versionId == null
        || (versionId.equals("null") && objects.contains(CallTarget.ofKey(entry.getText("Key"))));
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
    return store.retries().checkEntry(request, CallTarget.ofEntry(entry)).thenApply(_ -> false);
  }
}
