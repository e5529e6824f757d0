package dev.tessera.s3.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.s3.Timestamps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a UTF-8 document straight into a byte array. Element names must be ASCII. */
public final class XmlWriter {
  private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";

  private final String root;
  private byte[] bytes;
  private int length;

  /** Starts a document in the S3 namespace. */
  public XmlWriter(String root) {
    this(root, 512);
  }

  public XmlWriter(String root, int expectedBytes) {
    this(root, expectedBytes, NAMESPACE);
  }

  private XmlWriter(String root, int expectedBytes, String attributes) {
    this.root = root;
    this.bytes = new byte[expectedBytes];
    writeMarkup(DECLARATION)
        .writeMarkup("<")
        .writeMarkup(root)
        .writeMarkup(attributes)
        .writeMarkup(">");
  }

  /** Starts a document without a namespace, as clients expect of {@code Error}. */
  public static XmlWriter createUnqualified(String root) {
    return new XmlWriter(root, 512, "");
  }

  public static XmlWriter createInNamespace(String root, String namespace) {
    return new XmlWriter(root, 512, " xmlns=\"" + namespace + '"');
  }

  public XmlWriter openElement(String name) {
    return writeMarkup("<").writeMarkup(name).writeMarkup(">");
  }

  public XmlWriter closeElement(String name) {
    return writeMarkup("</").writeMarkup(name).writeMarkup(">");
  }

  /** Writes an element, unless {@code text} is null. */
  public XmlWriter writeElement(String name, @Nullable String text) {
    return text == null
        ? this
        : openElement(name).writeText(text.getBytes(UTF_8)).closeElement(name);
  }

  public XmlWriter writeElement(String name, long value) {
    return openElement(name).writeMarkup(Long.toString(value)).closeElement(name);
  }

  public XmlWriter writeElement(String name, boolean value) {
    return openElement(name).writeMarkup(Boolean.toString(value)).closeElement(name);
  }

  /** Writes the quoted {@code ETag} element of an entity tag that this server computed. */
  public XmlWriter writeEtag(String etag) {
    return writeMarkup("<ETag>&quot;").writeMarkup(etag).writeMarkup("&quot;</ETag>");
  }

  /** Writes whole seconds, because clients compare the value with the Last-Modified header. */
  public XmlWriter writeLastModified(long epochMillis) {
    return writeTimestamp("LastModified", epochMillis - Math.floorMod(epochMillis, 1000));
  }

  public XmlWriter writeTimestamp(String name, long epochMillis) {
    openElement(name).reserveBytes(Timestamps.ISO_LENGTH);
    Timestamps.writeIso(bytes, length, epochMillis);
    length += Timestamps.ISO_LENGTH;
    return closeElement(name);
  }

  /** Writes UTF-8 text, with references for metacharacters and control characters. */
  public XmlWriter writeText(byte[] text) {
    int start = 0;
    for (int index = 0; index < text.length; index++) {
      int value = text[index] & 0xff;
      if (value < ' ' || value == '&' || value == '<' || value == '>') {
        writeBytes(text, start, index);
        writeMarkup(
            switch (value) {
              case '&' -> "&amp;";
              case '<' -> "&lt;";
              case '>' -> "&gt;";
              default -> "&#" + value + ";";
            });
        start = index + 1;
      }
    }
    writeBytes(text, start, text.length);
    return this;
  }

  /** Writes ASCII {@code markup} without escaping. Never pass it text from a client. */
  @SuppressWarnings("deprecation") // This overload copies ASCII without an intermediate array.
  public XmlWriter writeMarkup(String markup) {
    reserveBytes(markup.length());
    markup.getBytes(0, markup.length(), bytes, length);
    length += markup.length();
    return this;
  }

  /** Closes the root element and returns the document. */
  public ByteBuf finishDocument() {
    closeElement(root);
    return Unpooled.wrappedBuffer(bytes, 0, length);
  }

  private void writeBytes(byte[] source, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(source, start, bytes, length, end - start);
    length += end - start;
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, length + byteCount));
    }
  }
}
