package dev.tessera.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A bucket registry whose local copy changes only through this gateway's own calls. */
final class FakeRegistry implements BucketRegistry {
  volatile CompletableFuture<?> propagation = CompletableFuture.completedFuture(true);
  final Map<String, Bucket> current = new ConcurrentSkipListMap<>();
  volatile boolean available = true;
  final List<Long> changeDeadlines = new CopyOnWriteArrayList<>();
  volatile LongSupplier deadlineSupplier = () -> 0;
  final Map<String, Bucket> cached = new ConcurrentHashMap<>();
  private final Map<String, List<FormerBucketId>> formerIds = new ConcurrentHashMap<>();
  volatile Runnable beforeDeletion = () -> {};
  volatile Runnable beforeCreation = () -> {};
  final AtomicLong missingBucketCommandCount = new AtomicLong();
  final List<BucketCall> calls = new CopyOnWriteArrayList<>();
  private final Map<Long, Change> changesByCallHash = new ConcurrentHashMap<>();
  private volatile BucketCall nextCall;
  private final AtomicLong nextId = new AtomicLong();

  private record Change(BucketCall call, Bucket bucket) {}

  @Override
  public BucketRegistry withActor(String actor) {
    nextCall = null;
    return this;
  }

  @Override
  public BucketRegistry withCall(BucketCall call) {
    calls.add(call);
    nextCall = call;
    return this;
  }

  @Override
  public CompletableFuture<Optional<Bucket>> fetchEarlierResult(String name) {
    BucketCall call = nextCall;
    return completedFuture(
        Optional.ofNullable(call == null ? null : changesByCallHash.get(call.hash()))
            .filter(earlier -> call.isRetryOf(earlier.call()))
            .map(Change::bucket));
  }

  @Override
  public Bucket getCachedBucket(String name) {
    return cached.get(name);
  }

  @Override
  public CompletableFuture<Optional<Bucket>> fetchBucket(String name) {
    return available
        ? completedFuture(Optional.ofNullable(cached.compute(name, (_, _) -> current.get(name))))
        : failedFuture(new RpcException(RpcException.Code.UNAVAILABLE, "No coordinator"));
  }

  @Override
  public CompletableFuture<List<Bucket>> listBuckets() {
    return completedFuture(List.copyOf(current.values()));
  }

  @Override
  public CompletableFuture<Long> fetchDeadline() {
    return completedFuture(deadlineSupplier.getAsLong());
  }

  @Override
  public CompletableFuture<Optional<Bucket>> createBucket(
      String name, boolean enablesLock, long deadlineMillis) {
    beforeCreation.run();
    changeDeadlines.add(deadlineMillis);
    BucketCall call = nextCall;
    nextCall = null;
    Change earlier = call == null ? null : changesByCallHash.get(call.hash());
    if (earlier != null && call.isRetryOf(earlier.call())) {
      return completedFuture(Optional.of(earlier.bucket()));
    }
    if (!current.containsKey(name)) {
      getFormerIds(name).addAll(getFormerIds(FormerBucketId.ANY_NAME));
    }
    Bucket bucket =
        new Bucket(name, nextId.incrementAndGet(), 0, 0, false, List.of(), 0, enablesLock);
    if (current.putIfAbsent(name, bucket) != null) {
      return completedFuture(Optional.empty());
    }
    if (call != null) {
      changesByCallHash.put(call.hash(), new Change(call, bucket));
    }
    return fetchBucket(name);
  }

  @Override
  public CompletableFuture<Optional<Bucket>> finishCreation(Bucket bucket) {
    return update(bucket, old -> old.withLockPending(false));
  }

  @Override
  public CompletableFuture<?> awaitPropagation() {
    return propagation;
  }

  @Override
  public CompletableFuture<Optional<Bucket>> configureBucket(
      Bucket bucket, String name, String value, long deadlineMillis) {
    changeDeadlines.add(deadlineMillis);
    return update(
        bucket,
        old ->
            new Bucket(
                old.name(),
                old.id(),
                0,
                old.deletionAttempt(),
                old.deleting(),
                Stream.concat(
                        old.configuration().stream().filter(other -> !other.name().equals(name)),
                        Stream.ofNullable(value).map(text -> new Attribute(name, text)))
                    .toList(),
                0,
                old.lockPending()));
  }

  @Override
  public CompletableFuture<Optional<Bucket>> startDeletion(Bucket bucket, long deadlineMillis) {
    BucketCall call = nextCall;
    if (call != null) {
      changesByCallHash.put(call.hash(), new Change(call, bucket));
    }
    changeDeadlines.add(deadlineMillis);
    return update(
        bucket, old -> old.deleting() ? old : withDeletion(old, old.deletionAttempt() + 1, true));
  }

  @Override
  public CompletableFuture<Optional<Bucket>> finishDeletion(
      Bucket bucket, boolean delete, long dateMillis) {
    beforeDeletion.run();
    if (delete) {
      getFormerIds(bucket.name()).add(new FormerBucketId(bucket.id(), Long.MAX_VALUE, dateMillis));
    }
    return update(bucket, old -> delete ? null : withDeletion(old, old.deletionAttempt(), false));
  }

  @Override
  public List<FormerBucketId> getFormerIds(String name) {
    return formerIds.computeIfAbsent(name, _ -> new CopyOnWriteArrayList<>());
  }

  @Override
  public CompletableFuture<Optional<Bucket>> recordMissingBucket(String name) {
    missingBucketCommandCount.incrementAndGet();
    getFormerIds(name).add(new FormerBucketId(FormerBucketId.MISSING_BUCKET_ID, Long.MAX_VALUE));
    return fetchBucket(name);
  }

  static Bucket withDeletion(Bucket bucket, int attempt, boolean deleting) {
    return bucket.withDeletion(attempt, deleting, 0);
  }

  private CompletableFuture<Optional<Bucket>> update(Bucket bucket, UnaryOperator<Bucket> change) {
    current.computeIfPresent(bucket.name(), (_, old) -> change.apply(old));
    return fetchBucket(bucket.name());
  }
}
