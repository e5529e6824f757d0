package dev.tessera.s3.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** What the connections of one event loop share. */
final class LoopState {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  final RequestHandler handler;
  final EventLoop eventLoop;
  final int index;
  final LongSupplier busyNanos;
  final ArrivalQueue arrivals;
  final ResponseEncoder encoder = new ResponseEncoder();
  final LoopStalls stalls = new LoopStalls(System.nanoTime());
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong servedConnectionCount = new AtomicLong();
  private final long firstRequestId = new SecureRandom().nextLong();
  private final Queue<Channel> unflushedChannels = new ArrayDeque<>();

  LoopState(
      RequestHandler handler,
      EventLoop eventLoop,
      int index,
      LongSupplier busyNanos,
      ArrivalQueue.Totals arrivalTotals) {
    this.arrivals = new ArrivalQueue(eventLoop, arrivalTotals);
    this.busyNanos = busyNanos;
    this.eventLoop = eventLoop;
    this.index = index;
    this.handler = handler;
    eventLoop.scheduleWithFixedDelay(
        () -> stalls.recordTick(System.nanoTime()),
        LoopStalls.TICK_MILLIS,
        LoopStalls.TICK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  String createRequestId() {
    long count = requestCount.getPlain();
    requestCount.setOpaque(count + 1);
    return HEX.toHexDigits(firstRequestId + count);
  }

  /** Consecutive sends find the kernel's code and data in the CPU caches. */
  void scheduleFlush(Channel channel) {
    if (unflushedChannels.isEmpty()) {
      eventLoop.execute(this::flushChannels);
    }
    unflushedChannels.add(channel);
  }

  private void flushChannels() {
    for (Channel channel; (channel = unflushedChannels.poll()) != null; ) {
      channel.flush();
    }
  }

  /** Counts a connection's first finished request in a period of the balancer. */
  void countServedConnection() {
    servedConnectionCount.setOpaque(servedConnectionCount.getPlain() + 1);
  }

  /** Callable from any thread. */
  long getServedConnectionCount() {
    return servedConnectionCount.getOpaque();
  }

  /** Callable from any thread. */
  long getRequestCount() {
    return requestCount.getOpaque();
  }
}
