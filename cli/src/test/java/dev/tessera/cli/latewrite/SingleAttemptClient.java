package dev.tessera.cli.latewrite;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Sends signed requests. Unlike an SDK client, it adds no invocation ID and repeats no write. */
final class SingleAttemptClient implements AutoCloseable {
  record Request(
      String method,
      String pathAndQuery,
      Map<String, String> headers,
      String body,
      boolean presigned) {
    Request(String method, String pathAndQuery, String body) {
      this(method, pathAndQuery, Map.of(), body, false);
    }

    Request withHeader(String name, String value) {
      Map<String, String> merged = new HashMap<>(headers);
      merged.put(name, value);
      return new Request(method, pathAndQuery, merged, body, presigned);
    }

    Request asPresigned() {
      return new Request(method, pathAndQuery, headers, body, true);
    }
  }

  /** A response, or {@code status} 0 after a timeout or a connection failure. */
  record Response(int status, String etag, String body) {
    boolean isSuccess() {
      return status / 100 == 2 && !body.contains("<Error>");
    }

    /** An error in the body of a 200 is that of one key of a batch, or of a slow operation. */
    boolean isRetryable() {
      return !isSuccess() && status / 100 != 4;
    }
  }

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AwsCredentialsIdentity credentials;
  private final String region;

  SingleAttemptClient(Map<String, String> environment) {
    credentials =
        AwsCredentialsIdentity.create(
            environment.get("AWS_ACCESS_KEY_ID"), environment.get("AWS_SECRET_ACCESS_KEY"));
    region = environment.get("AWS_REGION");
  }

  /** Sends {@code request} once, and closes its connection if {@code timeout} expires. */
  Response sendRequest(String endpoint, Request request, Duration timeout)
      throws InterruptedException {
    SdkHttpRequest signed =
        signRequest(URI.create("http://" + endpoint + request.pathAndQuery()), request);
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(signed.getUri())
            .method(request.method(), HttpRequest.BodyPublishers.ofString(request.body()))
            .timeout(timeout);
    signed.toBuilder()
        .removeHeader("Host")
        .forEachHeader((name, values) -> builder.header(name, values.getFirst()));
    try {
      HttpResponse<String> response =
          client.send(builder.build(), HttpResponse.BodyHandlers.ofString());
      return new Response(
          response.statusCode(), response.headers().firstValue("ETag").orElse(""), response.body());
    } catch (IOException exception) {
      return new Response(0, "", exception.toString());
    }
  }

  private SdkHttpRequest signRequest(URI uri, Request request) {
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder().uri(uri).method(SdkHttpMethod.fromValue(request.method()));
    request.headers().forEach(unsigned::putHeader);
    return AwsV4HttpSigner.create()
        .sign(signing -> {
          if (request.presigned()) {
            signing
                .putProperty(AwsV4HttpSigner.AUTH_LOCATION, AuthLocation.QUERY_STRING)
                .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, Duration.ofMinutes(15))
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false);
          } else {
            signing.payload(ContentStreamProvider.fromUtf8String(request.body()));
          }
          signing
              .identity(credentials)
              .request(unsigned.build())
              .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
              .putProperty(AwsV4HttpSigner.REGION_NAME, region);
        })
        .request();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
