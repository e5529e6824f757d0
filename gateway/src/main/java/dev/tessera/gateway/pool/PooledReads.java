package dev.tessera.gateway.pool;

import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.pool.PoolRpc.Read;
import dev.tessera.protocol.pool.PoolRpc.ReadResult;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import dev.tessera.rpc.batch.BatchLoop;
import java.util.function.BiConsumer;

/**
 * Sends one event loop's reads to their owners. An owner starts its read after the task has
 * arrived, and so after the client's request, which makes its result linearizable for that request
 * too.
 */
public final class PooledReads {
  private static final int MAX_PENDING_READ_COUNT = 32_768;

  private final BatchLoop localLoop;
  private final OwnerSelector selector;
  private final GroupDirectory directory;
  private final ReceivedBlobs blobs;
  private final BiConsumer<Query, ReadListener> directReader;
  private int pendingCount;

  /**
   * Creates a reader that must be used on the scheduler of {@code localLoop}.
   *
   * @param directReader starts the reads that no other gateway serves
   */
  public PooledReads(
      BatchLoop localLoop,
      PoolQueues queues,
      GroupDirectory directory,
      ReceivedBlobs blobs,
      BiConsumer<Query, ReadListener> directReader) {
    this.localLoop = localLoop;
    this.selector = new OwnerSelector(queues);
    this.directory = directory;
    this.blobs = blobs;
    this.directReader = directReader;
  }

  /** A listener that holds earlier results reads directly, which reserves their memory. */
  public void startRead(Query query, ReadListener listener) {
    Route route =
        selector.isEnabled()
                && pendingCount < MAX_PENDING_READ_COUNT
                && listener.getRetainedBytes() == 0
            ? directory.getTable().findRoute(query.getStart())
            : null;
    OwnerChannel channel =
        route == null ? null : selector.selectChannel(route.groupId(), query.getStart());
    if (route == null || channel == null) {
      directReader.accept(query, listener);
      return;
    }
    RequestTrace trace = listener.getTrace();
    if (trace != null) {
      trace.recordNode(channel.getOwner());
    }
    ContentRequest content = listener.getContentRequest();
    if (content != null) {
      content = blobs.excludeCachedBlob(query, content);
    }
    pendingCount++;
    localLoop.getMeter().recordStart();
    channel.submitTask(
        new ForwardedRead(
            new Read(query, route.groupId(), route.record().epoch(), content), listener));
  }

  private final class ForwardedRead extends ForwardedTask {
    private final Query query;
    private final ReadListener listener;

    ForwardedRead(Read read, ReadListener listener) {
      super(read, localLoop.getScheduler());
      this.query = read.query();
      this.listener = listener;
    }

    @Override
    void onResult(TaskResult result) {
      pendingCount--;
      localLoop.getMeter().recordEnd();
      if (result instanceof ReadResult read) {
        BlobRef blob = read.blob();
        if (blob != null) {
          blobs.putBlob(query, blob, read.blobData());
        }
        listener.onReadCompleted(read.result());
        return;
      }
      RequestTrace trace = listener.getTrace();
      if (trace != null) {
        trace.recordRetry();
      }
      directReader.accept(query, listener);
    }
  }
}
