package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;

/** The rules for bucket names and object keys. */
public final class Names {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_BUCKET_LENGTH = 63;

  private Names() {}

  public static boolean isValidBucket(String name) {
    int length = name.length();
    if (length < 3 || length > MAX_BUCKET_LENGTH) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      char character = name.charAt(index);
      boolean valid =
          switch (character) {
            case '.' -> index > 0 && index < length - 1 && ".-".indexOf(name.charAt(index - 1)) < 0;
            case '-' -> index > 0 && index < length - 1 && name.charAt(index - 1) != '.';
            default ->
                (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9');
          };
      if (!valid) {
        return false;
      }
    }
    return !NetUtil.isValidIpV4Address(name);
  }

  /** Returns {@code key}, or throws if it is too long. */
  public static String checkKeyLength(String key) {
    if (key.length() > MAX_KEY_BYTES / 3 && key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
      throw S3Error.KEY_TOO_LONG.withMessage(
          "A key has at most " + MAX_KEY_BYTES + " UTF-8 bytes.");
    }
    return key;
  }
}
