package dev.tessera.rpc.netty;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.LongSupplier;

/** Creates epoll event loops. */
public final class EventLoops {
  private static final long DEFAULT_POLL_PERIOD_NANOS = 250_000;

  /** Polling S3 connections pays from this many events. */
  private static final int MIN_EVENTS_PER_POLL = 3;

  private EventLoops() {}

  /** Returns {@code threadCount} event loops on daemon threads. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(name, threadCount, EpollIoHandler.newFactory());
  }

  /**
   * Returns event loops for many S3 connections, which poll while they are busy. The event rate of
   * a loop that serves batches does not show its load, and polling would only delay it.
   */
  public static EventLoopGroup createPollingGroup(String name, int threadCount) {
    return createPollingGroup(name, threadCount, () -> DEFAULT_POLL_PERIOD_NANOS);
  }

  /** Like the above, with a variable period. While that is 0, the loops do not poll. */
  public static EventLoopGroup createPollingGroup(
      String name, int threadCount, LongSupplier periodNanos) {
    return createPollingGroup(name, threadCount, periodNanos, MIN_EVENTS_PER_POLL);
  }

  static EventLoopGroup createPollingGroup(
      String name, int threadCount, LongSupplier periodNanos, int minEventsPerPoll) {
    IoHandlerFactory factory = EpollIoHandler.newFactory();
    return createGroup(
        name,
        threadCount,
        executor ->
            new PollingIoHandler(factory.newHandler(executor), periodNanos, minEventsPerPoll));
  }

  private static EventLoopGroup createGroup(
      String name, int threadCount, IoHandlerFactory factory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), factory);
  }

  public static Class<? extends ServerChannel> getServerChannelType() {
    return EpollServerSocketChannel.class;
  }
}
