package dev.tessera.gateway.operation.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** ListMultipartUploads. */
public record UploadListing(Store store) {
  /** Bounds the reads of one page when many uploads share a common prefix. */
  private static final int MAX_BATCH_SIZE = 256;

  /** An upload, or a common prefix if {@code upload} is null. */
  private record Entry(String name, @Nullable UploadRecord upload) {
    /** Returns about the size on the heap. */
    long estimateBytes() {
      return 250L + 2L * name.length();
    }
  }

  public static void writeUploadDetails(XmlWriter xml, UploadRecord upload) {
    xml.writeElement("UploadId", upload.uploadId())
        .openElement("Initiator")
        .writeMarkup(ListingQuery.OWNER_DETAILS)
        .closeElement("Initiator")
        .openElement("Owner")
        .writeMarkup(ListingQuery.OWNER_DETAILS)
        .closeElement("Owner")
        .writeElement("StorageClass", "STANDARD")
        .writeElement("ChecksumAlgorithm", upload.checksumAlgorithm())
        .writeElement("ChecksumType", upload.checksumType());
  }

  public CompletableFuture<S3Response> listUploads(Request request) {
    S3Request head = request.head;
    ListingQuery query = ListingQuery.parse(head, "max-uploads");
    String keyMarker = Names.checkKeyLength(head.getParameter("key-marker", ""));
    String idMarker =
        keyMarker.isEmpty() ? "" : Names.checkKeyLength(head.getParameter("upload-id-marker", ""));
    return store
        .buckets()
        .withBucket(
            head.bucket(),
            bucket -> collectEntries(bucket.id(), query, keyMarker, idMarker, new ArrayList<>()))
        .thenApply(entries -> {
          XmlWriter xml =
              new XmlWriter("ListMultipartUploadsResult")
                  .writeElement("Bucket", head.bucket())
                  .writeElement("Prefix", query.encodeName(query.prefix()))
                  .writeElement("KeyMarker", query.encodeName(keyMarker))
                  .writeElement("UploadIdMarker", idMarker)
                  .writeElement("MaxUploads", query.maxEntries());
          return S3Response.ofXml(
              writeEntries(query.writeDelimiterAndEncoding(xml), query, entries));
        });
  }

  /** Collects one entry more than the page holds, which tells whether it is truncated. */
  private CompletableFuture<List<Entry>> collectEntries(
      long bucketId, ListingQuery query, String keyMarker, String idMarker, List<Entry> entries) {
    boolean withinKey =
        !idMarker.isEmpty()
            && query.findCommonPrefix(keyMarker) == null
            && keyMarker.startsWith(query.prefix());
    ObjectKey start =
        withinKey ? ObjectKey.of(bucketId, keyMarker) : query.getPositionAfter(bucketId, keyMarker);
    int batchSize = Math.min(MAX_BATCH_SIZE, query.maxEntries() + 1 - entries.size());
    return store
        .metadata()
        .listUploads(
            ObjectKey.of(bucketId, query.prefix()),
            start,
            withinKey ? idMarker : "",
            batchSize,
            Requester.ALWAYS_WAITING.addRetainedBytes(
                entries.stream().mapToLong(Entry::estimateBytes).sum()))
        .thenCompose(uploads -> {
          for (Upload upload : uploads) {
            String name = new String(upload.key().getName(), UTF_8);
            String commonPrefix = query.findCommonPrefix(name);
            if (commonPrefix == null) {
              entries.add(new Entry(name, upload.record()));
            } else if (entries.isEmpty() || !entries.getLast().name.equals(commonPrefix)) {
              entries.add(new Entry(commonPrefix, null));
            }
          }
          return uploads.size() < batchSize || entries.size() > query.maxEntries()
              ? completedFuture(entries)
              : collectEntries(
                  bucketId,
                  query,
                  entries.getLast().name,
                  uploads.getLast().record().uploadId(),
                  entries);
        });
  }

  private static XmlWriter writeEntries(XmlWriter xml, ListingQuery query, List<Entry> entries) {
    List<Entry> page = entries.subList(0, Math.min(entries.size(), query.maxEntries()));
    xml.writeElement("IsTruncated", !page.isEmpty() && page.size() < entries.size());
    if (!page.isEmpty()) {
      Entry last = page.getLast();
      xml.writeElement("NextKeyMarker", query.encodeName(last.name))
          .writeElement("NextUploadIdMarker", last.upload == null ? "" : last.upload.uploadId());
    }
    for (Entry entry : page) {
      if (entry.upload != null) {
        xml.openElement("Upload")
            .writeElement("Key", query.encodeName(entry.name))
            .writeTimestamp("Initiated", entry.upload.initiatedMillis());
        writeUploadDetails(xml, entry.upload);
        xml.closeElement("Upload");
      }
    }
    for (Entry entry : page) {
      if (entry.upload == null) {
        xml.openElement("CommonPrefixes")
            .writeElement("Prefix", query.encodeName(entry.name))
            .closeElement("CommonPrefixes");
      }
    }
    return xml;
  }
}
