package dev.tessera.protocol.blob;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Consecutive blocks of a blob, and their encoding on disk and on the wire: one checksum for each
 * block, then the blocks. A checksum is the block's CRC32C combined with the blob's name and the
 * block's index, so the intact bytes of another blob fail verification too.
 */
public record BlobRange(BlobRef blob, int firstBlock, int blockCount) {
  public static final int BLOCK_LENGTH = 64 << 10;

  public static BlobRange ofBlob(BlobRef blob) {
    return ofBytes(blob, 0, blob.length());
  }

  /** Returns the blocks that cover {@code length} bytes from {@code offset}. */
  public static BlobRange ofBytes(BlobRef blob, int offset, int length) {
    int firstBlock = offset / BLOCK_LENGTH;
    return new BlobRange(
        blob, firstBlock, Math.ceilDiv(offset + length, BLOCK_LENGTH) - firstBlock);
  }

  /** Returns the length of the encoding of a whole blob of {@code blobLength} bytes. */
  public static int computeEncodedLength(int blobLength) {
    return Math.ceilDiv(blobLength, BLOCK_LENGTH) * Integer.BYTES + blobLength;
  }

  public boolean isValid() {
    return blob.length() <= BlobRef.MAX_LENGTH
        && firstBlock >= 0
        && blockCount > 0
        && blockCount <= Math.ceilDiv(blob.length(), BLOCK_LENGTH) - (long) firstBlock;
  }

  public boolean isWholeBlob() {
    return getDataLength() == blob.length();
  }

  /** Returns the offset of the first block within the blob. */
  public int getDataOffset() {
    return firstBlock * BLOCK_LENGTH;
  }

  public int getDataLength() {
    return Math.min(blockCount * BLOCK_LENGTH, blob.length() - getDataOffset());
  }

  public int getChecksumsLength() {
    return blockCount * Integer.BYTES;
  }

  public int getEncodedLength() {
    return getChecksumsLength() + getDataLength();
  }

  /** Appends the encoding of {@code data}, the bytes of this range, without consuming it. */
  public void encode(ByteBuf data, ByteBuf output) {
    int start = output.writerIndex();
    output.writeZero(getChecksumsLength()).writeBytes(data, data.readerIndex(), getDataLength());
    ByteBuffer encoded = output.nioBuffer(start, getEncodedLength());
    for (int block = 0; block < blockCount; block++) {
      output.setInt(start + block * Integer.BYTES, computeChecksum(encoded, block));
    }
  }

  /** Returns whether the encoding that starts at index 0 of {@code encoded} is intact. */
  public boolean verify(ByteBuffer encoded) {
    for (int block = 0; block < blockCount; block++) {
      if (encoded.getInt(block * Integer.BYTES) != computeChecksum(encoded, block)) {
        return false;
      }
    }
    return true;
  }

  private int computeChecksum(ByteBuffer encoded, int block) {
    int offset = block * BLOCK_LENGTH;
    CRC32C checksum = new CRC32C();
    checksum.update(
        encoded.slice(
            getChecksumsLength() + offset, Math.min(BLOCK_LENGTH, getDataLength() - offset)));
    return (int) (checksum.getValue() ^ blob.computeHash(0)) + firstBlock + block;
  }
}
