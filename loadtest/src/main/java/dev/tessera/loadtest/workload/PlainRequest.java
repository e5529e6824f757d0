package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import java.util.function.Predicate;

/** A request outside any data set, whose sender examines the response. */
public record PlainRequest(HttpRequest request, Predicate<HttpResponse> responseCheck)
    implements Request {
  @Override
  public HttpRequest createRequest() {
    return request;
  }

  @Override
  public boolean onResponse(HttpResponse response) {
    return responseCheck.test(response);
  }

  @Override
  public Operation getOperation() {
    return Operation.OTHER;
  }

  @Override
  public String getName() {
    return request.key();
  }
}
