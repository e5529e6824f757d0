package dev.tessera.gateway.operation.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.session.SessionTokens;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.RpcException;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.auth.LegacySignature;
import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.auth.SignatureClaim;
import dev.tessera.s3.auth.SignatureVerifier;
import dev.tessera.s3.browser.PostPolicy;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the access key of a request and verifies the request's signature. */
public final class Authenticator {
  private static final String TOKEN_NAME = AmzHeaders.SECURITY_TOKEN.toString();

  private final SignatureVerifier verifier = new SignatureVerifier();
  private final SignatureVerifier stsVerifier = new SignatureVerifier("sts");
  private final SessionTokens tokens = new SessionTokens();
  private final Function<String, @Nullable AccessKey> accessKeys;
  private final Function<String, @Nullable Bucket> buckets;
  private final Function<String, @Nullable AccessKey> deletedKeys;
  private final Supplier<CompletableFuture<?>> refreshAccessKeys;

  public Authenticator(
      Function<String, @Nullable AccessKey> accessKeys,
      Function<String, @Nullable Bucket> buckets,
      Function<String, @Nullable AccessKey> deletedKeys,
      Supplier<CompletableFuture<?>> refreshAccessKeys) {
    this.accessKeys = accessKeys;
    this.buckets = buckets;
    this.deletedKeys = deletedKeys;
    this.refreshAccessKeys = refreshAccessKeys;
  }

  /**
   * Gives {@code request} its access key and its body the signed framing, or throws. Returns false
   * if the key is unknown here; then call {@link #authenticateAfterRefresh}. An unsigned read of an
   * object passes without a key, and only a bucket policy can authorize it.
   */
  public boolean tryAuthenticate(Request request) {
    return isUnsignedRead(request.head)
        ? isKeySetCurrent()
        : authenticateRequest(request, this::findCachedKey);
  }

  /** Serves a key that was just created, or a gateway whose key set is outdated. */
  public CompletableFuture<?> authenticateAfterRefresh(Request request) {
    return refreshAccessKeys
        .get()
        .thenRun(() -> {
          if (isUnsignedRead(request.head)) {
            checkKeySet();
          } else {
            authenticateRequest(request, this::getKey);
          }
        });
  }

  private static boolean isUnsignedRead(S3Request head) {
    return !head.headers().contains(HttpHeaderNames.AUTHORIZATION)
        && !head.key().isEmpty()
        && (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD))
        && head.getParameter(SignatureVerifier.SIGNATURE_PARAMETER) == null
        && head.getParameter(LegacySignature.ACCESS_KEY_PARAMETER) == null;
  }

  /** Throws unless the lease on the access keys holds. It covers the buckets' policies too. */
  private void checkKeySet() {
    var _ = accessKeys.apply("");
  }

  private boolean isKeySetCurrent() {
    try {
      checkKeySet();
      return true;
    } catch (RpcException outdatedKeySet) {
      return false;
    }
  }

  /** Returns the local copy of a bucket, which is at least as new as the keys that were found. */
  @Nullable Bucket findBucket(String name) {
    return buckets.apply(name);
  }

  /**
   * Gives a {@code request} that has failed its authentication the deleted key that has signed it,
   * if there is one. That key serves only to find the rows of its SDK call.
   */
  void identifyDeletedKey(Request request) {
    try {
      request.hasEndedCredentials = authenticateRequest(request, deletedKeys);
    } catch (S3Exception failure) {
      // A session that has expired too is still identified.
      request.hasEndedCredentials = request.accessKey != null;
    }
  }

  private boolean authenticateRequest(Request request, Function<String, @Nullable AccessKey> keys) {
    long nowSeconds = System.currentTimeMillis() / 1000;
    String legacyId = request.head.getParameter(LegacySignature.ACCESS_KEY_PARAMETER);
    SignatureClaim claim = legacyId == null ? verifier.parseClaim(request.head, nowSeconds) : null;
    String id = claim != null ? claim.getAccessKeyId() : requireNonNull(legacyId);
    String token = findSessionToken(id, request.head);
    AccessKey key = keys.apply(getSigningKeyId(id, token));
    if (key == null) {
      return false;
    }
    SessionTokens.Claim temporary = findTemporaryClaim(key, id, token);
    String secret = getSecret(key, temporary);
    if (claim != null) {
      acceptSignature(request, key, temporary, verifier.verifyClaim(request.head, claim, secret));
    } else {
      request.head = LegacySignature.verifyUrl(request.head, secret, nowSeconds);
      acceptSignature(request, key, temporary, PayloadSigning.ofLegacyRequest(request.head));
    }
    return true;
  }

  /** Authenticates an STS request whose {@code body} has been read. */
  public CompletableFuture<?> authenticateStsRequest(Request request, byte[] body) {
    SignatureClaim claim =
        stsVerifier.parseClaim(request.head, System.currentTimeMillis() / 1000).withPayload(body);
    String id = claim.getAccessKeyId();
    String token = findSessionToken(id, request.head);
    return findKey(getSigningKeyId(id, token))
        .thenAccept(key -> {
          SessionTokens.Claim temporary = findTemporaryClaim(key, id, token);
          acceptSignature(
              request,
              key,
              temporary,
              stsVerifier.verifyClaim(request.head, claim, getSecret(key, temporary)));
        });
  }

  /** Verifies the signed policy among the {@code fields} of a POST form, and returns it. */
  public CompletableFuture<PostPolicy> authenticateForm(
      Request request, Map<String, String> fields) {
    String id = PostPolicy.getAccessKeyId(fields);
    String token = SessionTokens.isTemporaryId(id) ? fields.get(TOKEN_NAME) : null;
    return findKey(getSigningKeyId(id, token))
        .thenApply(key -> {
          SessionTokens.Claim temporary = findTemporaryClaim(key, id, token);
          PostPolicy policy =
              PostPolicy.verifyForm(fields, getSecret(key, temporary), Instant.now());
          acceptSignature(request, key, temporary, PayloadSigning.UNSIGNED);
          return policy;
        });
  }

  private static @Nullable String findSessionToken(String id, S3Request head) {
    if (!SessionTokens.isTemporaryId(id)) {
      return null;
    }
    for (QueryParameter parameter : head.query()) {
      if (parameter.name().equalsIgnoreCase(TOKEN_NAME)) {
        return parameter.value();
      }
    }
    return head.getHeader(AmzHeaders.SECURITY_TOKEN);
  }

  /** Returns {@code id}, or the ID of the key from which {@code token} was derived. */
  private static String getSigningKeyId(String id, @Nullable String token) {
    return token == null ? id : SessionTokens.getParentKeyId(token);
  }

  private SessionTokens.@Nullable Claim findTemporaryClaim(
      AccessKey key, String id, @Nullable String token) {
    return token == null ? null : tokens.findClaim(key, id, token);
  }

  private static String getSecret(AccessKey key, SessionTokens.@Nullable Claim temporary) {
    return temporary == null ? key.secret() : temporary.getSecret();
  }

  private void acceptSignature(
      Request request,
      AccessKey key,
      SessionTokens.@Nullable Claim temporary,
      PayloadSigning signing) {
    if (temporary != null) {
      long nowSeconds = System.currentTimeMillis() / 1000;
      request.session = tokens.acceptClaim(temporary, nowSeconds);
      long expiredSeconds = nowSeconds - request.session.expirationSeconds();
      if (expiredSeconds >= 0 && expiredSeconds <= Invocation.RETENTION_MILLIS / 1000) {
        request.hasEndedCredentials = true;
        assignKey(request, key, signing);
      }
      request.session.checkExpiration(nowSeconds);
    }
    assignKey(request, key, signing);
  }

  private static void assignKey(Request request, AccessKey key, PayloadSigning signing) {
    request.accessKey = key;
    request.signing = signing;
    request.exchange.getBody().setSigning(signing);
  }

  /** Returns a key. One that was just created, or an outdated key set, waits for a refresh. */
  CompletableFuture<AccessKey> findKey(String id) {
    AccessKey key = findCachedKey(id);
    return key != null ? completedFuture(key) : refreshAccessKeys.get().thenApply(_ -> getKey(id));
  }

  @Nullable AccessKey findCachedKey(String id) {
    try {
      return accessKeys.apply(id);
    } catch (RpcException outdatedKeySet) {
      return null;
    }
  }

  private AccessKey getKey(String id) {
    AccessKey key = accessKeys.apply(id);
    if (key == null) {
      throw S3Error.INVALID_ACCESS_KEY_ID.withMessage("The access key ID does not exist.");
    }
    return key;
  }
}
