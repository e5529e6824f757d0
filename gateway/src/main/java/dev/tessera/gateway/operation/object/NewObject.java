package dev.tessera.gateway.operation.object;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.request.ContentRequiredException;
import dev.tessera.gateway.operation.request.FutureWrites;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.UploadOperation;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.transfer.ContentWriter;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.server.S3Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Everything about an object to create except its bytes. */
record NewObject(
    String name,
    List<Attribute> headers,
    List<Attribute> tags,
    Condition condition,
    @Nullable ObjectLock lock) {
  /** An object up to 1 KiB is stored in its metadata record, without a blob. */
  static final ContentWriter.Limits LIMITS = ContentWriter.Limits.ofInlineThreshold(1024);

  /** Returns the object that the {@code result} of {@link #createMutation} has stored. */
  static ObjectRecord getCommittedObject(Mutation mutation, MutationResult result) {
    return ((Mutation.PutObject) mutation).object().withVersion(result.version());
  }

  /** Adds the headers that describe the {@code stored} object of a PUT or form. */
  static S3Response setResponseHeaders(Request request, S3Response response, ObjectRecord stored) {
    VersionHeaders.setNewVersion(response, stored).setEtag(stored.summary().etag());
    request.encryption.setHeaders(response, stored.content().findKey());
    return Checksums.setHeaders(response, request.encryption.decryptChecksum(stored.checksum()));
  }

  Mutation createMutation(ObjectKey key, StoredContent stored, long nowMillis) {
    return new Mutation.PutObject(
        key,
        new ObjectRecord(
            stored.createSummary(nowMillis),
            stored.content(),
            headers,
            tags,
            stored.checksum(),
            null,
            null,
            lock),
        condition);
  }

  /**
   * Replaces {@code source}, which {@link #condition} names, by this object with the same content.
   * Fails with {@link ContentRequiredException} if the bucket has versions.
   */
  CompletableFuture<FutureWrites.Commit> replaceMetadata(
      Store store, Request request, ObjectRecord source) {
    NewObject copy =
        new NewObject(
            name,
            headers,
            tags,
            condition.withSource(requireNonNull(condition.source()).withKeptContent()),
            lock);
    // The response and a retry need only the type of the encryption.
    WrappedKey storedKey = source.content().findKey();
    StoredContent omitted =
        new StoredContent(
            new Content(
                new byte[0],
                List.of(),
                storedKey == null ? null : new Encryption(storedKey, List.of())),
            source.summary().size(),
            source.summary().etag(),
            source.checksum());
    return store
        .writes()
        .commitWithoutBytes(
            request, name, key -> copy.createMutation(key, omitted, store.getCurrentMillis()));
  }

  /** Stores {@code input} as this object. */
  CompletableFuture<FutureWrites.Commit> upload(
      Store store, Request request, UploadOperation.Input input) {
    return store
        .writes()
        .uploadAndCommit(
            request,
            name,
            input,
            (key, stored) -> createMutation(key, stored, store.getCurrentMillis()));
  }
}
