package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.client.ByteText;
import java.util.Arrays;

/**
 * Finds the tags of a document and checks their nesting, in place and in one pass, because an XML
 * parser would limit the request rate. Each thread has one instance.
 */
final class XmlTags {
  /** Far above the depth of any listing. */
  private static final int MAX_DEPTH = 32;

  private static final ThreadLocal<XmlTags> INSTANCE = ThreadLocal.withInitial(XmlTags::new);

  /** The text between {@code <} and {@code >} of each open element's start tag. */
  private final int[] openStarts = new int[MAX_DEPTH];

  private final int[] openLengths = new int[MAX_DEPTH];

  /** Has at most one index for each byte of a response, whose size is limited. */
  private int[] tagStarts = new int[1024];

  private int tagCount;
  private int depth;
  private int rootCount;
  private boolean hasMismatch;

  private XmlTags() {}

  /** Returns the tags of {@code xml}, which are valid until this thread's next call. */
  static XmlTags findTags(ByteText xml) {
    XmlTags tags = INSTANCE.get();
    tags.tagCount = 0;
    tags.depth = 0;
    tags.rootCount = 0;
    tags.hasMismatch = false;
    for (int start = xml.findTagStart(0); start < xml.length(); ) {
      int end = xml.findCharacter('>', start);
      tags.addTag(xml, start, end);
      start = xml.findTagStart(end);
    }
    return tags;
  }

  /** Returns whether there is one root element, and each end tag matches its start tag. */
  boolean isBalanced() {
    return !hasMismatch && depth == 0 && rootCount == 1;
  }

  int getTagCount() {
    return tagCount;
  }

  /** Returns the index of a tag's {@code <}. */
  int getTagStart(int tagIndex) {
    return tagStarts[tagIndex];
  }

  private void addTag(ByteText xml, int start, int end) {
    if (tagCount == tagStarts.length) {
      tagStarts = Arrays.copyOf(tagStarts, 2 * tagCount);
    }
    tagStarts[tagCount++] = start;
    hasMismatch |= end == xml.length() || depth == MAX_DEPTH;
    if (hasMismatch) {
      return;
    }
    char first = xml.charAt(start + 1);
    if (first == '/') {
      hasMismatch = depth == 0 || !closesElement(xml, start + 2, end);
      depth--;
    } else if (first != '?' && first != '!') {
      rootCount += depth == 0 ? 1 : 0;
      if (xml.charAt(end - 1) != '/') {
        openStarts[depth] = start + 1;
        openLengths[depth++] = end - start - 1;
      }
    }
  }

  /** Compares the name of an end tag with that of the innermost open element. */
  private boolean closesElement(ByteText xml, int nameStart, int end) {
    int nameLength = end - nameStart;
    while (nameLength > 0 && xml.charAt(nameStart + nameLength - 1) <= ' ') {
      nameLength--;
    }
    int openStart = openStarts[depth - 1];
    int openLength = openLengths[depth - 1];
    return (nameLength == openLength
            || (nameLength < openLength && xml.charAt(openStart + nameLength) <= ' '))
        && xml.hasEqualRegions(openStart, nameStart, nameLength);
  }
}
