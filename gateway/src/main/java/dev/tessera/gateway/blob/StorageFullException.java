package dev.tessera.gateway.blob;

/** No volume has free space. */
public final class StorageFullException extends RuntimeException {
  public StorageFullException(String message) {
    super(message, null, false, false);
  }
}
