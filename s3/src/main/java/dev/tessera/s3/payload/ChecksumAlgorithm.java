package dev.tessera.s3.payload;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.S3Error;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The checksum algorithms of S3. Values are Base64 text. */
public enum ChecksumAlgorithm {
  CRC32(4, 0xedb88320L),
  CRC32C(4, 0x82f63b78L),
  CRC64NVME(8, Crc64Nvme.REFLECTED_POLYNOMIAL),
  SHA1(20, 0),
  SHA256(32, 0),
  SHA512(64, 0),
  MD5(16, 0),
  XXHASH64(8, 0),
  XXHASH3(8, 0),
  XXHASH128(16, 0);

  public static final String COMPOSITE = "COMPOSITE";
  public static final String FULL_OBJECT = "FULL_OBJECT";

  private final int byteCount;
  private final long reflectedPolynomial;
  private final String headerName = AmzHeaders.CHECKSUM_PREFIX + name().toLowerCase(Locale.ROOT);

  ChecksumAlgorithm(int byteCount, long reflectedPolynomial) {
    this.byteCount = byteCount;
    this.reflectedPolynomial = reflectedPolynomial;
  }

  /** Returns the algorithm called {@code name} in any case. An unknown one is never ignored. */
  public static ChecksumAlgorithm parse(String name) {
    try {
      return valueOf(name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "The checksum algorithm " + name + " is not supported.");
    }
  }

  /** Returns the checksum type of a stored {@code value}. */
  public static String getType(String value) {
    return value.indexOf('-') < 0 ? FULL_OBJECT : COMPOSITE;
  }

  /** Removes the part count from a composite {@code value}. */
  public static String removePartCount(String value) {
    int dash = value.indexOf('-');
    return dash < 0 ? value : value.substring(0, dash);
  }

  public String getHeaderName() {
    return headerName;
  }

  public String getElementName() {
    return "Checksum" + name();
  }

  /** Returns whether a multipart upload can have a checksum of {@code type}. */
  public boolean supportsMultipartType(String type) {
    return type.equals(FULL_OBJECT)
        ? reflectedPolynomial != 0
        : type.equals(COMPOSITE) && this != CRC64NVME;
  }

  /** Returns the checksum of the parts' checksums, with the part count. */
  public String combineComposite(List<String> partValues) {
    Hasher hasher = createHasher();
    for (String value : partValues) {
      byte[] bytes = decodeBase64(value);
      hasher.update(bytes, bytes.length);
    }
    return Base64.getEncoder().encodeToString(hasher.finish()) + "-" + partValues.size();
  }

  /** Returns the CRC of the parts' concatenated content. */
  public String combineFullObject(List<String> partValues, List<Long> partSizes) {
    CrcCombiner combiner = new CrcCombiner(reflectedPolynomial, byteCount * 8);
    for (int index = 0; index < partValues.size(); index++) {
      combiner.appendPart(
          new BigInteger(1, decodeBase64(partValues.get(index))).longValue(), partSizes.get(index));
    }
    return Base64.getEncoder().encodeToString(Hasher.toBytes(combiner.getValue(), byteCount));
  }

  Hasher createHasher() {
    return switch (this) {
      case CRC32 -> Hasher.ofChecksum(new CRC32(), byteCount);
      case CRC32C -> Hasher.ofChecksum(new CRC32C(), byteCount);
      case CRC64NVME -> Hasher.ofChecksum(new Crc64Nvme(), byteCount);
      case SHA1 -> Hasher.ofDigest("SHA-1");
      case SHA256 -> Hasher.ofDigest("SHA-256");
      case SHA512 -> Hasher.ofDigest("SHA-512");
      case MD5 -> Hasher.ofDigest("MD5");
      case XXHASH64 -> Hasher.createXxh64();
      case XXHASH3 -> Hasher.createXxh3();
      case XXHASH128 -> Hasher.createXxh128();
    };
  }

  private static byte[] decodeBase64(String value) {
    return Base64.getDecoder().decode(value);
  }
}
