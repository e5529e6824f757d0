package dev.tessera.protocol.notification;

import java.util.HexFormat;

/**
 * Orders the events of one key. No two events of a key have the same.
 *
 * @param position equals {@code number}, unless the write has committed after a concurrent one that
 *     replaces it. It is then below that write's.
 * @param number grows with each commit of the key
 */
public record Sequencer(long position, long number) {
  /** Returns 32 hexadecimal digits, so that the order of the texts is that of the events. */
  public String format() {
    HexFormat hex = HexFormat.of().withUpperCase();
    return hex.toHexDigits(position) + hex.toHexDigits(number);
  }
}
