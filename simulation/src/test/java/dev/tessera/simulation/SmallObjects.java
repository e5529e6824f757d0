package dev.tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** PUTs and GETs of objects with one small blob, by the steps of the S3 operations. */
record SmallObjects(MetadataClient metadata, BlobClient blobs) {
  CompletableFuture<MutationResult> putObject(ObjectKey key, long modifiedMillis) {
    CompletableFuture<BlobRef> stored = new CompletableFuture<>();
    blobs.startWrite(
        Unpooled.wrappedBuffer(createContent(key)),
        new BlobWriteListener() {
          @Override
          public ObjectKey getKey() {
            return key;
          }

          @Override
          public void onBlobWritten(BlobRef blob) {
            stored.complete(blob);
          }

          @Override
          public void onBlobWriteFailed(RuntimeException failure) {
            stored.completeExceptionally(failure);
          }
        });
    return stored.thenCompose(blob -> {
      ObjectRecord object =
          new ObjectRecord(
              new ObjectSummary(blob.length(), modifiedMillis, "0123456789abcdef".repeat(2)),
              new Content(new byte[0], List.of(blob)),
              List.of(),
              List.of(),
              null,
              null);
      return metadata.writeMutation(
          new Mutation.PutObject(key, object, Condition.NONE),
          WriteSource.withoutClient(metadata.createDeadline()));
    });
  }

  /** Fails if the object exists with another content than {@link #putObject} stores. */
  CompletableFuture<?> getObject(ObjectKey key) {
    CompletableFuture<QueryResult> found = new CompletableFuture<>();
    CompletableFuture<?> result = found.thenCompose(object -> readContent(key, object));
    metadata.startRead(
        new Query.GetObject(key),
        new ReadListener() {
          @Override
          public ContentRequest getContentRequest() {
            return ContentRequest.UNCONDITIONAL;
          }

          @Override
          public boolean isWaiting() {
            return true;
          }

          @Override
          public void onReadCompleted(QueryResult object) {
            found.complete(object);
          }

          @Override
          public void onReadFailed(RuntimeException failure) {
            found.completeExceptionally(failure);
          }
        });
    return result;
  }

  private CompletableFuture<Void> readContent(ObjectKey key, QueryResult result) {
    BlobRef blob = ContentRequest.UNCONDITIONAL.selectBlob(result);
    return blob == null
        ? completedFuture(null)
        : blobs
            .readBlob(blob, 0, blob.length())
            .thenAccept(data -> {
              assertThat(ByteBufUtil.getBytes(data)).isEqualTo(createContent(key));
              data.release();
            });
  }

  private static byte[] createContent(ObjectKey key) {
    return Arrays.copyOf(key.toString().getBytes(UTF_8), 1_025);
  }
}
