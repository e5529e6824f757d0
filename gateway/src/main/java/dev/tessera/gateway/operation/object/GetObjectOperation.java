package dev.tessera.gateway.operation.object;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.blob.BlobMissingException;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.directory.DateLimits;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.request.DataKeys;
import dev.tessera.gateway.operation.request.ObjectLookup;
import dev.tessera.gateway.operation.request.ReadOperation;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.transfer.Download;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.Operation;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.server.ResponseStream;
import dev.tessera.s3.server.S3Response;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * GetObject, HeadObject and GetObjectAttributes. All headers and bytes come from one version. The
 * response starts once the first bytes have been read, so that an early failure is still an error.
 */
public final class GetObjectOperation extends ReadOperation
    implements ReadListener, Download.Listener {
  /** A missing blob may belong to an object that was replaced after its metadata was read. */
  static final int MAX_READ_ATTEMPTS = 3;

  private enum State {
    /** No call to the cluster is in progress. */
    PROCESSING,
    READING_METADATA,
    READING_CONTENT
  }

  // These are read while the request is still in the CPU caches.
  private final @Nullable VersionId versionId;
  private final Preconditions preconditions;
  private final @Nullable String range;
  private final boolean includesChecksum;
  private final boolean isFromBrowser;

  private State state = State.PROCESSING;
  private int readAttemptCount = 1;
  private @Nullable ObjectKey key;
  private @Nullable DateLimits dateLimits;
  private @Nullable S3Response response;

  public GetObjectOperation(Store store, Request request) {
    super(store, request);
    if (request.operation == Operation.GET_OBJECT_ATTRIBUTES) {
      ObjectAttributes.parseNames(request.head);
    }
    versionId = VersionHeaders.findVersionId(request.head);
    preconditions = Preconditions.ofRead(request.head);
    range = request.head.getHeader(HttpHeaderNames.RANGE);
    isFromBrowser = StoredHeaders.isFromBrowser(request.head);
    includesChecksum =
        AsciiString.contentEqualsIgnoreCase(
            request.head.headers().getView(AmzHeaders.CHECKSUM_MODE), "ENABLED");
  }

  @Override
  protected void start(Bucket bucket) {
    key = ObjectKey.of(bucket.id(), request.head.key());
    readMetadata();
  }

  private void readMetadata() {
    dateLimits = store.metadata().getDateLimits();
    if (beginMetadataRead(1)) {
      changeState(State.PROCESSING, State.READING_METADATA);
      try {
        store.metadata().startRead(ObjectLookup.createQuery(requireNonNull(key), versionId), this);
      } catch (RuntimeException defect) {
        onReadFailed(defect);
      }
    }
  }

  @Override
  public @Nullable ContentRequest getContentRequest() {
    if (request.operation != Operation.GET_OBJECT) {
      return null;
    }
    String cachedTag = preconditions.ifNoneMatch();
    if (cachedTag != null) {
      // Most conditional reads get 304. Only a single strong tag can show otherwise in advance.
      boolean isSingleTag =
          cachedTag.indexOf(',') < 0 && !cachedTag.startsWith("W/") && !cachedTag.equals("*");
      return isSingleTag
          ? ContentRequest.unlessEtagMatches(Preconditions.unquote(cachedTag))
          : null;
    }
    return preconditions.ifModifiedSince() == null ? ContentRequest.UNCONDITIONAL : null;
  }

  @Override
  public void onReadCompleted(QueryResult result) {
    changeState(State.READING_METADATA, State.PROCESSING);
    endMetadataRead(null);
    try {
      if (result instanceof QueryResult.FoundObject found) {
        respondWithObject(
            store
                .objects()
                .selectObject(
                    request,
                    requireNonNull(key),
                    versionId,
                    requireNonNull(dateLimits),
                    found.decodeObject()));
      } else {
        fail(VersionHeaders.createNotFound(versionId));
      }
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }

  @Override
  public void onReadFailed(RuntimeException failure) {
    changeState(State.READING_METADATA, State.PROCESSING);
    endMetadataRead(failure);
    fail(failure);
  }

  private void respondWithObject(ObjectRecord object) {
    // Even a 304 or 412 says something about the content, so the customer's key comes first.
    WrappedKey storedKey = object.content().findKey();
    DataKey checkedKey = DataKeys.checkObjectKey(storedKey, request.encryption.customerKey());
    boolean isModified = store.objects().checkModified(request, preconditions, object);
    if (request.operation == Operation.GET_OBJECT_ATTRIBUTES) {
      request.sendResponse(ObjectAttributes.createResponse(request, object, isModified));
    } else if (!isModified) {
      request.sendResponse(ObjectHeaders.createNotModified(request, object, isFromBrowser));
    } else {
      ByteRange partial = ObjectHeaders.findRange(request.head, range, object);
      S3Response head =
          ObjectHeaders.createHead(request, object, partial, includesChecksum, isFromBrowser);
      if (request.operation == Operation.HEAD_OBJECT) {
        request.sendResponse(head);
        return;
      }
      DataKey dataKey = store.keys().unwrapKey(storedKey, checkedKey);
      response = head;
      changeState(State.PROCESSING, State.READING_CONTENT);
      request.trace.enterStage(Stage.BLOB_READ);
      Download.start(
          store.transfers(),
          object.content(),
          dataKey,
          partial != null ? partial : new ByteRange(0, object.summary().size()),
          range != null && range.endsWith("-"),
          this);
    }
  }

  @Override
  public void onBlobRead(ByteBuf data) {
    changeState(State.READING_CONTENT, State.PROCESSING);
    request.sendResponse(requireNonNull(response).setContent(data));
  }

  @Override
  public CompletableFuture<ByteBuf> admitRead(
      int byteCount, Supplier<CompletableFuture<ByteBuf>> read) {
    return store.admission().admitBlobRead(request, byteCount, read);
  }

  @Override
  public void onStreamStarted(ByteBuf firstBuffer, ResponseStream rest) {
    changeState(State.READING_CONTENT, State.PROCESSING);
    S3Response head = requireNonNull(response);
    request.sendResponse(head.setStream(firstBuffer, rest, head.getContentLength()));
  }

  @Override
  public void onBlobReadFailed(RuntimeException failure) {
    changeState(State.READING_CONTENT, State.PROCESSING);
    if (failure instanceof BlobMissingException && readAttemptCount++ < MAX_READ_ATTEMPTS) {
      readMetadata();
    } else {
      fail(failure);
    }
  }

  private void changeState(State expected, State next) {
    if (state != expected) {
      throw new IllegalStateException("Expected state=" + expected + ", but it is " + state);
    }
    state = next;
  }
}
