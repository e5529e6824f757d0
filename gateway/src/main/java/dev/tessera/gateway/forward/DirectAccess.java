package dev.tessera.gateway.forward;

import dev.tessera.cache.BlobCache;
import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The alternative to cells: every gateway serves every key, over one paced connection to each
 * process, and a refill brings the small blob. See journal/cells.md.
 */
public final class DirectAccess {
  public static final boolean ENABLED = Boolean.getBoolean("tessera.direct");
  private static final int MAX_BLOB_BYTES = 16 << 10;
  private static final RpcMethod<ReadRequest, Refill> REFILL =
      RpcMethod.of(169, "refill", ReadRequest.class, Refill.class);

  private DirectAccess() {}

  public record Blob(BlobRef ref, byte[] data) {}

  public record Refill(ReadResponse response, List<Blob> blobs) {}

  /** Returns a gateway's client. */
  public static RpcClient decorateClient(RpcClient client, BlobCache cache) {
    return new RpcClient() {
      @Override
      @SuppressWarnings("unchecked") // The method's ID determines its types.
      public <Q, R> CompletableFuture<R> call(
          String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
        if (method.id() != MetadataRpc.READ.id()) {
          return client.call(address, method.onPacedLane(), request, timeoutMillis);
        }
        return client
            .call(address, REFILL.onPacedLane(), (ReadRequest) request, timeoutMillis)
            .thenApply(refill -> {
              refill.blobs().forEach(blob -> cache.put(blob.ref(), ByteBuffer.wrap(blob.data())));
              return (R) refill.response();
            });
      }

      @Override
      public FailureDetector getFailureDetector() {
        return client.getFailureDetector();
      }
    };
  }

  /** Returns a metadata node's server. {@code blobs} returns the client of the calling loop. */
  public static RpcServer decorateServer(RpcServer server, Supplier<BlobClient> blobs) {
    return new RpcServer() {
      @Override
      @SuppressWarnings("unchecked") // The method's ID determines its types.
      public <Q, R> void register(
          RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        server.register(method, handler);
        if (method.id() == MetadataRpc.READ.id()) {
          server.register(
              REFILL,
              request -> {
                BlobClient client = blobs.get();
                return handler
                    .apply((Q) request)
                    .thenComposeAsync(
                        response -> attachBlobs((ReadResponse) response, client),
                        io.netty.util.internal.ThreadExecutorMap.currentExecutor());
              });
        }
      }
    };
  }

  private static CompletableFuture<Refill> attachBlobs(ReadResponse response, BlobClient client) {
    return Futures.collectSuccesses(
            response.results().stream()
                .flatMap(result -> result.findObject().stream())
                .flatMap(object -> object.content().blobs().stream())
                .filter(ref -> ref.length() <= MAX_BLOB_BYTES)
                .map(ref ->
                    client
                        .readBlob(ref, 0, ref.length())
                        .thenApply(data -> {
                          Blob blob = new Blob(ref, ByteBufUtil.getBytes(data));
                          data.release();
                          return blob;
                        }))
                .toList())
        .thenApply(blobs -> new Refill(response, blobs));
  }
}
