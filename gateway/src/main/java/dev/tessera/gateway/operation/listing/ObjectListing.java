package dev.tessera.gateway.operation.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.ObjectPage.Entry;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** ListObjects and ListObjectsV2. */
public record ObjectListing(Store store) {
  private static final ObjectPage EMPTY_PAGE = new ObjectPage(List.of(), null);
  private static final String OWNER = "<Owner>" + ListingQuery.OWNER_DETAILS + "</Owner>";
  private static final int ENTRY_MARKUP_BYTES = 220;

  public CompletableFuture<S3Response> listV1(Request request) {
    ListingQuery query = ListingQuery.parse(request.head, "max-keys");
    String marker = request.head.getParameter("marker", "");
    return listPage(request, query, marker)
        .thenApply(page -> {
          XmlWriter xml =
              startResult(request, query, page)
                  .writeElement("Prefix", query.encodeName(query.prefix()))
                  .writeElement("Marker", query.encodeName(marker));
          if (page.next() != null && !query.delimiter().isEmpty()) {
            query.writeName(xml, "NextMarker", page.entries().getLast().name());
          }
          return finishResult(xml, query, page, OWNER);
        });
  }

  public CompletableFuture<S3Response> listV2(Request request) {
    S3Request head = request.head;
    if (!"2".equals(head.getParameter("list-type"))) {
      throw S3Error.INVALID_ARGUMENT.withMessage("list-type must be 2.");
    }
    ListingQuery query = ListingQuery.parse(head, "max-keys");
    String token = head.getParameter("continuation-token");
    String startAfter = head.getParameter("start-after", "");
    return listPage(
            request, query, token == null || token.isEmpty() ? startAfter : decodeToken(token))
        .thenApply(page -> {
          XmlWriter xml =
              startResult(request, query, page)
                  .writeElement("Prefix", query.encodeName(query.prefix()))
                  .writeElement("KeyCount", page.entries().size())
                  .writeElement("ContinuationToken", token)
                  .writeElement(
                      "StartAfter", startAfter.isEmpty() ? null : query.encodeName(startAfter));
          if (page.next() != null) {
            xml.writeElement(
                "NextContinuationToken",
                Base64.getUrlEncoder()
                    .withoutPadding()
                    .encodeToString(page.entries().getLast().name()));
          }
          return finishResult(
              xml, query, page, "true".equals(head.getParameter("fetch-owner")) ? OWNER : "");
        });
  }

  private CompletableFuture<ObjectPage> listPage(
      Request request, ListingQuery query, String marker) {
    return store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket ->
                query.maxEntries() == 0
                    ? store.buckets().checkOpen(bucket).thenApply(_ -> EMPTY_PAGE)
                    : listFrom(
                        request,
                        ObjectKey.of(bucket.id(), query.prefix()),
                        query.getPositionAfter(bucket.id(), marker),
                        query));
  }

  /** Skips empty pages, because clients continue from the last entry of a truncated page. */
  private CompletableFuture<ObjectPage> listFrom(
      Request request, ObjectKey prefix, ObjectKey start, ListingQuery query) {
    request.trace.enterStage(Stage.METADATA_READ);
    return store
        .admission()
        .runRead(() ->
            store
                .metadata()
                .listObjects(
                    prefix, start, query.delimiter().getBytes(UTF_8), query.maxEntries(), request))
        .thenCompose(page ->
            page.entries().isEmpty() && page.next() != null
                ? listFrom(request, prefix, page.next(), query)
                : completedFuture(page));
  }

  private static XmlWriter startResult(Request request, ListingQuery query, ObjectPage page) {
    int expectedBytes = 512;
    for (Entry entry : page.entries()) {
      expectedBytes += entry.name().length + ENTRY_MARKUP_BYTES;
    }
    return query
        .writeDelimiterAndEncoding(
            new XmlWriter("ListBucketResult", expectedBytes)
                .writeElement("Name", request.head.bucket()))
        .writeElement("MaxKeys", query.maxEntries())
        .writeElement("IsTruncated", page.next() != null);
  }

  private static S3Response finishResult(
      XmlWriter xml, ListingQuery query, ObjectPage page, String extraMarkup) {

    String objectEnd = "<StorageClass>STANDARD</StorageClass>" + extraMarkup + "</Contents>";
    for (Entry entry : page.entries()) {
      ObjectSummary summary = entry.summary();
      if (summary != null) {
        query
            .writeName(xml.writeMarkup("<Contents>"), "Key", entry.name())
            .writeLastModified(summary.lastModifiedMillis())
            .writeEtag(summary.etag())
            .writeElement("Size", summary.size())
            .writeMarkup(objectEnd);
      }
    }
    for (Entry entry : page.entries()) {
      if (entry.summary() == null) {
        query
            .writeName(xml.openElement("CommonPrefixes"), "Prefix", entry.name())
            .closeElement("CommonPrefixes");
      }
    }
    return S3Response.ofXml(xml);
  }

  /** A token is the name of the previous page's last entry. */
  private static String decodeToken(String token) {
    try {
      return new String(Base64.getUrlDecoder().decode(token), UTF_8);
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_ARGUMENT.withMessage("The continuation token is invalid.");
    }
  }
}
