package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.workload.RequestClass;
import dev.tessera.loadtest.workload.RequestSource;
import java.util.random.RandomGenerator;

/**
 * The arrivals of an open loop: an independent Poisson process for each {@link RequestClass}, whose
 * sum is one too. A class leaves some connections to those after it, so that requests that wait for
 * a stalled disk do not delay those that need none.
 */
final class ArrivalQueues {
  private static final double MAX_WRITE_SHARE = 0.75;
  private static final double MAX_WRITE_AND_CONTENT_READ_SHARE = 0.9;

  private final Arrivals writes;
  private final Arrivals contentReads;
  private final Arrivals metadataReads;
  private final int connectionLimit;
  private final int writeLimit;
  private final int writeAndContentReadLimit;

  ArrivalQueues(
      RequestSource source,
      double rate,
      int connectionLimit,
      long startNanos,
      RandomGenerator random) {
    double writeShare = source.getShare(RequestClass.WRITE);
    double metadataShare = source.getShare(RequestClass.METADATA_READ);
    writes = new Arrivals(rate * writeShare, startNanos, random);
    contentReads =
        new Arrivals(rate * source.getShare(RequestClass.CONTENT_READ), startNanos, random);
    metadataReads = new Arrivals(rate * metadataShare, startNanos, random);
    this.connectionLimit = connectionLimit;
    writeLimit = writeShare < 1 ? computeLimit(MAX_WRITE_SHARE) : connectionLimit;
    writeAndContentReadLimit =
        metadataShare > 0 ? computeLimit(MAX_WRITE_AND_CONTENT_READ_SHARE) : connectionLimit;
  }

  Arrivals getArrivals(RequestClass requestClass) {
    return switch (requestClass) {
      case WRITE -> writes;
      case CONTENT_READ -> contentReads;
      case METADATA_READ -> metadataReads;
    };
  }

  /** Returns the class with the earliest arrival among those that may take a free connection. */
  RequestClass selectClass(InFlightCounts counts) {
    RequestClass selected = RequestClass.METADATA_READ;
    for (RequestClass candidate : RequestClass.values()) {
      if (canSend(candidate, counts)
          && getArrivals(candidate).getNextNanos() - getArrivals(selected).getNextNanos() < 0) {
        selected = candidate;
      }
    }
    return selected;
  }

  /** Returns the expected number of arrivals that wait for a connection. */
  long estimateBacklog(InFlightCounts counts, long nowNanos) {
    long backlog = 0;
    for (RequestClass requestClass : RequestClass.values()) {
      backlog +=
          canSend(requestClass, counts) ? 0 : getArrivals(requestClass).estimateBacklog(nowNanos);
    }
    return backlog;
  }

  private boolean canSend(RequestClass requestClass, InFlightCounts counts) {
    return counts.totalCount < connectionLimit
        && (requestClass == RequestClass.METADATA_READ
            || counts.writeCount + counts.contentReadCount < writeAndContentReadLimit)
        && (requestClass != RequestClass.WRITE || counts.writeCount < writeLimit);
  }

  private int computeLimit(double share) {
    return Math.max(1, (int) (connectionLimit * share));
  }

  /** The requests in flight, which outlast a restart of the schedule. */
  static final class InFlightCounts {
    int totalCount;
    private int writeCount;
    private int contentReadCount;

    void addRequests(RequestClass requestClass, int count) {
      totalCount += count;
      writeCount += requestClass == RequestClass.WRITE ? count : 0;
      contentReadCount += requestClass == RequestClass.CONTENT_READ ? count : 0;
    }
  }
}
