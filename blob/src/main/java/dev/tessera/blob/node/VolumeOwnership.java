package dev.tessera.blob.node;

/** Tells the services of one disk which of the node's volumes live there. Thread-safe. */
public interface VolumeOwnership {
  /** Where a volume of the node lives. */
  enum Owner {
    THIS_DISK,
    OTHER_DISK,
    NO_DISK
  }

  /** The view of the whole node. */
  VolumeOwnership ALL = _ -> Owner.THIS_DISK;

  Owner findOwner(int volumeId);

  /** Returns a number that changes after the result of {@link #findOwner} has. */
  default long getVersion() {
    return 0;
  }

  /** Returns the number of disks that share the node's heap. */
  default int countDisks() {
    return 1;
  }
}
