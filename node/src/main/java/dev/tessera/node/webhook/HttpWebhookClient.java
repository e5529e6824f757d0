package dev.tessera.node.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tessera.metadata.leader.term.WebhookClient;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.rpc.RpcException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Posts messages, signed as in the Standard Webhooks specification. It follows no redirect, so it
 * reaches only the URLs that an operator has registered.
 */
public final class HttpWebhookClient implements WebhookClient {
  /** Covers the connection, the request and the whole response. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int MESSAGE_ID_BYTES = 16;
  private static final int MAX_FAILURE_LENGTH = 300;

  private final Function<String, @Nullable Webhook> webhooks;
  private final Duration timeout;

  /**
   * Each request in flight has a thread. The webhooks' concurrency bounds the number of threads.
   */
  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("webhook-", 0).daemon().factory());

  private @Nullable HttpClient client;

  public HttpWebhookClient(Function<String, @Nullable Webhook> webhooks, Duration timeout) {
    this.webhooks = webhooks;
    this.timeout = timeout;
  }

  @Override
  public @Nullable Webhook findWebhook(String name) {
    return webhooks.apply(name);
  }

  @Override
  public CompletableFuture<?> sendMessage(Webhook webhook, EventMessage message) {
    return CompletableFuture.runAsync(() -> postMessage(webhook, message), executor);
  }

  private void postMessage(Webhook webhook, EventMessage message) {
    CompletableFuture<HttpResponse<Void>> response =
        getClient()
            .sendAsync(
                createRequest(webhook, EventJson.encodeMessage(message)),
                HttpResponse.BodyHandlers.discarding());
    try {
      int status = response.get(timeout.toMillis(), TimeUnit.MILLISECONDS).statusCode();
      if (status / 100 != 2) {
        throw createFailure("The receiver responded with status=" + status);
      }
    } catch (TimeoutException | InterruptedException _) {
      // A request's own timeout would not cover a response body that never ends.
      response.cancel(/* mayInterruptIfRunning= */ true);
      throw createFailure(
          "The receiver did not respond within timeoutMillis=" + timeout.toMillis());
    } catch (ExecutionException failure) {
      throw createFailure(describeFailure(requireNonNullElse(failure.getCause(), failure)));
    }
  }

  /** A node without events starts no thread, and loads no trust store. */
  private synchronized HttpClient getClient() {
    if (client == null) {
      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .followRedirects(HttpClient.Redirect.NEVER)
              .connectTimeout(timeout)
              .executor(executor)
              .build();
    }
    return client;
  }

  private static HttpRequest createRequest(Webhook webhook, byte[] body) {
    String timestamp = Long.toString(Instant.now().getEpochSecond());
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(body);
      String id = "msg_" + HexFormat.of().formatHex(digest, 0, MESSAGE_ID_BYTES);
      List<String> signatures = new ArrayList<>();
      for (String secret : webhook.secrets()) {
        Mac mac = Mac.getInstance(MAC_ALGORITHM);
        mac.init(new SecretKeySpec(Webhook.decodeSecret(secret), MAC_ALGORITHM));
        mac.update((id + "." + timestamp + ".").getBytes(UTF_8));
        signatures.add("v1," + Base64.getEncoder().encodeToString(mac.doFinal(body)));
      }
      return HttpRequest.newBuilder(URI.create(webhook.url()))
          .header("Content-Type", "application/json")
          .header("User-Agent", "Tessera")
          .header("webhook-id", id)
          .header("webhook-timestamp", timestamp)
          .header("webhook-signature", String.join(" ", signatures))
          .POST(HttpRequest.BodyPublishers.ofByteArray(body))
          .build();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("Every JDK has SHA-256 and " + MAC_ALGORITHM, failure);
    }
  }

  /** The message may quote bytes of the receiver's response, and goes to logs and terminals. */
  private static String describeFailure(Throwable failure) {
    String text = failure.toString();
    if (failure instanceof ConnectException && failure.getMessage() == null) {
      text =
          Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                  .anyMatch(UnresolvedAddressException.class::isInstance)
              ? "The receiver's host name is unknown"
              : "The connection to the receiver was refused or failed";
    }
    return text.substring(0, Math.min(text.length(), MAX_FAILURE_LENGTH)).replaceAll("[^ -~]", "?");
  }

  private static RpcException createFailure(String message) {
    return new RpcException(RpcException.Code.UNAVAILABLE, message);
  }
}
