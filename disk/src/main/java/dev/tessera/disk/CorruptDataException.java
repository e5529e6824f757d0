package dev.tessera.disk;

import java.io.IOException;

/** Stored data is missing or fails its checksum. Retrying cannot help. */
public final class CorruptDataException extends IOException {
  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
