package dev.tessera.cli.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.client.BlockingS3Client;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.Target;
import dev.tessera.s3.xml.XmlElement;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the XML documents of one bucket. A failure is a {@link RequestFailedException}.
 */
public final class DocumentClient implements AutoCloseable {
  /** A request has not succeeded. Its message starts with the status and the error code. */
  public static final class RequestFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RequestFailedException(String result, String detail) {
      super((result + ": " + detail).replaceAll("\\p{Cc}", "?"));
    }
  }

  private final BlockingS3Client client;
  private final String unavailableReason;

  /** {@code unavailableReason} explains a server error, whose body the client drops. */
  public DocumentClient(Target target, RetryPolicy retryPolicy, String unavailableReason) {
    this.client = new BlockingS3Client(target, retryPolicy);
    this.unavailableReason = unavailableReason;
  }

  public XmlElement readDocument(String query, String rootName) {
    return XmlElement.parse(
        getBody(client.sendRequest(HttpRequest.of("GET", "", query))), rootName);
  }

  /** Like {@link #readDocument}, but returns null for a 404 with {@code absenceCode}. */
  public @Nullable XmlElement findDocument(String query, String rootName, String absenceCode) {
    BlockingS3Client.Outcome outcome = client.sendRequest(HttpRequest.of("GET", "", query));
    return outcome.result().equals("404 " + absenceCode)
        ? null
        : XmlElement.parse(getBody(outcome), rootName);
  }

  public void putDocument(String query, byte[] document) {
    getBody(client.sendRequest(new HttpRequest("PUT", "", query, "", Payload.of(document))));
  }

  public void deleteDocument(String query) {
    getBody(client.sendRequest(HttpRequest.of("DELETE", "", query)));
  }

  @Override
  public void close() {
    client.close();
  }

  private byte[] getBody(BlockingS3Client.Outcome outcome) {
    if (outcome.isSuccess()) {
      return outcome.body();
    } else if (outcome.result().startsWith("501")) {
      throw new RequestFailedException(
          outcome.result(), "this needs upgraded nodes and 'tessera upgrade finalize'");
    } else if (outcome.result().contains("SSLHandshakeException")) {
      throw new RequestFailedException(
          "The TLS handshake failed",
          "the gateway's certificate must name its host, and be trusted by the system or by --https-ca");
    }
    throw new RequestFailedException(
        outcome.result(),
        outcome.body().length == 0
            ? unavailableReason
            : HttpResponse.of(0, 0, "", new String(outcome.body(), UTF_8)).getElement("Message"));
  }
}
