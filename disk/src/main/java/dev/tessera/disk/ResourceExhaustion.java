package dev.tessera.disk;

import java.io.IOException;
import java.util.regex.Pattern;

/** Recognizes the I/O errors that are no fault of the disk, and can hit all nodes at once. */
public final class ResourceExhaustion {
  /** Java has no codes for these errors. */
  private static final Pattern MESSAGE =
      Pattern.compile("No space left on device|Disk quota exceeded|Too many open files");

  private ResourceExhaustion() {}

  /** Returns whether {@code failure} is a lack of space, inodes, quota or file descriptors. */
  public static boolean isCauseOf(IOException failure) {
    return MESSAGE.matcher(failure.toString()).find();
  }
}
