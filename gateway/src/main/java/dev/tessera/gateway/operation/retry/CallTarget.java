package dev.tessera.gateway.operation.retry;

import dev.tessera.s3.xml.XmlElement;

/**
 * Selects one row of an SDK call. The entries of a DeleteObjects may name the same key, and each
 * has its own result.
 *
 * @param name the object's key
 * @param qualifier the {@code VersionId} and {@code ETag} of an entry, or empty without either
 */
public record CallTarget(String name, String qualifier) {
  /** No object has this key, so it holds what concerns a whole request. */
  public static final CallTarget EMPTY_KEY = ofKey("");

  public static CallTarget ofKey(String name) {
    return new CallTarget(name, "");
  }

  /** {@code entry} is an {@code Object} element of DeleteObjects. */
  public static CallTarget ofEntry(XmlElement entry) {
    return new CallTarget(
        entry.getText("Key"), formatElement(entry, "VersionId") + formatElement(entry, "ETag"));
  }

  /** Ignores the condition of {@code entry}. */
  public static CallTarget ofObject(XmlElement entry) {
    return new CallTarget(entry.getText("Key"), formatElement(entry, "VersionId"));
  }

  /** The length prefix makes a concatenation of results unambiguous. */
  private static String formatElement(XmlElement entry, String elementName) {
    String text = entry.findText(elementName);
    return text == null ? "" : elementName + text.length() + ":" + text;
  }
}
