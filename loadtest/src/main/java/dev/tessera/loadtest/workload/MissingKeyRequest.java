package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.client.Credentials;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A GET or HEAD of a name that is never written and sorts directly after that of {@code key}. */
final class MissingKeyRequest implements Request {
  private static final String SUFFIX = ".xmp";

  private final DataSet dataSet;
  private final Operation operation;
  private final int key;
  private boolean isFound;

  MissingKeyRequest(DataSet dataSet, Operation operation, int key) {
    this.dataSet = dataSet;
    this.operation = operation;
    this.key = key;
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
  public @Nullable Credentials drawSession(RandomGenerator random) {
    return dataSet.drawSession(key, random);
  }

  @Override
  public Operation getOperation() {
    return operation;
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatName(key) + SUFFIX;
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    if (isSuccess) {
      json.append(",\"version\":").append(isFound ? Checker.UNKNOWN_VERSION : Checker.ABSENT);
    }
  }
}
