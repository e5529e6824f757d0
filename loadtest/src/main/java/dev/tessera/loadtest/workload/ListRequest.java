package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.client.Credentials;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One page of one prefix, checked as a read of every key that the page covers, listed or not. */
final class ListRequest implements Request {
  /** In a sparse prefix, a page can cover more keys; those get no freshness check. */
  private static final int MAX_SNAPSHOT_KEY_COUNT = 4096;

  private final DataSet dataSet;
  private final int firstKey;
  private final int prefixEndKey;
  private final int pageSize;
  private final boolean omitsFinalSlash;
  private final long[] startStates;
  private final int[] values;
  private int coveredKeyCount;
  private int entryCount;

  /** Creates a LIST that starts at {@code firstKey}. */
  ListRequest(DataSet dataSet, int firstKey, int pageSize) {
    this(dataSet, firstKey, pageSize, false);
  }

  /** No prefix of a data set starts with another, so the final slash does not change the page. */
  ListRequest(DataSet dataSet, int firstKey, int pageSize, boolean omitsFinalSlash) {
    this.omitsFinalSlash = omitsFinalSlash;
    int keysPerPrefix = dataSet.catalog.getKeysPerPrefix();
    this.dataSet = dataSet;
    this.firstKey = firstKey;
    this.prefixEndKey = firstKey - firstKey % keysPerPrefix + keysPerPrefix;
    this.pageSize = pageSize;
    this.startStates = new long[Math.min(prefixEndKey - firstKey, MAX_SNAPSHOT_KEY_COUNT)];
    this.values = new int[startStates.length];
  }

  @Override
  public HttpRequest createRequest() {
    String prefix = getName();
    String query =
        (omitsFinalSlash ? "list-type=2&max-keys=" : "delimiter=%2F&list-type=2&max-keys=")
            + pageSize
            + "&prefix="
            + HttpRequest.encodeQueryValue(
                omitsFinalSlash ? prefix.substring(0, prefix.length() - 1) : prefix);
    if (firstKey % dataSet.catalog.getKeysPerPrefix() != 0) {
      query +=
          "&start-after=" + HttpRequest.encodeQueryValue(dataSet.catalog.formatName(firstKey - 1));
    }
    Arrays.setAll(startStates, index -> dataSet.table.getState(firstKey + index));
    return HttpRequest.of("GET", "", query);
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() != 200) {
      return false;
    }
    int nextKey = firstKey;
    for (ListCursor cursor = ListCursor.openListing(dataSet, response.getBodyView(), firstKey);
        cursor.moveToNextEntry(); ) {
      int key = cursor.parseKey();
      if (key < nextKey || key >= prefixEndKey || ++entryCount > pageSize) {
        dataSet.checker.reportAnomaly(
            Anomaly.INVALID_RESPONSE,
            firstKey,
            "LIST entry "
                + cursor.getName()
                + " is out of order, outside the request, or was never written");
        return true;
      }
      checkAbsentKeys(nextKey, key);
      int index = key - firstKey;
      if (index < startStates.length) {
        values[index] = cursor.checkEntry(key, startStates[index]);
      } else {
        cursor.checkEntry(key, 0);
      }
      nextKey = key + 1;
    }
    if (!response.getElement("IsTruncated").equals("true")) {
      checkAbsentKeys(nextKey, prefixEndKey);
      nextKey = prefixEndKey;
    } else if (entryCount == 0) {
      return false; // S3 permits this page, but it covers no key, so nothing was verified.
    }
    coveredKeyCount = Math.min(nextKey - firstKey, startStates.length);
    return true;
  }

  private void checkAbsentKeys(int fromKey, int toKey) {
    for (int key = fromKey; key < Math.min(toKey, firstKey + startStates.length); key++) {
      dataSet.checker.checkRead(key, startStates[key - firstKey], Checker.ABSENT, "LIST");
    }
  }

  @Override
  public @Nullable Credentials drawSession(RandomGenerator random) {
    return dataSet.drawSession(firstKey, random);
  }

  @Override
  public Operation getOperation() {
    return Operation.LIST;
  }

  @Override
  public WriteOverlap findWriteOverlap(long startNanos) {
    return dataSet.findWriteOverlap(firstKey, startStates.length, startNanos);
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatPrefix(firstKey);
  }

  @Override
  public int getObjectCount() {
    return entryCount;
  }

  @Override
  public void appendVersions(StringBuilder json, boolean isSuccess) {
    if (isSuccess) {
      json.append(",\"first\":").append(firstKey % dataSet.catalog.getKeysPerPrefix());
      json.append(",\"versions\":")
          .append(Arrays.toString(Arrays.copyOf(values, coveredKeyCount)).replace(" ", ""));
    }
  }
}
