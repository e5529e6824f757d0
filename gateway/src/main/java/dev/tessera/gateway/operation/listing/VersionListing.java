package dev.tessera.gateway.operation.listing;

import dev.tessera.gateway.metadata.VersionClient;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.VersionEntry;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** ListObjectVersions. */
public record VersionListing(Store store) {
  public CompletableFuture<S3Response> listVersions(Request request) {
    S3Request head = request.head;
    ListingQuery query = ListingQuery.parse(head, "max-keys");
    String keyMarker = Names.checkKeyLength(head.getParameter("key-marker", ""));
    String versionMarker = head.getParameter("version-id-marker", "");
    if (keyMarker.isEmpty() && !versionMarker.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.withMessage("version-id-marker requires key-marker.");
    }
    VersionId afterVersion =
        versionMarker.isEmpty() || query.findCommonPrefix(keyMarker) != null
            ? null
            : VersionMarkers.parseMarker(versionMarker);
    return store
        .buckets()
        .withBucket(
            head.bucket(),
            bucket ->
                new VersionClient(store.metadata())
                    .listVersions(
                        ObjectKey.of(bucket.id(), query.prefix()),
                        afterVersion == null
                            ? query.getPositionAfter(bucket.id(), keyMarker)
                            : ObjectKey.of(bucket.id(), keyMarker),
                        afterVersion,
                        query.delimiter(),
                        query.maxEntries() + 1,
                        request))
        .thenApply(entries -> {
          List<VersionEntry> page =
              entries.subList(0, Math.min(entries.size(), query.maxEntries()));
          boolean truncated = !page.isEmpty() && page.size() < entries.size();
          XmlWriter xml =
              query
                  .writeDelimiterAndEncoding(
                      new XmlWriter("ListVersionsResult").writeElement("Name", head.bucket()))
                  .writeElement("Prefix", query.encodeName(query.prefix()))
                  .writeElement("KeyMarker", query.encodeName(keyMarker))
                  .writeElement("VersionIdMarker", versionMarker)
                  .writeElement("MaxKeys", query.maxEntries())
                  .writeElement("IsTruncated", truncated);
          if (truncated) {
            VersionEntry last = page.getLast();
            query
                .writeName(xml, "NextKeyMarker", last.key().getName())
                .writeElement(
                    "NextVersionIdMarker",
                    last.summary() == null ? null : VersionMarkers.formatMarker(last.version()));
          }
          writeEntries(xml, query, page);
          return S3Response.ofXml(xml);
        });
  }

  private static void writeEntries(XmlWriter xml, ListingQuery query, List<VersionEntry> page) {
    for (VersionEntry entry : page) {
      ObjectSummary summary = entry.summary();
      if (summary != null) {
        VersionInfo version = entry.version();
        String element = version.deleteMarker() ? "DeleteMarker" : "Version";
        query
            .writeName(xml.openElement(element), "Key", entry.key().getName())
            .writeElement("VersionId", version.id().format())
            .writeElement("IsLatest", version.isLatest())

            // With milliseconds, because clients merge versions and delete markers by this time.
            .writeTimestamp("LastModified", summary.lastModifiedMillis());
        if (!version.deleteMarker()) {
          xml.writeEtag(summary.etag())
              .writeElement("Size", summary.size())
              .writeElement("StorageClass", "STANDARD");
        }
        xml.openElement("Owner")
            .writeMarkup(ListingQuery.OWNER_DETAILS)
            .closeElement("Owner")
            .closeElement(element);
      }
    }
    for (VersionEntry entry : page) {
      if (entry.summary() == null) {
        query
            .writeName(xml.openElement("CommonPrefixes"), "Prefix", entry.key().getName())
            .closeElement("CommonPrefixes");
      }
    }
  }
}
