package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.client.ByteText;

/** Checks the nesting of tags in place, because an XML parser would limit the request rate. */
final class XmlTags {
  /** Far above the depth of any listing. */
  private static final int MAX_DEPTH = 32;

  private XmlTags() {}

  /** Returns whether {@code xml} has one root element, and each end tag matches its start tag. */
  static boolean isBalanced(ByteText xml) {
    int[] nameStarts = new int[MAX_DEPTH];
    int depth = 0;
    int rootCount = 0;
    for (int index = xml.findTagStart(0); index < xml.length(); index = xml.findTagStart(index)) {
      int nameStart = index + 1;
      index = nameStart;
      while (index < xml.length() && xml.charAt(index) != '>') {
        index++;
      }
      if (index == xml.length() || depth == MAX_DEPTH) {
        return false;
      }
      char first = xml.charAt(nameStart);
      if (first == '/') {
        if (depth == 0 || !hasEqualNames(xml, nameStarts[--depth], nameStart + 1)) {
          return false;
        }
      } else if (first != '?' && first != '!') {
        rootCount += depth == 0 ? 1 : 0;
        if (xml.charAt(index - 1) != '/') {
          nameStarts[depth++] = nameStart;
        }
      }
    }
    return depth == 0 && rootCount == 1;
  }

  private static boolean hasEqualNames(ByteText xml, int left, int right) {
    for (; !isNameEnd(xml.charAt(left)); left++, right++) {
      if (xml.charAt(left) != xml.charAt(right)) {
        return false;
      }
    }
    return isNameEnd(xml.charAt(right));
  }

  private static boolean isNameEnd(char character) {
    return character == '>' || character <= ' ';
  }
}
