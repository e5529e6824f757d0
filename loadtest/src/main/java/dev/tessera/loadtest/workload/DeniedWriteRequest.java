package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.client.Credentials;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An empty PUT outside the prefix of a data set's first user. It succeeds by being denied. */
public record DeniedWriteRequest(DataSet dataSet, long nameSeed) implements Request {
  private static final int FIRST_KEY = 0;

  @Override
  public HttpRequest createRequest() {
    return HttpRequest.of("PUT", getName(), "");
  }

  @Override
  public @Nullable Credentials drawSession(RandomGenerator random) {
    return dataSet.drawSession(FIRST_KEY, random);
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    if (response.getStatus() / 100 == 2) {
      dataSet.checker.reportAnomaly(
          Anomaly.INVALID_RESPONSE,
          FIRST_KEY,
          "PUT of " + getName() + " succeeded with a session for only this key's prefix");
    }
    return response.describe().equals("403 AccessDenied");
  }

  @Override
  public Operation getOperation() {
    return Operation.OTHER;
  }

  @Override
  public String getName() {
    return dataSet.catalog.getRoot() + "denied/" + HexFormat.of().toHexDigits(nameSeed);
  }
}
