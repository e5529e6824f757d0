package dev.tessera.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The four conditional headers of a read, evaluated in the order of RFC 9110. */
public record Preconditions(
    @Nullable String ifMatch,
    @Nullable String ifUnmodifiedSince,
    @Nullable String ifNoneMatch,
    @Nullable String ifModifiedSince) {

  public static Preconditions ofRead(S3Request request) {
    return new Preconditions(
        request.getHeader(HttpHeaderNames.IF_MATCH),
        request.getHeader(HttpHeaderNames.IF_UNMODIFIED_SINCE),
        request.getHeader(HttpHeaderNames.IF_NONE_MATCH),
        request.getHeader(HttpHeaderNames.IF_MODIFIED_SINCE));
  }

  public static Preconditions ofCopySource(S3Request request) {
    return new Preconditions(
        request.getHeader("x-amz-copy-source-if-match"),
        findDate(request, "x-amz-copy-source-if-unmodified-since"),
        request.getHeader("x-amz-copy-source-if-none-match"),
        findDate(request, "x-amz-copy-source-if-modified-since"));
  }

  /** HTTP lets a read ignore an invalid date, but a copy would overwrite its target. */
  private static @Nullable String findDate(S3Request request, String name) {
    String date = request.getHeader(name);
    if (date != null && Timestamps.parseHttpSeconds(date) == Timestamps.INVALID) {
      throw S3Error.INVALID_ARGUMENT.withMessage(name + "=" + date + " is not an HTTP date.");
    }
    return date;
  }

  /**
   * Returns false if the client's copy is current. Throws if a required match fails.
   *
   * @param isLostDate tests whether a lost write of the key may have had a date, in seconds
   */
  public boolean checkModified(String etag, long lastModifiedMillis, LongPredicate isLostDate) {
    if (ifMatch != null) {
      if (!containsTag(ifMatch, etag, false)) {
        throw createFailure();
      }
    } else if (ifUnmodifiedSince != null) {
      long limit = Timestamps.parseHttpSeconds(ifUnmodifiedSince);
      if (limit != Timestamps.INVALID && isModifiedSince(limit, lastModifiedMillis, isLostDate)) {
        throw createFailure();
      }
    }
    if (ifNoneMatch != null) {
      return !containsTag(ifNoneMatch, etag, true);
    }
    return ifModifiedSince == null
        || isModifiedSince(
            Timestamps.parseHttpSeconds(ifModifiedSince), lastModifiedMillis, isLostDate);
  }

  private static boolean isModifiedSince(
      long dateSeconds, long lastModifiedMillis, LongPredicate isLostDate) {
    return dateSeconds < Math.floorDiv(lastModifiedMillis, 1000) || isLostDate.test(dateSeconds);
  }

  public static S3Exception createFailure() {
    return S3Error.PRECONDITION_FAILED.withMessage("A precondition of the request does not hold.");
  }

  /** Removes the quotes of an entity tag, which S3 clients may omit. */
  public static String unquote(String tag) {
    return tag.length() >= 2 && tag.startsWith("\"") && tag.endsWith("\"")
        ? tag.substring(1, tag.length() - 1)
        : tag;
  }

  private static boolean containsTag(String list, String etag, boolean acceptWeak) {
    for (String element : list.split(",", -1)) {
      String tag = element.trim();
      if (acceptWeak && tag.startsWith("W/")) {
        tag = tag.substring(2);
      }
      if (tag.equals("*") || unquote(tag).equals(etag)) {
        return true;
      }
    }
    return false;
  }
}
