package dev.tessera.loadtest.data;

import dev.tessera.loadtest.client.Body;
import dev.tessera.loadtest.client.Digests;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The ETag of a single-part object: the MD5 of its body. */
public record Etag(long high, long low) {
  private static final Etag MALFORMED = new Etag(0, 0);
  private static final int DIGIT_COUNT = 32;

  public static Etag compute(byte[] body) {
    return compute(Body.of(body));
  }

  public static Etag compute(Body body) {
    return ofDigest(Digests.computeMd5(body));
  }

  public static Etag ofDigest(byte[] md5) {
    ByteBuffer digest = ByteBuffer.wrap(md5);
    return new Etag(digest.getLong(), digest.getLong());
  }

  public static Etag parse(String header) {
    return parse(header, 0, header.length());
  }

  /** Parses 32 digits between quotes or XML entities. Other text yields an ETag of no object. */
  public static Etag parse(CharSequence text, int start, int end) {
    int quoteLength = (end - start - DIGIT_COUNT) / 2;
    if (end - start < DIGIT_COUNT || quoteLength > "&quot;".length()) {
      return MALFORMED;
    }
    int first = start + quoteLength;
    try {
      return new Etag(
          HexFormat.fromHexDigitsToLong(text, first, first + DIGIT_COUNT / 2),
          HexFormat.fromHexDigitsToLong(text, first + DIGIT_COUNT / 2, first + DIGIT_COUNT));
    } catch (NumberFormatException e) {
      return MALFORMED;
    }
  }

  @Override
  public String toString() {
    return "\"" + HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low) + "\"";
  }
}
