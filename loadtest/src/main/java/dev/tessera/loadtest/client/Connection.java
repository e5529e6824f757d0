package dev.tessera.loadtest.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A keep-alive connection with at most one request in flight. */
final class Connection extends ByteToMessageDecoder {

  /** The list that holds this connection while it is idle. */
  final ArrayDeque<Connection> pool;

  private final S3Client client;
  private @Nullable Channel channel;
  private @Nullable Exchange exchange;

  /** Non-null from the first byte of a request to the last byte of its response. */
  private @Nullable ResponseParser parser;

  private long lastActivityNanos;
  private boolean isResponsePartial;
  private boolean isSendingBody;

  Connection(S3Client client, ArrayDeque<Connection> pool) {
    this.pool = pool;
    this.client = client;
  }

  /** Sends the request now, or once the connection is established. */
  void start(Exchange newExchange) {
    exchange = newExchange;
    lastActivityNanos = newExchange.attemptStartNanos;
    if (channel != null) {
      writeRequest(channel, newExchange);
    }
  }

  void onConnected(Channel connectedChannel) {
    channel = connectedChannel;
    if (exchange == null) {
      connectedChannel.close(); // The attempt timed out first.
    } else {
      writeRequest(connectedChannel, exchange);
    }
  }

  /** Returns the time since the attempt in flight last made progress, or 0 if there is none. */
  long getWaitNanos(long nowNanos) {
    return exchange == null ? 0 : nowNanos - lastActivityNanos;
  }

  /** Closes the connection and fails the attempt in flight, if any. */
  void abort(String reason) {
    Exchange failedExchange = exchange;
    boolean wasSent = parser != null;
    exchange = null;
    parser = null;
    client.removeConnection(this);
    if (channel != null) {
      channel.close();
    }
    if (failedExchange != null) {
      client.onTransportError(failedExchange, reason, wasSent);
    }
  }

  private void writeRequest(Channel output, Exchange current) {
    HttpRequest request = current.call.createRequest();
    parser = new ResponseParser(current.call, request.method().equals("HEAD"));
    ByteBuf buffer = client.encodeRequest(request, current, output.alloc());
    isSendingBody = request.payload().length() > client.getFirstChunkBytes();
    if (isSendingBody) {
      writeChunk(output, buffer, request.payload(), client.getFirstChunkBytes());
    } else {
      output.writeAndFlush(buffer, output.voidPromise());
    }
  }

  /** Writes {@code chunk}, which ends at offset {@code end} of the body, and then the rest. */
  private void writeChunk(Channel output, ByteBuf chunk, Payload payload, int end) {
    int byteCount = chunk.readableBytes();
    output
        .writeAndFlush(chunk)
        .addListener(written -> {
          if (written.isSuccess()) {
            lastActivityNanos = System.nanoTime();
            reportTransfer(byteCount);
            isSendingBody = end < payload.length();
            if (isSendingBody) {
              Link link = client.getLink();
              // A scheduled task runs after the loop's next poll, so responses are read in between.
              output
                  .eventLoop()
                  .schedule(
                      () -> writeNextChunk(output, payload, end),
                      (end == 0 ? link.bodyDelay() : link.packetInterval()).toNanos(),
                      TimeUnit.NANOSECONDS);
            }
          }
        });
  }

  private void writeNextChunk(Channel output, Payload payload, int start) {
    int end = Math.min(payload.length(), start + client.getChunkBytes());
    ByteBuf chunk = output.alloc().ioBuffer(end - start);
    payload.body().forEachBlock(start, end, (block, length) -> chunk.writeBytes(block, 0, length));
    writeChunk(output, chunk, payload, end);
  }

  private void reportTransfer(int byteCount) {
    if (exchange != null && client.isThrottled()) {
      exchange.listener.onThrottledTransfer(byteCount);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    Exchange current = exchange;
    if (parser == null || current == null) {
      input.skipBytes(input.readableBytes());
      abort("unsolicited response");
      return;
    }
    reportTransfer(input.readableBytes());
    HttpResponse response = parser.parse(input);
    isResponsePartial = response == null;
    if (response == null) {
      lastActivityNanos = System.nanoTime();
      return;
    }
    exchange = null;
    parser = null;
    if (response.closesConnection
        || isSendingBody
        || input.isReadable()
        || !client.getLink().reusesConnections()) {
      abort("closed");
    } else {
      pool.addLast(this);
    }
    client.onResponse(current, response);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // A server that leaves Nagle's algorithm on holds the rest of a response until this ACK.
    if (isResponsePartial && context.channel().isActive()) {
      context.channel().config().setOption(EpollChannelOption.TCP_QUICKACK, true);
    }
    super.channelReadComplete(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    abort("connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The parser throws NumberFormatException for a malformed chunk size, which is the store's
    // fault.
    if (cause instanceof DecoderException
        && cause.getCause() instanceof RuntimeException defect
        && !(defect instanceof NumberFormatException)) {
      abort(GeneratorFailures.describeCheckFailure(defect));
    } else {
      abort(cause instanceof IOException ? "connection closed" : cause.toString());
    }
  }
}
