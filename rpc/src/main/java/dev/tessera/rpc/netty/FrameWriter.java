package dev.tessera.rpc.netty;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.FileRange;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.ReferenceCounted;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes frames into one buffer and flushes it once per event loop iteration.
 *
 * <p>A frame is: length of the rest (4 bytes), CRC32C of the rest (4), call ID (8), code (2),
 * payload. The code is the method ID in a request and the status in a response. The CRC32C of a
 * response with {@link #STATUS_RAW} ends before the payload.
 */
final class FrameWriter {
  static final int MAX_FRAME_BYTES = 64 << 20;
  static final int LENGTH_BYTES = 4;
  static final int CHECKED_OFFSET = 8;
  static final int HEADER_BYTES = 18;

  /** The method ID of a request that the transport itself serves. */
  static final int PING_METHOD_ID = 0;

  /** The status of a successful response. Other statuses are 1 + the ordinal of the error code. */
  static final int STATUS_OK = 0;

  /** The status of a successful response that is a {@link RawPayload}. It is no method's ID. */
  static final int STATUS_RAW = 0xFFFF;

  private static final int CODE_OFFSET = 16;
  private static final int INITIAL_BUFFER_BYTES = 2048;

  /** A fuller buffer goes to the channel, so that growing it never copies much. */
  private static final int BATCH_BYTES = 32 << 10;

  private final Scheduler scheduler;
  private final Runnable flushTask = this::runScheduledFlush;
  private final ArrayDeque<ReferenceCounted> batches = new ArrayDeque<>();
  private @Nullable Channel channel;
  private long queuedBytes;
  private int channelWriteCount;
  private boolean isFlushScheduled;
  private boolean isClosed;

  FrameWriter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Starts sending. Until then, frames accumulate. */
  void attach(Channel authenticatedChannel) {
    channel = authenticatedChannel;
    flush();
  }

  /** Lets frames accumulate until the next {@link #attach}. */
  void detach() {
    channel = null;
  }

  /** Returns the number of bytes that the socket has not accepted yet. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns whether a flushed frame still waits for the socket. */
  boolean isWriting() {
    return channelWriteCount > 0;
  }

  /** Sends a frame at the end of the iteration. If encoding throws, nothing is queued. */
  <T> void write(long callId, int code, Codec<T> codec, T value) {
    queueFrame(callId, code, codec, value);
    requestFlush();
  }

  /** Like {@link #write}, but the frame waits for the next flush. */
  <T> void queueFrame(long callId, int code, Codec<T> codec, T value) {
    if (batches.peekLast() instanceof ByteBuf last && last.writerIndex() < BATCH_BYTES) {
      queuedBytes += appendFrame(callId, code, codec, value, last);
    } else {
      enqueue(encodeFrame(callId, code, codec, value, /* sharesBuffers= */ false));
    }
  }

  /** Queues and takes ownership of an encoded frame, or of the {@link FileRange} that ends one. */
  void enqueue(ReferenceCounted frame) {
    if (isClosed) {
      frame.release();
      return;
    }
    queuedBytes += getLength(frame);
    batches.add(frame);
  }

  /** Sends the queued frames at the end of the iteration. */
  void requestFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.execute(flushTask);
    }
  }

  /**
   * Returns a new buffer with one frame. Callable from any thread.
   *
   * @param sharesBuffers whether the frame may refer to the buffers of {@code value} instead of
   *     copying them, because nothing changes their bytes any more
   */
  static <T> ByteBuf encodeFrame(
      long callId, int code, Codec<T> codec, T value, boolean sharesBuffers) {
    int[] capacity = {INITIAL_BUFFER_BYTES};
    codec.forEachBuffer(value, buffer -> capacity[0] += buffer.readableBytes());
    ByteBuf frame =
        sharesBuffers && capacity[0] > INITIAL_BUFFER_BYTES + BATCH_BYTES
            ? ByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE)
            : ByteBufAllocator.DEFAULT.directBuffer(capacity[0]);
    try {
      appendFrame(callId, code, codec, value, frame);
      return frame;
    } catch (RuntimeException exception) {
      frame.release();
      throw exception;
    }
  }

  /**
   * Returns a new buffer with the frame of {@code payload}. Callable from any thread.
   *
   * @param copiesFile if false, the caller must send the payload's file right after the buffer
   */
  static ByteBuf encodeRawFrame(long callId, RawPayload payload, boolean copiesFile) {
    int fileBytes = payload.file() == null ? 0 : payload.file().getLength();
    int headBytes = HEADER_BYTES + payload.bytes().readableBytes();
    checkFrameLength((long) headBytes + fileBytes);
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(headBytes + (copiesFile ? fileBytes : 0));
    try {
      frame.writeInt(headBytes + fileBytes - LENGTH_BYTES).writeInt(0);
      frame.writeLong(callId).writeShort(STATUS_RAW);
      RawPayload.CODEC.write(copiesFile ? payload : new RawPayload(payload.bytes(), null), frame);
      return frame.setInt(LENGTH_BYTES, computeChecksum(frame, 0, HEADER_BYTES));
    } catch (RuntimeException exception) {
      frame.release();
      throw exception;
    }
  }

  private static void checkFrameLength(long frameBytes) {
    if (frameBytes > MAX_FRAME_BYTES) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "frameBytes=" + frameBytes + " exceeds the limit of " + MAX_FRAME_BYTES);
    }
  }

  private static int getLength(Object batch) {
    return batch instanceof FileRange file ? file.getLength() : ((ByteBuf) batch).readableBytes();
  }

  private static <T> int appendFrame(
      long callId, int code, Codec<T> codec, T value, ByteBuf output) {
    int start = output.writerIndex();
    try {
      codec.write(value, output.writeLong(0).writeLong(callId).writeShort(code));
      int frameBytes = output.writerIndex() - start;
      checkFrameLength(frameBytes);
      output.setInt(start, frameBytes - LENGTH_BYTES);
      output.setInt(start + LENGTH_BYTES, computeChecksum(output, start, frameBytes));
      return frameBytes;
    } catch (RuntimeException exception) {
      output.writerIndex(start);
      throw exception;
    }
  }

  static int computeChecksum(ByteBuf buffer, int frameStart, int frameBytes) {
    CRC32C checksum = new CRC32C();
    int end =
        buffer.getUnsignedShort(frameStart + CODE_OFFSET) == STATUS_RAW ? HEADER_BYTES : frameBytes;
    for (ByteBuffer part : buffer.nioBuffers(frameStart + CHECKED_OFFSET, end - CHECKED_OFFSET)) {
      checksum.update(part);
    }
    return (int) checksum.getValue();
  }

  private void runScheduledFlush() {
    isFlushScheduled = false;
    flush();
  }

  /** Sends the queued frames now. */
  void flush() {
    if (channel == null || batches.isEmpty()) {
      return;
    }
    for (Object batch = batches.poll(); batch != null; batch = batches.poll()) {
      int batchBytes = getLength(batch);
      channelWriteCount++;
      channel
          .write(batch)
          .addListener(_ -> {
            channelWriteCount--;
            queuedBytes -= batchBytes;
          });
    }
    TransportMetrics.recordFlush();
    channel.flush();
  }

  void close() {
    isClosed = true;
    batches.forEach(ReferenceCounted::release);
    batches.clear();
  }
}
