package dev.tessera.s3.payload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChecksumAlgorithmTest {
  /** The expected values are the catalog check values, and the output of xxhsum and md5sum. */
  @ParameterizedTest
  @CsvSource({
    "CRC32,cbf43926",
    "CRC32C,e3069283",
    "CRC64NVME,ae8b14860a799888",
    "MD5,25f9e794323b453885f5181f1b624d0b",
    "XXHASH64,8cb841db40e6ae83",
    "XXHASH3,72dcb18b67a17dff",
    "XXHASH128,33119477ede5dcd5e9716427681d5860"
  })
  void matchesTheReferenceValue(ChecksumAlgorithm algorithm, String expected) {
    byte[] actual =
        Base64.getDecoder().decode(compute(algorithm, List.of("123456789".getBytes(UTF_8))));
    assertThat(HexFormat.of().formatHex(actual)).isEqualTo(expected);
  }

  @Property(seed = "1", tries = 300)
  void doesNotDependOnHowTheContentIsSplit(
      @ForAll ChecksumAlgorithm algorithm, @ForAll @Size(min = 1, max = 6) List<byte[]> parts) {
    String whole =
        compute(
            algorithm,
            List.of(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)))));
    assertThat(compute(algorithm, parts)).isEqualTo(whole);
    if (algorithm.supportsMultipartType(ChecksumAlgorithm.FULL_OBJECT)) {
      assertThat(
              algorithm.combineFullObject(
                  parts.stream().map(part -> compute(algorithm, List.of(part))).toList(),
                  parts.stream().map(part -> (long) part.length).toList()))
          .isEqualTo(whole);
    }
  }

  private static String compute(ChecksumAlgorithm algorithm, List<byte[]> parts) {
    PayloadDigests digests = PayloadDigests.createUnchecked(algorithm);
    parts.forEach(part -> digests.addBytes(Unpooled.wrappedBuffer(part)));
    return digests.verifyDigests(Map.of()).checksum();
  }
}
