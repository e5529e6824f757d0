package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;

/** A GET or HEAD of a name that is never written and sorts directly after that of {@code key}. */
final class MissingKeyRequest extends KeyRequest {
  private static final String SUFFIX = ".xmp";

  private boolean isFound;

  MissingKeyRequest(DataSet dataSet, Operation operation, int key) {
    super(dataSet, operation, key);
  }

  @Override
  public HttpRequest createRequest() {
    return HttpRequest.of(operation.name(), getName(), "");
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    isFound = response.getStatus() == 200;
    if (isFound) {
      dataSet.checker.reportAnomaly(
          Anomaly.CORRUPT_CONTENT,
          key,
          operation
              + " of this key with the suffix "
              + SUFFIX
              + " returned an object that was never written");
    }
    return isFound || response.getStatus() == 404;
  }

  @Override
  public String getName() {
    return super.getName() + SUFFIX;
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    if (isSuccess) {
      json.append(",\"version\":").append(isFound ? Checker.UNKNOWN_VERSION : Checker.ABSENT);
    }
  }
}
