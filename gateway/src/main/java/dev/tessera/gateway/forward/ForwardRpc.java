package dev.tessera.gateway.forward;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.RpcMethod;

/** The procedures of an owner gateway. Any gateway serves them for any key. */
final class ForwardRpc {
  /** A larger blob goes directly to or from storage, because its bytes cost more than a message. */
  static final int MAX_BLOB_BYTES = 64 << 10;

  static final RpcMethod<Read, QueryResult> READ =
      RpcMethod.of(160, "forwardRead", Read.class, QueryResult.class).onPacedLane();
  static final RpcMethod<BlobWrite, BlobRef> WRITE_BLOB =
      RpcMethod.of(161, "forwardBlobWrite", BlobWrite.class, BlobRef.class).onPacedLane();
  static final RpcMethod<MetadataWrite, WriteResult> WRITE_METADATA =
      RpcMethod.of(162, "forwardMetadataWrite", MetadataWrite.class, WriteResult.class)
          .onPacedLane();

  private ForwardRpc() {}

  /** With {@code includesContent}, an object of one small blob is returned with inline bytes. */
  public record Read(Query query, boolean includesContent) {}

  public record BlobWrite(byte[] data) {}

  /** A request that its sender has stamped, and that the owner passes on unchanged. */
  public record MetadataWrite(String leaderAddress, WriteRequest request, long timeoutMillis) {}
}
