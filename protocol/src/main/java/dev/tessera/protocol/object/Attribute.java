package dev.tessera.protocol.object;

import java.util.List;

/** A stored HTTP header with a lowercase name, or an object tag. */
public record Attribute(String name, String value) {
  /** Returns an upper bound on the encoded size of {@code attributes}. */
  public static int estimateBytes(List<Attribute> attributes) {
    int bytes = 0;
    for (Attribute attribute : attributes) {
      bytes += 8 + 3 * (attribute.name.length() + attribute.value.length());
    }
    return bytes;
  }
}
