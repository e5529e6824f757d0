package dev.tessera.protocol.object;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one version of a key.
 *
 * @param sequence orders the existing versions of the key; 0 for an object that was written before
 *     versioning was enabled
 * @param nonce tells apart versions that had the same sequence at different times; 0 for the null
 *     version
 */
public record VersionId(long sequence, long nonce) {
  /** Names the null version, whatever its sequence. */
  public static final VersionId NULL = new VersionId(0, 0);

  private static final int HEX_LENGTH = 2 * Long.BYTES;

  /** Returns the ID whose {@link #format} is {@code text}, or null if there is none. */
  public static @Nullable VersionId parse(String text) {
    if (text.equals("null")) {
      return NULL;
    }
    if (text.length() != 2 * HEX_LENGTH || !text.chars().allMatch(HexFormat::isHexDigit)) {
      return null;
    }
    VersionId id =
        new VersionId(
            HexFormat.fromHexDigitsToLong(text, HEX_LENGTH, text.length()),
            HexFormat.fromHexDigitsToLong(text, 0, HEX_LENGTH));
    return id.sequence > 0 && id.format().equals(text) ? id : null;
  }

  public boolean isNull() {
    return nonce == 0;
  }

  /** Returns whether both IDs name the same version. */
  public boolean matches(VersionId other) {
    return isNull() ? other.isNull() : equals(other);
  }

  /** Returns the ID as clients see it. */
  public String format() {
    return isNull()
        ? "null"
        : HexFormat.of().toHexDigits(nonce) + HexFormat.of().toHexDigits(sequence);
  }
}
