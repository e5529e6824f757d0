package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.check.KeyState;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.Etag;
import dev.tessera.loadtest.data.HashingBody;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A PUT or DELETE. It is the key's only pending write from its creation to its end. */
final class WriteRequest extends KeyRequest {
  /** A data set with objects of this size is not hashed in advance, which would block the loop. */
  private static final int MIN_UNSIGNED_BYTES = 64 << 20;

  private final int value;
  private final Payload payload;
  private final @Nullable Supplier<Etag> etagSupplier;

  private WriteRequest(DataSet dataSet, Operation operation, int key) {
    super(dataSet, operation, key);
    boolean isDelete = operation == Operation.DELETE;
    value = isDelete ? Checker.ABSENT : KeyState.getNextPutVersion(dataSet.table.getState(key));
    Content content = dataSet.catalog.getContent(key, value);
    if (isDelete) {
      payload = Payload.EMPTY;
      etagSupplier = null;
    } else if (dataSet.getSpec().sizes().maxBytes() >= MIN_UNSIGNED_BYTES) {
      HashingBody body = new HashingBody(content);
      payload = Payload.ofUnsigned(body);
      etagSupplier = body::computeEtag;
    } else {
      payload = Payload.withChecksum(content, (int) content.size());
      Etag etag = dataSet.checker.getEtag(key, value);
      etagSupplier = () -> etag;
    }
  }

  /** Returns null if another write of the key is pending, or if a key to delete is absent. */
  static @Nullable WriteRequest tryCreate(DataSet dataSet, Operation operation, int key) {
    boolean hasBegun =
        operation == Operation.DELETE
            ? dataSet.table.tryBeginDelete(key)
            : dataSet.table.tryBeginPut(key);
    return hasBegun ? new WriteRequest(dataSet, operation, key) : null;
  }

  @Override
  public HttpRequest createRequest() {
    return new HttpRequest(
        operation == Operation.DELETE ? "DELETE" : "PUT", getName(), "", "", payload);
  }

  @Override
  public void onUnknownOutcome() {
    dataSet.checker.addUnresolvedWrite(key);
    if (dataSet.versions != null) {
      dataSet.versions.getTable().addUnresolvedWrite(key);
    }
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() / 100 != 2) {
      return false;
    }
    Etag etag = etagSupplier == null ? null : etagSupplier.get();
    if (dataSet.versions != null) {
      dataSet.versions.checker.acknowledgeWrite(
          key, etag, response.getVersionId(), response.isDeleteMarker());
    }
    if (etag == null) {
      dataSet.table.acknowledgeDelete(key);
    } else {

      if (!etag.equals(Etag.parse(response.getEtag()))) {
        dataSet.checker.reportAnomaly(
            Anomaly.CORRUPT_CONTENT,
            key,
            "PUT returned ETag " + response.getEtag() + ", expected " + etag);
      }
      dataSet.table.acknowledgePut(key, etag);
    }
    return true;
  }

  @Override
  public void onFailure() {
    dataSet.table.abandonWrite(key);
  }

  @Override
  public long getByteCount() {
    return payload.length();
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    json.append(",\"version\":").append(value);
  }
}
