package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tells the coordinators that attempts are recorded under {@link FormerBucketId#MISSING_BUCKET_ID}.
 * Any access key can cause that, so an event loop sends few such commands. Beyond those, one record
 * for {@link FormerBucketId#ANY_NAME} costs the writes to every new bucket a check.
 */
final class MissingBucketRecorder {
  /** The names that an event loop records in each {@link #RENEWAL_NANOS}. */
  private static final int MAX_NAME_COUNT = 4;

  private static final long RENEWAL_NANOS = Duration.ofMinutes(1).toNanos();

  private record SentCommand(CompletableFuture<Optional<Bucket>> result, long sentNanos) {}

  private final BucketRegistry registry;
  private final LongSupplier nanoClock;
  private final Map<String, SentCommand> commandsByName = new HashMap<>();

  MissingBucketRecorder(BucketRegistry registry, LongSupplier nanoClock) {
    this.registry = registry;
    this.nanoClock = nanoClock;
  }

  /** Returns the bucket {@code name}, or else ensures that its next one checks those records. */
  CompletableFuture<Optional<Bucket>> recordMissingBucket(String name) {
    long nowNanos = nanoClock.getAsLong();
    commandsByName
        .values()
        .removeIf(sent -> sent.result.isDone() && nowNanos - sent.sentNanos >= RENEWAL_NANOS);
    if (!commandsByName.containsKey(name) && commandsByName.size() < MAX_NAME_COUNT) {
      sendCommand(name, nowNanos);
    }
    SentCommand named = commandsByName.get(name);
    CompletableFuture<Boolean> isRecorded =
        named == null
            ? completedFuture(false)
            : named.result.handle(
                (existing, failure) -> failure == null && existing.isEmpty() && hasRecord(name));
    return isRecorded
        .thenCompose(isNamed -> isNamed ? completedFuture(Optional.empty()) : recordAnyName())
        .thenCompose(_ -> registry.fetchBucket(name));
  }

  private CompletableFuture<Optional<Bucket>> recordAnyName() {
    SentCommand last = commandsByName.get(FormerBucketId.ANY_NAME);
    if (last == null
        || last.result.isCompletedExceptionally()
        || (last.result.isDone() && !hasRecord(FormerBucketId.ANY_NAME))) {
      last = sendCommand(FormerBucketId.ANY_NAME, nanoClock.getAsLong());
    }
    return last.result;
  }

  private SentCommand sendCommand(String name, long nowNanos) {
    SentCommand sent = new SentCommand(registry.recordMissingBucket(name), nowNanos);
    commandsByName.put(name, sent);
    return sent;
  }

  private boolean hasRecord(String name) {
    return registry.getFormerIds(name).stream()
        .anyMatch(former -> former.id() == FormerBucketId.MISSING_BUCKET_ID);
  }
}
