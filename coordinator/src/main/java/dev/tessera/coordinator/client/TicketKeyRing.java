package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.TicketKeys;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Holds TLS ticket keys in memory. The first encrypts, and all decrypt. A key decrypts every ticket
 * that it has encrypted, so it is replaced after half of its lifetime, and then expires.
 */
public final class TicketKeyRing {
  static final long LIFETIME_MILLIS = Duration.ofHours(12).toMillis();

  /** Two keys each of the current and of two previous coordinator leaders. */
  static final int MAX_KEY_COUNT = 6;

  /** A name, an HMAC key and an AES key of 16 bytes each. */
  private static final int SECRET_BYTES = 48;

  private record Entry(byte[] secret, long expiryMillis) {}

  private final LongSupplier clockMillis;
  private final SecureRandom random = new SecureRandom();
  private final List<Entry> entries = new ArrayList<>();

  public TicketKeyRing(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** Returns at least one key. Creates one if none is new enough to encrypt. */
  public TicketKeys getKeys() {
    removeExpiredKeys();
    long nowMillis = clockMillis.getAsLong();
    if (entries.isEmpty() || entries.getFirst().expiryMillis - nowMillis < LIFETIME_MILLIS / 2) {
      byte[] secret = new byte[SECRET_BYTES];
      random.nextBytes(secret);
      addFirst(new Entry(secret, nowMillis + LIFETIME_MILLIS));
    }
    return new TicketKeys(
        entries.stream()
            .map(entry -> new TicketKeys.Key(entry.secret, entry.expiryMillis - nowMillis))
            .toList());
  }

  public void removeExpiredKeys() {
    entries.removeIf(entry -> entry.expiryMillis <= clockMillis.getAsLong());
  }

  /** Puts the keys of the coordinators' leader before all others. */
  void adoptKeys(TicketKeys shared) {
    for (TicketKeys.Key key : shared.keys().reversed()) {
      entries.removeIf(entry -> Arrays.equals(entry.secret, key.secret()));
      addFirst(new Entry(key.secret(), clockMillis.getAsLong() + key.remainingMillis()));
    }
  }

  private void addFirst(Entry entry) {
    entries.addFirst(entry);
    if (entries.size() > MAX_KEY_COUNT) {
      entries.removeLast();
    }
  }
}
