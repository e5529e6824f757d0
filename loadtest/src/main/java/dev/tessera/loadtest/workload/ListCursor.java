package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Checker;
import dev.tessera.loadtest.check.ListedVersion;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.Etag;

/** Iterates over the entries of a listing without building a document tree. */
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
    return moveToElement(xml.indexOf("<Contents>", entryEnd), "</Contents>");
  }

  /** Moves to the next version or delete marker, and returns whether there is one. */
  boolean moveToNextVersion() {
    int versionStart = xml.indexOf("<Version>", entryEnd);
    int markerStart =
        xml.indexOf("<DeleteMarker>", entryEnd, versionStart < 0 ? xml.length() : versionStart);
    return markerStart < 0
        ? moveToElement(versionStart, "</Version>")
        : moveToElement(markerStart, "</DeleteMarker>");
  }

  private boolean moveToElement(int start, String endTag) {
    entryStart = start;
    entryEnd = entryStart < 0 ? -1 : xml.indexOf(endTag, entryStart);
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
        xml.startsWith("<Version>", entryStart) ? Etag.parse(getText("<ETag>")) : null,
        size);
  }

  private String getText(String tag) {
    int start = findText(tag);
    return xml.substring(start, xml.indexOf('<', start));
  }

  /** Returns the index after {@code tag}; a missing element reads as empty text. */
  private int findText(String tag) {
    int index = xml.indexOf(tag, entryStart, entryEnd);
    return index < 0 ? entryEnd : index + tag.length();
  }
}
