package dev.tessera.rpc.netty;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FileRange;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.MalformedMessageException;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.batch.ResponseCoalescer;
import dev.tessera.rpc.netty.NettyRpcServer.Registration;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMessageSizeEstimator;
import io.netty.channel.EventLoop;
import io.netty.channel.MessageSizeEstimator;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the requests of one accepted connection and writes their responses. */
final class ServerConnection extends FrameReader {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final Codec<Empty> EMPTY_CODEC = Codec.of(Empty.class);
  private static final int MAX_RUNNING_REQUESTS = 65_536;
  private static final long MAX_RUNNING_REQUEST_BYTES = 128L << 20;

  /** Netty counts a file as 0 bytes, so a peer that reads nothing could keep any number open. */
  static final MessageSizeEstimator SIZE_ESTIMATOR =
      () -> {
        MessageSizeEstimator.Handle buffers = DefaultMessageSizeEstimator.DEFAULT.newHandle();
        return message ->
            message instanceof FileRange file ? file.getLength() : buffers.size(message);
      };

  /** {@code window} is that of the {@link ResponseCoalescer}, if the call allows a delay. */
  private record RunningRequest(long callId, int byteCount, long window) {}

  private final Channel channel;
  private final IntFunction<@Nullable Registration<?, ?>> registrations;
  private final ThrottledLog throttledLog;
  private final String roleName;
  private final ChannelScheduler scheduler;
  private final EventLoop homeLoop;
  private final Supplier<@Nullable PacedLoop> pacedLoop;
  private final FrameWriter writer;
  private final ResponseCoalescer coalescer;
  private final boolean usesTls;
  private int runningRequestCount;
  private long runningRequestBytes;
  private long lastDelayNanos;
  private boolean isMoving;

  ServerConnection(
      Channel channel,
      IntFunction<@Nullable Registration<?, ?>> registrations,
      ThrottledLog throttledLog,
      String roleName,
      Supplier<@Nullable PacedLoop> pacedLoop) {
    this.pacedLoop = pacedLoop;
    homeLoop = channel.eventLoop();
    this.roleName = roleName;
    this.channel = channel;
    this.registrations = registrations;
    this.throttledLog = throttledLog;
    scheduler = new ChannelScheduler(channel);
    writer = new FrameWriter(scheduler);
    coalescer = new ResponseCoalescer(scheduler, writer::flush);
    usesTls = channel.pipeline().get(SslHandler.class) != null;
  }

  @Override
  void onAuthenticated(Channel authenticatedChannel) {
    writer.attach(authenticatedChannel);
  }

  @Override
  void onFailure(String reason, boolean needsOperator) {
    if (needsOperator) {
      throttledLog.warn("Rejected the connection from {}: {}", channel.remoteAddress(), reason);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    scheduler.runOnLoop(writer::close);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    super.channelReadComplete(context);
    PacedLoop paced = pacedLoop.get();
    if (paced != null && !isMoving && !writer.isWriting() && channel.isActive()) {
      EventLoop target = paced.selectLoop(homeLoop, lastDelayNanos);
      if (!target.inEventLoop()) {
        moveToLoop(target);
      }
    }
  }

  /**
   * The registration passes this object to {@code target}, and the tasks of running requests
   * follow. The writer is detached until then, so that no loop has a write of the channel in
   * progress.
   */
  private void moveToLoop(EventLoop target) {
    isMoving = true;
    writer.detach();
    channel
        .deregister()
        .addListener(_ ->
            target
                .register(channel)
                .addListener(_ -> {
                  isMoving = false;
                  writer.attach(channel);
                }));
  }

  @Override
  void onFrame(long callId, int methodId, ByteBuf payload) {
    Registration<?, ?> registration = registrations.apply(methodId);
    if (methodId == FrameWriter.PING_METHOD_ID) {
      writer.write(callId, FrameWriter.STATUS_OK, EMPTY_CODEC, Empty.INSTANCE);
    } else if (registration == null) {
      writeError(
          callId,
          Code.UNAVAILABLE,
          "The node at %s has role=%s and does not serve methodId=%d"
              .formatted(
                  Addresses.format((InetSocketAddress) channel.localAddress()),
                  roleName,
                  methodId));
    } else if (runningRequestCount >= MAX_RUNNING_REQUESTS
        || runningRequestBytes >= MAX_RUNNING_REQUEST_BYTES) {
      writeError(
          callId,
          Code.OVERLOADED,
          "The connection has runningRequestCount="
              + runningRequestCount
              + " with runningRequestBytes="
              + runningRequestBytes);
    } else {
      runRequest(callId, registration, payload);
    }
  }

  private <Q, R> void runRequest(long callId, Registration<Q, R> registration, ByteBuf payload) {
    RpcMethod<Q, R> method = registration.method();
    int requestBytes = payload.readableBytes();
    Q request;
    try {
      request = method.requestCodec().read(payload);
    } catch (MalformedMessageException exception) {
      writeError(
          callId,
          Code.INVALID,
          "Malformed " + method.name() + " request: " + exception.getMessage());
      return;
    }
    long delayNanos = CallIds.getDelayNanos(callId);
    if ((delayNanos == 0) != (lastDelayNanos == 0)) {
      SocketTuning.setBatching(channel, delayNanos > 0);
    }
    lastDelayNanos = delayNanos;
    RunningRequest running =
        new RunningRequest(
            callId,
            requestBytes,
            delayNanos == 0 ? 0 : coalescer.recordRequest(delayNanos, method.waitsForCommit()));
    CompletableFuture<R> result;
    try {
      result = registration.handler().apply(request);
    } catch (RuntimeException exception) {
      result = failedFuture(exception);
    }
    runningRequestCount++;
    runningRequestBytes += requestBytes;
    Futures.onComplete(
        result,
        response -> writeResponse(running, method, response),
        failure -> writeFailure(running, method, failure));
  }

  /**
   * Encodes on the calling thread, so that the handler may reuse all but the buffers of the
   * response.
   */
  private <R> void writeResponse(RunningRequest running, RpcMethod<?, R> method, R response) {
    Codec<R> codec = method.responseCodec();
    try {
      if (response instanceof RawPayload payload) {
        writeRawResponse(running, payload);
      } else if (channel.eventLoop().inEventLoop()) {
        writer.queueFrame(running.callId(), FrameWriter.STATUS_OK, codec, response);
        finishRequest(running);
      } else {
        ByteBuf frame =
            FrameWriter.encodeFrame(
                running.callId(),
                FrameWriter.STATUS_OK,
                codec,
                response,
                /* sharesBuffers= */ true);
        scheduler.execute(() -> {
          writer.enqueue(frame);
          finishRequest(running);
        });
      }
    } catch (RuntimeException exception) {
      writeFailure(running, method, exception);
    } finally {
      codec.release(response);
    }
  }

  private void writeRawResponse(RunningRequest running, RawPayload payload) {
    ByteBuf frame =
        FrameWriter.encodeRawFrame(running.callId(), payload, /* copiesFile= */ usesTls);
    FileRange file = usesTls ? null : payload.file();
    if (file != null) {
      file.retain();
    }
    scheduler.execute(() -> {
      writer.enqueue(frame);
      if (file != null) {
        writer.enqueue(file);
      }
      finishRequest(running);
    });
  }

  private void writeFailure(RunningRequest running, RpcMethod<?, ?> method, Throwable failure) {
    RpcException error = convertFailure(method, failure);
    scheduler.execute(() -> {
      writeError(running.callId(), error.getCode(), String.valueOf(error.getMessage()));
      finishRequest(running);
    });
  }

  private static RpcException convertFailure(RpcMethod<?, ?> method, Throwable failure) {
    return switch (failure) {
      case RpcException exception -> exception;
      case RejectedExecutionException _ ->
          new RpcException(Code.OVERLOADED, "The queue of " + method.name() + " is full");
      case Error error -> throw error;
      default -> {
        LOG.error("The handler of {} failed", method.name(), failure);
        yield new RpcException(Code.INTERNAL, method.name() + " failed: " + failure);
      }
    };
  }

  /** Arranges the flush of the request's queued response. */
  private void finishRequest(RunningRequest running) {
    runningRequestCount--;
    runningRequestBytes -= running.byteCount();
    long delayNanos = CallIds.getDelayNanos(running.callId());
    if (delayNanos == 0) {
      writer.requestFlush();
    } else {
      coalescer.recordResponse(running.window(), delayNanos);
    }
  }

  private void writeError(long callId, Code code, String text) {
    writer.write(callId, ErrorMessage.getStatus(code), ErrorMessage.CODEC, new ErrorMessage(text));
  }
}
