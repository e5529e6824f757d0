package dev.tessera.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A position in the key space: 8 bytes of bucket ID, big-endian, then the UTF-8 bytes of an S3 key.
 * Positions compare as unsigned bytes. Range boundaries are positions too, and may be shorter.
 */
public record ObjectKey(byte[] bytes) implements Comparable<ObjectKey> {
  public static final int BUCKET_ID_LENGTH = Long.BYTES;
  public static final ObjectKey MIN = new ObjectKey(new byte[0]);

  /** Above every key, because bucket IDs are positive. */
  public static final ObjectKey MAX = new ObjectKey(new byte[] {(byte) 0x80});

  public static ObjectKey of(long bucketId, byte[] name) {
    return new ObjectKey(
        ByteBuffer.allocate(BUCKET_ID_LENGTH + name.length).putLong(bucketId).put(name).array());
  }

  public static ObjectKey of(long bucketId, String name) {
    return of(bucketId, name.getBytes(UTF_8));
  }

  public long getBucketId() {
    return ByteBuffer.wrap(bytes).getLong();
  }

  /** Returns the UTF-8 bytes of the S3 key. */
  public byte[] getName() {
    return Arrays.copyOfRange(bytes, BUCKET_ID_LENGTH, bytes.length);
  }

  /** Returns the longest prefix that ends in a slash, or the bucket if there is none. */
  public ObjectKey getParent() {
    return new ObjectKey(Arrays.copyOf(bytes, getParentLength()));
  }

  int getParentLength() {
    int length = bytes.length;
    while (length > BUCKET_ID_LENGTH && bytes[length - 1] != '/') {
      length--;
    }
    return length;
  }

  /** Returns the first position after this one. */
  public ObjectKey getSuccessor() {
    return new ObjectKey(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** Returns the first position after every key that starts with this one. */
  public ObjectKey getPrefixEnd() {
    int length = bytes.length;
    while (bytes[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return new ObjectKey(end);
  }

  public boolean isBefore(ObjectKey other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(ObjectKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ObjectKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return KeyHashes.hashKey(this);
  }

  /** Returns the bucket ID in hexadecimal and the URL-encoded name, which is safe to log. */
  @Override
  public String toString() {
    int idLength = Math.min(bytes.length, BUCKET_ID_LENGTH);
    String name = new String(bytes, idLength, bytes.length - idLength, UTF_8);
    return HexFormat.of().formatHex(bytes, 0, idLength)
        + ":"
        + URLEncoder.encode(name, UTF_8).replace("%2F", "/");
  }
}
