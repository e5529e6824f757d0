package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.check.ListedVersion;
import dev.tessera.loadtest.client.ByteText;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.Etag;

/** Iterates over the entries of a listing without building a document tree. */
final class ListCursor {
  private final DataSet dataSet;
  private final ByteText xml;
  private boolean isDeleteMarker;
  private int entryStart;
  private int entryEnd;
  private int nameStart;
  private int nameEnd;
  private int etagStart;
  private int sizeStart;

  private ListCursor(DataSet dataSet, ByteText xml) {
    this.dataSet = dataSet;
    this.xml = xml;
  }

  /** Returns a cursor, and reports an anomaly of {@code firstKey} if {@code xml} is malformed. */
  static ListCursor openListing(DataSet dataSet, ByteText xml, int firstKey) {
    if (!XmlTags.isBalanced(xml)) {
      dataSet.checker.reportAnomaly(
          Anomaly.INVALID_RESPONSE, firstKey, "LIST response has an unbalanced XML tag");
    }
    return new ListCursor(dataSet, xml);
  }

  /** Moves to the next entry, and returns whether there is one. */
  boolean moveToNextEntry() {
    entryStart = xml.findTagEnd("<Contents>", entryEnd, xml.length());
    return entryStart >= 0 && scanEntry("</Contents>");
  }

  /** Moves to the next version or delete marker, and returns whether there is one. */
  boolean moveToNextVersion() {
    for (entryStart = xml.findTagStart(entryEnd);
        entryStart < xml.length();
        entryStart = xml.findTagStart(entryStart + 1)) {
      isDeleteMarker = ByteText.hasTextAt(xml, entryStart, "<DeleteMarker>");
      if (isDeleteMarker || ByteText.hasTextAt(xml, entryStart, "<Version>")) {
        return scanEntry(isDeleteMarker ? "</DeleteMarker>" : "</Version>");
      }
    }
    return false;
  }

  /** Finds the entry's elements in one pass. A missing element reads as empty text. */
  private boolean scanEntry(String endTag) {
    nameStart = -1;
    etagStart = -1;
    sizeStart = -1;
    for (entryEnd = xml.findTagStart(entryStart);
        entryEnd < xml.length();
        entryEnd = xml.findTagStart(entryEnd + 1)) {
      if (ByteText.hasTextAt(xml, entryEnd, endTag)) {
        nameStart = nameStart < 0 ? entryEnd : nameStart;
        etagStart = etagStart < 0 ? entryEnd : etagStart;
        sizeStart = sizeStart < 0 ? entryEnd : sizeStart;
        nameEnd = xml.findTagStart(nameStart);
        return true;
      }
      nameStart = nameStart < 0 ? matchTag("<Key>") : nameStart;
      etagStart = etagStart < 0 ? matchTag("<ETag>") : etagStart;
      sizeStart = sizeStart < 0 ? matchTag("<Size>") : sizeStart;
    }
    return false;
  }

  /** Returns the index after {@code tag} if the scan is at that tag, and otherwise -1. */
  private int matchTag(String tag) {
    return ByteText.hasTextAt(xml, entryEnd, tag) ? entryEnd + tag.length() : -1;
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
