package dev.tessera.gateway.operation.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.s3.Names;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.xml.XmlWriter;
import org.jspecify.annotations.Nullable;

/** The parameters that all listings of a bucket's keys share. */
public record ListingQuery(String prefix, String delimiter, int maxEntries, boolean urlEncoded) {
  public static final int MAX_ENTRIES = 1000;

  /** All access keys act for one owner. */
  public static final String OWNER_ID = "tessera";

  public static final String OWNER_DETAILS =
      "<ID>" + OWNER_ID + "</ID><DisplayName>" + OWNER_ID + "</DisplayName>";

  public static ListingQuery parse(S3Request head, String maxEntriesParameter) {
    String encoding = head.getParameter("encoding-type");
    if (encoding != null && !encoding.equals("url")) {
      throw S3Error.INVALID_ARGUMENT.withMessage("encoding-type=" + encoding + " must be url.");
    }
    return new ListingQuery(
        Names.checkKeyLength(head.getParameter("prefix", "")),
        Names.checkKeyLength(head.getParameter("delimiter", "")),
        Math.min(MAX_ENTRIES, head.getIntParameter(maxEntriesParameter, MAX_ENTRIES)),
        encoding != null);
  }

  /** Returns the common prefix that {@code name} is grouped under, or null. */
  @Nullable String findCommonPrefix(String name) {
    int index =
        delimiter.isEmpty() || !name.startsWith(prefix)
            ? -1
            : name.indexOf(delimiter, prefix.length());
    return index < 0 ? null : name.substring(0, index + delimiter.length());
  }

  /** Returns the first position whose key or common prefix is greater than {@code marker}. */
  ObjectKey getPositionAfter(long bucketId, String marker) {
    if (marker.isEmpty()) {
      return ObjectKey.of(bucketId, prefix);
    }
    String commonPrefix = findCommonPrefix(Names.checkKeyLength(marker));
    return commonPrefix == null
        ? ObjectKey.of(bucketId, marker).getSuccessor()
        : ObjectKey.of(bucketId, commonPrefix).getPrefixEnd();
  }

  /** Applies the requested encoding to a key or prefix. */
  public String encodeName(String name) {
    return urlEncoded ? PercentEncoding.encodePath(name) : name;
  }

  public XmlWriter writeName(XmlWriter xml, String element, byte[] name) {
    return urlEncoded
        ? xml.openElement(element)
            .writeMarkup(encodeName(new String(name, UTF_8)))
            .closeElement(element)
        : xml.openElement(element).writeText(name).closeElement(element);
  }

  public XmlWriter writeDelimiterAndEncoding(XmlWriter xml) {
    return xml.writeElement("Delimiter", delimiter.isEmpty() ? null : encodeName(delimiter))
        .writeElement("EncodingType", urlEncoded ? "url" : null);
  }
}
