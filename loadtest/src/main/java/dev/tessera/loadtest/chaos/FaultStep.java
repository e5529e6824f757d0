package dev.tessera.loadtest.chaos;

import java.util.Locale;

/** The step of a recovery or of a range move at which a node fails. */
public enum FaultStep {
  /** The wiped node has started. */
  START,
  /** The coordinator has assigned groups to the node's new identity. */
  PLACEMENT,
  /** The node downloads a snapshot. */
  SNAPSHOT_TRANSFER,
  SNAPSHOT_INSTALLED,
  /** The node has copied the first blobs of its volumes. */
  VOLUME_REPAIR,
  /** A leader removes the old identity from its group, and promotes the new one. */
  VOTER_CHANGE,
  /** The node leads the source group, and has started to copy a range. */
  RANGE_COPY,
  /** The node leads the source group, and has opened an epoch without the range. */
  RANGE_HANDOFF,
  /** The node leads the destination group, and has opened an epoch with the range. */
  RANGE_ADOPTION;

  /** Returns the name used in flags and reports, such as {@code volume-repair}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
