package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.trace.Stage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An operation that reads metadata, and holds an admission permit while it waits for that. */
public abstract class ReadOperation extends BucketOperation implements Requester {
  private @Nullable CompletableFuture<Boolean> permit;

  protected ReadOperation(Store store, Request request) {
    super(store, request);
  }

  @Override
  public final boolean isWaiting() {
    return request.isWaiting();
  }

  /** Returns whether the read may start. If not, the request has been answered. */
  protected final boolean beginMetadataRead() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    if (store.admission().runRead(() -> result).isDone()) {
      fail(Failures.createSlowDown());
      return false;
    }
    permit = result;
    request.trace.enterStage(Stage.METADATA_READ);
    return true;
  }

  protected final void endMetadataRead(@Nullable Throwable failure) {
    CompletableFuture<Boolean> held = permit;
    if (held == null) {
      throw new IllegalStateException("No metadata read is in progress");
    }
    permit = null;
    request.trace.enterStage(Stage.PROCESSING);
    if (failure == null) {
      held.complete(true);
    } else {
      held.completeExceptionally(failure);
    }
  }
}
