package dev.tessera.gateway.operation.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.xml.XmlElement;
import java.util.List;

/** Parses the entries of a DeleteObjects document. */
public final class BatchEntries {
  private static final int MAX_ENTRY_COUNT = 1000;

  private BatchEntries() {}

  /** Returns the {@code Object} elements of {@code document}, or throws. */
  public static List<XmlElement> parseEntries(XmlElement document) {
    List<XmlElement> entries =
        document.checkRepeatableChildren("Object", "Quiet").getChildren("Object");
    // With a misspelled ETag or VersionId, an entry would delete what it does not name.
    // Every check precedes the first deletion, because a 400 means that nothing was applied.
    entries.forEach(entry ->
        entry
            .checkChildren("Key", "VersionId", "ETag", "Size", "LastModifiedTime")
            .children()
            .forEach(XmlElement::checkChildren));
    if (entries.isEmpty()
        || entries.size() > MAX_ENTRY_COUNT
        || entries.stream().anyMatch(entry -> entry.getText("Key").isEmpty())) {
      throw S3Error.MALFORMED_XML.withMessage(
          "Delete must name 1 to " + MAX_ENTRY_COUNT + " non-empty keys.");
    }
    return entries;
  }

  /** Returns the targets of those {@code entries} that can have a call row. */
  static List<CallTarget> listTargets(List<XmlElement> entries) {
    return entries.stream().filter(BatchEntries::hasValidKey).map(CallTarget::ofEntry).toList();
  }

  static boolean hasValidKey(XmlElement entry) {
    return entry.getText("Key").getBytes(UTF_8).length <= Names.MAX_KEY_BYTES;
  }
}
