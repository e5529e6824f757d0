package dev.tessera.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.encryption.EncryptionSettings;
import dev.tessera.gateway.encryption.Keyring;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.s3.Digests;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;

/** A gateway with a master key, behind a proxy that terminates TLS. */
abstract class EncryptionFixture extends GatewayFixture {
  static final String TYPE_HEADER = "x-amz-server-side-encryption";
  static final String[] NO_HEADERS = {};
  static final String[] MASTER_KEY = {TYPE_HEADER, "AES256"};
  static final String[] CUSTOMER_KEY = createKeyHeaders("x-amz-", 1);
  static final String[] OTHER_KEY = createKeyHeaders("x-amz-", 2);
  static final String[] SOURCE_KEY = createKeyHeaders("x-amz-copy-source-", 1);
  static final String DEFAULT_DOCUMENT =
      "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>";

  /**
   * The ways to store an object, with the headers of its writes, of its reads, and of its copies.
   */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Mode {
    PLAINTEXT(NO_HEADERS, NO_HEADERS, NO_HEADERS),
    SSE_S3(MASTER_KEY, NO_HEADERS, NO_HEADERS),
    SSE_C(CUSTOMER_KEY, CUSTOMER_KEY, SOURCE_KEY);

    final String[] writeHeaders;
    final String[] readHeaders;
    final String[] sourceHeaders;

    Mode(String[] writeHeaders, String[] readHeaders, String[] sourceHeaders) {
      this.writeHeaders = writeHeaders;
      this.readHeaders = readHeaders;
      this.sourceHeaders = sourceHeaders;
    }
  }

  volatile MasterKeys masterKeys = MasterKeys.generate();
  volatile int activeKeyId = masterKeys.listIds().getFirst();
  final AtomicInteger refreshCount = new AtomicInteger();

  @Override
  GatewaySettings configure(GatewaySettings defaults) {
    return defaults.withEncryption(
        new EncryptionSettings(
            new Keyring(() -> masterKeys, () -> activeKeyId),
            /* trustsTlsProxy= */ true,
            () -> completedFuture(refreshCount.incrementAndGet())));
  }

  static String[] createKeyHeaders(String prefix, int seed) {
    byte[] key = new byte[32];
    key[0] = (byte) seed;
    String name = prefix + "server-side-encryption-customer-";
    Base64.Encoder encoder = Base64.getEncoder();
    return new String[] {
      name + "algorithm",
      "AES256",
      name + "key",
      encoder.encodeToString(key),
      name + "key-MD5",
      encoder.encodeToString(Digests.create("MD5").digest(key)),
      "X-Forwarded-Proto",
      "https"
    };
  }

  static String[] joinHeaders(String[] first, String... second) {
    return Stream.of(first, second).flatMap(Stream::of).toArray(String[]::new);
  }

  static Consumer<AwsRequestOverrideConfiguration.Builder> addHeaders(String... headers) {
    return override -> {
      for (int index = 0; index < headers.length; index += 2) {
        override.putHeader(headers[index], List.of(headers[index + 1]));
      }
    };
  }

  byte[] get(String key, String... headers) {
    return s3.getObjectAsBytes(
            request -> request.bucket(BUCKET).key(key).overrideConfiguration(addHeaders(headers)))
        .asByteArray();
  }

  ObjectRecord getRow(String key) {
    return metadata.objects.get(ObjectKey.of(registry.getCachedBucket(BUCKET).id(), key));
  }

  Mode getStoredMode(String key) {
    var stored = getRow(key).content().findKey();
    return stored == null ? Mode.PLAINTEXT : stored.usesCustomerKey() ? Mode.SSE_C : Mode.SSE_S3;
  }
}
