package dev.tessera.s3.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.SdkHeaders;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one HTTP connection in order. It reads only as fast as the handler
 * consumes the body, and pulls a response only as fast as the client receives it.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  /** After an early response, a body up to this size is discarded to keep the connection. */
  private static final long MAX_DISCARDED_BYTES = 1 << 20;

  /**
   * How long a closing connection discards input, so that a reset does not destroy the response.
   */
  private static final long LINGER_MILLIS = 5000;

  private static final int TIMEOUT_CHECKS_PER_PERIOD = 4;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
  private static final S3Exception DISCONNECTED =
      S3Error.INCOMPLETE_BODY.withMessage("The connection closed before the end of the body.");

  private final Channel channel;
  private final ClientProbe probe;
  private final Supplier<LoopState> loopSelector;
  private final ListenerState listener;
  private final long idleTimeoutMillis;
  private final @Nullable ConnectionSlot slot;
  private final RequestDecoder decoder = new RequestDecoder(this::isReadyForInput);
  private LoopState loop;
  private @Nullable Exchange exchange;
  private @Nullable ScheduledFuture<?> timeoutCheck;
  private long wireLength;
  private boolean reading = true;

  private boolean writing;
  private boolean moving;
  private boolean inactive;
  private boolean malformed;
  private boolean hasFinishedExchange;
  private int idleCheckCount;

  /** A connection without a {@code slot} responds to its first request with 503. */
  Connection(
      Channel channel,
      LoopState loop,
      Supplier<LoopState> loopSelector,
      ListenerState listener,
      long idleTimeoutMillis,
      @Nullable ConnectionSlot slot) {
    this.channel = channel;
    this.probe = new ClientProbe(channel);
    this.loop = loop;
    this.loopSelector = loopSelector;
    this.listener = listener;
    this.idleTimeoutMillis = idleTimeoutMillis;
    this.slot = slot;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    startTimeoutChecks();
  }

  private void startTimeoutChecks() {
    long periodMillis =
        (slot != null ? idleTimeoutMillis : LINGER_MILLIS) / TIMEOUT_CHECKS_PER_PERIOD;
    timeoutCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkTimeout, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!isConnected()) {
      ReferenceCountUtil.release(message);
      channel.close();
      return;
    }
    idleCheckCount = 0;
    if (message instanceof HttpRequest request) {
      startExchange(request);
    }
    if (message instanceof HttpContent content) {
      addContent(requireNonNull(exchange), content);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    updateReading();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    requireNonNull(timeoutCheck).cancel(false);

    inactive = true;
    if (exchange != null) {
      loop.countFinishedRequest();
      exchange.getBody().abortReads(DISCONNECTED);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeOnFailure(cause);
  }

  void closeOnFailure(Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    } else {
      loop.handler.reportFailure(exchange == null ? "-" : exchange.getRequestId(), cause);
    }
    channel.close();
  }

  RequestDecoder getDecoder() {
    return decoder;
  }

  boolean isConnected() {
    return channel.isActive() && !listener.revoked && (slot == null || !slot.isEvicted());
  }

  boolean hasFinishedExchange() {
    return hasFinishedExchange;
  }

  void recordAuthentication() {
    if (slot != null) {
      slot.recordAuthentication();
    }
  }

  /** The first context skips the TLS handler, which would keep the socket for up to 3 s. */
  void closeImmediately() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  ClientProbe getProbe() {
    return probe;
  }

  @Nullable SocketAddress getRemoteAddress() {
    return channel.remoteAddress();
  }

  void closeIfIdle() {
    if (exchange == null) {
      channel.close();
    }
  }

  void sendContinue() {
    channel.writeAndFlush(encodeHead(HttpResponseStatus.CONTINUE, EmptyHttpHeaders.INSTANCE, 0));
  }

  /** Suspends reading while input is queued. Small requests never reach that state. */
  void updateReading() {
    if (decoder.isSuspended() && isReadyForInput()) {
      decoder.resumeDecoding(channel);
    }
    if (slot != null && exchange != null) {
      slot.setReceiving(exchange.getBody().isWaitingForClient());
    }
    boolean shouldRead =
        !decoder.isSuspended() && (exchange == null || !exchange.getBody().isQueueFull());
    if (shouldRead != reading) {
      reading = shouldRead;
      channel.config().setAutoRead(shouldRead);
    }
  }

  void sendResponse(Exchange current, S3Response response) {
    if (listener.revoked) {
      channel.close(); // The write below then fails, which releases the response.
    }
    RequestBody body = current.getBody();
    // If the client withholds its body, HAProxy hides "Connection: close" from it and takes its
    // next
    // request for that body. It passes the close on only for a response without a length.
    boolean bodyWithheld = body.isContinueExpected() && !body.isReceived() && wireLength != 0;
    boolean isHead = current.getRequest().method().equals(HttpMethod.HEAD);
    current.closeDelimited = bodyWithheld && response.status >= 400 && !isHead;
    if (bodyWithheld && !current.closeDelimited) {
      sendContinue();
    }
    boolean bodyCanBeDiscarded =
        body.isReceived()
            || wireLength == 0
            || (!body.isContinueExpected() && wireLength > 0 && wireLength <= MAX_DISCARDED_BYTES);
    current.responseStarted = true;
    probe.cancelProbe();
    current.keepAlive =
        bodyCanBeDiscarded
            && slot != null
            && !malformed
            && !probe.hasSentInterimResponse()
            && !listener.draining
            && current.keepAliveRequested;
    body.abortReads(DISCONNECTED);
    HttpHeaders headers = response.headers;
    headers
        .add(HttpHeaderNames.DATE, loop.getDate())
        .add(AmzHeaders.REQUEST_ID, current.getRequestId());
    if (response.status != 204 && response.status != 304 && !current.closeDelimited) {
      headers.add(HttpHeaderNames.CONTENT_LENGTH, Long.toString(response.contentLength));
    }
    if (!current.keepAlive) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!current.getRequest().protocolVersion().isKeepAliveDefault()) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status);
    ByteBuf content = response.content;
    if (response.stream != null) {
      channel.write(encodeHead(status, headers, 0));
      writeStream(current, response.stream, content, response.contentLength);
    } else {
      if (isHead) {
        content.release();
        content = Unpooled.EMPTY_BUFFER;
      }
      writeWholeResponse(status, headers, content)
          .addListener(written -> {
            response.sentListener.run();
            finishResponse(current, written.isSuccess());
          });
    }
    updateReading();
  }

  private ByteBuf encodeHead(HttpResponseStatus status, HttpHeaders headers, int bodyLength) {
    return probe.beginResponse(
        ResponseEncoder.encodeHead(channel.alloc(), status, headers, bodyLength));
  }

  private ChannelFuture writeWholeResponse(
      HttpResponseStatus status, HttpHeaders headers, ByteBuf content) {
    if (content.readableBytes() > ResponseEncoder.MAX_COPIED_BODY_BYTES) {
      channel.write(encodeHead(status, headers, 0));
      return flushMessage(content);
    }
    ByteBuf message =
        encodeHead(status, headers, content.readableBytes())
            .writeBytes(content, content.readerIndex(), content.readableBytes());
    content.release();
    return flushMessage(message);
  }

  private void writeStream(
      Exchange current, ResponseStream stream, ByteBuf buffer, long unsentBytes) {
    long remainingBytes = unsentBytes - buffer.readableBytes();
    flushMessage(buffer)
        .addListener(written -> {
          writing = false;
          if (remainingBytes == 0 || !written.isSuccess()) {
            stream.close();
            finishResponse(current, written.isSuccess());
            return;
          }
          // A new task for each buffer lets other connections run in between.
          completedFuture(stream)
              .thenCompose(ResponseStream::readNext)
              .whenCompleteAsync(
                  (next, failure) -> {
                    if (failure == null) {
                      writeStream(current, stream, next, remainingBytes);
                    } else {
                      stream.close();
                      closeOnFailure(failure);
                    }
                  },
                  channel.eventLoop());
        });
  }

  private ChannelFuture flushMessage(ByteBuf message) {
    writing = true;
    idleCheckCount = 0;
    loop.scheduleFlush(channel);
    return channel.write(message);
  }

  private void finishResponse(Exchange current, boolean success) {
    writing = false;
    current.responseWritten = true;
    if (slot != null) {
      slot.finishResponse();
    }
    if (success) {
      probe.finishResponse();
    }
    if (!success) {
      channel.close();
    } else if (current.getBody().isReceived()) {
      finishExchange(current);
      updateReading();
    } else if (!current.keepAlive) {
      channel.eventLoop().schedule(() -> channel.close(), LINGER_MILLIS, TimeUnit.MILLISECONDS);
      if (current.closeDelimited) {
        shutDownOutput();
      }
    }
  }

  private void shutDownOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
  }

  private void finishExchange(Exchange current) {
    if (current.keepAlive) {
      exchange = null;
      hasFinishedExchange = true;
      if (!inactive) {
        loop.countFinishedRequest();
      }
      decoder.suspendIfBuffered();
      if (!loopSelector.get().equals(loop)) {
        runOnLoop(this::moveToSelectedLoop);
      }
    } else {
      channel.close();
    }
  }

  /**
   * Moves an idle connection. It gets no event from here until the other loop has registered it.
   */
  private void moveToSelectedLoop() {
    LoopState target = loopSelector.get();
    if (exchange != null || decoder.isSuspended() || !isConnected() || target.equals(loop)) {
      return;
    }
    moving = true;
    channel
        .deregister()
        .addListener(_ -> {
          // The deregistration is a task, before which the loop may have read another request.
          LoopState next = exchange == null && !decoder.isSuspended() ? target : loop;
          requireNonNull(timeoutCheck).cancel(false);
          loop = next;
          next.eventLoop
              .register(channel)
              .addListener(registered -> {
                moving = false;
                if (registered.isSuccess()) {
                  startTimeoutChecks();
                }
              });
        });
  }

  /** Runs {@code task} on the connection's loop, even if that changes meanwhile. */
  void runOnLoop(Runnable task) {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.eventLoop().inEventLoop() && !moving) {
            task.run();
          } else {
            runOnLoop(task);
          }
        });
  }

  /** A pipelined request waits until the previous response has been sent. */
  private boolean isReadyForInput() {
    return exchange == null
        || !(exchange.getBody().isReceived() || exchange.getBody().isQueueFull());
  }

  private void startExchange(HttpRequest request) {
    S3Exception rejection = findRejection(request);
    wireLength =
        rejection != null || HttpUtil.isTransferEncodingChunked(request)
            ? ByteSource.UNKNOWN_LENGTH
            : Long.parseLong(request.headers().get(HttpHeaderNames.CONTENT_LENGTH, "0"));
    Exchange started =
        new Exchange(
            this,
            request,
            new RequestBody(this, request, wireLength, channel.alloc()),
            loop.createRequestId());
    exchange = started;
    if (mayWrite(request)) {
      loop.countWrite();
    }
    if (rejection == null) {
      loop.handler.handleRequest(started);
    } else {
      started.sendResponse(S3Response.ofError(rejection, started.getRequestId()));
    }
  }

  private @Nullable S3Exception findRejection(HttpRequest request) {
    S3Exception framingError = RequestDecoder.findFramingError(request);
    if (slot != null || framingError != null) {
      return framingError;
    }
    // SlowDown promises that a write did not apply, but another attempt of an SDK call may have.
    boolean isSdkWrite =
        mayWrite(request) && SdkHeaders.findInvocationId(request.headers()) != null;
    return (isSdkWrite ? S3Error.SERVICE_UNAVAILABLE : S3Error.SLOW_DOWN)
        .withMessage("The server has reached its connection limit.");
  }

  private static boolean mayWrite(HttpRequest request) {
    return !request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD);
  }

  private void addContent(Exchange current, HttpContent content) {
    RequestBody body = current.getBody();
    if (content.decoderResult().isFailure()) {
      // The decoder now discards all input, so the connection closes after the linger period.
      malformed = true;
      content.release();
      body.abortReads(S3Error.INCOMPLETE_BODY.withMessage("The HTTP chunk framing is malformed."));
      return;
    }
    boolean isLast = content instanceof LastHttpContent;
    if (slot != null && body.isWaitingForClient()) {
      slot.addReceivedBytes(content.content().readableBytes());
      // A write may commit as soon as its body is complete.
      slot.setReceiving(!isLast);
    }
    body.addContent(content.content(), isLast);
    if (body.isReceived() && current.responseWritten) {
      finishExchange(current);
    }
  }

  /** Counts only the time in which the next step is the client's. */
  private void checkTimeout() {
    Exchange current = exchange;
    boolean waitingForBody = current != null && current.getBody().isWaitingForClient();
    if (current != null && !waitingForBody && !writing && !current.responseWritten) {
      idleCheckCount = 0;
    } else if (++idleCheckCount > TIMEOUT_CHECKS_PER_PERIOD) {
      if (current != null && waitingForBody) {
        malformed = true;
        current
            .getBody()
            .abortReads(
                S3Error.REQUEST_TIMEOUT.withMessage(
                    "No body bytes arrived for " + idleTimeoutMillis + " ms."));
      } else {
        channel.close();
      }
    }
  }
}
