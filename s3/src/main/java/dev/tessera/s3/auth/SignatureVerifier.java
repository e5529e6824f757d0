package dev.tessera.s3.auth;

import static dev.tessera.s3.auth.CanonicalRequest.NAME_ORDER;
import static dev.tessera.s3.auth.CanonicalRequest.STANDARD_ORDER;
import static java.util.Objects.requireNonNull;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.ByteBuilder;
import dev.tessera.s3.Digests;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import io.netty.util.AsciiString;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.Set;

/**
 * Verifies Version 4 header and query signatures on one event loop. A derived key is cached only
 * after a valid signature, and is used only with the secret that it was derived from.
 */
public final class SignatureVerifier {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final String SIGNATURE_PARAMETER = "X-Amz-Signature";
  private static final AsciiString ALGORITHM_LINE = AsciiString.of(ALGORITHM + "\n");
  private static final Set<String> SIGNING_PARAMETERS =
      Set.of(
          "X-Amz-Algorithm",
          "X-Amz-Credential",
          "X-Amz-Date",
          "X-Amz-Expires",
          "X-Amz-SignedHeaders",
          "X-Amz-Content-Sha256",
          SIGNATURE_PARAMETER);

  private final SignerCache signers = new SignerCache();
  private final ClaimParser parser;
  private final MessageDigest sha256 = Digests.create("SHA-256");
  private final ByteBuilder text = new ByteBuilder();

  public SignatureVerifier() {
    this("s3");
  }

  /** Accepts only signatures whose scope names {@code service}. */
  public SignatureVerifier(String service) {
    parser = new ClaimParser(signers, service);
  }

  /** Reads the signature of {@code request} and checks its time against {@code nowSeconds}. */
  public SignatureClaim parseClaim(S3Request request, long nowSeconds) {
    return parser.parseClaim(request, nowSeconds);
  }

  /**
   * Verifies {@code claim} against {@code secret}. Afterwards the {@code x-amz-*} query parameters
   * are also headers of {@code request}.
   */
  public PayloadSigning verifyClaim(S3Request request, SignatureClaim claim, String secret) {
    Signer signer = claim.signer;
    SigningKey cachedKey = signer.key;
    boolean cached = cachedKey != null && cachedKey.isDerivedFrom(secret);
    SigningKey key = cached ? requireNonNull(cachedKey) : new SigningKey(signer.credential, secret);
    // Clients sign either the path as they sent it or its canonical encoding. Both name one key.
    if (!matchesSignature(request, request.rawPath(), STANDARD_ORDER, claim, key)) {
      String path = PercentEncoding.encodePath(PercentEncoding.decodePath(request.rawPath()));
      if (!matchesSignature(request, path, STANDARD_ORDER, claim, key)
          && !matchesSignature(request, path, NAME_ORDER, claim, key)) {
        throw SigningKey.createMismatchError("request");
      }
    }
    signer.signedHeaders.checkCoverage(request.headers());
    signer.signedHeaders.normalizeValues(request.headers());
    copyParametersToHeaders(request);
    if (!cached) {
      signer.key = key;
      signers.addSigner(signer, request.headers().contains(AmzHeaders.SECURITY_TOKEN));
    }
    return PayloadSigning.ofClaim(request, claim, key);
  }

  /** Returns the error for an algorithm other than {@link #ALGORITHM}. */
  public static S3Exception createUnsupportedAlgorithm() {
    return S3Error.INVALID_REQUEST.withMessage(
        "The authorization mechanism you have provided is not supported. Please use "
            + ALGORITHM
            + ".");
  }

  private boolean matchesSignature(
      S3Request request,
      String path,
      Comparator<QueryParameter> queryOrder,
      SignatureClaim claim,
      SigningKey key) {
    CanonicalRequest.append(
        text.clear(), request, path, queryOrder, claim.signer.signedHeaders, claim.payloadHash);
    sha256.update(text.getArray(), 0, text.getLength());
    text.clear().append(ALGORITHM_LINE).append(claim.timestamp).append('\n');
    text.append(key.getScope()).append('\n').appendHex(sha256.digest());
    return key.matchesSignature(text.getArray(), text.getLength(), claim.signature);
  }

  private static void copyParametersToHeaders(S3Request request) {
    for (int index = 0; index < request.query().size(); index++) {
      QueryParameter parameter = request.query().get(index);
      String name = parameter.name();
      if (AmzHeaders.isContentParameter(name)) {
        // The signed value replaces one that the URL's holder has chosen.
        request.headers().remove(name);
        AmzHeaders.addAsHeader(request, name, parameter.value());
      }
      // The SDK's algorithm belongs to a checksum that it computed without the body.
      if (AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)
          && !SIGNING_PARAMETERS.contains(name)
          && !AmzHeaders.hasPrefix(name, "x-amz-sdk-checksum-")
          && !request.headers().contains(name)) {
        AmzHeaders.addAsHeader(request, name, parameter.value());
      }
    }
  }
}
