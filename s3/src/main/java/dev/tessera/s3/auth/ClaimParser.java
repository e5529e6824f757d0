package dev.tessera.s3.auth;

import static dev.tessera.s3.auth.SignatureVerifier.ALGORITHM;
import static dev.tessera.s3.auth.SignatureVerifier.SIGNATURE_PARAMETER;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.Timestamps;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** Reads a Version 4 signature from the Authorization header or the query, and checks its time. */
final class ClaimParser {
  private static final String SIGNATURE_FIELD = "Signature=";
  private static final int SIGNATURE_LENGTH = 64;
  private static final long MAX_CLOCK_SKEW_SECONDS = 15 * 60;
  private static final long MAX_PRESIGNED_SECONDS = 7 * 24 * 3600;
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final SignerCache signers;
  private final String service;

  ClaimParser(SignerCache signers, String service) {
    this.service = service;
    this.signers = signers;
  }

  /** Reads the signature of {@code request} and checks its time against {@code nowSeconds}. */
  SignatureClaim parseClaim(S3Request request, long nowSeconds) {
    AsciiString authorization = request.headers().getView(HttpHeaderNames.AUTHORIZATION);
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

  private SignatureClaim parseHeader(
      S3Request request, AsciiString authorization, long nowSeconds) {
    // A known signer's header is its cache key and a signature, and needs no parsing.
    int signatureStart = Math.max(0, authorization.length() - SIGNATURE_LENGTH);
    Signer signer = signers.findSigner(authorization.subSequence(0, signatureStart, false));
    if (signer == null) {
      signer = parseSigner(authorization.toString());
    }
    AsciiString timestamp = getHeaderTimestamp(request);
    long skewSeconds = Math.abs(nowSeconds - parseTimestamp(timestamp));
    if (skewSeconds > MAX_CLOCK_SKEW_SECONDS) {
      throw S3Error.REQUEST_TIME_TOO_SKEWED.withMessage(
          "The request time " + timestamp + " is " + skewSeconds + " s from the server's time.");
    }
    checkScopeDate(signer, timestamp, S3Error.AUTHORIZATION_HEADER_MALFORMED);
    AsciiString payloadHash = request.headers().getView(AmzHeaders.CONTENT_SHA256);
    if (payloadHash == null) {
      // Generic signers omit the header. The body must then be empty.
      payloadHash = PayloadSigning.EMPTY_SHA256;
    }
    AsciiString signature =
        authorization.subSequence(signer.cacheKey.length(), authorization.length(), false);
    return new SignatureClaim(signer, timestamp, signature, payloadHash);
  }

  private Signer parseSigner(String authorization) {
    if (!authorization.startsWith(ALGORITHM + " ")) {
      throw SignatureVerifier.createUnsupportedAlgorithm();
    }
    S3Error error = S3Error.AUTHORIZATION_HEADER_MALFORMED;
    int signatureField = authorization.lastIndexOf(SIGNATURE_FIELD);
    if (signatureField < 0) {
      throw error.withMessage("The Signature field is missing.");
    }
    String fields = authorization.substring(0, signatureField + SIGNATURE_FIELD.length());
    return new Signer(
        AsciiString.of(fields),
        Credential.parse(getField(fields, "Credential="), service, error),
        signers.parseSignedHeaders(getField(fields, "SignedHeaders=")));
  }

  private SignatureClaim parseQuery(S3Request request, String signature, long nowSeconds) {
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
    // No header value has a line feed, so a header cannot select this entry.
    AsciiString cacheKey =
        new AsciiString(credential.length() + "\n" + credential + signedHeaders, UTF_8);
    Signer signer = signers.findSigner(cacheKey);
    if (signer == null) {
      signer =
          new Signer(
              cacheKey,
              Credential.parse(credential, service, error),
              signers.parseSignedHeaders(signedHeaders));
    }
    checkScopeDate(signer, timestamp, error);
    String payloadHash = request.getHeader(AmzHeaders.CONTENT_SHA256);
    if (payloadHash == null || !signer.signedHeaders.names().contains(AmzHeaders.CONTENT_SHA256)) {
      payloadHash =
          request.getParameter("X-Amz-Content-Sha256", PayloadSigning.UNSIGNED_PAYLOAD.toString());
    }
    return new SignatureClaim(
        signer, AsciiString.of(timestamp), AsciiString.of(signature), AsciiString.of(payloadHash));
  }

  private static AsciiString getHeaderTimestamp(S3Request request) {
    AsciiString timestamp = request.headers().getView(AmzHeaders.DATE);
    if (timestamp != null) {
      return timestamp;
    }
    String date = request.headers().get(HttpHeaderNames.DATE, "");
    long seconds = Timestamps.parseHttpSeconds(date);
    return AsciiString.of(
        seconds == Timestamps.INVALID
            ? date
            : TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(seconds)));
  }

  private static long parseTimestamp(CharSequence timestamp) {
    long seconds = Timestamps.parseSigningSeconds(timestamp);
    if (seconds == Timestamps.INVALID) {
      throw S3Error.ACCESS_DENIED.withMessage("The request requires a valid x-amz-date or Date.");
    }
    return seconds;
  }

  private static void checkScopeDate(Signer signer, CharSequence timestamp, S3Error error) {
    String date = signer.credential.date();
    if (!AsciiString.regionMatchesAscii(timestamp, false, 0, date, 0, date.length())) {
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
