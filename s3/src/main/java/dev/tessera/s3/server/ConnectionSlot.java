package dev.tessera.s3.server;

import org.jspecify.annotations.Nullable;

/**
 * One connection's share of the connection limit, and the progress that protects it from eviction.
 * Only requests with a valid signature make progress. Thread-safe.
 */
final class ConnectionSlot {
  /** An authenticated connection can be evicted after its client has made no progress this long. */
  static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** Fewer body bytes are no progress. */
  static final int MIN_PROGRESS_BYTES = 8 << 10;

  /** A connection that can be evicted. */
  record Stall(ConnectionSlot slot, boolean hasRequest, long startMillis) {}

  private enum State {
    UNAUTHENTICATED,
    /** The server processes an authenticated request, or sends its response. */
    SERVING,
    /** The server waits for the body of an authenticated request, or its response has stalled. */
    WAITING,
    /** The last authenticated request has ended. */
    IDLE,
    EVICTED
  }

  private final ConnectionLimiter limiter;
  private final Runnable evictionListener;
  private volatile State state = State.UNAUTHENTICATED;
  private volatile boolean active;
  private boolean released;
  private long progressMillis;
  private long bytesSinceProgress;

  ConnectionSlot(ConnectionLimiter limiter, Runnable evictionListener) {
    this.limiter = limiter;
    this.evictionListener = evictionListener;
    progressMillis = limiter.getMillis();
  }

  /** Returns whether the connection may hold buffers. Call it before each use of new input. */
  boolean tryActivate() {
    if (active) {
      return true;
    } else if (isEvicted() || !limiter.tryAcquireActivePermit(isIdle())) {
      return false;
    }
    synchronized (this) {
      active = true;
      if (released) {
        releaseActivePermit();
      }
      return active;
    }
  }

  /** Records that the connection holds no buffers. It stays active until its first signature. */
  synchronized void deactivate() {
    if (state == State.IDLE) {
      releaseActivePermit();
    }
  }

  boolean isActive() {
    return active;
  }

  /** Called by the limiter when it has removed this slot. */
  synchronized void finishRelease() {
    released = true;
    releaseActivePermit();
  }

  private void releaseActivePermit() {
    if (active) {
      active = false;
      limiter.releaseActivePermit();
    }
  }

  void recordAuthentication() {
    State previous;
    synchronized (this) {
      previous = state;
      if (previous != State.EVICTED) {
        state = State.SERVING;
      }
    }
    // The limiter locks itself before a slot.
    if (previous == State.UNAUTHENTICATED) {
      limiter.recordAuthentication(this);
    }
  }

  /** Sets whether the server waits for the client. Only that time counts against the client. */
  synchronized void setWaitingForClient(boolean isWaiting) {
    if (isWaiting && state == State.SERVING) {
      state = State.WAITING;
      recordProgress();
    } else if (!isWaiting && state == State.WAITING) {
      state = State.SERVING;
    }
  }

  /** Records that the request waits at its client's wish, until {@link #setWaitingForClient}. */
  synchronized void suspend(boolean holdsBuffers) {
    setWaitingForClient(true);
    if (!holdsBuffers) {
      releaseActivePermit();
    }
  }

  synchronized void addReceivedBytes(int byteCount) {
    bytesSinceProgress += byteCount;
    if (state == State.WAITING && bytesSinceProgress >= MIN_PROGRESS_BYTES) {
      recordProgress();
    }
  }

  synchronized void finishResponse() {
    if (state == State.SERVING || state == State.WAITING) {
      state = State.IDLE;
      recordProgress();
    }
  }

  synchronized void recordProgress() {
    progressMillis = limiter.getMillis();
    bytesSinceProgress = 0;
  }

  /** Returns whether an authenticated request has ended, and no other has started. */
  boolean isIdle() {
    return state == State.IDLE;
  }

  boolean isEvicted() {
    return state == State.EVICTED;
  }

  synchronized @Nullable Stall findStall() {
    return (state == State.IDLE || state == State.WAITING) && hasWaited(STALL_TIMEOUT_MILLIS)
        ? new Stall(this, state == State.WAITING, progressMillis)
        : null;
  }

  synchronized boolean evictIfStalled() {
    return evictIf(findStall() != null);
  }

  synchronized boolean evictIfUnauthenticated(long timeoutMillis) {
    return evictIf(state == State.UNAUTHENTICATED && hasWaited(timeoutMillis));
  }

  private boolean hasWaited(long durationMillis) {
    return limiter.getMillis() - progressMillis >= durationMillis;
  }

  private boolean evictIf(boolean condition) {
    if (condition) {
      state = State.EVICTED;
    }
    return condition;
  }

  void notifyEviction() {
    evictionListener.run();
  }

  void release() {
    limiter.releaseSlot(this);
  }
}
