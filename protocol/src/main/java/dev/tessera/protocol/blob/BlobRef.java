package dev.tessera.protocol.blob;

/**
 * An immutable, uniquely named run of object bytes.
 *
 * @param generation the upload generation, by which orphans are fenced before they are collected
 * @param id unique within the volume
 * @param length at most {@link #MAX_LENGTH}
 */
public record BlobRef(int volumeId, int generation, long id, int length) {
  public static final int MAX_LENGTH = 4 << 20;
}
