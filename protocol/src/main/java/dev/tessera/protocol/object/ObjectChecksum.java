package dev.tessera.protocol.object;

/**
 * An S3 checksum.
 *
 * @param algorithm the S3 name, such as {@code CRC32}
 * @param value as S3 returns it: Base64, with a part count suffix if it is composite
 */
public record ObjectChecksum(String algorithm, String value) {}
