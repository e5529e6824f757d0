package dev.tessera.rpc;

/**
 * An inclusive range of wire format versions. See "Changing the wire format" in docs/formats.md.
 */
public record WireVersions(int min, int max) {
  /** The version of a cluster whose state names none. */
  public static final int INITIAL_VERSION = 2;

  /** The version of 0.2.0, which a cluster uses until its upgrade is finalized. */
  public static final int VERSION_3 = 3;

  /** The version of 0.3.0, whose additions docs/formats.md lists. */
  public static final int VERSION_4 = 4;

  /** The versions that this release reads and writes. */
  public static final WireVersions SUPPORTED = new WireVersions(3, 4);

  public boolean overlaps(WireVersions other) {
    return min <= other.max && other.min <= max;
  }

  @Override
  public String toString() {
    return min == max ? "version " + min : "versions " + min + " to " + max;
  }
}
