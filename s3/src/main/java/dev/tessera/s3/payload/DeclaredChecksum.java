package dev.tessera.s3.payload;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import java.util.Base64;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code x-amz-checksum-*} value of a request.
 *
 * @param value null if it follows in a trailer
 */
public record DeclaredChecksum(ChecksumAlgorithm algorithm, @Nullable String value) {
  private static final Set<String> OTHER_HEADER_SUFFIXES = Set.of("algorithm", "mode", "type");

  /** Returns the request's only checksum, or null. */
  public static @Nullable DeclaredChecksum findChecksum(S3Request request) {
    DeclaredChecksum checksum = null;
    String trailer = request.getHeader(AmzHeaders.TRAILER);
    if (trailer != null) {
      if (!AmzHeaders.hasPrefix(trailer, AmzHeaders.CHECKSUM_PREFIX)) {
        throw S3Error.INVALID_REQUEST.withMessage(
            "x-amz-trailer=" + trailer + " is not a checksum.");
      }
      checksum = new DeclaredChecksum(ChecksumAlgorithm.parse(getSuffix(trailer)), null);
    }
    RequestHeaders headers = request.headers();
    for (int index = 0; index < headers.size(); index++) {
      if (headers.hasNamePrefix(index, AmzHeaders.CHECKSUM_PREFIX)) {
        String suffix = getSuffix(headers.getName(index).toString());
        if (!OTHER_HEADER_SUFFIXES.contains(suffix)
            && !isPlaceholder(request, ChecksumAlgorithm.parse(suffix), headers.getValue(index))) {
          if (checksum != null) {
            throw S3Error.INVALID_REQUEST.withMessage(
                "A request has at most one x-amz-checksum value.");
          }
          checksum = new DeclaredChecksum(ChecksumAlgorithm.parse(suffix), headers.getValue(index));
        }
      }
    }
    return checksum;
  }

  /** Returns the algorithm that the request asks the server to compute, or null. */
  public static @Nullable ChecksumAlgorithm findRequestedAlgorithm(S3Request request) {
    String name = request.getHeader("x-amz-checksum-algorithm");
    if (name == null) {
      name = request.getHeader("x-amz-sdk-checksum-algorithm");
    }
    return name == null ? null : ChecksumAlgorithm.parse(name);
  }

  /** SDKs that presign an upload without its body put the checksum of no bytes into the URL. */
  private static boolean isPlaceholder(
      S3Request request, ChecksumAlgorithm algorithm, CharSequence value) {
    String parameter = request.getParameter(algorithm.getHeaderName());
    return parameter != null
        && parameter.contentEquals(value)
        && parameter.equals(Base64.getEncoder().encodeToString(algorithm.createHasher().finish()));
  }

  private static String getSuffix(String headerName) {
    return headerName.substring(AmzHeaders.CHECKSUM_PREFIX.length()).toLowerCase(Locale.ROOT);
  }
}
