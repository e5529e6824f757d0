package dev.tessera.s3.auth;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The header names that a signature covers, as sent ({@code text}) and split. */
record SignedHeaders(AsciiString text, List<AsciiString> names) {
  static SignedHeaders parse(String text) {
    // This precedes authentication, and a parsed name takes 30 times its size on the wire.
    String[] parts = text.toLowerCase(Locale.ROOT).split(";", S3Request.MAX_HEADER_COUNT + 1);
    if (parts.length > S3Request.MAX_HEADER_COUNT) {
      throw S3Error.ACCESS_DENIED.withMessage(
          "SignedHeaders has at most " + S3Request.MAX_HEADER_COUNT + " names.");
    }
    // Distinct names keep the canonical request proportional to the size of the header section.
    List<AsciiString> names = Stream.of(parts).distinct().map(AsciiString::cached).toList();
    if (!names.contains(HttpHeaderNames.HOST)) {
      throw S3Error.ACCESS_DENIED.withMessage("The host header must be signed.");
    }
    return new SignedHeaders(AsciiString.cached(text), names);
  }

  /** Rejects unsigned S3 headers, which could turn a presigned upload into a copy. */
  void checkCoverage(RequestHeaders headers) {
    for (int index = 0; index < headers.size(); index++) {
      if (headers.hasNamePrefix(index, AmzHeaders.PREFIX)
          && !covers(headers, index)
          && !headers.hasName(index, AmzHeaders.CONTENT_SHA256)) {
        throw S3Error.ACCESS_DENIED.withMessage(
            "The header '" + headers.getName(index) + "' must be signed.");
      }
    }
  }

  /** Gives each signed header the value that the signature covers, or throws. */
  void normalizeValues(RequestHeaders headers) {
    for (int index = 0; index < names.size(); index++) {
      AsciiString name = names.get(index);
      joinValues(headers, name);
      // The signature collapses whitespace, which in these headers would select another key or tag.
      if ((name.equals(AmzHeaders.COPY_SOURCE) || name.equals(AmzHeaders.TAGGING))
          && CanonicalRequest.hasCollapsibleWhitespace(AsciiString.of(headers.get(name, "")))) {
        throw S3Error.INVALID_ARGUMENT.withMessage(
            "Tabs and repeated spaces in " + name + " must be percent-encoded.");
      }
    }
  }

  /** Replaces the lines of a repeated header with their comma-separated list, as it is signed. */
  static void joinValues(RequestHeaders headers, CharSequence name) {
    int index = headers.findIndex(name, 0);
    if (index >= 0 && headers.findIndex(name, index + 1) >= 0) {
      headers.set(name, String.join(",", headers.getAll(name)));
    }
  }

  private boolean covers(RequestHeaders headers, int headerIndex) {
    for (int index = 0; index < names.size(); index++) {
      if (headers.hasName(headerIndex, names.get(index))) {
        return true;
      }
    }
    return false;
  }
}
