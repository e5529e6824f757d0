package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessera.rpc.netty.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends single requests for a thread that waits for each. Thread-safe. */
public final class BlockingS3Client implements AutoCloseable {
  /**
   * The outcome of a request.
   *
   * @param result the status and the S3 error code of the last attempt, or its transport error
   * @param body empty after a server error or a transport error
   */
  public record Outcome(String result, byte[] body) {
    public boolean isSuccess() {
      return result.startsWith("2");
    }
  }

  private final EventLoopGroup loops = EventLoops.createGroup("s3-client", 1);
  private final S3Client client;

  public BlockingS3Client(Target target, RetryPolicy retryPolicy) {
    client = new S3Client(loops.next(), target, retryPolicy, new SplittableRandom());
  }

  public Outcome sendRequest(HttpRequest request) {
    PendingCall call = new PendingCall(request);
    loops.execute(() -> client.sendCall(call, S3Client.NO_ENDPOINT, call));
    return call.outcome.join();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static final class PendingCall implements Call, CallListener {
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final HttpRequest request;
    private String result = "";
    private byte[] body = new byte[0];

    PendingCall(HttpRequest request) {
      this.request = request;
    }

    @Override
    public HttpRequest createRequest() {
      return request;
    }

    @Override
    public boolean isRead() {
      return request.method().equals("GET");
    }

    @Override
    public boolean onResponse(HttpResponse response) {
      body = response.getBody().getBytes(ISO_8859_1);
      return true;
    }

    @Override
    public void onAttemptEnd(
        int endpointIndex, long startNanos, String attemptResult, boolean isSuccess) {
      result = attemptResult;
    }

    @Override
    public void onCallEnd(int endpointIndex, boolean isSuccess) {
      outcome.complete(new Outcome(result, body));
    }
  }
}
