package dev.tessera.gateway.operation.request;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.admission.Permit;
import dev.tessera.gateway.metadata.WriteListener;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One mutation of one key, from its admission to its result. It passes the {@link State}s in their
 * order, and waits only in those that have work for it. If its bucket turns out to be closed, it
 * continues at {@link State#CHECKING_CALL} with the current one.
 */
public abstract class WriteOperation extends BucketOperation implements WriteListener {
  private enum State {
    NEW,
    /** The subclass reads the request's body, and stores its content. */
    READING_INPUT,
    /** Another attempt of the SDK call may have decided it under a former ID of the bucket. */
    CHECKING_CALL,
    /** The caller's rights may have changed since the request arrived. */
    AUTHORIZING,
    COMMITTING,
    FINISHED
  }

  private final CallTarget target;
  private State state = State.NEW;
  private @Nullable Bucket bucket;
  private @Nullable ObjectKey key;
  private @Nullable Permit permit;
  private @Nullable Mutation mutation;

  protected WriteOperation(Store store, Request request, CallTarget target) {
    super(store, request);
    this.target = target;
  }

  /**
   * Obtains what {@link #createMutation} needs, and then calls {@link #commit} or {@link #fail}.
   */
  protected abstract void readInput();

  /** Runs just before each commit, after the access key has been read again. */
  protected abstract Mutation createMutation(ObjectKey objectKey);

  /** Reports the success of {@code committed}. */
  protected abstract void onCommitted(Mutation committed, MutationResult result);

  /** Reports any other outcome. */
  protected void onFailed(Throwable failure) {
    request.sendError(failure);
  }

  /** Runs once, before the outcome is reported. */
  protected void releaseResources() {}

  /** Returns false if the caller holds a permit for this write. */
  protected boolean needsAdmission() {
    return true;
  }

  /** Returns the version that a copy has read, which its retries must report too. */
  protected @Nullable VersionId getCopySourceVersionId() {
    return null;
  }

  @Override
  protected final void start(Bucket current) {
    bucket = current;
    key = ObjectKey.of(current.id(), target.name());
    if (state != State.NEW) {
      checkCall();
      return;
    }
    if (needsAdmission()) {
      permit = store.admitWrite(request, key, 1);
    }
    state = State.READING_INPUT;
    readInput();
  }

  /** Returns null until the bucket is known. */
  public final @Nullable ObjectKey getKey() {
    return key;
  }

  /** Call it from {@link #readInput} on. */
  protected final Bucket getBucket() {
    return requireNonNull(bucket);
  }

  /** Notes that the write waits only for the cluster from now on. */
  protected final void beginClusterWait() {
    if (permit != null) {
      permit.beginWait();
    }
  }

  /** Continues after {@link #readInput}. It throws nothing. */
  protected final void commit() {
    try {
      checkState(State.READING_INPUT);
      beginClusterWait();
      checkCall();
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }

  private void checkCall() {
    state = State.CHECKING_CALL;
    CompletableFuture<?> check =
        store.retries().checkFormerIds(request, requireNonNull(bucket).id(), target);
    if (check == null) {
      checkRecreation();
    } else {
      continueAfter(check, this::checkRecreation);
    }
  }

  private void checkRecreation() {
    CompletableFuture<?> check =
        store.bucketChanges().checkRecreation(request, requireNonNull(bucket).id());
    if (check == null) {
      authorize();
    } else {
      continueAfter(check, this::authorize);
    }
  }

  private void authorize() {
    state = State.AUTHORIZING;
    if (request.tryRecheckAuthorization()) {
      sendMutation();
    } else {
      continueAfter(request.recheckAuthorization(), this::sendMutation);
    }
  }

  private void sendMutation() {
    state = State.COMMITTING;
    Mutation guarded =
        guardVersions(
            store
                .buckets()
                .getRecreationDates()
                .markDateConflict(requireNonNull(bucket), createMutation(requireNonNull(key))));
    Mutation sent = EventMarks.markMutation(store, request, guarded);
    mutation = sent;
    Invocation invocation =
        store.retries().findInvocation(request, sent, target.qualifier(), getCopySourceVersionId());
    List<AuditEvent> events = ChangeAuditor.listEvents(request, sent);
    if (events.isEmpty()) {
      store.metadata().startWrite(sent, store.createWriteSource(request, invocation), this);
    } else {
      Futures.onComplete(
          store.writeAuditedMutation(request, sent, invocation, events),
          this::onWriteCompleted,
          this::fail);
    }
  }

  @Override
  public final void onWriteCompleted(MutationResult result) {
    try {
      checkState(State.COMMITTING);
      if (result.status() == MutationStatus.OVERWRITE_DENIED) {
        throw Authorizer.createDenial(request, Action.OVERWRITE_OBJECT, request.head.bucket());
      }
      Failures.checkStatus(result.status());
    } catch (RuntimeException | Error failure) {
      fail(failure);
      return;
    }
    try {
      finish(null);
      onCommitted(requireNonNull(mutation), result);
    } catch (RuntimeException | Error defect) {
      onFailed(defect);
    }
  }

  @Override
  public final void onWriteFailed(RuntimeException failure) {
    fail(failure);
  }

  @Override
  protected final void finishWithError(Throwable failure) {
    if (state == State.FINISHED) {
      Failures.logDefect(failure, request.exchange.getRequestId());
    } else {
      finish(failure);
      onFailed(failure);
    }
  }

  private void finish(@Nullable Throwable failure) {
    state = State.FINISHED;
    if (permit != null) {
      permit.release(failure);
    }
    releaseResources();
  }

  /**
   * Keeps credentials without {@link Action#OVERWRITE_OBJECT} from destroying a version by
   * replacing it. The write gets a condition, so the check is atomic with the commit.
   */
  private Mutation guardVersions(Mutation unguarded) {
    return switch (unguarded) {
      case Mutation.PutObject put when !mayOverwrite() ->
          new Mutation.PutObject(put.key(), put.object(), put.condition().withKeptVersions());
      case Mutation.CompleteUpload complete when !mayOverwrite() ->
          new Mutation.CompleteUpload(
              complete.key(), complete.object(), complete.condition().withKeptVersions());
      default -> unguarded;
    };
  }

  private boolean mayOverwrite() {
    return Authorizer.isAllowed(
        request, Action.OVERWRITE_OBJECT, request.head.bucket(), target.name());
  }

  /** For the rare steps, which return futures. */
  private void continueAfter(CompletableFuture<?> step, Runnable next) {
    step.thenRun(next)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            fail(failure);
          }
        });
  }

  private void checkState(State expected) {
    if (state != expected) {
      throw new IllegalStateException("The write has state=" + state + ", not " + expected);
    }
  }
}
