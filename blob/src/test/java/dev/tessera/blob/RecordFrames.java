package dev.tessera.blob;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Lets a fuzz test pass the checksum of a {@code RecordFormat} with version 1. */
public final class RecordFrames {
  public static final int HEADER_BYTES = 3 * Integer.BYTES;

  private RecordFrames() {}

  public static byte[] createFrame(byte[] body) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
    frame.putInt(0).putInt(1).putInt(body.length).put(body);
    CRC32C checksum = new CRC32C();
    checksum.update(frame.array(), Integer.BYTES, frame.capacity() - Integer.BYTES);
    return frame.putInt(0, (int) checksum.getValue()).array();
  }
}
