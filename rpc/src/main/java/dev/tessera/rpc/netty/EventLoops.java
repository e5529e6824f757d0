package dev.tessera.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates event loops and names their channel types: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
  private EventLoops() {}

  /** Returns {@code threadCount} event loops on daemon threads. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(name, threadCount, createHandlerFactory());
  }

  /**
   * Returns event loops for many S3 connections, which poll while they are busy. The event rate of
   * a loop that serves batches does not show its load, and polling would only delay it.
   */
  public static EventLoopGroup createPollingGroup(String name, int threadCount) {
    IoHandlerFactory factory = createHandlerFactory();
    return createGroup(
        name, threadCount, executor -> new PollingIoHandler(factory.newHandler(executor)));
  }

  private static EventLoopGroup createGroup(
      String name, int threadCount, IoHandlerFactory factory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), factory);
  }

  private static IoHandlerFactory createHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends Channel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Passes {@code defect} to the uncaught exception handler, which halts a node. */
  static void reportUncaught(Throwable defect) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, defect);
  }
}
