package dev.tessera.gateway.forward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.metadata.QueryReader;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcServer;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs forwarded operations with the ordinary clients of one event loop, and never forwards them.
 */
public record OwnerService(QueryReader reads, BlobClient blobs, RpcClient rpc) {
  /** {@code services} returns the instance of the calling event loop. */
  public static void registerMethods(RpcServer server, Supplier<OwnerService> services) {
    server.register(ForwardRpc.READ, read -> services.get().readQuery(read));
    server.register(ForwardRpc.WRITE_BLOB, write -> services.get().writeBlob(write));
    server.register(ForwardRpc.WRITE_METADATA, write -> services.get().writeMetadata(write));
  }

  CompletableFuture<QueryResult> readQuery(ForwardRpc.Read read) {
    CompletableFuture<QueryResult> result = reads.readQuery(read.query(), Requester.ALWAYS_WAITING);
    return read.includesContent() ? result.thenCompose(this::inlineContent) : result;
  }

  CompletableFuture<BlobRef> writeBlob(ForwardRpc.BlobWrite write) {
    return blobs.writeBlob(Unpooled.wrappedBuffer(write.data()));
  }

  CompletableFuture<WriteResult> writeMetadata(ForwardRpc.MetadataWrite write) {
    return rpc.call(
        write.leaderAddress(), MetadataRpc.WRITE, write.request(), write.timeoutMillis());
  }

  /** If the blob cannot be read, the sender gets its reference, and handles the failure itself. */
  private CompletableFuture<QueryResult> inlineContent(QueryResult result) {
    ObjectRecord object = result.findObject().orElse(null);
    if (object == null
        || object.content().blobs().size() != 1
        || object.content().inlineBytes().length > 0
        || object.summary().size() > ForwardRpc.MAX_BLOB_BYTES) {
      return completedFuture(result);
    }
    BlobRef blob = object.content().blobs().getFirst();
    return blobs
        .readBlob(blob, 0, blob.length())
        .handle((data, failure) -> {
          if (failure != null) {
            return result;
          }
          Content content = new Content(ByteBufUtil.getBytes(data), List.of());
          data.release();
          return new QueryResult.FoundObject(
              ObjectRecord.CODEC.encode(object.withContent(content)));
        });
  }
}
