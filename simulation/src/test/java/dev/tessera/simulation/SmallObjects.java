package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.blob.BlobClient;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** PUTs and GETs of objects with one small blob, by the steps of the S3 operations. */
record SmallObjects(MetadataClient metadata, BlobClient blobs) {
  CompletableFuture<MutationResult> putObject(ObjectKey key, long modifiedMillis) {
    byte[] bytes = createContent(key);
    CompletableFuture<Content> stored =
        bytes.length <= metadata.getMaxInlineLength()
            ? completedFuture(new Content(bytes, List.of()))
            : blobs
                .writeBlob(Unpooled.wrappedBuffer(bytes), key)
                .thenApply(blob -> new Content(new byte[0], List.of(blob)));
    return stored.thenCompose(content -> {
      ObjectSummary summary =
          new ObjectSummary(bytes.length, modifiedMillis, "0123456789abcdef".repeat(2));
      return metadata.writeMutation(
          new Mutation.PutObject(
              key,
              new ObjectRecord(summary, content, List.of(), List.of(), null, null),
              Condition.NONE),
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
    return BodyChecker.createBody(key.toString());
  }
}
