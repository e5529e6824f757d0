package dev.tessera.protocol.cluster;

/** The high bits of a state's or map's version count the resumes without a storage quorum. */
public final class ResumedVersions {
  /** Exceeds every version that a wrong clock can have given a lost state: about 139 years. */
  public static final long RESUME_VERSION_GAP = 1L << 42;

  private ResumedVersions() {}

  public static int countResumes(long version) {
    return (int) (version / RESUME_VERSION_GAP);
  }

  /** Returns the coordinator's time of {@code version}, or an earlier one after a resume. */
  public static long getWallClockMillis(long version) {
    return version % RESUME_VERSION_GAP;
  }
}
