package dev.tessera.rpc.netty;

import dev.tessera.rpc.Scheduler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The accepted connections of one event loop whose handshake has not started. Each pass of the loop
 * starts a few, so that it keeps serving requests, and finishes a handshake before its timeout even
 * if thousands of nodes connect at once.
 */
@ChannelHandler.Sharable
final class HandshakeQueue extends ChannelInboundHandlerAdapter {
  private static final int HANDSHAKES_PER_PASS = 8;

  /** Beyond this, the oldest connection is closed. */
  private static final int MAX_QUEUED_CONNECTIONS = 8_192;

  private final Scheduler scheduler;
  private final Consumer<SocketChannel> startHandshake;
  private final SequencedSet<SocketChannel> channels = new LinkedHashSet<>();
  private boolean isPassScheduled;

  HandshakeQueue(Scheduler scheduler, Consumer<SocketChannel> startHandshake) {
    this.scheduler = scheduler;
    this.startHandshake = startHandshake;
  }

  void add(SocketChannel channel) {
    channels.add(channel);
    channel.pipeline().addLast(this);
    if (channels.size() > MAX_QUEUED_CONNECTIONS) {
      channels.removeFirst().close();
    }
    schedulePass();
  }

  /** A client that gives up resets its connection. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    channels.remove(context.channel());
  }

  /** A timer, unlike a task, runs only after the loop has read its sockets again. */
  private void schedulePass() {
    if (!isPassScheduled && !channels.isEmpty()) {
      isPassScheduled = true;
      scheduler.schedule(0, this::startHandshakes);
    }
  }

  /** Takes the newest first: in an overload, the oldest is about to reach its client's timeout. */
  private void startHandshakes() {
    isPassScheduled = false;
    for (int count = 0; count < HANDSHAKES_PER_PASS && !channels.isEmpty(); count++) {
      SocketChannel channel = channels.removeLast();
      if (channel.isActive()) {
        channel.pipeline().remove(this);
        startHandshake.accept(channel);
      }
    }
    schedulePass();
  }
}
