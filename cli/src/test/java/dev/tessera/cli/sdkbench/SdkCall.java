package dev.tessera.cli.sdkbench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import java.io.ByteArrayOutputStream;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Performs a request of the load generator as an SDK operation, and converts what the SDK parsed.
 */
final class SdkCall {
  private static final String CONDITION_HEADER = "If-None-Match: ";
  private static final ExecutionAttribute<AtomicInteger> ATTEMPT_COUNT =
      new ExecutionAttribute<>("TesseraAttemptCount");

  /** {@code response} is null if the SDK failed without one. */
  record Result(HttpResponse response, ByteBuffer objectBytes, String description) {
    Result(HttpResponse response, ByteBuffer objectBytes) {
      this(response, objectBytes, response.describe());
    }

    Result(HttpResponse response) {
      this(response, ByteBuffer.allocate(0));
    }
  }

  static final class AttemptCounter implements ExecutionInterceptor {
    @Override
    public void beforeTransmission(
        Context.BeforeTransmission context, ExecutionAttributes attributes) {
      attributes.getAttribute(ATTEMPT_COUNT).incrementAndGet();
    }
  }

  private final S3Client client;
  private final String bucket;
  private final HttpRequest request;
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final AwsRequestOverrideConfiguration configuration =
      AwsRequestOverrideConfiguration.builder()
          .putExecutionAttribute(ATTEMPT_COUNT, attemptCount)
          .build();

  SdkCall(S3Client client, String bucket, HttpRequest request) {
    this.client = client;
    this.bucket = bucket;
    this.request = request;
  }

  int getAttemptCount() {
    return attemptCount.get();
  }

  /** Blocks until the SDK has returned or thrown. */
  Result sendRequest() {
    try {
      String resource = request.key().isEmpty() ? "bucket" : "object";
      String query = request.query().contains("list-type=2") ? " list" : request.query();
      return switch (request.method() + " " + resource + query) {
        case "GET object" -> getObject();
        case "HEAD object" -> headObject();
        case "PUT object" -> putObject();
        case "DELETE object" ->
            convertResponse(
                client.deleteObject(builder ->
                    builder.bucket(bucket).key(request.key()).overrideConfiguration(configuration)),
                "");
        case "GET bucket list" -> listObjects();
        case "PUT bucket" ->
            convertResponse(
                client.createBucket(
                    builder -> builder.bucket(bucket).overrideConfiguration(configuration)),
                "");
        default -> new Result(null, null, "sdk-bench does not support this request");
      };
    } catch (S3Exception e) {
      String body = "<Code>" + e.awsErrorDetails().errorCode() + "</Code>";
      return new Result(HttpResponse.of(e.statusCode(), -1, "", body));
    } catch (RuntimeException e) {
      return new Result(null, null, e.getClass().getSimpleName() + ": " + e.getMessage());
    }
  }

  private Result getObject() {
    String condition =
        request.headers().isEmpty()
            ? null
            : request.headers().replace(CONDITION_HEADER, "").strip();
    var result =
        client.getObjectAsBytes(builder ->
            builder
                .bucket(bucket)
                .key(request.key())
                .ifNoneMatch(condition)
                .overrideConfiguration(configuration));
    var response = result.response();
    return new Result(
        HttpResponse.of(getStatus(response), response.contentLength(), response.eTag(), ""),
        result.asByteBuffer());
  }

  private Result headObject() {
    var response =
        client.headObject(builder ->
            builder.bucket(bucket).key(request.key()).overrideConfiguration(configuration));
    return new Result(
        HttpResponse.of(getStatus(response), response.contentLength(), response.eTag(), ""));
  }

  private Result putObject() {
    ByteArrayOutputStream body = new ByteArrayOutputStream(request.payload().length());
    request.payload().body().forEachBlock((block, length) -> body.write(block, 0, length));
    var response =
        client.putObject(
            builder ->
                builder.bucket(bucket).key(request.key()).overrideConfiguration(configuration),
            RequestBody.fromBytes(body.toByteArray()));
    return convertResponse(response, response.eTag());
  }

  private Result listObjects() {
    Map<String, String> query =
        Arrays.stream(request.query().split("&"))
            .map(parameter -> parameter.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
    ListObjectsV2Response response =
        client.listObjectsV2(builder ->
            builder
                .bucket(bucket)
                .prefix(query.get("prefix"))
                .delimiter(query.get("delimiter"))
                .startAfter(query.get("start-after"))
                .continuationToken(query.get("continuation-token"))
                .maxKeys(
                    query.containsKey("max-keys") ? Integer.valueOf(query.get("max-keys")) : null)
                .overrideConfiguration(configuration));
    return new Result(HttpResponse.of(getStatus(response), -1, "", formatListing(response)));
  }

  /** Returns the elements that the checker reads, as UTF-8 bytes in ISO 8859-1 text. */
  private static String formatListing(ListObjectsV2Response response) {
    StringBuilder xml = new StringBuilder("<ListBucketResult>");
    xml.append("<IsTruncated>").append(response.isTruncated()).append("</IsTruncated>");
    xml.append("<NextContinuationToken>").append(response.nextContinuationToken());
    xml.append("</NextContinuationToken>");
    for (S3Object object : response.contents()) {
      xml.append("<Contents><Key>")
          .append(object.key())
          .append("</Key><ETag>")
          .append(object.eTag());
      xml.append("</ETag><Size>").append(object.size()).append("</Size></Contents>");
    }
    xml.append("</ListBucketResult>");
    return new String(xml.toString().getBytes(UTF_8), ISO_8859_1);
  }

  private static Result convertResponse(SdkResponse response, String etag) {
    return new Result(HttpResponse.of(getStatus(response), -1, etag, ""));
  }

  private static int getStatus(SdkResponse response) {
    return response.sdkHttpResponse().statusCode();
  }
}
