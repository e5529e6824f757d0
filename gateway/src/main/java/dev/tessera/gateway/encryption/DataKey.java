package dev.tessera.gateway.encryption;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The AES-256-GCM key of one attempt to store an object or a part. A {@linkplain Segments segment}
 * has the offset of its plaintext as its nonce, so a key must encrypt each offset only once.
 * Thread-safe.
 */
public final class DataKey {
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  /** Netty pools buffers of this size, and maps and zeroes those above 1 MiB for each use. */
  private static final int MAX_BUFFER_BYTES = 32 * Segments.STORED_BYTES;

  /** Long enough for the vectorized path, and as often as its compilation needs: about 0.15 s. */
  private static final int WARM_UP_BYTES = 560;

  private static final int WARM_UP_COUNT = 15_000;

  private static final ThreadLocal<SegmentCipher> CIPHERS =
      ThreadLocal.withInitial(SegmentCipher::new);

  private final SecretKey key;

  DataKey(byte[] bytes) {
    key = new SecretKeySpec(bytes, "AES");
  }

  public static DataKey generate() {
    return new DataKey(Primitives.generateBytes(Primitives.KEY_BYTES));
  }

  /**
   * Gets the cipher compiled. Only compiled code uses the CPU's AES instructions, and whole
   * segments would take 100 MB at 50 MB/s to get there, on the event loops.
   */
  public static void warmUpCipher() {
    DataKey key = generate();
    ByteBuf plaintext = Unpooled.wrappedBuffer(new byte[WARM_UP_BYTES]);
    for (long index = 0; index < WARM_UP_COUNT; index++) {
      long offset = index * WARM_UP_BYTES;
      key.decryptSegments(
              key.encryptBlob(plaintext, offset), offset, 0, WARM_UP_BYTES, /* isInPlace= */ true)
          .release();
    }
  }

  /** Returns a new argument for {@link #derivePartKey}. */
  public static byte[] generateSalt() {
    return Primitives.generateBytes(SALT_BYTES);
  }

  /** Returns the key of a part. The data key of an upload encrypts nothing itself. */
  public DataKey derivePartKey(byte[] salt) {
    return new DataKey(Primitives.deriveKey(getBytes(), salt, "tessera part key"));
  }

  byte[] getBytes() {
    return key.getEncoded();
  }

  /**
   * Returns the stored form of one blob, and does not consume {@code plaintext}.
   *
   * @param offset that of {@code plaintext} within its object or part
   */
  public ByteBuf encryptBlob(ByteBuf plaintext, long offset) {
    SegmentCipher cipher = CIPHERS.get();
    int length = plaintext.readableBytes();
    List<ByteBuf> buffers = new ArrayList<>(1);
    try {
      for (int start = 0; start < length; start += Segments.PLAINTEXT_BYTES) {
        if (buffers.isEmpty() || !buffers.getLast().isWritable()) {
          buffers.add(
              allocateBuffer(
                  Math.min(MAX_BUFFER_BYTES, Segments.computeStoredLength(length - start))));
        }
        int segmentLength = Math.min(Segments.PLAINTEXT_BYTES, length - start);
        plaintext.getBytes(plaintext.readerIndex() + start, cipher.input, 0, segmentLength);
        int storedLength =
            cipher.transformSegment(Cipher.ENCRYPT_MODE, key, offset + start, segmentLength);
        buffers.getLast().writeBytes(cipher.output, 0, storedLength);
      }
    } catch (GeneralSecurityException | RuntimeException | Error defect) {
      buffers.forEach(ByteBuf::release);
      throw new IllegalStateException("Cannot encrypt length=" + length, defect);
    }
    return buffers.size() == 1
        ? buffers.getFirst()
        : Unpooled.wrappedBuffer(buffers.toArray(ByteBuf[]::new));
  }

  /**
   * Verifies and decrypts whole segments of one blob, and releases {@code segments}.
   *
   * @param offset that of the first segment's plaintext within its object or part
   * @param skippedBytes the plaintext before the result, which is less than a segment
   * @param length that of the result, which ends in the last segment
   * @param isInPlace whether to overwrite {@code segments}, which are still in the CPU's cache
   * @throws IllegalStateException if a segment is not authentic
   */
  public ByteBuf decryptSegments(
      ByteBuf segments, long offset, int skippedBytes, int length, boolean isInPlace) {
    SegmentCipher cipher = CIPHERS.get();
    ByteBuf plaintext = Unpooled.EMPTY_BUFFER;
    try {
      // A segment is copied before its plaintext, which is shorter, is written.
      plaintext =
          isInPlace
              ? segments.retainedSlice(segments.readerIndex(), length).clear()
              : allocateBuffer(length);
      for (int start = 0; plaintext.isWritable(); start += Segments.PLAINTEXT_BYTES) {
        int storedLength = Math.min(Segments.STORED_BYTES, segments.readableBytes());
        segments.readBytes(cipher.input, 0, storedLength);
        int end = cipher.transformSegment(Cipher.DECRYPT_MODE, key, offset + start, storedLength);
        int first = start == 0 ? skippedBytes : 0;
        plaintext.writeBytes(
            cipher.output, first, Math.min(end - first, plaintext.writableBytes()));
      }
      return plaintext;
    } catch (GeneralSecurityException | RuntimeException | Error failure) {
      plaintext.release();
      throw new IllegalStateException(
          "Cannot decrypt length=%d at offset=%d".formatted(length, offset + skippedBytes),
          failure);
    } finally {
      segments.release();
    }
  }

  private static ByteBuf allocateBuffer(int length) {
    return ByteBufAllocator.DEFAULT.directBuffer(length, length);
  }

  /** With both copies, arrays are over twice as fast as direct buffers (journal/encryption.md). */
  private static final class SegmentCipher {
    private final Cipher cipher = Primitives.createCipher("AES/GCM/NoPadding");
    private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
    private final byte[] input = new byte[Segments.STORED_BYTES];
    private final byte[] output = new byte[Segments.STORED_BYTES];

    /** Returns the length of the result in {@link #output}. */
    int transformSegment(int mode, SecretKey key, long offset, int inputLength)
        throws GeneralSecurityException {
      nonce.putLong(NONCE_BYTES - Long.BYTES, offset);
      cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * Segments.TAG_BYTES, nonce.array()));
      return cipher.doFinal(input, 0, inputLength, output, 0);
    }
  }
}
