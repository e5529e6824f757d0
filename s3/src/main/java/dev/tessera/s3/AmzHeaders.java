package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.util.AsciiString;
import io.netty.util.CharsetUtil;
import java.nio.charset.StandardCharsets;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Names of frequent S3 headers. */
public final class AmzHeaders {
  public static final String PREFIX = "x-amz-";
  public static final String METADATA_PREFIX = "x-amz-meta-";
  public static final String CHECKSUM_PREFIX = "x-amz-checksum-";
  public static final AsciiString CHECKSUM_MODE = AsciiString.cached("x-amz-checksum-mode");
  public static final AsciiString CHECKSUM_TYPE = AsciiString.cached("x-amz-checksum-type");
  public static final AsciiString CONTENT_SHA256 = AsciiString.cached("x-amz-content-sha256");
  public static final AsciiString COPY_SOURCE = AsciiString.cached("x-amz-copy-source");
  public static final AsciiString DATE = AsciiString.cached("x-amz-date");
  public static final AsciiString DECODED_CONTENT_LENGTH =
      AsciiString.cached("x-amz-decoded-content-length");

  public static final AsciiString SECURITY_TOKEN = AsciiString.cached("x-amz-security-token");
  public static final AsciiString TAGGING = AsciiString.cached("x-amz-tagging");
  public static final AsciiString TRAILER = AsciiString.cached("x-amz-trailer");

  private AmzHeaders() {}

  /** Returns whether {@code name} starts with {@code prefix}, ignoring case. */
  public static boolean hasPrefix(CharSequence name, String prefix) {
    if (name.length() < prefix.length()) {
      return false;
    }
    for (int index = 0; index < prefix.length(); index++) {
      if (AsciiString.toLowerCase(name.charAt(index)) != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the headers that start with {@code prefix}, by lowercase name, with repeated values
   * joined.
   */
  public static NavigableMap<String, String> collectHeaders(S3Request request, String prefix) {
    NavigableMap<String, String> values = new TreeMap<>();
    RequestHeaders headers = request.headers();
    for (int index = 0; index < headers.size(); index++) {
      if (headers.hasNamePrefix(index, prefix)) {
        values.merge(
            headers.getName(index).toLowerCase().toString(),
            headers.getValue(index),
            (first, second) -> first + "," + second);
      }
    }
    return values;
  }

  /**
   * Converts text that did not arrive in a header to a header value: one character per UTF-8 byte.
   * Rejects control characters, which could end the header.
   */
  public static String toHeaderValue(String name, String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if ((character < ' ' && character != '\t') || character == 0x7f) {
        throw S3Error.INVALID_ARGUMENT.withMessage(name + " must not contain control characters.");
      }
    }
    return new String(text.trim().getBytes(UTF_8), StandardCharsets.ISO_8859_1);
  }

  /** Returns whether presigners copy the header {@code name} into the query, as for x-amz-*. */
  public static boolean isContentParameter(String name) {
    return name.equalsIgnoreCase("content-type")
        || name.equalsIgnoreCase("content-md5")
        || name.equalsIgnoreCase("cache-control");
  }

  /** Adds a query parameter or form field to {@code request} as if it were a header. */
  public static void addAsHeader(S3Request request, String name, String text) {
    if (name.isEmpty()
        || !CharsetUtil.US_ASCII.newEncoder().canEncode(name)
        || HttpHeaderValidationUtil.validateToken(name) >= 0) {
      throw S3Error.INVALID_ARGUMENT.withMessage("name=" + name + " is not a valid header name.");
    }
    request.headers().add(name, toHeaderValue(name, text));
  }
}
