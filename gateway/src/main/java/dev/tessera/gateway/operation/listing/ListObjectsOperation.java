package dev.tessera.gateway.operation.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.metadata.ListingListener;
import dev.tessera.gateway.operation.request.ReadOperation;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.ObjectPage.Entry;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ListObjects and ListObjectsV2. */
public final class ListObjectsOperation extends ReadOperation implements ListingListener {
  private static final ObjectPage EMPTY_PAGE = new ObjectPage(List.of(), null);
  private static final String OWNER = "<Owner>" + ListingQuery.OWNER_DETAILS + "</Owner>";
  private static final int ENTRY_MARKUP_BYTES = 220;

  private final ListingQuery query;

  /** The key or common prefix after which the page starts, or empty. */
  private final String marker;

  private @Nullable ObjectKey prefix;

  public ListObjectsOperation(Store store, Request request) {
    super(store, request);
    S3Request head = request.head;
    if (isVersion2() && !"2".equals(head.getParameter("list-type"))) {
      throw S3Error.INVALID_ARGUMENT.withMessage("list-type must be 2.");
    }
    query = ListingQuery.parse(head, "max-keys");
    String token = isVersion2() ? head.getParameter("continuation-token", "") : "";
    marker =
        token.isEmpty()
            ? head.getParameter(isVersion2() ? "start-after" : "marker", "")
            : decodeToken(token);
  }

  @Override
  protected void start(Bucket bucket) {
    if (query.maxEntries() > 0) {
      prefix = ObjectKey.of(bucket.id(), query.prefix());
      readPage(query.getPositionAfter(bucket.id(), marker));
      return;
    }
    store
        .buckets()
        .checkOpen(bucket)
        .whenComplete((_, failure) -> {
          if (failure == null) {
            sendPage(EMPTY_PAGE);
          } else {
            fail(failure);
          }
        });
  }

  private void readPage(ObjectKey start) {
    if (beginMetadataRead(Admission.LISTING_COST)) {
      try {
        store
            .metadata()
            .startListing(
                requireNonNull(prefix),
                start,
                query.delimiter().getBytes(UTF_8),
                query.maxEntries(),
                this);
      } catch (RuntimeException defect) {
        onListingFailed(defect);
      }
    }
  }

  /** Skips empty pages, because clients continue from the last entry of a truncated page. */
  @Override
  public void onListingCompleted(ObjectPage page) {
    endMetadataRead(null);
    if (page.entries().isEmpty() && page.next() != null) {
      readPage(page.next());
      return;
    }
    // Writing the XML is most of a listing's work, so it waits too.
    int byteCount = estimateDocumentBytes(page);

    if (store.admission().tryAdmitResponse(request, byteCount)) {
      sendPage(page);
    } else {
      store.admission().deferResponse(request, byteCount, () -> sendPage(page));
    }
  }

  @Override
  public void onListingFailed(RuntimeException failure) {
    endMetadataRead(failure);
    fail(failure);
  }

  private boolean isVersion2() {
    return request.operation == Operation.LIST_OBJECTS_V2;
  }

  private void sendPage(ObjectPage page) {
    try {
      request.sendResponse(isVersion2() ? createVersion2Result(page) : createVersion1Result(page));
    } catch (RuntimeException | Error defect) {
      fail(defect);
    }
  }

  private S3Response createVersion1Result(ObjectPage page) {
    XmlWriter xml = startResult(page).writeElement("Marker", query.encodeName(marker));
    if (page.next() != null && !query.delimiter().isEmpty()) {
      query.writeName(xml, "NextMarker", page.entries().getLast().name());
    }
    return finishResult(xml, page, OWNER);
  }

  private S3Response createVersion2Result(ObjectPage page) {
    S3Request head = request.head;
    String startAfter = head.getParameter("start-after", "");
    XmlWriter xml =
        startResult(page)
            .writeElement("KeyCount", page.entries().size())
            .writeElement("ContinuationToken", head.getParameter("continuation-token"))
            .writeElement("StartAfter", startAfter.isEmpty() ? null : query.encodeName(startAfter));
    if (page.next() != null) {
      xml.writeElement(
          "NextContinuationToken",
          Base64.getUrlEncoder().withoutPadding().encodeToString(page.entries().getLast().name()));
    }
    return finishResult(xml, page, "true".equals(head.getParameter("fetch-owner")) ? OWNER : "");
  }

  private static int estimateDocumentBytes(ObjectPage page) {
    int byteCount = 512;
    for (Entry entry : page.entries()) {
      byteCount += entry.name().length + ENTRY_MARKUP_BYTES;
    }
    return byteCount;
  }

  private XmlWriter startResult(ObjectPage page) {
    return query
        .writeDelimiterAndEncoding(
            new XmlWriter("ListBucketResult", estimateDocumentBytes(page))
                .writeElement("Name", request.head.bucket()))
        .writeElement("MaxKeys", query.maxEntries())
        .writeElement("IsTruncated", page.next() != null)
        .writeElement("Prefix", query.encodeName(query.prefix()));
  }

  private S3Response finishResult(XmlWriter xml, ObjectPage page, String extraMarkup) {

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
