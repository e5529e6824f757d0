package dev.tessera.gateway.operation.object;

import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectRecord.Part;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.Timestamps;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.server.S3Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the status and the headers with which GET and HEAD describe an object. */
final class ObjectHeaders {
  private ObjectHeaders() {}

  static S3Response createNotModified(Request request, ObjectRecord object, boolean isFromBrowser) {
    S3Response response = createResponse(request, 304, object);
    StoredHeaders.applyHeaders(
        object.headers(), request.head, request.accessKey != null, isFromBrowser, response);
    forbidSharedCaching(request, response);
    return response;
  }

  /** Returns a response without a body. {@code partial} is the result of {@link #findRange}. */
  static S3Response createHead(
      Request request,
      ObjectRecord object,
      @Nullable ByteRange partial,
      boolean includesChecksum,
      boolean isFromBrowser) {
    S3Request head = request.head;
    ObjectSummary summary = object.summary();
    int partNumber = findPartNumber(head);
    ByteRange range = partial == null ? new ByteRange(0, summary.size()) : partial;
    // Content-Range cannot describe an empty part.
    boolean isPartial = partial != null && partial.length() > 0;
    S3Response response = createResponse(request, isPartial ? 206 : 200, object);
    response.setHeader(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    StoredHeaders.applyHeaders(
        object.headers(), head, request.accessKey != null, isFromBrowser, response);
    forbidSharedCaching(request, response);
    if (isPartial) {
      response.setHeader(HttpHeaderNames.CONTENT_RANGE, range.formatContentRange(summary.size()));
    }
    if (object.lock() != null) {
      ObjectLocks.setHeaders(request, object.getLock(), response);
    }
    if (!object.tags().isEmpty() && !request.isPublicRead()) {
      response.setHeader("x-amz-tagging-count", Integer.toString(object.tags().size()));
    }
    if (partNumber > 0 && object.multipart() != null) {
      response.setHeader(
          "x-amz-mp-parts-count", Integer.toString(object.multipart().parts().size()));
    }
    if (includesChecksum) {
      setChecksum(request, response, object, partNumber, range);
    }
    return response.setContentLength(range.length());
  }

  /**
   * Many CDNs ignore {@code Vary}, and would serve an SSE-C object without its key. An SDK, which
   * sends {@code Authorization}, needs the object's own {@code Cache-Control}.
   */
  private static void forbidSharedCaching(Request request, S3Response response) {
    if (request.encryption.customerKey() != null
        && !request.head.headers().contains(HttpHeaderNames.AUTHORIZATION)) {
      response.setHeader(HttpHeaderNames.CACHE_CONTROL, "private, no-cache");
    }
  }

  /**
   * Returns the bytes that {@code partNumber} or the header {@code range} selects, or null for all.
   */
  static @Nullable ByteRange findRange(
      S3Request head, @Nullable String range, ObjectRecord object) {
    int partNumber = findPartNumber(head);
    return partNumber > 0
        ? findPartRange(head, object, partNumber)
        : findHeaderRange(head, range, object);
  }

  private static int findPartNumber(S3Request head) {
    return head.getParameter("partNumber") == null ? 0 : MultipartUploads.getPartNumber(head);
  }

  /** SDKs compare a checksum with the received bytes, so it must cover exactly {@code range}. */
  private static void setChecksum(
      Request request, S3Response response, ObjectRecord object, int partNumber, ByteRange range) {
    ObjectChecksum checksum = request.encryption.decryptChecksum(object.checksum());
    if (partNumber > 0 && object.multipart() != null) {
      Part part = object.multipart().parts().get(partNumber - 1);
      Checksums.setHeaders(response, request.encryption.decryptChecksum(part.checksum()));
      if (checksum != null) {
        response.setHeader(AmzHeaders.CHECKSUM_TYPE, ChecksumAlgorithm.getType(checksum.value()));
      }
    } else if (range.length() == object.summary().size()) {
      Checksums.setHeaders(response, checksum);
    }
  }

  static S3Response createResponse(Request request, int status, ObjectRecord object) {
    ObjectSummary summary = object.summary();
    S3Response response =
        request.encryption.setHeaders(new S3Response(status), object.content().findKey());
    return VersionHeaders.setVersion(response, object.version())
        .setEtag(summary.etag())
        .setHeader(
            HttpHeaderNames.LAST_MODIFIED, Timestamps.formatHttp(summary.lastModifiedMillis()));
  }

  /** A resumed download of a replaced object gets the whole new version, by {@code If-Range}. */
  private static @Nullable ByteRange findHeaderRange(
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
}
