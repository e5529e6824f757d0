package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.check.ListedVersion;
import dev.tessera.loadtest.client.ByteText;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.Etag;

/** Iterates over the entries of a listing without building a document tree. */
final class ListCursor {
  private static final Tag CONTENTS = new Tag("<Contents>");
  private static final Tag CONTENTS_END = new Tag("</Contents>");
  private static final Tag VERSION = new Tag("<Version>");
  private static final Tag VERSION_END = new Tag("</Version>");
  private static final Tag DELETE_MARKER = new Tag("<DeleteMarker>");
  private static final Tag DELETE_MARKER_END = new Tag("</DeleteMarker>");
  private static final Tag KEY = new Tag("<Key>");
  private static final Tag ETAG = new Tag("<ETag>");
  private static final Tag SIZE = new Tag("<Size>");

  /** A tag of at most 16 bytes, as two words. */
  private record Tag(int length, long firstWord, long secondWord) {
    Tag(String text) {
      this(
          text.length(),
          ByteText.of(text).getWord(0, Long.BYTES),
          ByteText.of(text).getWord(Long.BYTES, Long.BYTES));
    }

    boolean isAt(ByteText xml, int start) {
      return xml.getWord(start, length) == firstWord
          && (length <= Long.BYTES
              || xml.getWord(start + Long.BYTES, length - Long.BYTES) == secondWord);
    }
  }

  private final DataSet dataSet;
  private final ByteText xml;
  private final XmlTags tags;
  private int nextTagIndex;
  private boolean isDeleteMarker;
  private int entryStart;
  private int entryEnd;
  private int nameStart;
  private int nameEnd;
  private int etagStart;
  private int sizeStart;

  private ListCursor(DataSet dataSet, ByteText xml, XmlTags tags) {
    this.dataSet = dataSet;
    this.xml = xml;
    this.tags = tags;
  }

  /**
   * Returns a cursor, which is valid until this thread opens another. Reports an anomaly of {@code
   * firstKey} if {@code xml} is malformed.
   */
  static ListCursor openListing(DataSet dataSet, ByteText xml, int firstKey) {
    XmlTags tags = XmlTags.findTags(xml);
    if (!tags.isBalanced()) {
      dataSet.checker.reportAnomaly(
          Anomaly.INVALID_RESPONSE, firstKey, "LIST response has an unbalanced XML tag");
    }
    return new ListCursor(dataSet, xml, tags);
  }

  /** Moves to the next entry, and returns whether there is one. */
  boolean moveToNextEntry() {
    while (nextTagIndex < tags.getTagCount()) {
      entryStart = tags.getTagStart(nextTagIndex++);
      if (CONTENTS.isAt(xml, entryStart)) {
        return scanEntry(CONTENTS_END);
      }
    }
    return false;
  }

  /** Moves to the next version or delete marker, and returns whether there is one. */
  boolean moveToNextVersion() {
    while (nextTagIndex < tags.getTagCount()) {
      entryStart = tags.getTagStart(nextTagIndex++);
      isDeleteMarker = DELETE_MARKER.isAt(xml, entryStart);
      if (isDeleteMarker || VERSION.isAt(xml, entryStart)) {
        return scanEntry(isDeleteMarker ? DELETE_MARKER_END : VERSION_END);
      }
    }
    return false;
  }

  /** Finds the entry's elements in one pass. A missing element reads as empty text. */
  private boolean scanEntry(Tag endTag) {
    nameStart = -1;
    etagStart = -1;
    sizeStart = -1;
    while (nextTagIndex < tags.getTagCount()) {
      entryEnd = tags.getTagStart(nextTagIndex++);
      if (endTag.isAt(xml, entryEnd)) {
        nameStart = nameStart < 0 ? entryEnd : nameStart;
        etagStart = etagStart < 0 ? entryEnd : etagStart;
        sizeStart = sizeStart < 0 ? entryEnd : sizeStart;
        nameEnd = xml.findTagStart(nameStart);
        return true;
      }
      nameStart = nameStart < 0 ? matchTag(KEY) : nameStart;
      etagStart = etagStart < 0 ? matchTag(ETAG) : etagStart;
      sizeStart = sizeStart < 0 ? matchTag(SIZE) : sizeStart;
    }
    return false;
  }

  /** Returns the index after {@code tag} if the scan is at that tag, and otherwise -1. */
  private int matchTag(Tag tag) {
    return tag.isAt(xml, entryEnd) ? entryEnd + tag.length : -1;
  }

  String getName() {
    return xml.subSequence(nameStart, nameEnd);
  }

  /** Returns the entry's key, or {@link Catalog#UNKNOWN_KEY}. */
  int parseKey() {
    int key = dataSet.catalog.parseName(xml, nameStart, nameEnd);
    return key < dataSet.table.getCapacity() ? key : Catalog.UNKNOWN_KEY;
  }

  /** Checks the entry as a read of {@code key}, and returns its version. */
  int checkEntry(int key, long startState) {
    int version;
    try {
      version =
          dataSet.checker.identifyVersion(
              key,
              startState,
              Etag.parse(xml, etagStart, xml.findTagStart(etagStart)),
              Long.parseLong(xml, sizeStart, xml.findTagStart(sizeStart), 10));
    } catch (NumberFormatException e) {
      version = Checker.UNKNOWN_VERSION;
    }
    dataSet.checker.checkRead(key, startState, version, "LIST");
    return version;
  }

  ListedVersion parseVersion() {
    long size;
    try {
      size = Long.parseLong(getText("<Size>"), 10);
    } catch (NumberFormatException e) {
      size = -1;
    }
    return new ListedVersion(
        getText("<VersionId>"),
        getText("<IsLatest>").equals("true"),
        isDeleteMarker ? null : Etag.parse(getText("<ETag>")),
        size);
  }

  private String getText(String tag) {
    int start = xml.findTagEnd(tag, entryStart, entryEnd);
    return start < 0 ? "" : xml.subSequence(start, xml.findTagStart(start));
  }
}
