package dev.tessera.gateway.metadata.client;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.WriteListener;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.DateLimits;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.gateway.metadata.read.CacheEntry;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.metadata.read.ValidatedReads;
import dev.tessera.gateway.metadata.write.RoutedWrites;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The {@link MetadataClient} of one event loop. */
public final class ValidatingMetadataClient implements MetadataClient {

  private final GroupDirectory directory;
  private final MetadataCache cache;
  private final ValidatedReads reads;
  private final RoutedWrites writes;

  /**
   * {@code rpc} is a client on {@code scheduler}. {@code random} makes request IDs unique, and
   * selects the audited hits.
   */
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
    this.reads = new ValidatedReads(calls, cache, random, metrics);
    this.writes = new RoutedWrites(calls, random, this::cacheWrite, metrics);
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
    Futures.forwardOutcome(
        writes.writeMutation(mutation, source),
        listener::onWriteCompleted,
        listener::onWriteFailed);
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
    Futures.forwardOutcome(
        reads.readQuery(query, listener), listener::onReadCompleted, listener::onReadFailed);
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
