package dev.tessera.gateway.pool;

import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.gateway.blob.ReplicatedBlobClient;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.gateway.pool.PoolServer.Caller;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.pool.PoolRpc.BlobStored;
import dev.tessera.protocol.pool.PoolRpc.Declined;
import dev.tessera.protocol.pool.PoolRpc.Read;
import dev.tessera.protocol.pool.PoolRpc.ReadResult;
import dev.tessera.protocol.pool.PoolRpc.RelayWrite;
import dev.tessera.protocol.pool.PoolRpc.StoreBlob;
import dev.tessera.protocol.pool.PoolRpc.Task;
import dev.tessera.protocol.pool.PoolRpc.WriteRelayed;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Runs other gateways' tasks like this gateway's own requests, whoever owns their keys by its map.
 * It forwards none, and declines any that fails or whose group it cannot reach.
 */
public final class OwnerTasks implements PoolServer.TaskRunner {
  private static final byte[] NO_BYTES = {};

  /** One event loop's access to the metadata groups, which uses no other gateway. */
  public interface DirectMetadata {
    /** Uses only validations and refills that start after this call. */
    void startDirectRead(Query query, ReadListener listener);

    /** Caches the objects that {@code request} has stored. */
    void cacheWrites(WriteRequest request, WriteResult.Applied result);
  }

  private final Scheduler scheduler;
  private final BatchLoop sharedLoop;
  private final RpcClient sharedRpc;
  private final GroupDirectory directory;
  private final DirectMetadata metadata;
  private final ReplicatedBlobClient blobs;

  /** {@code metadata} and {@code blobs} belong to {@code scheduler}. */
  public OwnerTasks(
      Scheduler scheduler,
      PoolQueues queues,
      GroupDirectory directory,
      DirectMetadata metadata,
      ReplicatedBlobClient blobs) {
    this.scheduler = scheduler;
    this.sharedLoop = queues.context.loop();
    this.sharedRpc = queues.context.rpc();
    this.directory = directory;
    this.metadata = metadata;
    this.blobs = blobs;
  }

  @Override
  public void startTask(Task task, Caller caller) {
    switch (task) {
      case Read read when canReachGroup(read.query().getStart()) -> startRead(read, caller);
      case StoreBlob store when canReachGroup(store.key()) -> storeBlob(store, caller);
      case RelayWrite relay -> relayWrite(relay.call(), caller);
      default -> caller.completeTask(new Declined());
    }
  }

  private boolean canReachGroup(ObjectKey key) {
    Route route = directory.getTable().findRoute(key);
    return route != null && route.record().canReachMajority(sharedRpc.getFailureDetector());
  }

  private void startRead(Read read, Caller caller) {
    OwnedRead owned = new OwnedRead(read, caller);
    metadata.startDirectRead(read.query(), owned);
  }

  private void storeBlob(StoreBlob store, Caller caller) {
    blobs.raiseGeneration(store.minGeneration()); // Then the caller's lease covers the blob.
    blobs.startWrite(
        Unpooled.wrappedBuffer(store.data()),
        new BlobWriteListener() {
          @Override
          public ObjectKey getKey() {
            return store.key();
          }

          @Override
          public void onBlobWritten(BlobRef blob) {
            caller.completeTask(new BlobStored(blob));
          }

          @Override
          public void onBlobWriteFailed(RuntimeException failure) {
            caller.completeTask(new Declined());
          }
        });
  }

  private void relayWrite(MetadataRpc.WriteCall call, Caller caller) {
    int groupId = call.request().groupId();
    EpochRecord record = directory.getTable().getRecord(groupId);
    String address = record.leader().address();
    if (record.epoch() == 0 || sharedRpc.getFailureDetector().isSuspected(address)) {
      caller.completeTask(new Declined());
      return;
    }
    Futures.onComplete(
        sharedLoop.submitCall(
            scheduler,
            () ->
                sharedRpc.call(address, MetadataRpc.WRITE, call, OwnerChannel.TASK_TIMEOUT_MILLIS)),
        result -> {
          if (result instanceof WriteResult.Applied applied) {
            metadata.cacheWrites(call.request(), applied);
          }
          caller.completeTask(new WriteRelayed(result));
        },
        _ -> {
          directory.requestRefresh(groupId);
          caller.completeTask(new Declined());
        });
  }

  /** Reads the metadata, and then the blob that the caller has asked for. */
  private final class OwnedRead implements ReadListener {
    private final Read read;
    private final Caller caller;

    OwnedRead(Read read, Caller caller) {
      this.read = read;
      this.caller = caller;
    }

    @Override
    public boolean isWaiting() {
      return caller.isWaiting();
    }

    @Override
    public @Nullable ContentRequest getContentRequest() {
      return read.content();
    }

    @Override
    public void onReadCompleted(QueryResult result) {
      // The caller learns an epoch's lost dates with its route, so it must know the result's epoch.
      Route route = directory.getTable().findRoute(read.query().getStart());
      if (route == null
          || route.groupId() != read.groupId()
          || route.record().epoch() > read.epoch()) {
        caller.completeTask(new Declined());
        return;
      }
      ContentRequest content = read.content();
      BlobRef blob = content == null ? null : content.selectBlob(result);
      if (blob == null) {
        caller.completeTask(new ReadResult(result, null, NO_BYTES));
      } else {
        attachBlob(result, blob);
      }
    }

    @Override
    public void onReadFailed(RuntimeException failure) {
      caller.completeTask(new Declined());
    }

    private void attachBlob(QueryResult result, BlobRef blob) {
      blobs.startRead(
          blob,
          0,
          blob.length(),
          new BlobReadListener() {
            @Override
            public void onBlobRead(ByteBuf data) {
              byte[] bytes = ByteBufUtil.getBytes(data);
              data.release();
              caller.completeTask(new ReadResult(result, blob, bytes));
            }

            @Override
            public void onBlobReadFailed(RuntimeException failure) {
              caller.completeTask(new ReadResult(result, null, NO_BYTES));
            }
          });
    }
  }
}
