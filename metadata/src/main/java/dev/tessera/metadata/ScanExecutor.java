package dev.tessera.metadata;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the pages of a node's scans on one thread, apart from clients' reads. It pauses after each
 * page for as long as the page took, so scans use at most half of one core and of one disk queue.
 */
public final class ScanExecutor extends ThreadPoolExecutor {
  private static final int MAX_QUEUED_PAGES = 4096;
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long pageStartNanos;

  public ScanExecutor() {
    super(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_QUEUED_PAGES),
        Thread.ofPlatform().name("metadata-scan").daemon().factory());
  }

  @Override
  protected void beforeExecute(Thread thread, Runnable task) {
    pageStartNanos = System.nanoTime();
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    LockSupport.parkNanos(Math.min(System.nanoTime() - pageStartNanos, MAX_PAUSE_NANOS));
  }
}
