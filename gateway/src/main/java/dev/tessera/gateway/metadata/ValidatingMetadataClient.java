package dev.tessera.gateway.metadata;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The {@link MetadataClient} of one event loop. */
public final class ValidatingMetadataClient implements MetadataClient {
  private static final int PREFIX_SLOT_COUNT = 1 << 12;
  private static final int MAX_PENDING_WRITES_PER_PREFIX = 2_048;

  private final GroupDirectory directory;
  private final MetadataCache cache;
  private final ValidatedReads reads;
  private final Listings listings;
  private final RoutedWrites writes;
  private final int[] pendingWritesByPrefix = new int[PREFIX_SLOT_COUNT];

  /** {@code rpc} is a client on {@code scheduler}. {@code random} makes request IDs unique. */
  public ValidatingMetadataClient(
      Scheduler scheduler,
      RpcClient rpc,
      GroupDirectory directory,
      MetadataCache cache,
      RandomGenerator random,
      MeterRegistry metrics) {
    GroupCalls calls = new GroupCalls(scheduler, rpc, directory);
    this.directory = directory;
    this.cache = cache;
    this.reads = new ValidatedReads(calls, cache, metrics);
    this.listings = new Listings(reads);
    this.writes = new RoutedWrites(calls, random, this::cacheWrite);
  }

  @Override
  public CompletableFuture<Optional<ObjectRecord>> getObject(ObjectKey key) {
    return reads
        .read(new Query.GetObject(key))
        .thenApply(result ->
            result instanceof QueryResult.FoundObject(ObjectRecord object)
                ? Optional.of(object)
                : Optional.empty());
  }

  @Override
  public CompletableFuture<ObjectPage> listObjects(
      ObjectKey prefix, ObjectKey start, byte[] delimiter, int maxEntries) {
    return listings.listObjects(prefix, start, delimiter, maxEntries);
  }

  @Override
  public CompletableFuture<Optional<Upload>> getUpload(
      ObjectKey key, String uploadId, boolean includeParts) {
    return reads
        .read(new Query.GetUpload(key, uploadId, includeParts))
        .thenApply(result -> ((QueryResult.UploadSegment) result).uploads().stream().findAny());
  }

  @Override
  public CompletableFuture<List<Upload>> listUploads(
      ObjectKey prefix, ObjectKey start, String afterUploadId, int maxEntries) {
    return listings.listUploads(prefix, start, afterUploadId, maxEntries);
  }

  @Override
  public boolean admitWrite(ObjectKey key) {
    return pendingWritesByPrefix[getPrefixSlot(key)] < MAX_PENDING_WRITES_PER_PREFIX;
  }

  @Override
  public WriteDeadline createDeadline() {
    return directory.getClocks();
  }

  @Override
  public CompletableFuture<MutationStatus> write(Mutation mutation, WriteDeadline deadline) {
    int slot = getPrefixSlot(mutation.key());
    pendingWritesByPrefix[slot]++;
    return writes.write(mutation, deadline).whenComplete((_, _) -> pendingWritesByPrefix[slot]--);
  }

  @Override
  public CompletableFuture<MutationStatus> closeBucket(long bucketId, int attempt) {
    return writes.writeToEachPart(
        KeyRange.ofBucket(bucketId),
        part -> new Mutation.CloseBucket(part.start(), part.end(), attempt));
  }

  @Override
  public CompletableFuture<MutationStatus> reopenBucket(long bucketId, int attempt) {
    return writes.writeToEachPart(
        KeyRange.ofBucket(bucketId),
        part -> new Mutation.ReopenBucket(part.start(), part.end(), attempt));
  }

  private static int getPrefixSlot(ObjectKey key) {
    return KeyHashes.hashParent(key) & (PREFIX_SLOT_COUNT - 1);
  }

  /** Saves the refill when a client reads back what it wrote. */
  private void cacheWrite(int groupId, long version, Mutation mutation) {
    reads.observeCommit(groupId, version);
    if (mutation instanceof Mutation.PutObject put) {
      cache.putEntry(
          new Query.GetObject(put.key()),
          new CacheEntry(groupId, version, new QueryResult.FoundObject(put.object())));
    }
  }
}
