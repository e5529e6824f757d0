package dev.tessera.protocol.tenant;

/**
 * What a tenant stores, or the difference that a write makes.
 *
 * @param objectCount the number of current objects
 * @param uploadBytes the size of the parts of open uploads
 */
public record Usage(long objectCount, long currentBytes, long noncurrentBytes, long uploadBytes) {
  public static final Usage NONE = new Usage(0, 0, 0, 0);

  public long getTotalBytes() {
    return currentBytes + noncurrentBytes + uploadBytes;
  }

  /** Returns this usage plus {@code factor} times {@code other}. */
  public Usage addUsage(Usage other, int factor) {
    return new Usage(
        objectCount + factor * other.objectCount,
        currentBytes + factor * other.currentBytes,
        noncurrentBytes + factor * other.noncurrentBytes,
        uploadBytes + factor * other.uploadBytes);
  }
}
