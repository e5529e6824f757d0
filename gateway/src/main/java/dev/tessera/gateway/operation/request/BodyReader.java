package dev.tessera.gateway.operation.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.RequestBody;
import dev.tessera.s3.xml.XmlElement;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads request bodies that fit in memory. */
public record BodyReader(TransferResources transfers, MetadataClient metadata) {
  /** A deletion of DeleteObjects has four tags, and takes about 2 KiB until it has committed. */
  private static final int HEAP_BYTES_PER_TAG = 512;

  /** Text takes up to 2 bytes per character, and is copied into a mutation and the response. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 4;

  /** A gateway sends a write within 10 s of its deadline's start, and 20 s of its last byte. */
  private static final long MAX_DEADLINE_SHIFT_MILLIS = 10_000;

  /** Creates the digests of an uploaded body, with the checksum {@code algorithm} if not null. */
  public static PayloadDigests createUploadDigests(
      Request request, @Nullable ChecksumAlgorithm algorithm) {
    S3Request head = request.head;
    // Without either header HTTP defines the body as empty, which would erase the object.
    if (!head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
        && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      throw S3Error.MISSING_CONTENT_LENGTH.withMessage("An upload requires Content-Length.");
    }
    DeclaredChecksum declared = DeclaredChecksum.findChecksum(head);
    return PayloadDigests.create(
        head,
        request.signing.sha256(),
        declared,
        algorithm == null && declared == null
            ? DeclaredChecksum.findRequestedAlgorithm(head)
            : algorithm);
  }

  /** Creates the digests of any other body. */
  public static PayloadDigests createDocumentDigests(Request request) {
    // The checksum header of a completion describes the object, not the request body.
    DeclaredChecksum checksum =
        request.operation == Operation.COMPLETE_MULTIPART_UPLOAD
            ? null
            : DeclaredChecksum.findChecksum(request.head);
    return PayloadDigests.create(request.head, request.signing.sha256(), checksum, null);
  }

  /** Throws if a body of {@code length} bytes exceeds {@code maxBytes}. */
  public static void checkLength(long length, int maxBytes) {
    if (length > maxBytes) {
      throw S3Error.MAX_MESSAGE_LENGTH_EXCEEDED.withMessage(
          "The body of this request has at most " + maxBytes + " bytes.");
    }
  }

  /** Reads and verifies a body of at most {@code maxBytes}, and passes it to {@code parser}. */
  public <T> CompletableFuture<T> readBody(
      Request request, int maxBytes, Function<byte[], T> parser) {
    return parseBody(request, maxBytes, parser)
        .thenCompose(parsed -> request.recheckAuthorization().thenApply(_ -> parsed));
  }

  /** Reads the document of a request that is already rejected, and so has no authorization. */
  public CompletableFuture<XmlElement> readRejectedXml(
      Request request, int maxBytes, String rootName) {
    return parseBody(request, maxBytes, bytes -> XmlElement.parse(bytes, rootName));
  }

  private <T> CompletableFuture<T> parseBody(
      Request request, int maxBytes, Function<byte[], T> parser) {
    RequestBody body = request.exchange.getBody();
    checkLength(body.getLength(), maxBytes);
    PayloadDigests digests = createDocumentDigests(request);
    int bufferBytes = (body.getLength() < 0 ? maxBytes : (int) body.getLength()) + 1;
    return transfers
        .reserveRequestDocument(bufferBytes)
        .thenCompose(reservation ->
            body.read(bufferBytes)
                .thenCompose(buffer -> {
                  byte[] bytes = ByteBufUtil.getBytes(buffer);
                  buffer.release();
                  checkLength(bytes.length, maxBytes);
                  return reserveUntilResponse(request, estimateParsedBytes(bytes))
                      .thenCompose(_ ->
                          transfers.runTask(
                              bytes.length,
                              () -> {
                                digests.addBytes(Unpooled.wrappedBuffer(bytes));
                                digests.verifyDigests(body.getTrailers());
                                return parser.apply(bytes);
                              }));
                })
                .whenComplete((result, failure) -> reservation.release()));
  }

  public CompletableFuture<XmlElement> readXml(Request request, int maxBytes, String rootName) {
    return readBody(request, maxBytes, bytes -> XmlElement.parse(bytes, rootName));
  }

  /** Waits for the end of a request that must have no body, which fixes its deadline. */
  public CompletableFuture<?> readEmptyBody(Request request) {
    return readBody(request, 0, Function.identity());
  }

  /** A wait for these reservations does not count against the deadline of the request's write. */
  private CompletableFuture<?> reserveUntilResponse(Request request, int byteCount) {
    Consumer<Reservation> releaseLater =
        reservation -> request.responseReady.thenRun(reservation::release);
    CompletableFuture<?> admitted =
        request.operation == Operation.DELETE_OBJECTS
            ? transfers.reserveBatchDeletion(byteCount).thenAccept(releaseLater)
            : completedFuture(true);
    CompletableFuture<?> reserved =
        admitted
            .thenCompose(_ -> transfers.reserveParsedDocument(byteCount))
            .thenAccept(releaseLater);
    return reserved.isDone() ? reserved : reserved.thenRun(() -> restartDeadline(request));
  }

  private void restartDeadline(Request request) {
    WriteDeadline restarted = metadata.createDeadline();
    if (restarted.localClockMillis() - requireNonNull(request.deadline).localClockMillis()
        > MAX_DEADLINE_SHIFT_MILLIS) {
      throw Failures.createSlowDown();
    }
    request.deadline = restarted;
  }

  private static int estimateParsedBytes(byte[] document) {
    int tagCount = 0;
    for (byte value : document) {
      tagCount += value == '<' ? 1 : 0;
    }
    return HEAP_BYTES_PER_BODY_BYTE * document.length
        + HEAP_BYTES_PER_TAG * Math.min(tagCount, 2 * XmlElement.MAX_ELEMENT_COUNT);
  }
}
