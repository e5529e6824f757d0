package dev.tessera.gateway.policy;

import java.util.List;

/** Matches {@code text}, or with {@code isPrefix} everything that starts with it. */
public record TextPattern(String text, boolean isPrefix) {
  static final TextPattern ANY = new TextPattern("", true);

  boolean matchesText(String candidate) {
    return isPrefix ? candidate.startsWith(text) : candidate.equals(text);
  }

  static boolean matchesAny(List<TextPattern> patterns, String text) {
    for (int index = 0; index < patterns.size(); index++) {
      if (patterns.get(index).matchesText(text)) {
        return true;
      }
    }
    return false;
  }
}
