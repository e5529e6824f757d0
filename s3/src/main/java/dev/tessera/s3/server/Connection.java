package dev.tessera.s3.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.s3.RequestHead;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.SdkHeaders;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.server.ClientTimeout.Wait;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one HTTP connection in order. It reads only as fast as the handler
 * consumes the body, and pulls a response only as fast as the client receives it.
 */
final class Connection extends ChannelInboundHandlerAdapter
    implements RequestDecoder.Listener, ArrivalQueue.Client {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  /** A waiting request reads this much. Suspending the reads would cost two system calls. */
  private static final int MAX_WAITING_INPUT_BYTES = 16 << 10;

  /** After an early response, a body up to this size is discarded to keep the connection. */
  private static final long MAX_DISCARDED_BYTES = 1 << 20;

  /**
   * How long a closing connection discards input, so that a reset does not destroy the response.
   */
  private static final long LINGER_MILLIS = 5000;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
  private static final S3Exception DISCONNECTED =
      S3Error.INCOMPLETE_BODY.withMessage("The connection closed before the end of the body.");

  private final Channel channel;
  private final ClientSocket socket;
  private final UnaryOperator<LoopState> loopSelector;
  private final ListenerState listener;
  private final long idleTimeoutMillis;
  private final @Nullable ConnectionSlot slot;
  private final RequestDecoder decoder = new RequestDecoder(this);
  private final ClientTimeout timeout = new ClientTimeout();
  private LoopState loop;
  private @Nullable Exchange exchange;
  private @Nullable ScheduledFuture<?> timeoutCheck;

  /** Null unless a body is incomplete. */
  private @Nullable ReceiveWatermark watermark;

  /** Null unless the input waits in the loop's queue. */
  private ArrivalQueue.@Nullable Waiter waiter;

  /** How long the next head has waited there. */
  private long queuedNanos;

  /** The user of the last authenticated request. */
  private int userHash;

  /** From the current head, which is read while it is still in the CPU caches. */
  private boolean requestsKeepAlive;

  private long wireLength;
  private long readStopNanos;
  private boolean reading = true;

  private boolean writing;
  private boolean moving;
  private boolean malformed;
  private boolean hasFinishedExchange;

  /** Whether received bytes wait in the decoder for {@link #resumeDecoding}. */
  private boolean suspended;

  private boolean resuming;

  /** Whether the connection is still on a handshake loop, and not yet on {@link #loop}. */
  private boolean handshaking;

  /** Whether the connection responds to its next request with 503, and then closes. */
  private boolean overLimit;

  /** A connection without a {@code slot} responds to its first request with 503. */
  Connection(
      Channel channel,
      LoopState loop,
      UnaryOperator<LoopState> loopSelector,
      ListenerState listener,
      long idleTimeoutMillis,
      @Nullable ConnectionSlot slot) {
    this.channel = channel;
    this.socket = new ClientSocket(channel);
    this.loop = loop;
    this.loopSelector = loopSelector;
    this.listener = listener;
    this.idleTimeoutMillis = idleTimeoutMillis;
    this.slot = slot;
    this.overLimit = slot == null;
    this.handshaking = !loop.eventLoop.inEventLoop();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    startTimeoutChecks();
  }

  private void startTimeoutChecks() {
    long periodMillis =
        (slot != null ? idleTimeoutMillis : LINGER_MILLIS) / ClientTimeout.CHECKS_PER_TIMEOUT;
    timeoutCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkTimeout, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    decoder.addInput((ByteBuf) message);
    if (waiter != null) {
      waiter.setBufferBytes(decoder.getBufferBytes());
    } else if (isIdle()) {
      admitRequest();
    } else if (isDiscardingBody()) {
      decodeRejectedRequest();
      if (decoder.hasInput()) {
        decodeOrRejectInput();
      }
    } else {
      decodeOrRejectInput();
    }
  }

  /** Returns whether the connection is between two requests, and holds no active permit. */
  private boolean isIdle() {
    return exchange == null && !overLimit && slot != null && slot.isIdle() && !slot.isActive();
  }

  /** Returns whether the body of a shed request is arriving, which needs no permit. */
  private boolean isDiscardingBody() {
    return exchange != null && exchange.isShed && !exchange.getBody().isReceived();
  }

  private void admitRequest() {
    if (loop.arrivals.tryStart(this)) {
      decodeInput();
      return;
    }
    waiter = loop.arrivals.addWaiter(this, userHash);
    if (waiter != null) {
      requireNonNull(slot).recordProgress();
      if (loop.arrivals.isMemoryLow()) {
        decoder.compactInput();
      }
      waiter.setBufferBytes(decoder.getBufferBytes());
    }
  }

  private void decodeOrRejectInput() {
    if (slot == null || (!overLimit && slot.tryActivate())) {
      decodeInput();
    } else {
      rejectInput();
    }
  }

  /** An evicted connection needs no permit, because it only closes. */
  @Override
  public boolean tryActivate() {
    return requireNonNull(slot).tryActivate() || !isConnected();
  }

  @Override
  public void startRequest(long waitNanos) {
    waiter = null;
    queuedNanos = waitNanos;
    resumeDecoding();
  }

  @Override
  public void rejectRequest() {
    waiter = null;
    try {
      rejectInput();
      updateReading();
    } catch (RuntimeException defect) {
      closeOnFailure(defect);
    }
  }

  /** Without a permit to keep input, only a complete head can get a response. */
  private void rejectInput() {
    boolean wasIdle = isIdle();
    overLimit = true;
    Exchange rejected = exchange == null && isConnected() ? decodeRejectedRequest() : null;
    if (rejected != null && wasIdle && !decoder.hasInput()) {
      // A new connection would cost a TLS handshake, which is many times the cost of a request.
      overLimit = false;
      rejected.isShed = true;
    } else {
      decoder.discardInput();
    }
    if (rejected != null) {
      rejectOverLimit(rejected);
    } else if (exchange == null || exchange.isShed) {
      channel.close();
    }
  }

  /** Decodes as much of one request as has arrived. Returns null unless its head is valid. */
  private @Nullable Exchange decodeRejectedRequest() {
    boolean hasProgressed = decoder.decodeNext();
    while (hasProgressed && exchange != null && !exchange.getBody().isReceived()) {
      hasProgressed = decoder.decodeNext();
    }
    return exchange == null || exchange.responseStarted ? null : exchange;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (handshaking && event instanceof SslHandshakeCompletionEvent result && result.isSuccess()) {
      runOnLoop(() -> moveToLoop(loop));
    }
    context.fireUserEventTriggered(event);
  }

  private void decodeInput() {
    while (decoder.hasInput()) {
      if (!isConnected()) {
        decoder.discardInput();
        channel.close();
        return;
      }
      suspended = suspended || !isReadyForInput();
      if (suspended || !decoder.decodeNext()) {
        return;
      }
    }
  }

  /** Runs as a new task, so that other connections get their turn before a pipelined request. */
  private void resumeDecoding() {
    resuming = false;
    suspended = false;
    try {
      decodeInput();
      updateReading();
    } catch (RuntimeException defect) {
      closeOnFailure(defect);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    updateWatermark();
    updateReading();
  }

  private void updateWatermark() {
    long missingByteCount = decoder.getMissingByteCount();
    if (missingByteCount > 0) {
      watermark = watermark == null ? new ReceiveWatermark(channel) : watermark;
      watermark.adjustTo(
          missingByteCount - (usesTls() ? ReceiveWatermark.MAX_TLS_RECORD_BYTES : 0));
    } else if (watermark != null) {
      watermark.adjustTo(0);
      watermark = null;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    requireNonNull(timeoutCheck).cancel(false);
    if (waiter != null) {
      waiter.cancel();
      waiter = null;
    }
    decoder.discardInput();
    if (exchange != null) {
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

  boolean isConnected() {
    return channel.isActive() && !listener.revoked && (slot == null || !slot.isEvicted());
  }

  boolean isDraining() {
    return listener.draining;
  }

  boolean tryResume() {
    updateReading();
    return slot == null || slot.tryActivate();
  }

  boolean hasFinishedExchange() {
    return hasFinishedExchange;
  }

  void recordAuthentication() {
    if (slot != null) {
      slot.recordAuthentication();
    }
  }

  void recordUser(int hash) {
    userHash = hash;
  }

  /** The first context skips the TLS handler, which would keep the socket for up to 3 s. */
  void closeImmediately() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  ClientSocket getSocket() {
    return socket;
  }

  @Nullable SocketAddress getRemoteAddress() {
    return channel.remoteAddress();
  }

  void closeIfIdle() {
    if (exchange == null && waiter == null) {
      channel.close();
    }
  }

  void sendContinue() {
    channel.writeAndFlush(ResponseEncoder.encodeContinue());
  }

  /** Suspends reading while input is queued. Small requests never reach that state. */
  void updateReading() {
    if (suspended && !resuming && isReadyForInput()) {
      resuming = true;
      channel.eventLoop().execute(this::resumeDecoding);
    }
    if (slot != null && exchange != null && exchange.isSuspended) {
      slot.suspend(/* holdsBuffers= */ decoder.hasInput() || !exchange.isSmall);
    } else if (slot != null && exchange != null) {
      slot.setWaitingForClient(
          exchange.getBody().isWaitingForClient() || timeout.isSendingSlowly());
    } else if (slot != null && !decoder.hasInput()) {
      slot.deactivate();
    }
    boolean shouldRead =
        !suspended
            && (exchange == null || !exchange.getBody().isQueueFull())
            && (waiter == null || decoder.getInputBytes() < MAX_WAITING_INPUT_BYTES);
    if (shouldRead != reading) {
      reading = shouldRead;
      if (!shouldRead) {
        readStopNanos = System.nanoTime();
      } else if (exchange != null && !exchange.getBody().isReceived()) {
        exchange.recordHold(System.nanoTime() - readStopNanos);
      }
      channel.config().setAutoRead(shouldRead);
    }
  }

  void sendResponse(Exchange current, S3Response response) {
    // A request of an evicted connection may have been dropped, and its error must not be sent.
    if (!isConnected()) {
      channel.close(); // The write below then fails, which releases the response.
    }
    RequestBody body = current.getBody();
    // If the client withholds its body, HAProxy hides "Connection: close" from it and takes its
    // next request for that body. It passes the close on only for a response without a length.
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
    socket.recordResponse();
    current.keepAlive =
        bodyCanBeDiscarded && !overLimit && !malformed && !listener.draining && requestsKeepAlive;
    body.abortReads(DISCONNECTED);
    ByteBuf content = response.content;
    if (response.stream != null) {
      channel.write(encodeHead(current, response, 0));
      writeStream(current, response.stream, content, response.contentLength);
    } else {
      if (isHead) {
        content.release();
        content = Unpooled.EMPTY_BUFFER;
      }
      writeWholeResponse(current, response, content)
          .addListener(written -> {
            response.sentListener.run();
            finishResponse(current, written.isSuccess());
          });
    }
    updateReading();
  }

  private ByteBuf encodeHead(Exchange current, S3Response response, int bodyLength) {
    return loop.encoder.encodeHead(channel.alloc(), current, response, bodyLength);
  }

  private ChannelFuture writeWholeResponse(Exchange current, S3Response response, ByteBuf content) {
    if (content.readableBytes() > ResponseEncoder.MAX_COPIED_BODY_BYTES) {
      channel.write(encodeHead(current, response, 0));
      return flushMessage(content);
    }
    ByteBuf message =
        encodeHead(current, response, content.readableBytes())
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
    timeout.recordProgress();
    loop.scheduleFlush(channel);
    return channel.write(message);
  }

  private void finishResponse(Exchange current, boolean success) {
    writing = false;
    current.responseWritten = true;
    timeout.recordProgress();
    if (slot != null) {
      slot.finishResponse();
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

  boolean usesTls() {
    return channel.pipeline().get(SslHandler.class) != null;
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
      suspended = decoder.hasInput();
      LoopState target = loopSelector.apply(loop);
      if (!target.equals(loop)) {
        runOnLoop(() -> moveToLoop(target));
      }
    } else {
      channel.close();
    }
  }

  /**
   * Moves an idle connection. It gets no event from here until the other loop has registered it.
   */
  private void moveToLoop(LoopState target) {
    if (!isConnected() || (!handshaking && (!isMovable() || target.equals(loop)))) {
      return;
    }
    moving = true;
    channel
        .deregister()
        .addListener(_ -> {
          // The deregistration is a task, before which the loop may have read another request.
          LoopState next = isMovable() ? target : loop;
          requireNonNull(timeoutCheck).cancel(false);
          loop = next;
          next.eventLoop
              .register(channel)
              .addListener(registered -> {
                moving = false;
                handshaking = false;
                if (registered.isSuccess()) {
                  startTimeoutChecks();
                  updateReading();
                }
              });
        });
  }

  private boolean isMovable() {
    return exchange == null && !suspended && waiter == null;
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
        ? !handshaking
        : !(exchange.getBody().isReceived() || exchange.getBody().isQueueFull());
  }

  @Override
  public void onHead(RequestHead head, long bodyLength) {
    Exchange started = startExchange(head, bodyLength);
    if (slot == null) {
      rejectOverLimit(started);
    } else if (!overLimit) {
      loop.handler.handleRequest(started);
    }
  }

  private static void rejectOverLimit(Exchange started) {
    RequestHead head = started.getRequest();
    // SlowDown promises that a write did not apply, but another attempt of an SDK call may have.
    boolean isSdkWrite = head.mayWrite() && SdkHeaders.findInvocationId(head.headers()) != null;
    rejectRequest(
        started,
        (isSdkWrite ? S3Error.REQUEST_THROTTLED : S3Error.SLOW_DOWN)
            .withMessage("The server is overloaded, or has reached its connection limit."));
  }

  @Override
  public void onMalformedHead(S3Exception error) {
    RequestHead placeholder = new RequestHead(HttpMethod.GET, "/", true, new RequestHeaders());
    rejectRequest(startExchange(placeholder, ByteSource.UNKNOWN_LENGTH), error);
  }

  private Exchange startExchange(RequestHead head, long bodyLength) {
    timeout.recordProgress();
    wireLength = bodyLength;
    requestsKeepAlive = head.isKeepAlive();
    exchange =
        new Exchange(
            this,
            head,
            new RequestBody(this, head, bodyLength, channel.alloc()),
            loop.createRequestId());
    if (queuedNanos > 0 && bodyLength != 0) {
      exchange.recordQueueWait(queuedNanos);
      readStopNanos = System.nanoTime();
    }
    queuedNanos = 0;
    return exchange;
  }

  private static void rejectRequest(Exchange rejected, S3Exception error) {
    rejected.sendResponse(S3Response.ofError(error, rejected.getRequestId()));
  }

  @Override
  public void onContent(ByteBuf content, boolean isLast) {
    timeout.recordProgress();
    Exchange current = requireNonNull(exchange);
    RequestBody body = current.getBody();
    if (slot != null && body.isWaitingForClient()) {
      slot.addReceivedBytes(content.readableBytes());
      // A write may commit as soon as its body is complete.
      slot.setWaitingForClient(!isLast);
    }
    if (current.getRequest().mayWrite()) {
      current.recordContent(content.readableBytes(), loop.stalls);
    }
    body.addContent(content, isLast);
    if (body.isReceived() && current.responseWritten) {
      finishExchange(current);
    }
  }

  /** The decoder now discards all input, so the connection closes after the linger period. */
  @Override
  public void onMalformedBody() {
    malformed = true;
    requireNonNull(exchange)
        .getBody()
        .abortReads(S3Error.INCOMPLETE_BODY.withMessage("The HTTP chunk framing is malformed."));
  }

  private void checkTimeout() {
    if (!channel.isActive()) {
      return;
    }
    TcpInfo info = TcpInfo.read(channel);
    Wait wait = getWait(info != null && info.getUnsentBytes() > 0);
    if (!timeout.checkExpiry(
        wait,
        info == null ? 0 : info.getAcknowledgedBytes(),
        info == null ? 0 : info.getReceivedBytes())) {
      updateReading();
    } else if (wait == Wait.BODY) {
      malformed = true;
      requireNonNull(exchange)
          .getBody()
          .abortReads(
              S3Error.REQUEST_TIMEOUT.withMessage(
                  "No body bytes arrived for " + idleTimeoutMillis + " ms."));
    } else {
      channel.close();
    }
  }

  /** The end of a response may still be in the kernel, which gives up soon after a close. */
  private Wait getWait(boolean hasUnsentBytes) {
    if (writing) {
      return Wait.SENDING;
    } else if (waiter != null) {
      return Wait.NONE;
    } else if (exchange == null || exchange.responseWritten) {
      return hasUnsentBytes ? Wait.SENDING : Wait.HEAD;
    }
    return exchange.getBody().isWaitingForClient() ? Wait.BODY : Wait.NONE;
  }
}
