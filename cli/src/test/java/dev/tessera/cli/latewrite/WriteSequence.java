package dev.tessera.cli.latewrite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cli.latewrite.SequenceVariant.ClientType;
import dev.tessera.cli.latewrite.SequenceVariant.Operation;
import dev.tessera.cli.latewrite.SingleAttemptClient.Request;
import dev.tessera.cli.latewrite.SingleAttemptClient.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import software.amazon.awssdk.utils.Md5Utils;

/** The requests of one key: a write that may time out, its retries, a later write, and reads. */
final class WriteSequence {
  static final String BUCKET = "sequences";
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /** Above the size up to which an object is stored in its metadata row. */
  private static final int BLOB_BYTES = 4096;

  /** Exceeds a socket's receive buffer, so the client's FIN waits behind the body. */
  private static final String LARGE_CONTENT = "large".repeat(100_000);

  /** A write, and the content of the key after it, which is empty for no object. */
  private record Write(Request request, String content) {}

  private final SingleAttemptClient client;
  private final SequenceVariant variant;
  private final String firstEndpoint;
  private final String retryEndpoint;
  private final String key = UUID.randomUUID().toString();
  private final String path = "/" + BUCKET + "/" + key;
  private final List<String> history = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private String initialEtag = "";
  private Write firstWrite;
  private Write laterWrite;
  private boolean interrupted;

  WriteSequence(
      SingleAttemptClient client,
      SequenceVariant variant,
      String firstEndpoint,
      String retryEndpoint) {
    this.client = client;
    this.variant = variant;
    this.firstEndpoint = firstEndpoint;
    this.retryEndpoint = retryEndpoint;
  }

  /** Stores what the writes need. Runs before the fault. */
  void prepareWrites() throws InterruptedException {
    // Leaves idle connections, so that the writes use both established and new ones.
    sendWithRetries(firstEndpoint, new Request("GET", path, ""), 1, RETRY_TIMEOUT);
    laterWrite = prepareWrite(variant.laterWrite(), "later");
    if (variant.keyExists()) {
      // The later write restores the initial ETag, so that If-Match cannot reject a late write.
      String content =
          variant.firstWrite() == Operation.PUT_IF_MATCH ? laterWrite.content() : "initial";
      initialEtag = sendSetupRequest(new Request("PUT", path, content)).etag();
    }
    firstWrite = prepareWrite(variant.firstWrite(), "first");
    history.clear();
  }

  private Write prepareWrite(Operation operation, String text) throws InterruptedException {
    String content =
        switch (operation) {
          case DELETE, BATCH_DELETE -> "";
          case PUT_BLOB -> text + ".".repeat(BLOB_BYTES);
          case PUT_LARGE -> LARGE_CONTENT;
          default -> text;
        };
    Request put = new Request("PUT", path, content);
    Request request =
        switch (operation) {
          case PUT_INLINE, PUT_BLOB, PUT_LARGE -> put;
          case PUT_IF_NONE_MATCH -> put.withHeader("If-None-Match", "*");
          case PUT_IF_MATCH -> put.withHeader("If-Match", initialEtag);
          case DELETE -> new Request("DELETE", path, "");
          case BATCH_DELETE -> createBatchDelete();
          case COPY -> {
            sendSetupRequest(new Request("PUT", path + "-source", content));
            yield new Request("PUT", path, "").withHeader("x-amz-copy-source", path + "-source");
          }
          case COMPLETE_MULTIPART -> prepareCompletion(content);
        };
    if (variant.client().sendsInvocationId()) {
      request =
          request
              .withHeader("amz-sdk-invocation-id", UUID.randomUUID().toString())
              .withHeader("User-Agent", "aws-sdk-java/2");
    }
    return new Write(
        variant.client() == ClientType.PRESIGNED_URL ? request.asPresigned() : request, content);
  }

  private Request createBatchDelete() {
    String body = "<Delete><Object><Key>" + key + "</Key></Object></Delete>";
    return new Request("POST", "/" + BUCKET + "?delete=", body)
        .withHeader("Content-MD5", Md5Utils.md5AsBase64(body.getBytes(UTF_8)));
  }

  private Request prepareCompletion(String content) throws InterruptedException {
    String creation = sendSetupRequest(new Request("POST", path + "?uploads=", "")).body();
    String uploadPath = path + "?uploadId=" + creation.split("</?UploadId>", -1)[1];
    String etag =
        sendSetupRequest(new Request("PUT", uploadPath + "&partNumber=1", content)).etag();
    return new Request(
        "POST",
        uploadPath,
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
            + etag
            + "</ETag></Part></CompleteMultipartUpload>");
  }

  /** Returns once the later write is acknowledged. */
  void sendWrites(NodeFault fault) throws InterruptedException {
    Response response =
        sendAttempt(
            firstEndpoint,
            firstWrite.request(),
            1,
            fault.getFirstAttemptTimeout(variant.timeout()));
    // The proxy's own 503 is for a request that no gateway has received.
    interrupted = response.status() == 0 || response.body().contains("<Error>");
    if (!response.isRetryable()) {
      requireSuccess(response);
    } else if (variant.client().retriesFirstWrite()) {
      response = sendWithRetries(retryEndpoint, firstWrite.request(), 2, variant.timeout());
      // Without an invocation ID, a retry's condition fails if an earlier attempt has applied,
      // which
      // the read verifies.
      if (response.status() != 412
          || !variant.firstWrite().isConditional()
          || variant.client().sendsInvocationId()) {
        requireSuccess(response);
      }
      checkContent(firstWrite.content(), variant.timeout());
    }
    requireSuccess(sendWithRetries(retryEndpoint, laterWrite.request(), 1, variant.timeout()));
  }

  void checkFinalContent() throws InterruptedException {
    checkContent(laterWrite.content(), RETRY_TIMEOUT);
  }

  private void checkContent(String expected, Duration timeout) throws InterruptedException {
    Response response = sendWithRetries(retryEndpoint, new Request("GET", path, ""), 1, timeout);
    String actual = response.status() == 404 ? "" : requireSuccess(response).body();
    if (!actual.equals(expected)) {
      violations.add("expected='%.7s' actual='%.7s'".formatted(expected, actual));
    }
  }

  SequenceVariant getVariant() {
    return variant;
  }

  /** Returns whether the first attempt of the first write timed out or failed in a gateway. */
  boolean wasInterrupted() {
    return interrupted;
  }

  boolean hasViolation() {
    return !violations.isEmpty();
  }

  private Response sendSetupRequest(Request request) throws InterruptedException {
    return requireSuccess(sendWithRetries(retryEndpoint, request, 1, RETRY_TIMEOUT));
  }

  private Response requireSuccess(Response response) {
    assertThat(response.isSuccess()).as("%s of %s", response, this).isTrue();
    return response;
  }

  private Response sendWithRetries(
      String endpoint, Request request, int firstAttemptNumber, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int attemptNumber = firstAttemptNumber; ; attemptNumber++) {
      Response response = sendAttempt(endpoint, request, attemptNumber, timeout);
      if (!response.isRetryable()) {
        return response;
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("retry duration after %s of %s", response, this)
          .isLessThan(RETRY_TIMEOUT);
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private Response sendAttempt(
      String endpoint, Request request, int attemptNumber, Duration timeout)
      throws InterruptedException {
    Instant start = Instant.now();
    Response response =
        client.sendRequest(
            endpoint,
            request.headers().containsKey("amz-sdk-invocation-id")
                ? request.withHeader("amz-sdk-request", "attempt=" + attemptNumber)
                : request,
            timeout);
    history.add(
        "%s %s attempt=%d status=%d millis=%d"
            .formatted(
                start,
                request.method(),
                attemptNumber,
                response.status(),
                Duration.between(start, Instant.now()).toMillis()));
    return response;
  }

  @Override
  public String toString() {
    return "key=%s %s violations=%s history=%s".formatted(key, variant, violations, history);
  }
}
