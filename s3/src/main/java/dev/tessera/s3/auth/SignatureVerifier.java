package dev.tessera.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.Digests;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.Timestamps;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies header and query signatures on one event loop. A client repeats its credential and
 * signed headers all day, so their parsed form and the derived key are cached, but only after a
 * valid signature. The secret is looked up for every request.
 */
public final class SignatureVerifier {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  static final String SIGNATURE_PARAMETER = "X-Amz-Signature";
  private static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  private static final String SIGNATURE_FIELD = "Signature=";
  private static final int SHA256_HEX_LENGTH = 64;
  private static final long MAX_CLOCK_SKEW_SECONDS = 15 * 60;
  private static final long MAX_PRESIGNED_SECONDS = 7 * 24 * 3600;
  private static final int MAX_CACHED_SIGNERS = 4096;
  private static final int MAX_CACHE_KEY_LENGTH = 1024;
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final Set<String> SIGNING_PARAMETERS =
      Set.of(
          "X-Amz-Algorithm",
          "X-Amz-Credential",
          "X-Amz-Date",
          "X-Amz-Expires",
          "X-Amz-SignedHeaders",
          "X-Amz-Content-Sha256",
          SIGNATURE_PARAMETER);

  private final Map<String, Signer> signers = new HashMap<>();
  private final MessageDigest sha256 = Digests.create("SHA-256");
  private final StringBuilder canonicalRequest = new StringBuilder(1024);

  /** The part of a signature that stays the same between requests. */
  private static final class Signer {
    final String cacheKey;
    final Credential credential;
    final SignedHeaders signedHeaders;
    @Nullable SigningKey key;

    Signer(String cacheKey, Credential credential, SignedHeaders signedHeaders) {
      this.cacheKey = cacheKey;
      this.credential = credential;
      this.signedHeaders = signedHeaders;
    }
  }

  /** A well-formed signature within its validity period that is not verified yet. */
  public static final class Claim {
    private final Signer signer;
    private final String timestamp;
    private final String signature;
    private final String payloadHash;
    private final boolean presigned;

    private Claim(
        Signer signer, String timestamp, String signature, String payloadHash, boolean presigned) {
      this.signer = signer;
      this.timestamp = timestamp;
      this.signature = signature;
      this.payloadHash = payloadHash;
      this.presigned = presigned;
    }

    public String getAccessKeyId() {
      return signer.credential.accessKeyId();
    }
  }

  /** Reads the signature of {@code request} and checks its time against {@code nowSeconds}. */
  public Claim parseClaim(S3Request request, long nowSeconds) {
    String authorization = request.getHeader(HttpHeaderNames.AUTHORIZATION);
    String querySignature = request.getParameter(SIGNATURE_PARAMETER);
    if (authorization != null && querySignature != null) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "Use either the Authorization header or X-Amz-Signature, not both.");
    } else if (querySignature != null) {
      return parseQuery(request, querySignature, nowSeconds);
    } else if (authorization != null && !authorization.isEmpty()) {
      return parseHeader(request, authorization, nowSeconds);
    }
    throw S3Error.ACCESS_DENIED.withMessage("The request is not signed.");
  }

  /**
   * Verifies {@code claim} against {@code secret}. Afterwards the signed {@code x-amz-*} parameters
   * of a presigned URL are also headers of {@code request}.
   */
  public PayloadSigning verifyClaim(S3Request request, Claim claim, String secret) {
    Signer signer = claim.signer;
    SigningKey cachedKey = signer.key;
    boolean cached = cachedKey != null && cachedKey.isDerivedFrom(secret);
    SigningKey key = cached ? requireNonNull(cachedKey) : new SigningKey(signer.credential, secret);
    // Clients sign either the path as they sent it or its canonical encoding. Both name one key.
    if (!key.matches(createStringToSign(request, request.rawPath(), claim, key), claim.signature)) {
      String path = PercentEncoding.encodePath(PercentEncoding.decodePath(request.rawPath()));
      key.verify(createStringToSign(request, path, claim, key), claim.signature, "request");
    }
    signer.signedHeaders.checkCoverage(request.headers());
    if (!cached && signer.cacheKey.length() <= MAX_CACHE_KEY_LENGTH) {
      if (signers.size() >= MAX_CACHED_SIGNERS) {
        signers.clear();
      }
      signer.key = key;
      signers.put(signer.cacheKey, signer);
    }
    if (claim.presigned) {
      copyParametersToHeaders(request);
    }
    return createPayloadSigning(claim, key);
  }

  /** Returns the error for an algorithm other than {@link #ALGORITHM}. */
  public static S3Exception createUnsupportedAlgorithm() {
    return S3Error.INVALID_REQUEST.withMessage(
        "The authorization mechanism you have provided is not supported. Please use "
            + ALGORITHM
            + ".");
  }

  private Claim parseHeader(S3Request request, String authorization, long nowSeconds) {
    if (!authorization.startsWith(ALGORITHM + " ")) {
      throw createUnsupportedAlgorithm();
    }
    int signatureField = authorization.lastIndexOf(SIGNATURE_FIELD);
    if (signatureField < 0) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.withMessage("The Signature field is missing.");
    }
    String cacheKey = authorization.substring(0, signatureField);
    Signer signer = signers.get(cacheKey);
    if (signer == null) {
      S3Error error = S3Error.AUTHORIZATION_HEADER_MALFORMED;
      signer =
          new Signer(
              cacheKey,
              Credential.parse(getField(cacheKey, "Credential="), error),
              SignedHeaders.parse(getField(cacheKey, "SignedHeaders=")));
    }
    String timestamp = getHeaderTimestamp(request);
    long skewSeconds = Math.abs(nowSeconds - parseTimestamp(timestamp));
    if (skewSeconds > MAX_CLOCK_SKEW_SECONDS) {
      throw S3Error.REQUEST_TIME_TOO_SKEWED.withMessage(
          "The request time " + timestamp + " is " + skewSeconds + " s from the server's time.");
    }
    checkScopeDate(signer, timestamp, S3Error.AUTHORIZATION_HEADER_MALFORMED);
    String payloadHash = request.getHeader(AmzHeaders.CONTENT_SHA256);
    if (payloadHash == null) {
      // Generic signers omit the header; the digest of the body is then verified to be that of
      // none.
      payloadHash = PayloadSigning.EMPTY_SHA256;
    }
    String signature = authorization.substring(signatureField + SIGNATURE_FIELD.length());
    return new Claim(signer, timestamp, signature, payloadHash, false);
  }

  private Claim parseQuery(S3Request request, String signature, long nowSeconds) {
    S3Error error = S3Error.AUTHORIZATION_QUERY_PARAMETERS_ERROR;
    String credential = request.getParameter("X-Amz-Credential");
    String signedHeaders = request.getParameter("X-Amz-SignedHeaders");
    String timestamp = request.getParameter("X-Amz-Date");
    if (!ALGORITHM.equals(request.getParameter("X-Amz-Algorithm"))
        || credential == null
        || signedHeaders == null
        || timestamp == null) {
      throw error.withMessage(
          "A presigned URL requires X-Amz-Algorithm="
              + ALGORITHM
              + ", X-Amz-Credential, X-Amz-Date, X-Amz-Expires and X-Amz-SignedHeaders.");
    }
    String expires = request.getParameter("X-Amz-Expires", "");
    long lifetimeSeconds = expires.startsWith("-") ? 0 : Decimals.parse(expires);
    if (lifetimeSeconds < 0 || lifetimeSeconds > MAX_PRESIGNED_SECONDS) {
      throw error.withMessage("X-Amz-Expires must be from 0 to " + MAX_PRESIGNED_SECONDS + ".");
    }
    long ageSeconds = nowSeconds - parseTimestamp(timestamp);
    if (ageSeconds >= lifetimeSeconds || ageSeconds < -MAX_CLOCK_SKEW_SECONDS) {
      throw S3Error.ACCESS_DENIED.withMessage(
          ageSeconds < 0 ? "Request is not valid yet." : "Request has expired.");
    }
    String cacheKey = credential.length() + ":" + credential + signedHeaders;
    Signer signer = signers.get(cacheKey);
    if (signer == null) {
      signer =
          new Signer(
              cacheKey, Credential.parse(credential, error), SignedHeaders.parse(signedHeaders));
    }
    checkScopeDate(signer, timestamp, error);
    String payloadHash = request.getHeader(AmzHeaders.CONTENT_SHA256);
    if (payloadHash == null || !signer.signedHeaders.names().contains(AmzHeaders.CONTENT_SHA256)) {
      payloadHash = request.getParameter("X-Amz-Content-Sha256", UNSIGNED_PAYLOAD);
    }
    return new Claim(signer, timestamp, signature, payloadHash, true);
  }

  private String createStringToSign(S3Request request, String path, Claim claim, SigningKey key) {
    canonicalRequest.setLength(0);
    CanonicalRequest.append(
        canonicalRequest, request, path, claim.signer.signedHeaders, claim.payloadHash);
    byte[] digest = sha256.digest(canonicalRequest.toString().getBytes(ISO_8859_1));
    return ALGORITHM
        + "\n"
        + claim.timestamp
        + "\n"
        + key.getScope()
        + "\n"
        + HexFormat.of().formatHex(digest);
  }

  private static PayloadSigning createPayloadSigning(Claim claim, SigningKey key) {
    String hash = claim.payloadHash;
    if (hash.length() == SHA256_HEX_LENGTH) {
      return new PayloadSigning(hash, false, false, null);
    }
    return switch (hash) {
      case UNSIGNED_PAYLOAD -> PayloadSigning.UNSIGNED;
      case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new PayloadSigning(null, true, true, null);
      case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
          new PayloadSigning(
              null,
              true,
              hash.endsWith("-TRAILER"),
              new ChunkVerifier(key, claim.timestamp, claim.signature));
      default ->
          throw S3Error.INVALID_ARGUMENT.withMessage(
              "x-amz-content-sha256="
                  + hash
                  + " is neither a digest nor a supported payload mode.");
    };
  }

  private static void copyParametersToHeaders(S3Request request) {
    for (QueryParameter parameter : request.query()) {
      String name = parameter.name();
      // SDKs put the checksum of an empty body into a presigned PUT, so checksums are not copied.
      boolean checksumValue =
          AmzHeaders.hasPrefix(name, "x-amz-sdk-checksum-")
              || (AmzHeaders.hasPrefix(name, AmzHeaders.CHECKSUM_PREFIX)
                  && request.method().equals(HttpMethod.PUT));
      if (AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)
          && !SIGNING_PARAMETERS.contains(name)
          && !checksumValue
          && !request.headers().contains(name)) {
        AmzHeaders.addAsHeader(request, name, parameter.value());
      }
    }
  }

  private static String getHeaderTimestamp(S3Request request) {
    String timestamp = request.getHeader(AmzHeaders.DATE);
    if (timestamp != null) {
      return timestamp;
    }
    String date = request.headers().get(HttpHeaderNames.DATE, "");
    long seconds = Timestamps.parseHttpSeconds(date);
    return seconds == Timestamps.INVALID
        ? date
        : TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(seconds));
  }

  private static long parseTimestamp(String timestamp) {
    long seconds = Timestamps.parseSigningSeconds(timestamp);
    if (seconds == Timestamps.INVALID) {
      throw S3Error.ACCESS_DENIED.withMessage("The request requires a valid x-amz-date or Date.");
    }
    return seconds;
  }

  private static void checkScopeDate(Signer signer, String timestamp, S3Error error) {
    if (!timestamp.startsWith(signer.credential.date())) {
      throw error.withMessage(
          "The credential's date differs from the request time " + timestamp + ".");
    }
  }

  private static String getField(String authorization, String name) {
    int start = authorization.indexOf(name);
    int end = authorization.indexOf(',', start);
    if (start < 0 || end < 0) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.withMessage(
          "The field " + name + " must precede Signature=.");
    }
    return authorization.substring(start + name.length(), end).trim();
  }
}
