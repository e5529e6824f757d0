package dev.tessera.rpc.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** Prototype: polls for up to 200 us before it blocks, while the mean idle gap is under 150 us. */
final class SpinningIoHandler implements IoHandler {
  private final IoHandler delegate;
  private double meanGapNanos;
  private long activeNanos;
  private final IoHandlerContext poll = new Ctx(null);

  final class Ctx implements IoHandlerContext {
    final IoHandlerContext c;
    Ctx(IoHandlerContext c) { this.c = c; }
    public boolean canBlock() { return c != null && c.canBlock(); }
    public long delayNanos(long n) { return c == null ? 0 : c.delayNanos(n); }
    public long deadlineNanos() { return c == null ? 0 : c.deadlineNanos(); }
    public boolean shouldReportActiveIoTime() { return true; }
    public void reportActiveIoTime(long n) { activeNanos = n; }
  }

  SpinningIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public int run(IoHandlerContext context) {
    long limit = 200_000;
    if (!context.canBlock()) {
      return delegate.run(context);
    }
    long start = System.nanoTime();
    int n = 0;
    activeNanos = 0;
    boolean found = false;
    if (meanGapNanos < 150_000) {
      do {
        n = delegate.run(poll);
        found = n > 0 || !context.canBlock();
        if (!found) Thread.yield();
      } while (!found && System.nanoTime() - start < limit);
    }
    if (!found) n = delegate.run(new Ctx(context));
    meanGapNanos += (Math.min(1_000_000, System.nanoTime() - activeNanos - start) - meanGapNanos) / 64;
    if (context.shouldReportActiveIoTime()) context.reportActiveIoTime(activeNanos);
    return n;
  }
  public void initialize() { delegate.initialize(); }
  public void prepareToDestroy() { delegate.prepareToDestroy(); }
  public void destroy() { delegate.destroy(); }
  public IoRegistration register(IoHandle h) throws Exception { return delegate.register(h); }
  public void wakeup() { delegate.wakeup(); }
  public boolean isCompatible(Class<? extends IoHandle> t) { return delegate.isCompatible(t); }
}
