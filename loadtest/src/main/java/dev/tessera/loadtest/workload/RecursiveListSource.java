package dev.tessera.loadtest.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.data.Catalog;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists a whole data set, page by page. No other request on the data set may be in flight. */
public final class RecursiveListSource implements RequestSource {
  private final DataSet dataSet;
  private final BitSet listedKeys = new BitSet();
  private String previousName = "";
  private @Nullable String continuationToken;
  private boolean hasStarted;

  public RecursiveListSource(DataSet dataSet) {
    this.dataSet = dataSet;
  }

  @Override
  public @Nullable Request createRequest() {
    Request firstPage = hasStarted ? null : new PageRequest();
    hasStarted = true;
    return firstPage;
  }

  @Override
  public @Nullable Request createFollowUp(Request succeeded) {
    return continuationToken == null ? null : new PageRequest();
  }

  @Override
  public boolean isExhausted() {
    return hasStarted;
  }

  private final class PageRequest implements Request {
    private int entryCount;

    @Override
    public HttpRequest createRequest() {
      String token =
          continuationToken == null
              ? ""
              : "continuation-token=" + HttpRequest.encodeQueryValue(continuationToken) + "&";
      return HttpRequest.of(
          "GET", "", token + "list-type=2&prefix=" + HttpRequest.encodeQueryValue(getName()));
    }

    @Override
    public boolean onResponse(HttpResponse response) {
      if (response.getStatus() != 200) {
        return false;
      }
      continuationToken = null;
      for (ListCursor cursor = ListCursor.openListing(dataSet, response.getBodyView(), 0);
          cursor.moveToNextEntry();
          entryCount++) {
        int key = cursor.parseKey();
        String name = cursor.getName();
        if (key == Catalog.UNKNOWN_KEY || name.compareTo(previousName) <= 0) {
          dataSet.checker.reportAnomaly(
              Anomaly.INVALID_RESPONSE,
              0,
              "recursive LIST entry " + name + " is out of order or was never written");
          return true;
        }
        previousName = name;
        listedKeys.set(key);
        cursor.checkEntry(key, dataSet.table.getState(key));
      }
      if (response.getElement("IsTruncated").equals("true")) {
        continuationToken =
            new String(response.getElement("NextContinuationToken").getBytes(ISO_8859_1), UTF_8);
      } else {
        IntStream.range(0, dataSet.getKeyCount())
            .map(dataSet::getKey)
            .filter(key -> !listedKeys.get(key))
            .forEach(key ->
                dataSet.checker.checkRead(
                    key, dataSet.table.getState(key), Checker.ABSENT, "LIST"));
      }
      return true;
    }

    @Override
    public Operation getOperation() {
      return Operation.LIST;
    }

    @Override
    public String getName() {
      return dataSet.catalog.getRoot();
    }

    @Override
    public int getObjectCount() {
      return entryCount;
    }
  }
}
