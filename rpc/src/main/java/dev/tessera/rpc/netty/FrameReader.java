package dev.tessera.rpc.netty;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last handler of a connection: splits the authenticated byte stream into verified frames. A
 * frame within one read is not copied. Any other gets a buffer of its final size, into which the
 * socket is then read directly unless TLS is in between.
 */
abstract class FrameReader extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FrameReader.class);
  private static final int MAX_READ_BYTES = 64 << 10;

  /** A shorter remainder is copied, so that its read can include the following frames. */
  private static final int MIN_DIRECT_READ_BYTES = 8 << 10;

  private static final int MAX_LOW_WATERMARK_BYTES = 1 << 20;

  private @Nullable ByteBuf partialFrame;

  /** The unfilled part of {@link #partialFrame}, if that is the target of the current read. */
  private @Nullable ByteBuf directReadTarget;

  private int lowWatermarkBytes = 1;
  private boolean hasFailed;

  /** Called once the peer is authenticated. */
  abstract void onAuthenticated(Channel channel);

  /** Called for each frame. {@code payload} is valid until the method returns. */
  abstract void onFrame(long callId, int code, ByteBuf payload);

  /** Called at most once, before the channel is closed because of {@code reason}. */
  abstract void onFailure(String reason, boolean needsOperator);

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(
            new TargetedReadAllocator(MAX_READ_BYTES, () -> selectReadTarget(context)));
  }

  private @Nullable ByteBuf selectReadTarget(ChannelHandlerContext context) {
    ByteBuf frame = partialFrame;
    directReadTarget = null;
    // The capacity of a partial frame never exceeds the frame's length.
    if (frame != null
        && !hasFailed
        && frame.writableBytes() >= MIN_DIRECT_READ_BYTES
        && isFirstHandler(context)) {
      directReadTarget = frame.retainedSlice(frame.writerIndex(), frame.writableBytes()).clear();
    }
    return directReadTarget;
  }

  /** Returns whether the socket's bytes arrive unchanged, without a handshake or TLS in between. */
  private boolean isFirstHandler(ChannelHandlerContext context) {
    return equals(context.pipeline().first());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals(Handshake.COMPLETED)) {
      onAuthenticated(context.channel());
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the contents.
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (input == directReadTarget && partialFrame != null) {
        partialFrame.writerIndex(partialFrame.writerIndex() + input.readableBytes());
        input.clear();
        dispatchIfComplete(partialFrame);
      }
      while (input.isReadable() && !hasFailed) {
        if (partialFrame == null && input.readableBytes() >= getRequiredBytes(input)) {
          dispatchFrame(input.readSlice(getRequiredBytes(input)));
        } else {
          extendPartialFrame(context, input);
        }
      }
    } catch (MalformedMessageException exception) {
      exceptionCaught(context, exception);
    } finally {
      input.release();
    }
  }

  /** A large frame arrives in packets of 64 KiB, each of which would wake the event loop. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    int missingBytes = partialFrame == null ? 0 : partialFrame.writableBytes();
    int byteCount =
        missingBytes > MAX_READ_BYTES && isFirstHandler(context)
            ? Math.min(missingBytes, MAX_LOW_WATERMARK_BYTES)
            : 1;
    if (byteCount != lowWatermarkBytes && context.channel().isActive()) {
      lowWatermarkBytes = byteCount;
      SocketTuning.setLowWatermark(context.channel(), byteCount);
    }
  }

  private void extendPartialFrame(ChannelHandlerContext context, ByteBuf input) {
    if (partialFrame == null) {
      partialFrame = context.alloc().directBuffer(getRequiredBytes(input));
      partialFrame.writeBytes(input);
      return;
    }
    ByteBuf frame = partialFrame;
    int missingBytes = getRequiredBytes(frame) - frame.readableBytes();
    frame
        .capacity(frame.writerIndex() + missingBytes)
        .writeBytes(input, Math.min(missingBytes, input.readableBytes()));
    dispatchIfComplete(frame);
  }

  private void dispatchIfComplete(ByteBuf frame) {
    if (frame.readableBytes() == getRequiredBytes(frame)) {
      partialFrame = null;
      try {
        dispatchFrame(frame);
      } finally {
        frame.release();
      }
    }
  }

  /** Returns the size of the frame that {@code input} starts with, or a lower bound if unknown. */
  private static int getRequiredBytes(ByteBuf input) {
    if (input.readableBytes() < FrameWriter.LENGTH_BYTES) {
      return FrameWriter.HEADER_BYTES;
    }
    long frameBytes = input.getUnsignedInt(input.readerIndex()) + FrameWriter.LENGTH_BYTES;
    if (frameBytes < FrameWriter.HEADER_BYTES || frameBytes > FrameWriter.MAX_FRAME_BYTES) {
      throw new MalformedMessageException("Invalid frameBytes=" + frameBytes);
    }
    return (int) frameBytes;
  }

  private void dispatchFrame(ByteBuf frame) {
    int checksum = FrameWriter.computeChecksum(frame, frame.readerIndex(), frame.readableBytes());
    if (frame.skipBytes(FrameWriter.LENGTH_BYTES).readInt() != checksum) {
      throw new MalformedMessageException("Frame checksum mismatch");
    }
    onFrame(frame.readLong(), frame.readUnsignedShort(), frame);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof Error) {
      Futures.reportUncaught(cause);
    } else if (!(cause instanceof IOException || cause instanceof MalformedMessageException)) {
      LOG.error(
          "Unexpected failure on the connection to {}", context.channel().remoteAddress(), cause);
    }
    if (!hasFailed) {
      hasFailed = true;
      onFailure(
          describeFailure(cause),
          cause instanceof PeerRejectedException
              || cause instanceof SSLException
              || cause instanceof MalformedMessageException);
      context.close();
    }
  }

  private static String describeFailure(Throwable cause) {
    if (cause instanceof SSLHandshakeException
        && (cause.getCause() instanceof CertificateException
            || String.valueOf(cause.getMessage()).contains("CERTIFICATE"))) {
      return PeerRejectedException.OTHER_CLUSTER;
    }
    // Netty's message would include the received bytes.
    return cause instanceof NotSslRecordException
        ? "the peer is not Tessera's internal port, or " + PeerRejectedException.TLS_MISMATCH
        : String.valueOf(cause.getMessage());
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }
}
