package dev.tessera.protocol.object;

import org.jspecify.annotations.Nullable;

/** The two independent protections of one version. */
public record ObjectLock(@Nullable Retention retention, LegalHold legalHold) {
  public static final ObjectLock NONE = new ObjectLock(null, LegalHold.UNSET);

  /** A hold has no end date, and cannot be bypassed. The order is stored. */
  public enum LegalHold {
    UNSET,
    OFF,
    ON
  }

  public boolean isRetainedAt(long timeMillis) {
    return retention != null && timeMillis < retention.retainUntilMillis();
  }

  public boolean isLockedAt(long timeMillis) {
    return legalHold == LegalHold.ON || isRetainedAt(timeMillis);
  }
}
