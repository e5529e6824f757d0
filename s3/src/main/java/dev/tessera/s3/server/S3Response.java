package dev.tessera.s3.server;

import dev.tessera.s3.S3Exception;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A status, headers and a body. The connection releases the body. */
public final class S3Response {
  private static final int RETRY_AFTER_MILLIS = 500;
  private static final int EXPECTED_HEADER_COUNT = 6;

  final int status;

  ByteBuf content = Unpooled.EMPTY_BUFFER;
  @Nullable ResponseStream stream;
  long contentLength;
  Runnable sentListener = () -> {};
  private int documentLength;

  /** Names and values alternate. */
  private final List<CharSequence> headers = new ArrayList<>(2 * EXPECTED_HEADER_COUNT);

  public S3Response(int status) {
    this.status = status;
  }

  public static S3Response ofXml(XmlWriter document) {
    return new S3Response(200).setXml(document);
  }

  public static S3Response ofError(S3Exception exception, String requestId) {
    XmlWriter document =
        XmlWriter.createUnqualified("Error")
            .writeElement("Code", exception.getError().getCode())
            .writeElement("Message", replaceControlCharacters(exception.getDetail()))
            .writeElement("RequestId", requestId);
    exception.getElements().forEach(document::writeElement);
    S3Response response = new S3Response(exception.getError().getStatus()).setXml(document);
    exception.getHeaders().forEach(response::setHeader);
    return response.status == 503
        ? response.setHeader("x-amz-retry-after", Integer.toString(RETRY_AFTER_MILLIS))
        : response;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the bytes of the body that are in memory: all, or the first buffer of a stream. */
  public int getBufferedLength() {
    return content.readableBytes();
  }

  public long getContentLength() {
    return contentLength;
  }

  /**
   * Sets a header, whose {@code value} must not contain control characters. Values are validated
   * where they enter: by the request parser or {@code toHeaderValue}.
   */
  public S3Response setHeader(CharSequence name, CharSequence value) {
    for (int index = 0; index < getHeaderCount(); index++) {
      if (AsciiString.contentEqualsIgnoreCase(getHeaderName(index), name)) {
        headers.set(2 * index + 1, value);
        return this;
      }
    }
    return addHeader(name, value);
  }

  /**
   * Adds {@code names} to the only {@code Vary} header. nginx 1.22 obeys just the last of several.
   */
  public S3Response addVaryNames(CharSequence names) {
    for (int index = 0; index < getHeaderCount(); index++) {
      if (HttpHeaderNames.VARY.contentEqualsIgnoreCase(getHeaderName(index))) {
        return setHeader(HttpHeaderNames.VARY, getHeaderValue(index) + ", " + names);
      }
    }
    return addHeader(HttpHeaderNames.VARY, names);
  }

  private S3Response addHeader(CharSequence name, CharSequence value) {
    headers.add(name);
    headers.add(value);
    return this;
  }

  int getHeaderCount() {
    return headers.size() / 2;
  }

  CharSequence getHeaderName(int index) {
    return headers.get(2 * index);
  }

  CharSequence getHeaderValue(int index) {
    return headers.get(2 * index + 1);
  }

  public S3Response setEtag(String etag) {
    return setHeader(HttpHeaderNames.ETAG, '"' + etag + '"');
  }

  public S3Response setXml(XmlWriter document) {
    setHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_XML)
        .setContent(document.finishDocument());
    documentLength = content.readableBytes();
    return this;
  }

  /**
   * Returns the size of the XML body, or 0. That body is on the heap and may be dropped unreleased.
   */
  public int getDocumentLength() {
    return documentLength;
  }

  /** Runs {@code listener} when a body that is no stream has been written or discarded. */
  public void onSent(Runnable listener) {
    sentListener = listener;
  }

  public S3Response setContent(ByteBuf body) {
    content = body;
    return setContentLength(body.readableBytes());
  }

  /** Sets a body of {@code length} bytes: {@code firstBuffer}, then the rest from {@code body}. */
  public S3Response setStream(ByteBuf firstBuffer, ResponseStream body, long length) {
    content = firstBuffer;
    stream = body;
    return setContentLength(length);
  }

  /** Sets the length alone, for a response to HEAD. */
  public S3Response setContentLength(long length) {
    contentLength = length;
    return this;
  }

  /** A message may quote a key, and XML 1.0 parsers reject references to control characters. */
  public static String replaceControlCharacters(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] < ' ' || characters[index] >= 0xfffe) {
        characters[index] = '?';
      }
    }
    return new String(characters);
  }
}
