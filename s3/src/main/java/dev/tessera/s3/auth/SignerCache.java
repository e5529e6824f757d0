package dev.tessera.s3.auth;

import dev.tessera.s3.LruMap;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The signers of valid signatures on one event loop. A client repeats its signer all day. */
final class SignerCache {
  private static final int MAX_SIGNER_COUNT = 4096;

  /** Sessions are countless and used in short bursts, so they must not evict the access keys. */
  private static final int MAX_SESSION_SIGNER_COUNT = 8192;

  private static final int MAX_HEADER_LIST_COUNT = 256;

  private static final int MAX_CACHE_KEY_LENGTH = 1024;

  private final LruMap<AsciiString, Signer> signers = new LruMap<>(MAX_SIGNER_COUNT);
  private final LruMap<AsciiString, Signer> sessionSigners = new LruMap<>(MAX_SESSION_SIGNER_COUNT);
  private final LruMap<String, SignedHeaders> headerLists = new LruMap<>(MAX_HEADER_LIST_COUNT);

  @Nullable Signer findSigner(AsciiString cacheKey) {
    Signer signer = signers.get(cacheKey);
    return signer != null ? signer : sessionSigners.get(cacheKey);
  }

  /** All sessions of an application sign the same few lists of headers. */
  SignedHeaders parseSignedHeaders(String text) {
    SignedHeaders known = headerLists.get(text);
    return known != null ? known : SignedHeaders.parse(text);
  }

  void addSigner(Signer signer, boolean isSession) {
    if (signer.cacheKey.length() <= MAX_CACHE_KEY_LENGTH) {
      (isSession ? sessionSigners : signers).put(signer.cacheKey, signer);
      headerLists.put(signer.signedHeaders.text().toString(), signer.signedHeaders);
    }
  }
}
