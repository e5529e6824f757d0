package dev.tessera.gateway.encryption;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What the event loops of a gateway share for server-side encryption.
 *
 * @param trustsTlsProxy whether {@code X-Forwarded-Proto: https} counts as HTTPS
 * @param refreshGateways completes, on any thread, when no gateway starts a request with a cluster
 *     state from before the call
 */
public record EncryptionSettings(
    Keyring keyring, boolean trustsTlsProxy, Supplier<CompletableFuture<?>> refreshGateways) {
  public static final EncryptionSettings DEFAULT =
      new EncryptionSettings(Keyring.EMPTY, false, () -> completedFuture(true));
}
