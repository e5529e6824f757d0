package dev.tessera.gateway.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.rpc.RpcException;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.auth.LegacySignature;
import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.auth.SignatureClaim;
import dev.tessera.s3.auth.SignatureVerifier;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the access key of a request and verifies the request's signature. */
final class Authenticator {
  private final SignatureVerifier verifier = new SignatureVerifier();
  private final Function<String, @Nullable AccessKey> accessKeys;
  private final Supplier<CompletableFuture<?>> refreshAccessKeys;

  Authenticator(
      Function<String, @Nullable AccessKey> accessKeys,
      Supplier<CompletableFuture<?>> refreshAccessKeys) {
    this.accessKeys = accessKeys;
    this.refreshAccessKeys = refreshAccessKeys;
  }

  /** Completes once {@code request} has its access key and its body has the signed framing. */
  CompletableFuture<?> authenticateRequest(Request request) {
    long nowSeconds = System.currentTimeMillis() / 1000;
    String legacyId = request.head.getParameter(LegacySignature.ACCESS_KEY_PARAMETER);
    if (legacyId != null) {
      return findKey(legacyId)
          .thenAccept(key -> {
            request.head = LegacySignature.verifyUrl(request.head, key.secret(), nowSeconds);
            acceptSignature(request, key, PayloadSigning.ofLegacyRequest(request.head));
          });
    }
    SignatureClaim claim = verifier.parseClaim(request.head, nowSeconds);
    return findKey(claim.getAccessKeyId())
        .thenAccept(key ->
            acceptSignature(request, key, verifier.verifyClaim(request.head, claim, key.secret())));
  }

  private static void acceptSignature(Request request, AccessKey key, PayloadSigning signing) {
    request.accessKey = key;
    request.signing = signing;
    request.exchange.getBody().setSigning(signing);
  }

  /** Returns a key. One that was just created, or an outdated key set, waits for a refresh. */
  CompletableFuture<AccessKey> findKey(String id) {
    AccessKey key;
    try {
      key = accessKeys.apply(id);
    } catch (RpcException e) {
      key = null;
    }
    return key != null ? completedFuture(key) : refreshAccessKeys.get().thenApply(_ -> getKey(id));
  }

  private AccessKey getKey(String id) {
    AccessKey key = accessKeys.apply(id);
    if (key == null) {
      throw S3Error.INVALID_ACCESS_KEY_ID.withMessage("The access key ID does not exist.");
    }
    return key;
  }
}
