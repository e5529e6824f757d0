package dev.tessera.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandle;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.IntSupplier;

/** Creates epoll event loops. */
public final class EventLoops {
  /** Off, because it saves no CPU time (journal/latency-limits.md). Only for that comparison. */
  public static final boolean USES_RING = Boolean.getBoolean("tessera.ioUring");

  public static final short BUFFER_GROUP_ID = 1;

  private EventLoops() {}

  private static IoHandlerFactory createRingFactory() {
    return IoUringIoHandler.newFactory(
        new IoUringIoHandlerConfig()
            .setRingSize(4096)
            .setBufferRingConfig(
                IoUringBufferRingConfig.builder()
                    .bufferGroupId(BUFFER_GROUP_ID)
                    .bufferRingSize((short) 1024)
                    .batchSize(256)
                    .incremental(false)
                    .allocator(new IoUringFixedBufferRingAllocator(8192))
                    .build()));
  }

  static Class<? extends Channel> getChannelType(EventLoop loop) {
    return loop instanceof IoEventLoop ioLoop && ioLoop.isCompatible(IoUringIoHandle.class)
        ? IoUringSocketChannel.class
        : EpollSocketChannel.class;
  }

  /** Returns {@code threadCount} event loops on daemon threads. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(name, threadCount, EpollIoHandler.newFactory());
  }

  /**
   * Returns event loops for many S3 connections, which poll while they are busy. The event rate of
   * a loop that serves batches does not show its load, and polling would only delay it.
   */
  public static EventLoopGroup createPollingGroup(String name, int threadCount) {
    return createPollingGroup(name, threadCount, () -> 0);
  }

  /** Like the above, with a period that grows with {@code pacingLevel}. */
  public static EventLoopGroup createPollingGroup(
      String name, int threadCount, IntSupplier pacingLevel) {
    IoHandlerFactory factory =
        USES_RING && name.equals("s3") ? createRingFactory() : EpollIoHandler.newFactory();
    return createGroup(
        name,
        threadCount,
        executor -> new PollingIoHandler(factory.newHandler(executor), pacingLevel));
  }

  private static EventLoopGroup createGroup(
      String name, int threadCount, IoHandlerFactory factory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), factory);
  }

  public static Class<? extends ServerChannel> getServerChannelType() {
    return EpollServerSocketChannel.class;
  }

  public static Class<? extends ServerChannel> getS3ChannelType() {
    return USES_RING ? IoUringServerSocketChannel.class : EpollServerSocketChannel.class;
  }
}
