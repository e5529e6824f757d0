package dev.tessera.s3.auth;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.S3Error;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The header names that a signature covers, as sent ({@code text}) and split. */
record SignedHeaders(String text, List<AsciiString> names) {
  static SignedHeaders parse(String text) {
    // Distinct names keep the canonical request proportional to the size of the header section.
    List<AsciiString> names =
        Stream.of(text.toLowerCase(Locale.ROOT).split(";", -1))
            .distinct()
            .map(AsciiString::cached)
            .toList();
    if (!names.contains(HttpHeaderNames.HOST)) {
      throw S3Error.ACCESS_DENIED.withMessage("The host header must be signed.");
    }
    return new SignedHeaders(text, names);
  }

  /** Rejects unsigned S3 headers, which could turn a presigned upload into a copy. */
  void checkCoverage(HttpHeaders headers) {
    for (var iterator = headers.iteratorCharSequence(); iterator.hasNext(); ) {
      CharSequence name = iterator.next().getKey();
      if (AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)
          && !AmzHeaders.CONTENT_SHA256.contentEqualsIgnoreCase(name)
          && !contains(name)) {
        throw S3Error.ACCESS_DENIED.withMessage("The header '" + name + "' must be signed.");
      }
    }
  }

  private boolean contains(CharSequence name) {
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).contentEqualsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }
}
