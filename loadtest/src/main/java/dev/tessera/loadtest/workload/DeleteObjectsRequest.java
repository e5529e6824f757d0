package dev.tessera.loadtest.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.client.Body;
import dev.tessera.loadtest.client.Digests;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A DeleteObjects request. It succeeds only if it deletes every key. */
final class DeleteObjectsRequest implements Request {
  static final int MAX_KEY_COUNT = 1000;

  private final DataSet dataSet;
  private final int[] keys;

  private DeleteObjectsRequest(DataSet dataSet, int[] keys) {
    this.dataSet = dataSet;
    this.keys = keys;
  }

  /** Returns a request for those of {@code candidateKeys} that are present, or null if none is. */
  static @Nullable Request tryCreate(DataSet dataSet, IntStream candidateKeys) {
    int[] keys = candidateKeys.filter(dataSet.table::tryBeginDelete).toArray();
    return keys.length == 0 ? null : new DeleteObjectsRequest(dataSet, keys);
  }

  @Override
  public HttpRequest createRequest() {
    byte[] body =
        Arrays.stream(keys)
            .mapToObj(key -> "<Object><Key>" + dataSet.catalog.formatName(key) + "</Key></Object>")
            .collect(Collectors.joining("", "<Delete><Quiet>true</Quiet>", "</Delete>"))
            .getBytes(UTF_8);
    String headers =
        "Content-MD5: "
            + Base64.getEncoder().encodeToString(Digests.computeMd5(Body.of(body)))
            + "\r\n";
    return new HttpRequest("POST", "", "delete=", headers, Payload.of(body));
  }

  @Override
  public void onUnknownOutcome() {
    Arrays.stream(keys).forEach(dataSet.checker::addUnresolvedWrite);
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() != 200 || response.getBody().contains("<Error>")) {
      onUnknownOutcome(); // Some of the keys may be deleted.
      return false;
    }
    Arrays.stream(keys).forEach(dataSet.table::acknowledgeDelete);
    return true;
  }

  @Override
  public void onFailure() {
    Arrays.stream(keys).forEach(dataSet.table::abandonWrite);
  }

  @Override
  public Operation getOperation() {
    return Operation.DELETE_OBJECTS;
  }

  @Override
  public String getName() {
    return dataSet.catalog.formatName(keys[0]);
  }

  @Override
  public int getObjectCount() {
    return keys.length;
  }
}
