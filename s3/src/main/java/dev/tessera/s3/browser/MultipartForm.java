package dev.tessera.s3.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A streamed {@code multipart/form-data} body: a few small fields, then the field {@code file},
 * whose content this source yields. Later fields are discarded.
 */
public final class MultipartForm implements ByteSource {
  /** The limit of the bytes before the file's content, and of those after it. */
  public static final int MAX_FIELD_BYTES = 32 << 10;

  private static final int MAX_BOUNDARY_LENGTH = 70;
  private static final String LINE_END = "\r\n";

  private final ByteSource body;
  private final String delimiter;
  private final ByteBuf delimiterBytes;

  /** Received bytes that are not consumed yet. It is on the heap, so it needs no release. */
  private final ByteBuf window = Unpooled.buffer();

  private final Map<String, String> fields = new HashMap<>();
  private String fileName = "";
  private boolean finished;

  private MultipartForm(ByteSource body, String boundary) {
    this.body = body;
    this.delimiter = LINE_END + "--" + boundary;
    this.delimiterBytes = Unpooled.wrappedBuffer(delimiter.getBytes(ISO_8859_1));
    window.writeCharSequence(LINE_END, ISO_8859_1);
  }

  /** Reads {@code body} up to the content of the file. */
  public static CompletableFuture<MultipartForm> open(String contentType, ByteSource body) {
    String boundary = findParameter(contentType, "boundary");
    if (!AmzHeaders.hasPrefix(contentType, "multipart/form-data")
        || boundary == null
        || boundary.isEmpty()
        || boundary.length() > MAX_BOUNDARY_LENGTH) {
      throw createMalformed("Content-Type must be multipart/form-data with a boundary.");
    }
    MultipartForm form = new MultipartForm(body, boundary);
    return form.fillWindow().thenApply(_ -> form.parseFields());
  }

  /** Returns the fields before the file, by lowercase name. */
  public Map<String, String> getFields() {
    return fields;
  }

  public String getFileName() {
    return fileName;
  }

  @Override
  public long getLength() {
    return UNKNOWN_LENGTH;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public CompletableFuture<ByteBuf> read(int maxBytes) {
    ByteBuf output = Unpooled.buffer(Math.min(maxBytes, MAX_FIELD_BYTES), maxBytes);
    return copyFileContent(output).thenApply(_ -> output);
  }

  private CompletableFuture<?> copyFileContent(ByteBuf output) {
    int delimiterIndex = ByteBufUtil.indexOf(delimiterBytes, window);
    int contentBytes =
        delimiterIndex >= 0
            ? delimiterIndex - window.readerIndex()
            : Math.max(0, window.readableBytes() - delimiter.length() + 1);
    int transferredBytes = Math.min(contentBytes, output.maxWritableBytes());
    output.writeBytes(window, transferredBytes);
    if (delimiterIndex >= 0 && transferredBytes == contentBytes) {
      return fillWindow().thenRun(this::validateEnd);
    } else if (output.maxWritableBytes() == 0) {
      return completedFuture(true);
    } else if (body.isFinished()) {
      return failedFuture(createMalformed("The file has no closing boundary."));
    }
    return fillWindow().thenCompose(_ -> copyFileContent(output));
  }

  private void validateEnd() {
    if (!body.isFinished()) {
      throw createMalformed("At most " + MAX_FIELD_BYTES + " bytes may follow the file.");
    }
    finished = true;
  }

  private CompletableFuture<?> fillWindow() {
    if (body.isFinished()) {
      return completedFuture(true);
    }
    return body.read(MAX_FIELD_BYTES)
        .thenAccept(buffer -> {
          window.discardReadBytes().writeBytes(buffer);
          buffer.release();
        });
  }

  private MultipartForm parseFields() {
    String text = window.toString(ISO_8859_1);
    int position = text.indexOf(delimiter);
    while (position >= 0 && text.startsWith(LINE_END, position + delimiter.length())) {
      int headerEnd = text.indexOf(LINE_END + LINE_END, position + delimiter.length());
      if (headerEnd < 0) {
        break;
      }
      String disposition =
          findDisposition(decodeUtf8(text.substring(position + delimiter.length(), headerEnd)));
      String name =
          Objects.requireNonNullElse(findParameter(disposition, "name"), "")
              .toLowerCase(Locale.ROOT);
      int valueStart = headerEnd + 2 * LINE_END.length();
      if (name.equals("file")) {
        fileName = Objects.requireNonNullElse(findParameter(disposition, "filename"), "");
        window.skipBytes(valueStart);
        return this;
      }
      position = text.indexOf(delimiter, valueStart);
      if (position >= 0
          && fields.put(name, decodeUtf8(text.substring(valueStart, position))) != null) {
        throw S3Error.INVALID_ARGUMENT.withMessage("The form field '" + name + "' occurs twice.");
      }
    }
    throw body.isFinished()
        ? S3Error.INVALID_ARGUMENT.withMessage("The form has no field named file.")
        : S3Error.MAX_POST_PRE_DATA_LENGTH_EXCEEDED.withMessage(
            "The fields before the file have at most " + MAX_FIELD_BYTES + " bytes.");
  }

  private static String findDisposition(String headerLines) {
    return headerLines
        .lines()
        .filter(line -> AmzHeaders.hasPrefix(line, "content-disposition:"))
        .findFirst()
        .orElseThrow(() -> createMalformed("A form field has no Content-Disposition."));
  }

  /** Returns a parameter of a header value. Browsers percent-encode quotes inside one. */
  private static @Nullable String findParameter(String header, String name) {
    int start = header.indexOf(';') + 1;
    boolean quoted = false;
    for (int index = start; start > 0 && index <= header.length(); index++) {
      char character = index < header.length() ? header.charAt(index) : ';';
      quoted ^= character == '"';
      if (character == ';' && !quoted) {
        String parameter = header.substring(start, index).trim();
        if (AmzHeaders.hasPrefix(parameter, name + "=")) {
          return Preconditions.unquote(parameter.substring(name.length() + 1));
        }
        start = index + 1;
      }
    }
    return null;
  }

  private static String decodeUtf8(String bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))).toString();
    } catch (CharacterCodingException e) {
      throw createMalformed("Form fields must be UTF-8.");
    }
  }

  private static S3Exception createMalformed(String message) {
    return S3Error.MALFORMED_POST_REQUEST.withMessage(message);
  }
}
