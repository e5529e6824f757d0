package dev.tessera.gateway.operation.object;

import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectRecord.Part;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The request headers and the response of GetObjectAttributes. */
final class ObjectAttributes {
  private ObjectAttributes() {}

  /** Returns the requested attributes, or throws if one is unknown. */
  static List<String> parseNames(S3Request head) {
    List<String> names =
        Stream.of(String.join(",", head.headers().getAll("x-amz-object-attributes")).split(",", -1))
            .map(String::trim)
            .toList();
    if (!Set.of("ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize")
        .containsAll(names)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "x-amz-object-attributes=" + names + " is invalid.");
    }
    return names;
  }

  static S3Response createResponse(Request request, ObjectRecord object, boolean isModified) {
    S3Response response =
        isModified
            ? ObjectHeaders.createResponse(request, 200, object)
                .setXml(createDocument(request, object))
            : ObjectHeaders.createResponse(request, 304, object);
    // The body depends on request headers, so a cache must not even revalidate it.
    return response.setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }

  private static XmlWriter createDocument(Request request, ObjectRecord object) {
    List<String> names = parseNames(request.head);
    ObjectSummary summary = object.summary();
    XmlWriter xml =
        new XmlWriter("GetObjectAttributesResponse")
            .writeElement("ETag", names.contains("ETag") ? summary.etag() : null);
    ObjectChecksum checksum = request.encryption.decryptChecksum(object.checksum());
    if (names.contains("Checksum") && checksum != null) {
      xml.openElement("Checksum")
          .writeElement(
              Checksums.getAlgorithm(checksum).getElementName(),
              ChecksumAlgorithm.removePartCount(checksum.value()))
          .writeElement("ChecksumType", ChecksumAlgorithm.getType(checksum.value()))
          .closeElement("Checksum");
    }
    if (names.contains("ObjectParts") && object.multipart() != null) {
      writeParts(xml, request, object.multipart().parts());
    }
    xml.writeElement("StorageClass", names.contains("StorageClass") ? "STANDARD" : null)
        .writeElement(
            "ObjectSize", names.contains("ObjectSize") ? Long.toString(summary.size()) : null);
    return xml;
  }

  private static void writeParts(XmlWriter xml, Request request, List<Part> parts) {
    S3Request head = request.head;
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
      Checksums.writeValue(xml, request.encryption.decryptChecksum(parts.get(index).checksum()))
          .closeElement("Part");
    }
    xml.closeElement("ObjectParts");
  }
}
