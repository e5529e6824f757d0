package dev.tessera.s3.payload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** CRC-64/NVME, the default checksum of the AWS CLI, computed eight bytes at a time. */
final class Crc64Nvme implements Checksum {
  static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;

  /** Entry {@code 256 * n + b} is the remainder of byte {@code b} followed by n zero bytes. */
  private static final long[] TABLE = createTable();

  private long remainder = -1;

  @Override
  public void update(int value) {
    remainder = TABLE[(int) (remainder ^ value) & 0xff] ^ (remainder >>> 8);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    update(ByteBuffer.wrap(bytes, offset, length));
  }

  @Override
  public void update(ByteBuffer buffer) {
    ByteBuffer data = buffer.slice().order(ByteOrder.LITTLE_ENDIAN);
    buffer.position(buffer.limit());
    long current = remainder;
    while (data.remaining() >= Long.BYTES) {
      long word = current ^ data.getLong();
      current = 0;
      for (int index = 0; index < Long.BYTES; index++) {
        current ^= TABLE[256 * (7 - index) + ((int) (word >>> (8 * index)) & 0xff)];
      }
    }
    remainder = current;
    while (data.hasRemaining()) {
      update(data.get());
    }
  }

  @Override
  public long getValue() {
    return ~remainder;
  }

  @Override
  public void reset() {
    remainder = -1;
  }

  private static long[] createTable() {
    long[] table = new long[Long.BYTES * 256];
    for (int index = 0; index < table.length; index++) {
      long value = index < 256 ? index : table[index - 256];
      for (int bit = 0; bit < 8; bit++) {
        value = (value >>> 1) ^ (-(value & 1) & REFLECTED_POLYNOMIAL);
      }
      table[index] = value;
    }
    return table;
  }
}
