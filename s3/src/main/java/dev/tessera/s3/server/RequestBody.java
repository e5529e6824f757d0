package dev.tessera.s3.server;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.RequestHead;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.payload.AwsChunkedDecoder;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The decoded body of a request. Received bytes wait in a short queue, and the connection stops
 * reading while that queue is full. A read completes with a full buffer or at the validated end.
 */
public final class RequestBody implements ByteSource {
  private static final int MAX_QUEUED_BYTES = 64 << 10;
  private static final int MAX_QUEUED_BUFFERS = 64;
  private static final int INITIAL_CAPACITY_BYTES = 16 << 10;

  private final Connection connection;
  private final RequestHead request;
  private final ByteBufAllocator allocator;
  private final Queue<ByteBuf> queue = new ArrayDeque<>(2);
  private int queuedBytes;
  private long length;
  private long decodedBytes;
  private boolean continueExpected;
  private boolean received;
  private boolean finished;
  private @Nullable AwsChunkedDecoder decoder;
  private Map<String, String> trailers = Map.of();
  private @Nullable S3Exception failure;
  private @Nullable Runnable lastByteListener;
  private @Nullable PendingRead pendingRead;

  private record PendingRead(ByteBuf buffer, int maxBytes, Listener listener) {}

  RequestBody(
      Connection connection, RequestHead request, long wireLength, ByteBufAllocator allocator) {
    this.connection = connection;
    this.request = request;
    this.allocator = allocator;
    this.length = wireLength;
    this.continueExpected = request.expectsContinue();
    this.received = wireLength == 0;
  }

  /**
   * Records that the request's signature is valid, and selects the framing. For a signed body, call
   * it before the first read.
   */
  public void setSigning(PayloadSigning signing) {
    connection.recordAuthentication();
    String decodedLength = request.headers().get(AmzHeaders.DECODED_CONTENT_LENGTH, "");
    if (signing.chunked()) {
      length = Decimals.parse(decodedLength);
      if (length < 0) {
        throw S3Error.MISSING_CONTENT_LENGTH.withMessage(
            "An aws-chunked body requires x-amz-decoded-content-length.");
      }
      decoder = new AwsChunkedDecoder(signing);
    } else if (!decodedLength.isEmpty() && !decodedLength.equals(Long.toString(length))) {
      // The framing would be stored as content.
      throw S3Error.INVALID_REQUEST.withMessage(
          "x-amz-decoded-content-length=%s differs from Content-Length, so x-amz-content-sha256 must name a STREAMING mode."
              .formatted(decodedLength));
    }
  }

  /** Runs {@code listener} when the last byte is read from the socket, or now if it has been. */
  public void onLastByte(Runnable listener) {
    if (received) {
      listener.run();
    } else {
      lastByteListener = listener;
    }
  }

  /** Returns the {@code aws-chunked} trailing headers, once the body is finished. */
  public Map<String, String> getTrailers() {
    return trailers;
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public CompletableFuture<ByteBuf> read(int maxBytes) {
    CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    startRead(
        maxBytes,
        new Listener() {
          @Override
          public void onBytesRead(ByteBuf bytes) {
            result.complete(bytes);
          }

          @Override
          public void onReadFailed(Throwable cause) {
            result.completeExceptionally(cause);
          }
        });
    return result;
  }

  @Override
  public void startRead(int maxBytes, Listener listener) {
    if (failure != null) {
      listener.onReadFailed(failure);
      return;
    }
    if (continueExpected) {
      continueExpected = false;
      connection.sendContinue();
    }
    long capacity = length == UNKNOWN_LENGTH ? INITIAL_CAPACITY_BYTES : length - decodedBytes;
    ByteBuf buffer =
        capacity == 0
            ? Unpooled.EMPTY_BUFFER
            : allocator.directBuffer((int) Math.min(maxBytes, capacity));
    pendingRead = new PendingRead(buffer, maxBytes, listener);
    fillPendingRead();
    connection.updateReading();
  }

  /** Takes ownership of {@code content}, which ends the request if {@code last}. */
  void addContent(ByteBuf content, boolean last) {
    if (failure != null || !content.isReadable()) {
      content.release();
    } else {
      queuedBytes += content.readableBytes();
      queue.add(pendingRead == null ? detachContent(content) : content);
    }
    received = last;
    if (last && failure == null && lastByteListener != null) {
      lastByteListener.run();
    }
    fillPendingRead();
  }

  /** Replaces a slice with a copy, because even one byte retains its whole receive buffer. */
  private static ByteBuf detachContent(ByteBuf content) {
    ByteBuf copy = content.copy();
    content.release();
    return copy;
  }

  /** Fails current and future reads, and discards current and future content. */
  void abortReads(S3Exception cause) {
    if (failure == null) {
      failure = cause;
    }
    queue.forEach(ByteBuf::release);
    queue.clear();
    queuedBytes = 0;
    PendingRead read = pendingRead;
    if (read != null) {
      pendingRead = null;
      read.buffer.release();
      read.listener.onReadFailed(failure);
    }
  }

  boolean isReceived() {
    return received;
  }

  boolean isQueueFull() {
    return !received && (queuedBytes >= MAX_QUEUED_BYTES || queue.size() >= MAX_QUEUED_BUFFERS);
  }

  boolean isWaitingForClient() {
    return pendingRead != null;
  }

  /** Returns whether the client still waits for permission to send the body. */
  boolean isContinueExpected() {
    return continueExpected;
  }

  private void fillPendingRead() {
    PendingRead read = pendingRead;
    if (read == null) {
      return;
    }
    try {
      while (!queue.isEmpty() && !isFull(read)) {
        decodeInput(queue.element(), read);
      }
      if (queue.isEmpty() && received) {
        validateEnd();
      }
    } catch (S3Exception e) {
      abortReads(e);
      return;
    }
    if (finished || isFull(read)) {
      pendingRead = null;
      read.listener.onBytesRead(read.buffer);
    }
  }

  /** The buffer with the last declared byte is never full: it waits for the validated end. */
  private boolean isFull(PendingRead read) {
    return read.buffer.readableBytes() == read.maxBytes && decodedBytes != length;
  }

  private void decodeInput(ByteBuf input, PendingRead read) {
    // After the last declared byte, one more is requested in order to detect an excess.
    int maxBytes = decodedBytes == length ? 1 : read.maxBytes - read.buffer.readableBytes();
    queuedBytes -= input.readableBytes();
    ByteBuf data =
        decoder == null
            ? input.readSlice(Math.min(maxBytes, input.readableBytes()))
            : decoder.decode(input, maxBytes);
    queuedBytes += input.readableBytes();
    decodedBytes += data.readableBytes();
    if (length != UNKNOWN_LENGTH && decodedBytes > length) {
      throw S3Error.INCOMPLETE_BODY.withMessage(
          "The body is longer than the declared " + length + " bytes.");
    }
    read.buffer.writeBytes(data);
    if (!input.isReadable()) {
      queue.remove().release();
    }
  }

  private void validateEnd() {
    if (decoder != null && !finished) {
      trailers = decoder.validateEnd();
    }
    if (length != UNKNOWN_LENGTH && decodedBytes != length) {
      throw S3Error.INCOMPLETE_BODY.withMessage(
          "The body has " + decodedBytes + " of the declared " + length + " bytes.");
    }
    finished = true;
  }
}
