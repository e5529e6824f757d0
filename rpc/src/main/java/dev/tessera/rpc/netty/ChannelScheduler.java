package dev.tessera.rpc.netty;

import dev.tessera.rpc.Scheduler;
import io.netty.channel.Channel;

/**
 * A {@link Scheduler} on the current event loop of a channel. A task that was queued before the
 * channel moved to another loop follows it there, so it may run after later tasks.
 */
record ChannelScheduler(Channel channel) implements Scheduler {
  @Override
  public long getMillis() {
    return getNanos() / 1_000_000;
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    new NettyScheduler(channel.eventLoop()).execute(() -> runOnLoop(task));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return scheduleNanos(1_000_000 * delayMillis, task);
  }

  /** A timer that has expired on the previous loop can no longer be cancelled. */
  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    return new NettyScheduler(channel.eventLoop()).scheduleNanos(delayNanos, () -> runOnLoop(task));
  }

  /** Runs {@code task} now if this thread is the channel's loop, and otherwise queues it. */
  void runOnLoop(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }
}
