package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Version;
import dev.tessera.loadtest.check.VersionTable;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;

/** A DELETE with {@code versionId}, of a version from {@link VersionTable#tryBeginRemoval}. */
final class VersionDeleteRequest implements Request {
  final Version version;
  private final DataSet dataSet;
  private final VersionTable table;
  private boolean hasUnknownOutcome;

  VersionDeleteRequest(DataSet dataSet, VersionTable table, Version version) {
    this.dataSet = dataSet;
    this.table = table;
    this.version = version;
  }

  @Override
  public HttpRequest createRequest() {
    return HttpRequest.of(
        "DELETE", getName(), "versionId=" + HttpRequest.encodeQueryValue(version.id));
  }

  @Override
  public void onUnknownOutcome() {
    hasUnknownOutcome = true;
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() / 100 != 2) {
      return false;
    }
    // After an unknown outcome, an earlier attempt may have removed the version.
    if (!hasUnknownOutcome
        && (!version.id.equals(response.getVersionId())
            || version.isDeleteMarker() != response.isDeleteMarker())) {
      dataSet.checker.reportAnomaly(
          Anomaly.INVALID_RESPONSE,
          version.key,
          "DELETE of " + version + " returned " + response.describeVersion());
    }
    table.acknowledgeRemoval(version);
    return true;
  }

  @Override
  public void onFailure() {
    if (!hasUnknownOutcome) {
      table.cancelRemoval(version);
    }
  }

  @Override
  public Operation getOperation() {
    return Operation.DELETE_VERSION;
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatName(version.key);
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    json.append(",\"version\":").append(version.number);
  }
}
