package dev.tessera.protocol.object;

/**
 * What an object has in a bucket with versioning. The state machine assigns it.
 *
 * @param deleteMarker whether the version stands for a deletion, and so has no content
 * @param noncurrentSinceMillis when a newer version replaced this one, or 0 if it is the latest
 */
public record VersionInfo(VersionId id, boolean deleteMarker, long noncurrentSinceMillis) {
  /** That of an object that was written before versioning was enabled. */
  public static final VersionInfo UNVERSIONED = new VersionInfo(VersionId.NULL, false, 0);

  public boolean isLatest() {
    return noncurrentSinceMillis == 0;
  }

  public VersionInfo withNoncurrentSince(long timeMillis) {
    return new VersionInfo(id, deleteMarker, timeMillis);
  }
}
