package dev.tessera.metadata.state;

import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an {@code Open} does to the ranges of the previous epoch. */
public sealed interface RangeChange {
  /** Keeps the ranges. */
  @Tag(1)
  record Keep() implements RangeChange {}

  /** Sets the ranges of the first epoch. */
  @Tag(2)
  record Initialize(List<KeyRange> ranges) implements RangeChange {}

  /** Gives up the range of an outgoing move, unless that move was aborted. */
  @Tag(3)
  record HandOff(long moveNumber) implements RangeChange {}

  /**
   * Takes over the range of an incoming move, with the source's generation limit and retries.
   *
   * @param sequence the least {@link MoveState#sequence} afterwards; 0 before wire version 3
   * @param dateLimitMillis the source's {@link GroupState#dateLimitMillis} after the handoff
   * @param deletedMillis the source's {@link DateHistory#deletedMillis}
   * @param lostDates the source's {@link DateHistory#lostDates}
   * @param recentWrites null before wire version 4
   * @param lastEventNumber the source's {@link Outbox#lastNumber}, which is 0 before wire version 4
   */
  @Tag(4)
  record Adopt(
      MoveState.MoveId id,
      int minGeneration,
      List<RequestHistory.RequestResult> retryResults,
      long sequence,
      long dateLimitMillis,
      long deletedMillis,
      List<LostDates> lostDates,
      @Nullable MovedWrites recentWrites,
      long lastEventNumber)
      implements RangeChange {
    public Adopt(
        MoveState.MoveId id,
        int minGeneration,
        List<RequestHistory.RequestResult> retryResults,
        long sequence,
        long dateLimitMillis,
        long deletedMillis,
        List<LostDates> lostDates) {
      this(
          id,
          minGeneration,
          retryResults,
          sequence,
          dateLimitMillis,
          deletedMillis,
          lostDates,
          null,
          0);
    }

    public Adopt(
        MoveState.MoveId id,
        int minGeneration,
        List<RequestHistory.RequestResult> retryResults,
        long sequence) {
      this(id, minGeneration, retryResults, sequence, 0, 0, List.of());
    }

    public Adopt(
        MoveState.MoveId id, int minGeneration, List<RequestHistory.RequestResult> retryResults) {
      this(id, minGeneration, retryResults, 0);
    }

    /** See {@link MovedWrites#receivedNanos}. */
    public Adopt withReceivedNanos(long nanos) {
      return new Adopt(
          id,
          minGeneration,
          retryResults,
          sequence,
          dateLimitMillis,
          deletedMillis,
          lostDates,
          recentWrites == null ? null : recentWrites.withReceivedNanos(nanos),
          lastEventNumber);
    }
  }

  /** Raises every arrival version, which invalidates the group's entries in all caches. */
  @Tag(5)
  record Invalidate() implements RangeChange {}

  /**
   * Sets the ranges after a restart, with new arrival versions, and aborts a move that is copying.
   *
   * @param dropsIncoming whether the source of the incoming move has finished it in a lost history
   * @param sequence the least {@link MoveState#sequence} afterwards; 0 before wire version 3
   * @param lostDates empty before wire version 3
   */
  @Tag(6)
  record Replace(
      List<KeyRange> ranges, boolean dropsIncoming, long sequence, List<LostDates> lostDates)
      implements RangeChange {
    public Replace(List<KeyRange> ranges, boolean dropsIncoming, long sequence) {
      this(ranges, dropsIncoming, sequence, List.of());
    }

    public Replace(List<KeyRange> ranges, boolean dropsIncoming) {
      this(ranges, dropsIncoming, 0);
    }
  }
}
