package dev.tessera.protocol.cluster;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/** Creates access keys. */
public final class AccessKeys {
  /** The grant of a cluster administrator. */
  public static final AccessKey.Grant ADMIN_GRANT =
      new AccessKey.Grant("*", "", AccessKey.Permission.ADMIN);

  private static final int ID_RANDOM_BYTES = 9;
  private static final int SECRET_RANDOM_BYTES = 20;

  private AccessKeys() {}

  /** Returns a key with a random 20-character ID and a random 40-character secret. */
  public static AccessKey generateKey(String name, List<AccessKey.Grant> grants) {
    SecureRandom random = new SecureRandom();
    byte[] id = new byte[ID_RANDOM_BYTES];
    byte[] secret = new byte[SECRET_RANDOM_BYTES];
    random.nextBytes(id);
    random.nextBytes(secret);
    return new AccessKey(
        "TS" + HexFormat.of().withUpperCase().formatHex(id),
        HexFormat.of().formatHex(secret),
        name,
        grants);
  }
}
