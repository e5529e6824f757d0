package dev.tessera.s3.auth;

import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The signers of valid signatures on one event loop. A client repeats its signer all day. */
final class SignerCache {
  private static final int MAX_SIGNER_COUNT = 4096;

  /** Sessions are countless and used in short bursts, so they must not evict the access keys. */
  private static final int MAX_SESSION_SIGNER_COUNT = 256;

  private static final int MAX_CACHE_KEY_LENGTH = 1024;

  private final Map<AsciiString, Signer> signers = new HashMap<>();
  private final Map<AsciiString, Signer> sessionSigners = new HashMap<>();

  @Nullable Signer findSigner(AsciiString cacheKey) {
    Signer signer = signers.get(cacheKey);
    return signer != null ? signer : sessionSigners.get(cacheKey);
  }

  void addSigner(Signer signer, boolean isSession) {
    if (signer.cacheKey.length() <= MAX_CACHE_KEY_LENGTH) {
      Map<AsciiString, Signer> cache = isSession ? sessionSigners : signers;
      if (cache.size() >= (isSession ? MAX_SESSION_SIGNER_COUNT : MAX_SIGNER_COUNT)) {
        cache.clear();
      }
      cache.put(signer.cacheKey, signer);
    }
  }
}
