package dev.tessera.gateway.operation.request;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.encryption.CustomerKey;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.transfer.ContentWriter;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.PayloadDigests;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write that stores content, and then commits a mutation that refers to it. */
public abstract class UploadOperation extends WriteOperation implements ContentWriter.Listener {
  /**
   * The bytes to store.
   *
   * @param copySourceVersionId the version that {@code source} reads, or null
   * @param part null for an object, whose encryption the request and its bucket select
   */
  public record Input(
      ByteSource source,
      PayloadDigests digests,
      ContentWriter.Limits limits,
      @Nullable VersionId copySourceVersionId,
      @Nullable PartEncryption part) {
    public Input(
        ByteSource source,
        PayloadDigests digests,
        ContentWriter.Limits limits,
        @Nullable VersionId copySourceVersionId) {
      this(source, digests, limits, copySourceVersionId, null);
    }

    public Input(ByteSource source, PayloadDigests digests, ContentWriter.Limits limits) {
      this(source, digests, limits, null);
    }
  }

  /** A part is encrypted as its upload is. {@code key} is null for plaintext. */
  public record PartEncryption(@Nullable DataKey key) {}

  private final Input input;
  private @Nullable DataKey dataKey;
  private @Nullable Runnable endUpload;
  private @Nullable StoredContent content;

  protected UploadOperation(Store store, Request request, String name, Input input) {
    super(store, request, CallTarget.ofKey(name));
    this.input = input;
  }

  protected abstract Mutation createMutation(ObjectKey key, StoredContent stored);

  @Override
  protected final void readInput() {
    dataKey = input.part != null ? input.part.key : store.keys().generateKey(request, getBucket());
    endUpload = store.transfers().blobs().beginUpload();
    request.trace.enterStage(Stage.CLIENT_BODY);
    new ContentWriter(store.transfers(), input.source, input.digests, input.limits, dataKey, this)
        .start();
  }

  @Override
  public final Map<String, String> getTrailers() {
    return request.exchange.getBody().getTrailers();
  }

  @Override
  public final CompletableFuture<BlobRef> admitWrite(
      int byteCount, Supplier<CompletableFuture<BlobRef>> write) {
    return store.admission().admitBlobWrite(request, byteCount, write);
  }

  @Override
  public final void onSmallContentRead() {
    request.trace.enterStage(Stage.BLOB_WRITE);
    beginClusterWait();
  }

  @Override
  public final void onContentStored(StoredContent stored) {
    content = stored;
    commit();
  }

  @Override
  public final void onContentFailed(Throwable failure) {
    fail(failure);
  }

  @Override
  protected final Mutation createMutation(ObjectKey key) {
    StoredContent stored = requireNonNull(content);
    return createMutation(key, dataKey == null ? stored : addEncryption(stored, dataKey));
  }

  private StoredContent addEncryption(StoredContent stored, DataKey key) {
    CustomerKey customerKey = request.encryption.customerKey();
    return new StoredContent(
        input.part != null
            ? stored.content()
            : stored
                .content()
                .withEncryption(new Encryption(store.keys().wrapKey(request, key), List.of())),
        stored.size(),
        customerKey == null ? stored.etag() : customerKey.computeEtag(stored.etag()),
        request.encryption.encryptChecksum(stored.checksum()));
  }

  @Override
  protected final @Nullable VersionId getCopySourceVersionId() {
    return input.copySourceVersionId;
  }

  @Override
  protected final void releaseResources() {
    if (endUpload != null) {
      endUpload.run();
    }
  }
}
