package dev.tessera.disk;

import java.io.IOException;
import java.util.regex.Pattern;

/** Recognizes the I/O errors that are no fault of the disk, and can hit all nodes at once. */
public final class ResourceExhaustion {
  /** Java has no codes for these errors. */
  private static final Pattern FULL_DISK_MESSAGE =
      Pattern.compile("No space left on device|Disk quota exceeded");

  private ResourceExhaustion() {}

  /** Returns whether {@code failure} is a lack of space, inodes, quota or file descriptors. */
  public static boolean isCauseOf(IOException failure) {
    return isFullDisk(failure) || failure.toString().contains("Too many open files");
  }

  /** Returns whether {@code failure} is a lack of space, inodes or quota. */
  public static boolean isFullDisk(IOException failure) {
    return FULL_DISK_MESSAGE.matcher(failure.toString()).find();
  }
}
