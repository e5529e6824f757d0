package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.ListedVersion;
import dev.tessera.loadtest.check.VersionChecker;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of ListObjectVersions in one prefix, checked for every key that it covers. */
final class VersionListRequest implements Request {
  /**
   * Where a page starts.
   *
   * @param afterId the ID after which the versions of {@code key} continue, or empty for all
   * @param limitNumber see {@link VersionChecker#checkListing}
   */
  record Position(int key, String afterId, int limitNumber) {
    static Position createAtKey(int key) {
      return new Position(key, "", VersionChecker.NO_LIMIT);
    }
  }

  private final DataSet dataSet;
  private final VersionChecker checker;
  private final Position start;
  private final int pageSize;
  private final int prefixEndKey;
  private long startNanos;
  private int entryCount;
  private @Nullable Position next;

  VersionListRequest(DataSet dataSet, VersionChecker checker, Position start, int pageSize) {
    int keysPerPrefix = dataSet.catalog.getKeysPerPrefix();
    this.dataSet = dataSet;
    this.checker = checker;
    this.start = start;
    this.pageSize = pageSize;
    this.prefixEndKey = start.key - start.key % keysPerPrefix + keysPerPrefix;
  }

  /** Returns the request for the next page, or null if this page was the last. */
  @Nullable VersionListRequest createNextPage() {
    return next == null ? null : new VersionListRequest(dataSet, checker, next, pageSize);
  }

  @Override
  public HttpRequest createRequest() {
    String query = "max-keys=" + pageSize + "&prefix=" + HttpRequest.encodeQueryValue(getName());
    if (!start.afterId.isEmpty()) {
      query =
          formatKeyMarker(start.key)
              + query
              + "&version-id-marker="
              + HttpRequest.encodeQueryValue(start.afterId);
    } else if (start.key % dataSet.catalog.getKeysPerPrefix() != 0) {
      query = formatKeyMarker(start.key - 1) + query;
    }
    startNanos = System.nanoTime();
    return HttpRequest.of("GET", "", query + "&versions=");
  }

  private String formatKeyMarker(int key) {
    return "key-marker=" + HttpRequest.encodeQueryValue(dataSet.catalog.formatName(key)) + "&";
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() != 200) {
      return false;
    }
    int key = start.key;
    List<ListedVersion> entries = new ArrayList<>();
    for (ListCursor cursor = ListCursor.openListing(dataSet, response.getBodyView(), start.key);
        cursor.moveToNextVersion(); ) {
      int entryKey = cursor.parseKey();
      if (entryKey < key || entryKey >= prefixEndKey || ++entryCount > pageSize) {
        dataSet.checker.reportAnomaly(
            Anomaly.INVALID_RESPONSE,
            key,
            "ListObjectVersions has "
                + cursor.getName()
                + ", which is out of order, outside the request, or was never written");
        return true;
      }
      checkKeys(key, entryKey, entries);
      key = entryKey;
      entries.add(cursor.parseVersion());
    }
    if (!response.getElement("IsTruncated").equals("true")) {
      checkKeys(key, prefixEndKey, entries);
      return true;
    }
    if (entries.isEmpty()) {
      return false; // S3 permits this page, but it covers no key, so nothing was verified.
    }
    next =
        new Position(
            key, response.getElement("NextVersionIdMarker"), checkKey(key, entries, false));
    if (!next.afterId.equals(entries.getLast().id())) {
      dataSet.checker.reportAnomaly(
          Anomaly.INVALID_RESPONSE,
          key,
          "ListObjectVersions has NextVersionIdMarker='%s' after %s"
              .formatted(next.afterId, entries.getLast()));
      next = null;
    }
    return true;
  }

  /** Consumes the {@code entries} of {@code fromKey}. The keys up to {@code toKey} have none. */
  private void checkKeys(int fromKey, int toKey, List<ListedVersion> entries) {
    for (int key = fromKey; key < toKey; key++) {
      checkKey(key, entries, true);
      entries.clear();
    }
  }

  private int checkKey(int key, List<ListedVersion> entries, boolean isComplete) {
    Position position = key == start.key ? start : Position.createAtKey(key);
    return checker.checkListing(
        key, entries, position.limitNumber, !position.afterId.isEmpty(), isComplete, startNanos);
  }

  @Override
  public Operation getOperation() {
    return Operation.LIST_VERSIONS;
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatPrefix(start.key);
  }

  @Override
  public int getObjectCount() {
    return entryCount;
  }
}
