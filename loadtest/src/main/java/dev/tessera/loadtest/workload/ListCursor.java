package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.Etag;

/** Iterates over the entries of a ListObjectsV2 body without building a document tree. */
final class ListCursor {
  private final DataSet dataSet;
  private final String xml;
  private int entryStart;
  private int entryEnd;
  private int nameStart;
  private int nameEnd;

  ListCursor(DataSet dataSet, String xml) {
    this.dataSet = dataSet;
    this.xml = xml;
  }

  /** Moves to the next entry, and returns whether there is one. */
  boolean moveToNextEntry() {
    entryStart = xml.indexOf("<Contents>", entryEnd);
    entryEnd = entryStart < 0 ? -1 : xml.indexOf("</Contents>", entryStart);
    if (entryEnd < 0) {
      return false;
    }
    nameStart = findText("<Key>");
    nameEnd = xml.indexOf('<', nameStart);
    return true;
  }

  String getName() {
    return xml.substring(nameStart, nameEnd);
  }

  /** Returns the entry's key, or {@link Catalog#UNKNOWN_KEY}. */
  int parseKey() {
    int key = dataSet.catalog.parseName(xml, nameStart, nameEnd);
    return key < dataSet.table.getCapacity() ? key : Catalog.UNKNOWN_KEY;
  }

  /** Checks the entry as a read of {@code key}, and returns its version. */
  int checkEntry(int key, long startState) {
    int etagStart = findText("<ETag>");
    int sizeStart = findText("<Size>");
    int version;
    try {
      version =
          dataSet.checker.identifyVersion(
              key,
              startState,
              Etag.parse(xml, etagStart, xml.indexOf('<', etagStart)),
              Long.parseLong(xml, sizeStart, xml.indexOf('<', sizeStart), 10));
    } catch (NumberFormatException e) {
      version = Checker.UNKNOWN_VERSION;
    }
    dataSet.checker.checkRead(key, startState, version, "LIST");
    return version;
  }

  /** Returns the index after {@code tag}; a missing element reads as empty text. */
  private int findText(String tag) {
    int index = xml.indexOf(tag, entryStart, entryEnd);
    return index < 0 ? entryEnd : index + tag.length();
  }
}
