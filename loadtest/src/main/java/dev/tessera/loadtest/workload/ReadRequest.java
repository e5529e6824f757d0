package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.data.ContentComparator;
import dev.tessera.loadtest.data.Etag;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A GET, HEAD or conditional GET. The ETag identifies the version, and the body must match it. */
final class ReadRequest extends KeyRequest {
  static final int UNCONDITIONAL = -2;

  private final int cachedVersion;
  private long startState;
  private int value;
  private long byteCount;
  private @Nullable ContentComparator comparator;

  /** Creates a read that sends the ETag of {@code cachedVersion} in If-None-Match. */
  ReadRequest(DataSet dataSet, Operation operation, int key, int cachedVersion) {
    super(dataSet, operation, key);
    this.cachedVersion = cachedVersion;
  }

  @Override
  public HttpRequest createRequest() {
    String headers =
        cachedVersion == UNCONDITIONAL
            ? ""
            : "If-None-Match: " + dataSet.checker.getEtag(key, cachedVersion) + "\r\n";
    HttpRequest request = new HttpRequest(getMethod(), getName(), "", headers, Payload.EMPTY);
    startState = dataSet.table.getState(key);
    return request;
  }

  @Override
  public @Nullable Consumer<ByteBuffer> openBody(HttpResponse response) {
    comparator = null;
    if (response.getStatus() != 200) {
      return null;
    }
    long size = response.getContentLength();
    value = dataSet.checker.identifyVersion(key, startState, Etag.parse(response.getEtag()), size);
    if (operation != Operation.HEAD) {
      comparator = new ContentComparator(dataSet.catalog.getContent(key, value), 0, size);
    }
    return comparator;
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() == 404) {
      value = Checker.ABSENT;
    } else if (response.getStatus() == 304 && cachedVersion != UNCONDITIONAL) {
      value = cachedVersion;
    } else if (response.getStatus() != 200) {
      return false;
    } else if (value == cachedVersion) {
      dataSet.checker.reportAnomaly(
          Anomaly.INVALID_RESPONSE, key, "GET returned 200 although If-None-Match has its ETag");
    }
    if (comparator != null && value != Checker.UNKNOWN_VERSION) {
      byteCount = response.getContentLength();
      if (!comparator.isEqual()) {
        dataSet.checker.reportAnomaly(
            Anomaly.CORRUPT_CONTENT,
            key,
            "GET returned the ETag of version " + value + " with another body");
      }
    }
    dataSet.checker.checkRead(key, startState, value, getMethod());
    if (dataSet.versions != null) {
      dataSet.versions.checker.checkCurrentRead(
          key, startState, value, response.getVersionId(), response.isDeleteMarker());
    }
    return true;
  }

  private String getMethod() {
    return operation == Operation.HEAD ? "HEAD" : "GET";
  }

  @Override
  public WriteOverlap findWriteOverlap(long startNanos) {
    return dataSet.findWriteOverlap(key, 1, startNanos);
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    if (isSuccess) {
      json.append(",\"version\":").append(value);
    }
  }
}
