package dev.tessera.gateway.transfer;

import dev.tessera.gateway.transfer.MemoryBudget.Priority;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.s3.payload.ByteSource;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the blocks of one upload in the {@link WriteWindow}. Waits near the end of a body count
 * toward its {@link ReadDelay}, and after the last byte toward its deadline. So fully read bodies
 * go first, and then the ends of bodies in order of arrival. A short upload that could not finish
 * in time is rejected before it stores anything (journal/slow-clients.md).
 */
final class UploadPriority {
  /** Leaves the rest of the {@link ReadDelay} for the blocks after the first. */
  private static final long MAX_START_DELAY_MILLIS = ReadDelay.MAX_DELAY_MILLIS - 1_500;

  private static final long END_BYTES = ReadDelay.MAX_BUFFERED_BYTES + BlobRef.MAX_LENGTH / 2;

  /** A connection may have received this much more than was read, which starts the deadline. */
  private static final long RECEIVED_AHEAD_BYTES = 4L * TransferBudgets.MAX_UNRESERVED_BYTES;

  private final ByteSource source;
  private @Nullable Long urgentSinceNanos;
  private long urgentOffset;
  private boolean started;
  private boolean passesQueue;

  UploadPriority(ByteSource source) {
    this.source = source;
  }

  /** Notes that a block has been sent to storage. */
  void markStarted() {
    started = true;
  }

  /** Notes the block that ends at {@code offset}, and returns whether later ones pass the queue. */
  boolean markStored(long offset) {
    passesQueue |= hasAtMostBytesAfter(offset, END_BYTES);
    return passesQueue;
  }

  private boolean hasAtMostBytesAfter(long offset, long byteCount) {
    return source.getLength() != ByteSource.UNKNOWN_LENGTH
        && source.getLength() - offset <= byteCount;
  }

  /** Returns the priority of the block that ends at {@code offset}. */
  Priority computePriority(long offset, long nowNanos) {
    if (source.getLength() - offset > END_BYTES) {
      return Priority.ORDINARY;
    }
    // Content of unknown length may end anywhere, and is queued anew for each such span.
    if (urgentSinceNanos == null || offset - urgentOffset > 2 * END_BYTES) {
      urgentSinceNanos = nowNanos;
      urgentOffset = offset;
    }
    if (passesQueue || source.isFinished() || hasAtMostBytesAfter(offset, RECEIVED_AHEAD_BYTES)) {
      // The deadline may be running, so this passes every block that can still meet its ReadDelay.
      return new Priority(
          nowNanos - TimeUnit.MILLISECONDS.toNanos(ReadDelay.MAX_DELAY_MILLIS),
          MemoryBudget.MAX_WAIT_MILLIS);
    }
    return new Priority(
        urgentSinceNanos, started ? MemoryBudget.MAX_WAIT_MILLIS : MAX_START_DELAY_MILLIS);
  }
}
