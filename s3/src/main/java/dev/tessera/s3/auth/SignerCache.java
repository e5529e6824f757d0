package dev.tessera.s3.auth;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The signers of valid signatures on one event loop. A client repeats its signer all day. */
final class SignerCache {
  private static final int MAX_SIGNER_COUNT = 4096;
  private static final int MAX_CACHE_KEY_LENGTH = 1024;

  private final Map<String, Signer> signers = new HashMap<>();

  @Nullable Signer findSigner(String cacheKey) {
    return signers.get(cacheKey);
  }

  void addSigner(Signer signer) {
    if (signer.cacheKey.length() <= MAX_CACHE_KEY_LENGTH) {
      if (signers.size() >= MAX_SIGNER_COUNT) {
        signers.clear();
      }
      signers.put(signer.cacheKey, signer);
    }
  }
}
