package dev.tessera.gateway.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.Digests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Pins the format of docs/encryption.md. Python's {@code cryptography} computed the values. */
class StoredFormatTest {
  private static final HexFormat HEX = HexFormat.of();

  private final MasterKey masterKey = new MasterKey(createBytes(32, 1));
  private final DataKey dataKey = new DataKey(createBytes(32, 2));
  private final CustomerKey customerKey = new CustomerKey(createBytes(32, 3));

  @Test
  void wrapsWithTheMasterKey() {
    WrappedKey wrapped = masterKey.wrapKey(dataKey);

    assertThat(MasterKey.formatId(wrapped.masterKeyId())).isEqualTo("64586f5d");
    assertThat(HEX.formatHex(wrapped.bytes()))
        .isEqualTo(
            "b58d24acf248235f662f42a7e4f09bcbf450abee4b9ed53942d7ddec7ba859617730086be86737f2");
    assertThatThrownBy(() -> MasterKey.generate().unwrapKey(wrapped))
        .isInstanceOf(IllegalStateException.class);
    assertThat(masterKey.unwrapKey(wrapped).getBytes()).isEqualTo(dataKey.getBytes());
  }

  @Test
  void protectsTheRowWithTheCustomerKey() {
    ObjectChecksum checksum = new ObjectChecksum("CRC32", "AAAAAA==");
    ObjectChecksum stored = customerKey.encryptChecksum(checksum);

    assertThat(HEX.formatHex(customerKey.wrapKey(dataKey).bytes()))
        .isEqualTo(
            "2fba22d61cef0eb4473ba5cf9a7e5752be7167fce94a19b9840f3477d3f944cbd59be0aa4b1f1e1d");
    assertThat(customerKey.computeEtag("0".repeat(32)))
        .isEqualTo("672f5aa71ae4a7ea4aa99b0f4dc2c71a");
    assertThat(stored.value()).isEqualTo("62tkd4RRNLulDbv2AQFlaA==");
    assertThat(customerKey.decryptChecksum(stored)).isEqualTo(checksum);
  }

  @Test
  void encryptsSegmentsByTheirOffset() {
    assertThat(
            HEX.formatHex(
                Digests.create("SHA-256").digest(encryptZeros(dataKey, 20_000, 1L << 32))))
        .isEqualTo("7c20099ea08463653920ffc8eade89e39fa68401b5aa1c104a2543dd99bd18da");
    assertThat(HEX.formatHex(encryptZeros(dataKey.derivePartKey(createBytes(16, 4)), 1, 0)))
        .isEqualTo("1f3434655f9a871af9e4665b129b723a7d");
  }

  private static byte[] encryptZeros(DataKey key, int length, long offset) {
    ByteBuf stored = key.encryptBlob(Unpooled.wrappedBuffer(new byte[length]), offset);
    byte[] bytes = ByteBufUtil.getBytes(stored);
    stored.release();
    return bytes;
  }

  private static byte[] createBytes(int length, int value) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
