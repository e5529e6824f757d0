package dev.tessera.gateway.operation.object;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.blob.BlobMissingException;
import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.transfer.Download;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectRecord.Part;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.Operation;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.Timestamps;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** GetObject, HeadObject and GetObjectAttributes. */
public record ObjectReads(Store store) {
  private static final int MAX_READ_ATTEMPTS = 3;

  /** Runs {@code read} again if a blob is missing, because the object may have been replaced. */
  static <T> CompletableFuture<T> retryOnMissingBlob(Supplier<CompletableFuture<T>> read) {
    return retryOnMissingBlob(read, 1);
  }

  private static <T> CompletableFuture<T> retryOnMissingBlob(
      Supplier<CompletableFuture<T>> read, int attemptNumber) {
    return read.get()
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof BlobMissingException
                    && attemptNumber < MAX_READ_ATTEMPTS
                ? retryOnMissingBlob(read, attemptNumber + 1)
                : failedFuture(failure));
  }

  /** The headers that shape a response, read while the request is still in the CPU caches. */
  private record ReadOptions(
      Preconditions preconditions, @Nullable String range, boolean includesChecksum) {}

  /** Serves GET or HEAD. All headers and bytes come from one version. */
  public CompletableFuture<S3Response> getObject(Request request) {
    S3Request head = request.head;
    ReadOptions options =
        new ReadOptions(
            Preconditions.ofRead(head),
            head.getHeader(HttpHeaderNames.RANGE),
            "ENABLED".equalsIgnoreCase(head.getHeader(AmzHeaders.CHECKSUM_MODE)));
    return retryOnMissingBlob(() ->
        store
            .objects()
            .getObject(request)
            .thenCompose(object -> respondWithObject(request, options, object)));
  }

  public CompletableFuture<S3Response> getAttributes(Request request) {
    S3Request head = request.head;
    List<String> names =
        Stream.of(String.join(",", head.headers().getAll("x-amz-object-attributes")).split(",", -1))
            .map(String::trim)
            .toList();
    if (!Set.of("ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize")
        .containsAll(names)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "x-amz-object-attributes=" + names + " is invalid.");
    }
    return store
        .objects()
        .getObject(request)
        .thenApply(object -> {
          ObjectSummary summary = object.summary();
          if (!store.objects().checkModified(request, Preconditions.ofRead(head), object)) {
            return createResponse(304, object);
          }
          XmlWriter xml =
              new XmlWriter("GetObjectAttributesResponse")
                  .writeElement("ETag", names.contains("ETag") ? summary.etag() : null);
          ObjectChecksum checksum = object.checksum();
          if (names.contains("Checksum") && checksum != null) {
            xml.openElement("Checksum")
                .writeElement(
                    Checksums.getAlgorithm(checksum).getElementName(),
                    ChecksumAlgorithm.removePartCount(checksum.value()))
                .writeElement("ChecksumType", ChecksumAlgorithm.getType(checksum.value()))
                .closeElement("Checksum");
          }
          if (names.contains("ObjectParts") && object.multipart() != null) {
            writeParts(xml, head, object.multipart().parts());
          }
          xml.writeElement("StorageClass", names.contains("StorageClass") ? "STANDARD" : null)
              .writeElement(
                  "ObjectSize",
                  names.contains("ObjectSize") ? Long.toString(summary.size()) : null);
          return createResponse(200, object).setXml(xml);
        })
        // The body depends on request headers, so a cache must not even revalidate it.
        .thenApply(response ->
            response.setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE));
  }

  private CompletableFuture<S3Response> respondWithObject(
      Request request, ReadOptions options, ObjectRecord object) {
    S3Request head = request.head;
    ObjectSummary summary = object.summary();
    if (!store.objects().checkModified(request, options.preconditions(), object)) {
      S3Response response = createResponse(304, object);
      StoredHeaders.applyHeaders(object.headers(), head, response);
      return completedFuture(response);
    }
    int partNumber =
        head.getParameter("partNumber") == null ? 0 : MultipartUploads.getPartNumber(head);
    ByteRange partial =
        partNumber > 0
            ? findPartRange(head, object, partNumber)
            : findRange(head, options.range(), object);
    ByteRange range = partial == null ? new ByteRange(0, summary.size()) : partial;
    // Content-Range cannot describe an empty part.
    boolean isPartial = partial != null && partial.length() > 0;
    S3Response response = createResponse(isPartial ? 206 : 200, object);
    response.setHeader(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    StoredHeaders.applyHeaders(object.headers(), head, response);
    if (isPartial) {
      response.setHeader(HttpHeaderNames.CONTENT_RANGE, range.formatContentRange(summary.size()));
    }
    if (object.lock() != null) {
      ObjectLocks.setHeaders(request, object.getLock(), response);
    }
    if (!object.tags().isEmpty()) {
      response.setHeader("x-amz-tagging-count", Integer.toString(object.tags().size()));
    }
    if (partNumber > 0 && object.multipart() != null) {
      response.setHeader(
          "x-amz-mp-parts-count", Integer.toString(object.multipart().parts().size()));
    }
    if (options.includesChecksum()) {
      setChecksum(response, object, partNumber, range);
    }
    if (request.operation == Operation.HEAD_OBJECT) {
      return completedFuture(response.setContentLength(range.length()));
    }
    request.trace.enterStage(Stage.BLOB_READ);
    return Download.attachBody(store.transfers(), object.content(), range, response);
  }

  /** SDKs compare a checksum with the received bytes, so it must cover exactly {@code range}. */
  private static void setChecksum(
      S3Response response, ObjectRecord object, int partNumber, ByteRange range) {
    if (partNumber > 0 && object.multipart() != null) {
      Checksums.setHeaders(response, object.multipart().parts().get(partNumber - 1).checksum());
      if (object.checksum() != null) {
        response.setHeader(
            AmzHeaders.CHECKSUM_TYPE, ChecksumAlgorithm.getType(object.checksum().value()));
      }
    } else if (range.length() == object.summary().size()) {
      Checksums.setHeaders(response, object.checksum());
    }
  }

  private S3Response createResponse(int status, ObjectRecord object) {
    ObjectSummary summary = object.summary();
    return VersionHeaders.setVersion(new S3Response(status), object.version())
        .setEtag(summary.etag())
        .setHeader(
            HttpHeaderNames.LAST_MODIFIED, Timestamps.formatHttp(summary.lastModifiedMillis()));
  }

  /** A resumed download of a replaced object gets the whole new version, by {@code If-Range}. */
  private static @Nullable ByteRange findRange(
      S3Request head, @Nullable String range, ObjectRecord object) {
    ObjectSummary summary = object.summary();
    if (range == null) {
      return null;
    }
    String ifRange = head.getHeader(HttpHeaderNames.IF_RANGE);
    boolean unchanged =
        ifRange == null
            || Preconditions.unquote(ifRange).equals(summary.etag())
            || Timestamps.formatHttp(object.getChangedMillis()).contentEquals(ifRange);
    return unchanged ? ByteRange.parse(range, summary.size()) : null;
  }

  /** Parts of a completed object are numbered from 1 without gaps. A plain object has one part. */
  private static ByteRange findPartRange(S3Request head, ObjectRecord object, int partNumber) {
    if (head.headers().contains(HttpHeaderNames.RANGE)) {
      throw S3Error.INVALID_REQUEST.withMessage("Use either Range or partNumber, not both.");
    }
    List<Part> parts =
        object.multipart() == null
            ? List.of(new Part(1, object.summary().size(), null))
            : object.multipart().parts();
    if (partNumber > parts.size()) {
      throw S3Error.INVALID_PART_NUMBER.withMessage(
          "partNumber=" + partNumber + " exceeds partCount=" + parts.size() + ".");
    }
    long offset = parts.stream().limit(partNumber - 1).mapToLong(Part::size).sum();
    return new ByteRange(offset, parts.get(partNumber - 1).size());
  }

  private static void writeParts(XmlWriter xml, S3Request head, List<Part> parts) {
    int marker =
        S3Request.parseInt(
            "x-amz-part-number-marker", head.headers().get("x-amz-part-number-marker", "0"));
    int maxParts =
        Math.min(
            ListingQuery.MAX_ENTRIES,
            S3Request.parseInt("x-amz-max-parts", head.headers().get("x-amz-max-parts", "1000")));
    int start = Math.min(marker, parts.size());
    int end = Math.min(start + maxParts, parts.size());
    xml.openElement("ObjectParts")
        .writeElement("PartsCount", parts.size())
        .writeElement("PartNumberMarker", marker)
        .writeElement("NextPartNumberMarker", end)
        .writeElement("MaxParts", maxParts)
        .writeElement("IsTruncated", end < parts.size());
    for (int index = start; index < end; index++) {
      xml.openElement("Part")
          .writeElement("PartNumber", index + 1L)
          .writeElement("Size", parts.get(index).size());
      Checksums.writeValue(xml, parts.get(index).checksum()).closeElement("Part");
    }
    xml.closeElement("ObjectParts");
  }
}
