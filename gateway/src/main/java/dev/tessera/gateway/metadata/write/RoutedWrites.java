package dev.tessera.gateway.metadata.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.WriteListener;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.batch.RequestMeter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The write path of one event loop. A write goes to the owner of its key. It is sent again, to the
 * same group or another, only after a group has committed that its last attempt did not apply.
 */
public final class RoutedWrites {
  private static final int MAX_PENDING_WRITE_COUNT = 32_768;
  private static final int BUCKET_SLOT_COUNT = 256;
  private static final long MAX_TIMER_DELAY_MILLIS = 200;

  /** Receives the committed writes whose object no later mutation of the batch has replaced. */
  public interface CommitListener {
    void onCommitted(int groupId, long version, Mutation mutation, MutationResult result);
  }

  private final GroupCalls calls;
  private final WriteQueues localQueues;
  private final WriteQueues sharedQueues;
  private final RequestMeter meter;
  private final CommitListener commitListener;
  private final Counter repeatedWrites;
  private final Counter overtakenWrites;
  private int pendingCount;

  /** Some buckets whose writes have returned a version. No bucket loses its versioning. */
  private final long[] versionedBucketIds = new long[BUCKET_SLOT_COUNT];

  /** The many writes of one request, such as DeleteObjects, must not count as many clients. */
  private @Nullable ClientConnection lastMeteredConnection;

  /** Writes use {@code sharedQueues} while those delay them, and {@code localQueues} otherwise. */
  public RoutedWrites(
      WriteQueues localQueues,
      WriteQueues sharedQueues,
      CommitListener commitListener,
      MeterRegistry metrics) {
    this.repeatedWrites = metrics.counter("tessera.repeated.writes");
    this.overtakenWrites = metrics.counter("tessera.overtaken.writes");
    this.localQueues = localQueues;
    this.sharedQueues = sharedQueues;
    this.calls = localQueues.getCalls();
    this.meter = calls.getLoop().getMeter();
    this.commitListener = commitListener;
  }

  /** See {@link MetadataClient#startWrite}. */
  public void startWrite(Mutation mutation, WriteSource source, WriteListener listener) {
    if (pendingCount >= MAX_PENDING_WRITE_COUNT) {
      listener.onWriteFailed(
          new RpcException(
              RpcException.Code.OVERLOADED,
              "pendingCount=" + pendingCount + " writes are waiting"));
    } else {
      new RoutedWrite(mutation, source, listener).sendAttempt();
    }
  }

  /**
   * Writes one mutation to each owned part of {@code range}, in order, until one is not {@code OK}.
   */
  public CompletableFuture<MutationStatus> writeToEachPart(
      KeyRange range, Function<KeyRange, Mutation> createMutation) {
    if (range.isEmpty()) {
      return completedFuture(MutationStatus.OK);
    }
    PartWrite write = new PartWrite(range, createMutation, new CompletableFuture<>());
    write.sendAttempt();
    return write.status.thenCompose(status ->
        status == MutationStatus.OK
            ? writeToEachPart(new KeyRange(write.end, range.end()), createMutation)
            : completedFuture(status));
  }

  /** Returns false if {@code mutation} certainly cannot succeed without an effect. */
  private boolean mayBeOverwritten(Mutation mutation) {
    long bucketId = mutation.key().getBucketId();
    return mutation.isUnconditionalOverwrite()
        && versionedBucketIds[getBucketSlot(bucketId)] != bucketId;
  }

  private static int getBucketSlot(long bucketId) {
    return Math.floorMod(bucketId, BUCKET_SLOT_COUNT);
  }

  /** A write from its first attempt to its outcome. */
  private class RoutedWrite implements PendingWrite.Listener {
    private final WriteDeadline deadline;
    private final WriteOrder order;
    private final WriteListener listener;
    private final boolean isMetered;
    private Mutation mutation;
    private int groupId;
    private boolean wasSent;

    RoutedWrite(Mutation mutation, WriteSource source, WriteListener listener) {
      this.mutation = mutation;
      this.deadline = source.deadline();
      this.order = new WriteOrder(source);
      this.listener = listener;
      pendingCount++;
      ClientConnection connection = source.connection();
      isMetered = connection != null && !connection.equals(lastMeteredConnection);
      if (isMetered) {
        lastMeteredConnection = connection;
        meter.recordStart();
      }
    }

    private void recordWriteEnd() {
      pendingCount--;
      if (isMetered) {
        lastMeteredConnection = null;
        meter.recordEnd();
      }
    }

    Mutation selectMutation(Route route) {
      return mutation;
    }

    final void sendAttempt() {
      Route route = calls.getDirectory().getTable().findRoute(mutation.key());
      if (route == null) {
        rerouteLater(GroupDirectory.ALL_GROUPS);
        return;
      }
      groupId = route.groupId();
      mutation = selectMutation(route);
      WriteRequest.Origin origin = order.createOrigin(calls, groupId);
      if (origin == null) {
        order.releaseKey(calls, mutation.key());
        recordWriteEnd();
        listener.onWriteFailed(
            new RpcException(
                RpcException.Code.UNAVAILABLE, "The client has closed its connection"));
        return;
      }
      WriteQueues queues =
          sharedQueues.getCalls().getLoop().isDelaying() ? sharedQueues : localQueues;
      RequestTrace trace = listener.getTrace();
      if (trace != null) {
        trace.recordNode(route.record().leader());
        if (wasSent) {
          trace.recordRetry();
        }
      }
      wasSent = true;
      queues.submitWrite(
          groupId,
          new PendingWrite(
              mutation,
              origin,
              deadline.getGroupClock(groupId) + WriteRequest.LIFETIME_MILLIS,
              deadline.getLocalDeadlineMillis(),
              calls.getScheduler(),
              this));
    }

    @Override
    public final void onResult(MutationResult result, long version, boolean isSuperseded) {
      switch (result.status()) {
        case WRONG_RANGE -> rerouteLater(groupId);
        case STALE_STAMP, BATCH_FULL, OVERTAKEN -> repeatWrite(result.status(), version);
        default -> {
          if (result.version() != null) {
            long bucketId = mutation.key().getBucketId();
            versionedBucketIds[getBucketSlot(bucketId)] = bucketId;
          }
          if (result.status() == MutationStatus.OK && version != 0 && !isSuperseded) {
            commitListener.onCommitted(groupId, version, mutation, result);
          }
          recordWriteEnd();
          if (result.status() == MutationStatus.BUCKET_CLOSED) {
            listener.onWriteFailed(new BucketClosedException(mutation.key().getBucketId()));
          } else {
            listener.onWriteCompleted(result);
          }
        }
      }
    }

    @Override
    public final void onTimeout() {
      recordWriteEnd();
      listener.onWriteFailed(GroupCalls.createTimeoutException(mutation.key()));
    }

    private void repeatWrite(MutationStatus status, long version) {
      if (status == MutationStatus.OVERTAKEN
          || Versions.getEpoch(version) > calls.getRecord(groupId).epoch()) {
        calls.getDirectory().requestRefresh(groupId); // For the leader and its clock.
      }
      long delayMillis = order.recordRejection(calls, status, version, mayBeOverwritten(mutation));
      if (delayMillis == WriteOrder.NO_RETRY) {
        overtakenWrites.increment();
        recordWriteEnd();
        listener.onWriteCompleted(MutationResult.of(MutationStatus.OVERTAKEN));
        return;
      }
      repeatedWrites.increment();
      if (delayMillis == 0) {
        sendAttempt();
      } else {
        scheduleAttempt(delayMillis);
      }
    }

    /**
     * The clock of a frozen machine jumps when it resumes, so a timer can fire before the FIN that
     * it was to wait for has had any time to arrive. Such a wait starts again.
     */
    private void scheduleAttempt(long delayMillis) {
      long maxEndMillis = calls.getScheduler().getMillis() + delayMillis + MAX_TIMER_DELAY_MILLIS;
      calls
          .getScheduler()
          .schedule(
              delayMillis,
              () -> {
                if (calls.getScheduler().getMillis() > maxEndMillis) {
                  calls.getScheduler().schedule(delayMillis, this::sendAttempt);
                } else {
                  sendAttempt();
                }
              });
    }

    private void rerouteLater(int refreshedGroupId) {
      if (calls.getScheduler().getMillis() < deadline.getLocalDeadlineMillis()) {
        calls.retryLater(refreshedGroupId, this::sendAttempt);
      } else {
        onTimeout();
      }
    }
  }

  /** A write to the first part of a range that has one owner. */
  private final class PartWrite extends RoutedWrite {
    private final KeyRange range;
    private final Function<KeyRange, Mutation> createMutation;
    final CompletableFuture<MutationStatus> status;
    ObjectKey end;

    PartWrite(
        KeyRange range,
        Function<KeyRange, Mutation> createMutation,
        CompletableFuture<MutationStatus> status) {
      super(
          createMutation.apply(range),
          WriteSource.withoutClient(calls.getDirectory().getClocks()),
          new StatusListener(status));
      this.range = range;
      this.createMutation = createMutation;
      this.status = status;
      this.end = range.end();
    }

    @Override
    Mutation selectMutation(Route route) {
      end = route.getEnd();
      return createMutation.apply(range.intersect(route.owned().range()));
    }
  }

  /** Reports a closed bucket as a status. */
  private record StatusListener(CompletableFuture<MutationStatus> status) implements WriteListener {
    @Override
    public void onWriteCompleted(MutationResult result) {
      status.complete(result.status());
    }

    @Override
    public void onWriteFailed(RuntimeException failure) {
      if (failure instanceof BucketClosedException) {
        status.complete(MutationStatus.BUCKET_CLOSED);
      } else {
        status.completeExceptionally(failure);
      }
    }
  }
}
