package dev.tessera.cli.tenant;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.cli.endpoint.DocumentClient;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.Target;
import dev.tessera.s3.xml.XmlElement;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The S3 requests about one bucket's tenants. A failure is a {@link
 * DocumentClient.RequestFailedException}.
 */
public final class TenantClient implements AutoCloseable {
  /** The longest {@code wait} of {@link #listChanges}. */
  public static final int MAX_WAIT_SECONDS = 20;

  /** A {@code null} field is absent from the document. */
  public record Configuration(
      int depth,
      @Nullable Long quotaBytes,
      @Nullable Long deletionRetentionSeconds,
      @Nullable String status) {}

  public record Usage(
      String prefix,
      long objectCount,
      long currentBytes,
      long noncurrentBytes,
      long uploadBytes,
      @Nullable Long quotaBytes) {}

  /** A deletion has only its key. */
  public record Change(
      String key,
      boolean isDeleted,
      @Nullable String etag,
      @Nullable Long size,
      @Nullable String versionId,
      @Nullable String lastModified) {}

  public record Page<T>(List<T> entries, boolean isTruncated, String nextToken) {}

  private final DocumentClient client;

  public TenantClient(Target target, int maxAttempts) {
    client =
        new DocumentClient(
            target,
            new RetryPolicy(maxAttempts, Duration.ofSeconds(MAX_WAIT_SECONDS + 15)),
            "the gateway is unavailable, or the bucket's objects are still being counted");
  }

  /** Returns null if the bucket has no tenants. */
  public @Nullable Configuration getConfiguration() {
    XmlElement document =
        client.findDocument("tenants=", "TenantConfiguration", "NoSuchTenantConfiguration");
    if (document == null) {
      return null;
    }
    return new Configuration(
        Integer.parseInt(document.getText("Depth")),
        findNumber(document, "QuotaBytes"),
        findNumber(document, "DeletionRetentionSeconds"),
        document.getText("Status"));
  }

  public void putConfiguration(Configuration configuration) {
    putDocument(
        "tenants=",
        "TenantConfiguration",
        formatElement("Depth", configuration.depth)
            + formatElement("QuotaBytes", configuration.quotaBytes)
            + formatElement("DeletionRetentionSeconds", configuration.deletionRetentionSeconds));
  }

  /** With null, the tenant gets the bucket's default. */
  public void setQuota(String tenant, @Nullable Long quotaBytes) {
    String query = "prefix=" + HttpRequest.encodeQueryValue(tenant) + "&quota=";
    if (quotaBytes == null) {
      client.deleteDocument(query);
    } else {
      putDocument(query, "Quota", formatElement("Bytes", quotaBytes));
    }
  }

  public Usage getUsage(String tenant) {
    return parseUsage(client.readDocument(formatListing(tenant, "") + "&usage=", "Usage"));
  }

  /** {@code prefix} is shorter than a tenant, and {@code token} is empty for the first page. */
  public Page<Usage> listUsage(String prefix, String token) {
    XmlElement document =
        client.readDocument(formatListing(prefix, token) + "&usage=", "ListUsageResult");
    return createPage(
        document, document.getChildren("Usage").stream().map(TenantClient::parseUsage).toList());
  }

  /** {@code token} is empty for the first page. */
  public Page<Change> listChanges(String prefix, String token, int waitSeconds) {
    XmlElement document =
        client.readDocument(
            "changes=&" + formatListing(prefix, token) + "&wait=" + waitSeconds,
            "ListChangesResult");
    return createPage(
        document,
        document.getChildren("Change").stream()
            .map(change ->
                new Change(
                    URLDecoder.decode(change.getText("Key"), UTF_8),
                    Boolean.parseBoolean(change.getText("IsDeleted")),
                    change.findText("ETag"),
                    findNumber(change, "Size"),
                    change.findText("VersionId"),
                    change.findText("LastModified")))
            .toList());
  }

  @Override
  public void close() {
    client.close();
  }

  private void putDocument(String query, String rootName, String elements) {
    client.putDocument(query, formatElement(rootName, elements).getBytes(UTF_8));
  }

  private static String formatListing(String prefix, String token) {
    return "continuation-token="
        + HttpRequest.encodeQueryValue(token)
        + "&encoding-type=url&prefix="
        + HttpRequest.encodeQueryValue(prefix);
  }

  private static String formatElement(String name, @Nullable Object value) {
    return value == null ? "" : "<" + name + ">" + value + "</" + name + ">";
  }

  private static <T> Page<T> createPage(XmlElement document, List<T> entries) {
    return new Page<>(
        entries,
        Boolean.parseBoolean(document.getText("IsTruncated")),
        Objects.requireNonNullElse(document.findText("NextContinuationToken"), ""));
  }

  private static Usage parseUsage(XmlElement usage) {
    return new Usage(
        URLDecoder.decode(usage.getText("Prefix"), UTF_8),
        Long.parseLong(usage.getText("ObjectCount")),
        Long.parseLong(usage.getText("CurrentBytes")),
        Long.parseLong(usage.getText("NoncurrentBytes")),
        Long.parseLong(usage.getText("UploadBytes")),
        findNumber(usage, "QuotaBytes"));
  }

  private static @Nullable Long findNumber(XmlElement parent, String name) {
    String text = parent.findText(name);
    return text == null ? null : Long.valueOf(text);
  }
}
