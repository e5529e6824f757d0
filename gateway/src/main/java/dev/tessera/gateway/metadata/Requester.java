package dev.tessera.gateway.metadata;

import dev.tessera.gateway.trace.Traceable;

/** The receiver of a result. A request that nobody waits for is dropped. */
public interface Requester extends Traceable {
  /** For a request that does not depend on a client connection. */
  Requester ALWAYS_WAITING = () -> true;

  /** Returns false once the result is no longer needed. Callable from any thread. */
  boolean isWaiting();

  /** Returns the heap of the earlier results that the requester holds while it waits. */
  default long getRetainedBytes() {
    return 0;
  }

  /** Returns this requester, holding {@code byteCount} more bytes. */
  default Requester addRetainedBytes(long byteCount) {
    Requester base = this;
    long retainedBytes = getRetainedBytes() + byteCount;
    return new Requester() {
      @Override
      public boolean isWaiting() {
        return base.isWaiting();
      }

      @Override
      public long getRetainedBytes() {
        return retainedBytes;
      }
    };
  }
}
