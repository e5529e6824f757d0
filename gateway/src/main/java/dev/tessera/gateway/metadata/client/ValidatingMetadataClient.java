package dev.tessera.gateway.metadata.client;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.PrefixWatcher;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.WriteListener;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.DateLimits;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.gateway.metadata.read.CacheEntry;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.metadata.read.ValidatedReads;
import dev.tessera.gateway.metadata.watch.MarkerWatcher;
import dev.tessera.gateway.metadata.write.RoutedWrites;
import dev.tessera.gateway.pool.OwnerTasks;
import dev.tessera.gateway.pool.PoolQueues;
import dev.tessera.gateway.pool.PooledReads;
import dev.tessera.gateway.pool.ReceivedBlobs;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.batch.BatchLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@link MetadataClient} of one event loop. */
public final class ValidatingMetadataClient implements MetadataClient, OwnerTasks.DirectMetadata {

  private final GroupDirectory directory;
  private final MetadataCache cache;
  private final ValidatedReads reads;
  private final RoutedWrites writes;
  private final PrefixWatcher watcher;
  private final BatchLoop localLoop;
  private @Nullable PooledReads pooledReads;

  /**
   * Creates a client that must be used on the scheduler of {@code local}.
   *
   * @param shared carries the calls while it delays them; it may be equal to {@code local}
   * @param random selects the audited hits
   */
  public ValidatingMetadataClient(
      MetadataQueues local, MetadataQueues shared, RandomGenerator random, MeterRegistry metrics) {
    this.directory = local.calls.getDirectory();
    this.cache = local.cache;
    this.watcher = new MarkerWatcher(local.calls);
    this.localLoop = local.calls.getLoop();
    this.reads = new ValidatedReads(local.reads, shared.reads, random, metrics);
    this.writes = new RoutedWrites(local.writes, shared.writes, this::cacheWrite, metrics);
  }

  /** Sends the reads that start from now on to their owners, while {@code pool} has any. */
  public void joinPool(PoolQueues pool, ReceivedBlobs blobs) {
    pooledReads = new PooledReads(localLoop, pool, directory, blobs, reads::startRead);
  }

  @Override
  public PrefixWatcher getPrefixWatcher() {
    return watcher;
  }

  @Override
  public boolean allowsWireVersion(int version) {
    return directory.allowsWireVersion(version);
  }

  @Override
  public OptionalLong correctTime(long localMillis) {
    return directory.getWallClocks().correctTime(localMillis);
  }

  @Override
  public DateLimits getDateLimits() {
    return directory.getDateLimits();
  }

  @Override
  public List<LostDates> getLostDates() {
    return directory.getLostDates();
  }

  @Override
  public WriteDeadline createDeadline() {
    return directory.getClocks();
  }

  @Override
  public void startWrite(Mutation mutation, WriteSource source, WriteListener listener) {
    writes.startWrite(mutation, source, listener);
  }

  @Override
  public CompletableFuture<MutationStatus> writeToEachPart(
      KeyRange range, Function<KeyRange, Mutation> createMutation) {
    return writes.writeToEachPart(range, createMutation);
  }

  @Override
  public List<KeyRange> splitBucket(long bucketId) {
    return directory.getTable().splitRange(KeyRange.ofBucket(bucketId));
  }

  @Override
  public void startRead(Query query, ReadListener listener) {
    if (pooledReads == null) {
      startDirectRead(query, listener);
    } else {
      pooledReads.startRead(query, listener);
    }
  }

  @Override
  public void startDirectRead(Query query, ReadListener listener) {
    reads.startRead(query, listener);
  }

  @Override
  public void cacheWrites(WriteRequest request, WriteResult.Applied result) {
    for (int index = 0; index < request.mutations().size(); index++) {
      if (result.isStoredAsSent(index)) {
        cacheWrite(
            request.groupId(),
            result.version(),
            request.mutations().get(index),
            result.results().get(index));
      }
    }
  }

  /** Saves the refill when a client reads back what it wrote. */
  private void cacheWrite(int groupId, long version, Mutation mutation, MutationResult result) {
    reads.observeCommit(groupId, version);
    if (mutation instanceof Mutation.PutObject put) {
      cache.putEntry(
          new Query.GetObject(put.key()),
          groupId,
          new CacheEntry(
              version,
              new QueryResult.FoundObject(
                  ObjectRecord.CODEC.encode(put.object().withVersion(result.version())))));
    }
  }
}
