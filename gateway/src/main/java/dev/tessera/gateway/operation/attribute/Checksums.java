package dev.tessera.gateway.operation.attribute;

import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import org.jspecify.annotations.Nullable;

/** Writes stored checksums into responses. A null checksum writes nothing. */
public final class Checksums {
  private Checksums() {}

  public static ChecksumAlgorithm getAlgorithm(ObjectChecksum checksum) {
    return ChecksumAlgorithm.valueOf(checksum.algorithm());
  }

  public static S3Response setValueHeader(S3Response response, @Nullable ObjectChecksum checksum) {
    return checksum == null
        ? response
        : response.setHeader(getAlgorithm(checksum).getHeaderName(), checksum.value());
  }

  public static S3Response setHeaders(S3Response response, @Nullable ObjectChecksum checksum) {
    return checksum == null
        ? response
        : setValueHeader(response, checksum)
            .setHeader(AmzHeaders.CHECKSUM_TYPE, ChecksumAlgorithm.getType(checksum.value()));
  }

  public static XmlWriter writeValue(XmlWriter xml, @Nullable ObjectChecksum checksum) {
    return checksum == null
        ? xml
        : xml.writeElement(getAlgorithm(checksum).getElementName(), checksum.value());
  }

  public static XmlWriter writeValueAndType(XmlWriter xml, @Nullable ObjectChecksum checksum) {
    return checksum == null
        ? xml
        : writeValue(xml, checksum)
            .writeElement("ChecksumType", ChecksumAlgorithm.getType(checksum.value()));
  }
}
