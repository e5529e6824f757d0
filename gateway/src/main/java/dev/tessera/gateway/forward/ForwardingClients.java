package dev.tessera.gateway.forward;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.metadata.QueryReader;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decorates the clients of one S3 event loop. While the gateway is busy, they go through each key's
 * owner, and repeat an operation directly if that fails. A repeated read has no effect, a repeated
 * blob write leaves an orphan, and a group applies a repeated metadata request once.
 */
public final class ForwardingClients {
  /** With fewer cells, direct batches are large enough (journal/cells.md). */
  private static final int MIN_CELL_COUNT = Integer.getInteger("tessera.minCells", 2);

  private final Scheduler scheduler;
  private final Supplier<Ownership> ownerships;
  private final Forwarder forwarder;

  public ForwardingClients(
      Scheduler scheduler, Supplier<Ownership> ownerships, Forwarder forwarder) {
    this.scheduler = scheduler;
    this.ownerships = ownerships;
    this.forwarder = forwarder;
  }

  public QueryReader decorateReads(QueryReader direct) {
    return (query, requester) ->
        isForwarding()
            ? forwardOperation(
                query.getStart(),
                ForwardRpc.READ,
                new ForwardRpc.Read(query, requester.needsContent()),
                OwnerService::readQuery,
                () -> direct.readQuery(query, requester))
            : direct.readQuery(query, requester);
  }

  /** Returns a client that forwards {@link MetadataRpc#WRITE}. */
  public RpcClient decorateRpc(RpcClient direct) {
    return new RpcClient() {
      @Override
      @SuppressWarnings("unchecked") // The method's ID determines its types.
      public <Q, R> CompletableFuture<R> call(
          String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
        if (method.id() != MetadataRpc.WRITE.id() || !isForwarding()) {
          return direct.call(address, method, request, timeoutMillis);
        }
        WriteRequest write = (WriteRequest) request;
        return (CompletableFuture<R>)
            forwardOperation(
                write.mutations().getFirst().key(),
                ForwardRpc.WRITE_METADATA,
                new ForwardRpc.MetadataWrite(address, write, timeoutMillis),
                OwnerService::writeMetadata,
                () -> direct.call(address, MetadataRpc.WRITE, write, timeoutMillis));
      }

      @Override
      public FailureDetector getFailureDetector() {
        return direct.getFailureDetector();
      }
    };
  }

  public BlobClient decorateBlobs(BlobClient direct) {
    return new ForwardingBlobClient(this, direct, null);
  }

  /** Forwards the writes of the small object {@code key}, if there is one. */
  private record ForwardingBlobClient(
      ForwardingClients clients, BlobClient direct, @Nullable ObjectKey key) implements BlobClient {
    @Override
    public BlobClient bindToObject(ObjectKey objectKey, long size) {
      return size > 0 && size <= ForwardRpc.MAX_BLOB_BYTES && clients.isForwarding()
          ? new ForwardingBlobClient(clients, direct, objectKey)
          : this;
    }

    @Override
    public CompletableFuture<BlobRef> writeBlob(ByteBuf data) {
      if (key == null) {
        return direct.writeBlob(data);
      }
      byte[] bytes = ByteBufUtil.getBytes(data);
      data.release();
      return clients.forwardOperation(
          key,
          ForwardRpc.WRITE_BLOB,
          new ForwardRpc.BlobWrite(bytes),
          OwnerService::writeBlob,
          () -> direct.writeBlob(Unpooled.wrappedBuffer(bytes)));
    }

    @Override
    public CompletableFuture<ByteBuf> readBlob(BlobRef blob, int offset, int length) {
      return direct.readBlob(blob, offset, length);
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

  private boolean isForwarding() {
    if (scheduler.getPacingLevel() == 0) {
      return false;
    }
    Ownership ownership = ownerships.get();
    return ownership.getCellCount() >= MIN_CELL_COUNT && ownership.getOwnerCount() > 1;
  }

  private <Q, R> CompletableFuture<R> forwardOperation(
      ObjectKey key,
      RpcMethod<Q, R> method,
      Q request,
      BiFunction<OwnerService, Q, CompletableFuture<R>> handler,
      Supplier<CompletableFuture<R>> fallback) {
    CompletableFuture<R> result = new CompletableFuture<>();
    Forwarder.Call<Q, R> call =
        new Forwarder.Call<>(
            key,
            method,
            request,
            handler,
            value -> scheduler.execute(() -> result.complete(value)),
            () ->
                scheduler.execute(() ->
                    Futures.onComplete(
                        fallback.get(), result::complete, result::completeExceptionally)));
    forwarder.getScheduler().execute(() -> forwarder.sendCall(call));
    return result;
  }
}
