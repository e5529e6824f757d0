package dev.tessera.s3.payload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessera.s3.Digests;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.auth.ChunkVerifier;
import dev.tessera.s3.auth.PayloadSigning;
import io.netty.buffer.ByteBuf;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Removes {@code aws-chunked} framing and verifies its signatures. Input may be split at any byte.
 * Data is emitted before its chunk is verified, so nothing may be committed before {@link
 * #validateEnd}.
 */
public final class AwsChunkedDecoder {
  private static final int MAX_LINE_LENGTH = 256;
  private static final int MAX_TRAILER_LINES = 8;
  private static final int MAX_SIZE_DIGITS = 15;
  private static final String SIGNATURE_EXTENSION = ";chunk-signature=";
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";

  private enum State {
    CHUNK_HEADER,
    DATA,
    DATA_END,
    TRAILER
  }

  private final @Nullable ChunkVerifier verifier;
  private final boolean hasTrailer;
  private final MessageDigest sha256 = Digests.create("SHA-256");

  private final Map<String, String> trailers = new LinkedHashMap<>();
  private State state = State.CHUNK_HEADER;
  private long remainingChunkBytes;
  private String chunkSignature = "";
  private String partialLine = "";
  private int trailerLineCount;

  public AwsChunkedDecoder(PayloadSigning signing) {
    this.verifier = signing.chunkVerifier();
    this.hasTrailer = signing.hasTrailer();
  }

  /** Consumes {@code input} up to and including the next run of data, and returns that slice. */
  public ByteBuf decode(ByteBuf input, int maxBytes) {
    while (input.isReadable() && state != State.DATA) {
      int searchedLength =
          Math.min(input.readableBytes(), MAX_LINE_LENGTH + 1 - partialLine.length());
      int lineLength = input.bytesBefore(searchedLength, (byte) '\n');
      String text =
          input
              .readCharSequence(lineLength < 0 ? searchedLength : lineLength, ISO_8859_1)
              .toString();
      partialLine = partialLine.isEmpty() ? text : partialLine + text;
      if (partialLine.length() > MAX_LINE_LENGTH) {
        throw S3Error.INCOMPLETE_BODY.withMessage("An aws-chunked line is too long.");
      } else if (lineLength >= 0) {
        input.skipBytes(1);
        processLine(partialLine.trim());
        partialLine = "";
      }
    }
    ByteBuf data =
        input.readSlice(
            (int) Math.min(remainingChunkBytes, Math.min(maxBytes, input.readableBytes())));
    if (data.isReadable()) {
      if (verifier != null) {
        sha256.update(data.nioBuffer());
      }
      remainingChunkBytes -= data.readableBytes();
      if (remainingChunkBytes == 0) {
        verifyChunk();
        state = State.DATA_END;
      }
    }
    return data;
  }

  /** Validates the end of the body, and returns its trailing headers by lowercase name. */
  public Map<String, String> validateEnd() {
    if (state != State.TRAILER || !partialLine.isEmpty()) {
      throw S3Error.INCOMPLETE_BODY.withMessage("The body ended before its final chunk.");
    }
    String signature = trailers.remove(TRAILER_SIGNATURE);
    if (verifier != null && hasTrailer) {
      trailers.forEach(
          (name, value) -> sha256.update((name + ":" + value + "\n").getBytes(ISO_8859_1)));
      verifier.verifyTrailer(sha256.digest(), signature == null ? "" : signature);
    }
    return trailers;
  }

  private void processLine(String text) {
    if (state == State.CHUNK_HEADER) {
      processChunkHeader(text);
    } else if (state == State.TRAILER) {
      processTrailer(text);
    } else if (text.isEmpty()) {
      state = State.CHUNK_HEADER;
    } else {
      throw S3Error.INCOMPLETE_BODY.withMessage("A chunk is longer than its declared size.");
    }
  }

  private void processChunkHeader(String text) {
    int digitCount = 0;
    while (digitCount < text.length() && HexFormat.isHexDigit(text.charAt(digitCount))) {
      digitCount++;
    }
    boolean signed = text.startsWith(SIGNATURE_EXTENSION, digitCount);
    if (digitCount == 0
        || digitCount > MAX_SIZE_DIGITS
        || (!signed && digitCount < text.length())) {
      throw S3Error.INCOMPLETE_BODY.withMessage("An aws-chunked chunk header is malformed.");
    }
    chunkSignature = signed ? text.substring(digitCount + SIGNATURE_EXTENSION.length()) : "";
    remainingChunkBytes = HexFormat.fromHexDigitsToLong(text, 0, digitCount);
    state = remainingChunkBytes == 0 ? State.TRAILER : State.DATA;
    if (remainingChunkBytes == 0) {
      verifyChunk();
    }
  }

  /** Skips empty lines, because clients differ in where they put them. */
  private void processTrailer(String text) {
    int colon = text.indexOf(':');
    boolean valid =
        text.isEmpty()
            || (hasTrailer
                && colon > 0
                && trailers.put(
                        text.substring(0, colon).toLowerCase(Locale.ROOT),
                        text.substring(colon + 1).trim())
                    == null);
    if (!valid || ++trailerLineCount > MAX_TRAILER_LINES) {
      throw S3Error.MALFORMED_TRAILER.withMessage("Unexpected data follows the final chunk.");
    }
  }

  private void verifyChunk() {
    if (verifier != null) {
      verifier.verifyChunk(sha256.digest(), chunkSignature);
    }
  }
}
