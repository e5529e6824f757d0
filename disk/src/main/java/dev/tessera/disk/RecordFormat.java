package dev.tessera.disk;

import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Stores one record as CRC32C, format version, length and encoded bytes. */
public record RecordFormat<T>(int version, Codec<T> codec) {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  public byte[] encode(T value) {
    byte[] body = codec.encode(value);
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
    frame.putInt(0).putInt(version).putInt(body.length).put(body);
    return frame.putInt(0, computeChecksum(frame.array(), body.length)).array();
  }

  /**
   * Decodes the record at the start of {@code bytes}, which were read from {@code file}.
   *
   * @throws CorruptDataException if the checksum does not match
   * @throws IOException if the record is intact but has another format version
   */
  public T decode(byte[] bytes, Path file) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(bytes);
    int length = bytes.length < HEADER_BYTES ? -1 : frame.getInt(2 * Integer.BYTES);
    if (length < 0
        || length > bytes.length - HEADER_BYTES
        || frame.getInt(0) != computeChecksum(bytes, length)) {
      throw new CorruptDataException("Checksum mismatch in file=" + file);
    }
    int storedVersion = frame.getInt(Integer.BYTES);
    if (storedVersion != version) {
      throw new IOException(
          "file=%s has format version=%d; this release reads version=%d"
              .formatted(file, storedVersion, version));
    }
    return codec.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + length));
  }

  private static int computeChecksum(byte[] frame, int bodyLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame, Integer.BYTES, HEADER_BYTES - Integer.BYTES + bodyLength);
    return (int) checksum.getValue();
  }
}
