package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Version;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.ContentComparator;
import dev.tessera.loadtest.data.Etag;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A GET or HEAD with {@code versionId}. */
final class VersionReadRequest implements Request {
  private final DataSet dataSet;
  private final Version version;
  private final Content content;
  private final String method;
  private boolean wasRemoved;
  private @Nullable ContentComparator comparator;

  VersionReadRequest(DataSet dataSet, Version version, boolean isHead) {
    this.dataSet = dataSet;
    this.version = version;
    this.content = dataSet.catalog.getContent(version.key, version.number);
    this.method = isHead ? "HEAD" : "GET";
  }

  @Override
  public HttpRequest createRequest() {
    wasRemoved = version.isRemoved();
    return HttpRequest.of(
        method, getName(), "versionId=" + HttpRequest.encodeQueryValue(version.id));
  }

  @Override
  public @Nullable Consumer<ByteBuffer> openBody(HttpResponse response) {
    boolean hasContent = response.getStatus() == 200 && method.equals("GET");
    comparator = hasContent ? new ContentComparator(content, 0, content.size()) : null;
    return comparator;
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    int status = response.getStatus();
    if (status == 404) {
      if (version.isRequired()) {
        reportAnomaly(Anomaly.LOST_WRITE, "returned 404");
      }
    } else if (status != 200 && status != 405) {
      return false;
    } else if (wasRemoved) {
      reportAnomaly(Anomaly.RESURRECTION, "found it after its permanent deletion");
    } else if (version.isDeleteMarker() != (status == 405)
        || version.isDeleteMarker() != response.isDeleteMarker()
        || !version.id.equals(response.getVersionId())) {
      reportAnomaly(Anomaly.INVALID_RESPONSE, "returned " + response.describeVersion());
    } else if (status == 200
        && (response.getContentLength() != content.size()
            || !version.hasEtag(Etag.parse(response.getEtag()))
            || (comparator != null && !comparator.isEqual()))) {
      reportAnomaly(Anomaly.CORRUPT_CONTENT, "returned another size, ETag or body");
    }
    return true;
  }

  private void reportAnomaly(Anomaly anomaly, String description) {
    dataSet.checker.reportAnomaly(
        anomaly, version.key, method + " of " + version + " " + description);
  }

  @Override
  public Operation getOperation() {
    return Operation.READ_VERSION;
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatName(version.key);
  }

  @Override
  public long getByteCount() {
    return comparator == null ? 0 : content.size();
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    json.append(",\"version\":").append(version.number);
  }
}
