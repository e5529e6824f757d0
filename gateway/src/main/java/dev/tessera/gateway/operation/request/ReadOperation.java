package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.admission.Permit;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.trace.Stage;
import org.jspecify.annotations.Nullable;

/** An operation that reads metadata, and holds an admission permit while it waits for that. */
public abstract class ReadOperation extends BucketOperation implements Requester {
  private @Nullable Permit permit;

  protected ReadOperation(Store store, Request request) {
    super(store, request);
  }

  @Override
  public final boolean isWaiting() {
    return request.isWaiting();
  }

  /**
   * Returns whether the read may start. If not, the request has been answered.
   *
   * @param cost see {@link Admission#admitRead}
   */
  protected final boolean beginMetadataRead(int cost) {
    permit = store.admission().admitRead(request, cost);
    if (permit == null) {
      fail(Failures.createSlowDown());
      return false;
    }
    request.trace.enterStage(Stage.METADATA_READ);
    return true;
  }

  protected final void endMetadataRead(@Nullable Throwable failure) {
    Permit held = permit;
    if (held == null) {
      throw new IllegalStateException("No metadata read is in progress");
    }
    permit = null;
    request.trace.enterStage(Stage.PROCESSING);
    held.release(failure);
  }
}
