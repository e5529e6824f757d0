package dev.tessera.gateway.pool;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.gateway.blob.ReplicatedBlobClient;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.pool.PoolRpc.BlobStored;
import dev.tessera.protocol.pool.PoolRpc.StoreBlob;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import dev.tessera.rpc.batch.BatchLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * Has the owner of a key store its short blobs, which also caches them where they will be read.
 * After a bypass, the owner's copy is an orphan, like that of any failed attempt.
 */
public final class PooledBlobClient implements BlobClient {
  private static final int MAX_PENDING_BLOB_COUNT = 1_024;

  private final BatchLoop localLoop;
  private final OwnerSelector selector;
  private final GroupDirectory directory;
  private final ReplicatedBlobClient direct;
  private int pendingCount;

  /**
   * Creates a client that must be used on the scheduler of {@code localLoop} and {@code direct}.
   */
  public PooledBlobClient(
      BatchLoop localLoop,
      PoolQueues queues,
      GroupDirectory directory,
      ReplicatedBlobClient direct) {
    this.localLoop = localLoop;
    this.selector = new OwnerSelector(queues);
    this.directory = directory;
    this.direct = direct;
  }

  @Override
  public void startWrite(ByteBuf data, BlobWriteListener listener) {
    ObjectKey key =
        selector.isEnabled()
                && data.isReadable()
                && data.readableBytes() <= AttachedBlob.MAX_LENGTH
                && pendingCount < MAX_PENDING_BLOB_COUNT
            ? listener.getKey()
            : null;
    Route route = key == null ? null : directory.getTable().findRoute(key);
    OwnerChannel channel =
        key == null || route == null ? null : selector.selectChannel(route.groupId(), key);
    if (key == null || channel == null) {
      direct.startWrite(data, listener);
      return;
    }
    RequestTrace trace = listener.getTrace();
    if (trace != null) {
      trace.recordNode(channel.getOwner());
    }
    StoreBlob store = new StoreBlob(key, direct.leaseGeneration(), ByteBufUtil.getBytes(data));
    data.release();
    pendingCount++;
    localLoop.getMeter().recordStart();
    channel.submitTask(
        new ForwardedTask(store, localLoop.getScheduler()) {
          @Override
          void onResult(TaskResult result) {
            pendingCount--;
            localLoop.getMeter().recordEnd();
            if (result instanceof BlobStored(BlobRef blob)) {
              direct.raiseGeneration(blob.generation());
              listener.onBlobWritten(blob);
            } else {
              direct.startWrite(Unpooled.wrappedBuffer(store.data()), listener);
            }
          }
        });
  }

  @Override
  public void startRead(BlobRef blob, int offset, int length, BlobReadListener listener) {
    direct.startRead(blob, offset, length, listener);
  }

  @Override
  public Runnable retainBlobs(List<BlobRef> blobs) {
    return direct.retainBlobs(blobs);
  }

  @Override
  public Runnable beginUpload() {
    return direct.beginUpload();
  }
}
