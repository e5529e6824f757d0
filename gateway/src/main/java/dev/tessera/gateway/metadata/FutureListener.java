package dev.tessera.gateway.metadata;

import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.QueryResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the outcome of a call to a future, for the operations that are too rare for listeners. */
abstract class FutureListener<T> implements Requester {
  final CompletableFuture<T> future = new CompletableFuture<>();
  private final Requester requester;

  private FutureListener(Requester requester) {
    this.requester = requester;
  }

  @Override
  public final boolean isWaiting() {
    return requester.isWaiting();
  }

  @Override
  public final long getRetainedBytes() {
    return requester.getRetainedBytes();
  }

  @Override
  public @Nullable RequestTrace getTrace() {
    return requester.getTrace();
  }

  static final class ForRead extends FutureListener<QueryResult> implements ReadListener {
    ForRead(Requester requester) {
      super(requester);
    }

    @Override
    public void onReadCompleted(QueryResult result) {
      future.complete(result);
    }

    @Override
    public void onReadFailed(RuntimeException failure) {
      future.completeExceptionally(failure);
    }
  }

  static final class ForListing extends FutureListener<ObjectPage> implements ListingListener {
    ForListing(Requester requester) {
      super(requester);
    }

    @Override
    public void onListingCompleted(ObjectPage page) {
      future.complete(page);
    }

    @Override
    public void onListingFailed(RuntimeException failure) {
      future.completeExceptionally(failure);
    }
  }

  static final class ForWrite extends FutureListener<MutationResult> implements WriteListener {
    ForWrite() {
      super(Requester.ALWAYS_WAITING);
    }

    @Override
    public void onWriteCompleted(MutationResult result) {
      future.complete(result);
    }

    @Override
    public void onWriteFailed(RuntimeException failure) {
      future.completeExceptionally(failure);
    }
  }
}
