package dev.tessera.loadtest.check;

import dev.tessera.loadtest.data.Etag;
import org.jspecify.annotations.Nullable;

/** An acknowledged PUT or DELETE in a bucket with versioning. */
public final class Version {
  /** The progress of the version's permanent deletion. */
  enum Removal {
    NONE,
    /** A deletion is in flight, or has ended with an unknown outcome. */
    ISSUED,
    ACKNOWLEDGED
  }

  public final int key;

  /** The write's version in {@link KeyState}. */
  public final int number;

  public final String id;

  /** Null for a delete marker. */
  final @Nullable Etag etag;

  final long acknowledgedNanos = System.nanoTime();
  volatile Removal removal = Removal.NONE;

  Version(int key, int number, String id, @Nullable Etag etag) {
    this.key = key;
    this.number = number;
    this.id = id;
    this.etag = etag;
  }

  public boolean isDeleteMarker() {
    return etag == null;
  }

  public boolean hasEtag(Etag candidate) {
    return candidate.equals(etag);
  }

  /** Returns whether a permanent deletion was acknowledged. */
  public boolean isRemoved() {
    return removal == Removal.ACKNOWLEDGED;
  }

  /** Returns whether no permanent deletion can have taken effect. */
  public boolean isRequired() {
    return removal == Removal.NONE;
  }

  @Override
  public String toString() {
    return (isDeleteMarker() ? "delete marker " : "version ") + number + " (ID " + id + ")";
  }
}
