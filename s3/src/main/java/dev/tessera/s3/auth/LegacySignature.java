package dev.tessera.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Signature Version 2 for presigned URLs and POST policies, which boto3 and the AWS CLI version 1
 * generate by default. Amazon S3 leaves most query parameters unsigned; here all must be signed, so
 * the holder of a URL cannot turn it into another request.
 */
public final class LegacySignature {
  public static final String ACCESS_KEY_PARAMETER = "AWSAccessKeyId";
  private static final Set<String> SIGNING_PARAMETERS =
      Set.of(ACCESS_KEY_PARAMETER, "Expires", "Signature");

  private static final List<String> SIGNED_HEADERS = List.of("content-md5", "content-type");
  private static final Pattern PARAMETER_IN_VALUE = Pattern.compile("&[\\w-]++(=|$)");

  private static final String OVERRIDE_PREFIX = "response-";
  private static final String TYPE_OVERRIDE = "response-content-type";
  private static final String DISPOSITION_OVERRIDE = "response-content-disposition";
  private static final Pattern QUOTED_PAIR = Pattern.compile("\\\\.");
  private static final Pattern ATTACHMENT = Pattern.compile("(?i)attachment(;.*)?");

  /** Media types in which a browser runs no script of the origin. None has the suffix +xml. */
  private static final Pattern PASSIVE_TYPE =
      Pattern.compile(
          "(?i)((image|audio|video|font)/[\\w.-]+|text/(plain|csv)|binary/octet-stream"
              + "|application/(pdf|json|zip|octet-stream|msword|vnd\\.[\\w.-]+))(; ?charset=[\\w-]+)?");

  private LegacySignature() {}

  /** Verifies a presigned URL, and returns {@code request} without the signing parameters. */
  public static S3Request verifyUrl(S3Request request, String secret, long nowSeconds) {
    String expires = request.getParameter("Expires", "");
    if (Decimals.parse(expires) <= nowSeconds) {
      throw S3Error.ACCESS_DENIED.withMessage("Request has expired.");
    }
    List<QueryParameter> query = new ArrayList<>();
    for (QueryParameter parameter : request.query()) {
      String name = parameter.name();
      if (AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)
          || SIGNED_HEADERS.stream().anyMatch(name::equalsIgnoreCase)) {
        if (!request.headers().contains(name)) {
          AmzHeaders.addAsHeader(request, name, parameter.value());
        }
      } else if (!SIGNING_PARAMETERS.contains(name)) {
        checkSeparators(parameter);
        query.add(parameter);
      }
    }
    query.sort(Comparator.comparing(QueryParameter::name));
    S3Request signed =
        new S3Request(
            request.method(),
            request.rawPath(),
            request.virtualHosted(),
            request.bucket(),
            request.key(),
            query,
            request.headers());
    verifySignature(
        createStringToSign(signed, expires), request.getParameter("Signature", ""), secret);
    checkParametersAfterOverride(signed);
    checkQuotedStrings(signed);
    RequestHeaders headers = signed.headers();
    for (CharSequence name :
        IntStream.range(0, headers.size()).mapToObj(headers::getName).toList()) {
      SignedHeaders.joinValues(headers, name);
    }
    return signed;
  }

  /** Throws unless {@code signature} is that of {@code stringToSign}. */
  public static void verifySignature(String stringToSign, String signature, String secret) {
    byte[] expected =
        SigningKey.createMac("HmacSHA1", secret.getBytes(UTF_8))
            .doFinal(stringToSign.getBytes(ISO_8859_1));
    if (!MessageDigest.isEqual(
        Base64.getEncoder().encode(expected), signature.getBytes(ISO_8859_1))) {
      throw S3Error.SIGNATURE_DOES_NOT_MATCH.withMessage(
          "The Version 2 signature does not match. Check the secret key and Content-Type, or use Version 4.");
    }
  }

  /**
   * The signed text is not percent-encoded, so {@code a=1%26b} has the signature of {@code a=1&b},
   * and a line feed in a value can stand for one between the lines of that text.
   */
  private static void checkSeparators(QueryParameter parameter) {
    if (parameter.name().contains("&")
        || parameter.name().contains("=")
        || (parameter.name() + parameter.value()).contains("\n")
        || PARAMETER_IN_VALUE.matcher(parameter.value()).find()) {
      throw createAmbiguityError(parameter.name());
    }
  }

  /**
   * An override often holds untrusted text, such as a file name, so each parameter after it may be
   * a part of that text that the URL's holder has split off. Those must gain the holder nothing.
   */
  private static void checkParametersAfterOverride(S3Request signed) {
    String previousOverride = null;
    for (QueryParameter parameter : signed.query()) {
      String name = parameter.name();
      boolean override = name.startsWith(OVERRIDE_PREFIX);
      if (previousOverride != null
          && (!override
              || name.equals(previousOverride)
              || ((name.equals(TYPE_OVERRIDE) || name.equals(DISPOSITION_OVERRIDE))
                  && !ATTACHMENT.matcher(signed.getParameter(DISPOSITION_OVERRIDE, "")).matches()
                  && !PASSIVE_TYPE.matcher(signed.getParameter(TYPE_OVERRIDE, "")).matches()))) {
        throw createAmbiguityError(name);
      }
      previousOverride = override ? name : null;
    }
  }

  /**
   * A split inside a quoted file name leaves the opening quote in one override and the closing
   * quote in another. A single unpaired quote is the signer's own.
   */
  private static void checkQuotedStrings(S3Request signed) {
    List<QueryParameter> unpaired =
        signed.query().stream()
            .filter(parameter -> parameter.name().startsWith(OVERRIDE_PREFIX))
            .filter(parameter -> hasUnpairedQuote(parameter.name() + "=" + parameter.value()))
            .toList();
    if (unpaired.size() > 1) {
      throw createAmbiguityError(unpaired.getLast().name());
    }
  }

  private static boolean hasUnpairedQuote(String text) {
    String unescaped = QUOTED_PAIR.matcher(text).replaceAll("");
    return unescaped.chars().filter(character -> character == '"').count() % 2 == 1;
  }

  private static S3Exception createAmbiguityError(String name) {
    return S3Error.INVALID_ARGUMENT.withMessage(
        "The query parameter '" + name + "' is ambiguous in a Version 2 signature. Use Version 4.");
  }

  private static String createStringToSign(S3Request request, String expires) {
    StringBuilder text = new StringBuilder(request.method().name()).append('\n');
    for (String name : SIGNED_HEADERS) {
      text.append(String.join(",", request.headers().getAll(name))).append('\n');
    }
    text.append(expires).append('\n');
    AmzHeaders.collectHeaders(request, AmzHeaders.PREFIX)
        .forEach((name, value) -> text.append(name).append(':').append(value).append('\n'));
    text.append(request.virtualHosted() ? "/" + request.bucket() : "").append(request.rawPath());
    char separator = '?';
    for (QueryParameter parameter : request.query()) {
      String pair =
          parameter.value().isEmpty()
              ? parameter.name()
              : parameter.name() + "=" + parameter.value();
      text.append(separator).append(new String(pair.getBytes(UTF_8), ISO_8859_1));
      separator = '&';
    }
    return text.toString();
  }
}
