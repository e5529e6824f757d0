package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.gateway.encryption.MasterKey;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.gateway.encryption.Segments;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.WireVersions;
import dev.tessera.s3.Digests;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/** PUT, GET, HEAD and copies of objects with SSE-S3 and SSE-C. */
class EncryptedObjectTest extends EncryptionFixture {
  private static final String URL = "/photos/key";
  private static final String SECRET = "a secret photo. ";
  private static final int SEGMENT = Segments.PLAINTEXT_BYTES;
  private static final int BLOB = Segments.MAX_BLOB_PLAINTEXT_BYTES;

  @ParameterizedTest
  @EnumSource(names = {"SSE_S3", "SSE_C"})
  void returnsEveryRangeOfEverySize(Mode mode) {
    SplittableRandom random = new SplittableRandom(1);
    for (int size :
        List.of(
            0, 1, 1008, 1009, SEGMENT, SEGMENT + 1, 65_536, 256 << 10, BLOB, BLOB + 1, 17 * MIB)) {
      byte[] content = createRandomBytes(size);
      put("key", content, mode.writeHeaders);

      assertThat(get("key", mode.readHeaders)).as("size=%d", size).isEqualTo(content);
      assertThat(getRow("key").summary().size()).isEqualTo(size);
      for (int index = 0; index < 16 && size > 0; index++) {
        int start = drawOffset(random, size);
        int last = Math.max(start, drawOffset(random, size));
        assertThat(
                get("key", joinHeaders(mode.readHeaders, "Range", "bytes=" + start + "-" + last)))
            .as("size=%d start=%d last=%d", size, start, last)
            .isEqualTo(Arrays.copyOfRange(content, start, last + 1));
      }
    }
  }

  @Test
  void readsEachStoredByteOfADownloadOnce() {
    put("key", createRandomBytes(20 * MIB), MASTER_KEY);
    get("key");
    assertThat(blobs.readBytes).hasValue(blobs.writtenBytes.get());
  }

  @ParameterizedTest
  @EnumSource
  void storesNoPlaintext(Mode mode) {
    put("inline", SECRET.getBytes(ISO_8859_1), mode.writeHeaders);
    put("large", SECRET.repeat(300_000).getBytes(ISO_8859_1), mode.writeHeaders);

    assertThat(formatRow("inline").contains(SECRET)).isEqualTo(mode == Mode.PLAINTEXT);
    assertThat(blobs.blobs.values())
        .isNotEmpty()
        .allMatch(
            blob -> new String(blob, ISO_8859_1).contains(SECRET) == (mode == Mode.PLAINTEXT));
  }

  @Test
  void encryptsEachAttemptWithItsOwnKey() {
    put("first", new byte[100], MASTER_KEY);
    put("second", new byte[100], MASTER_KEY);
    assertThat(getRow("first").content().inlineBytes())
        .isNotEqualTo(getRow("second").content().inlineBytes());
  }

  @Test
  void reportsTheMd5WithTheMasterKey() throws IOException {
    byte[] content = createRandomBytes(5_000);
    PutObjectResponse response = put("key", content, MASTER_KEY);

    assertThat(response.eTag()).contains(computeMd5(content));
    assertThat(response.serverSideEncryptionAsString()).isEqualTo("AES256");
    assertThat(send(sign("GET", URL, "")).headers()).containsEntry(TYPE_HEADER, "AES256");
  }

  @Test
  void storesNoDigestOfTheContentWithACustomerKey() throws IOException {
    byte[] content = createRandomBytes(5_000);
    String checksum = put("plain", content, NO_HEADERS).checksumCRC32();
    PutObjectResponse response = put("key", content, CUSTOMER_KEY);

    assertThat(formatRow("key")).doesNotContain(computeMd5(content), checksum, CUSTOMER_KEY[5]);
    assertThat(response.checksumCRC32()).isEqualTo(checksum);
    assertThat(response.sseCustomerKeyMD5()).isEqualTo(CUSTOMER_KEY[5]);
    assertThat(put("same", content, CUSTOMER_KEY).eTag()).isEqualTo(response.eTag());
    assertThat(put("other", content, OTHER_KEY).eTag()).isNotEqualTo(response.eTag());
    assertThat(
            s3.headObject(request ->
                    request
                        .bucket(BUCKET)
                        .key("key")
                        .checksumMode(ChecksumMode.ENABLED)
                        .overrideConfiguration(addHeaders(CUSTOMER_KEY)))
                .checksumCRC32())
        .isEqualTo(checksum);
    assertThat(
            s3.getObjectAttributes(request ->
                    request
                        .bucket(BUCKET)
                        .key("key")
                        .objectAttributes(ObjectAttributes.CHECKSUM)
                        .overrideConfiguration(addHeaders(CUSTOMER_KEY)))
                .checksum()
                .checksumCRC32())
        .isEqualTo(checksum);
    assertThat(send(sign("GET", URL, "", CUSTOMER_KEY)).headers())
        .containsEntry("vary", "x-amz-server-side-encryption-customer-key");
  }

  @ParameterizedTest
  @CsvSource({
    "'', Accept, */*",
    "'', If-None-Match, *",
    "'', If-Match, other",
    "'', Range, bytes=9-",
    "?attributes, x-amz-object-attributes, ETag"
  })
  void answersNoReadWithoutTheCustomerKey(String query, String name, String value)
      throws IOException {
    put("key", new byte[0], CUSTOMER_KEY);

    assertThat(getOutcome(sign("GET", URL + query, "", name, value)))
        .isEqualTo("400 InvalidRequest");
    assertThat(getOutcome(sign("GET", URL + query, "", joinHeaders(OTHER_KEY, name, value))))
        .isEqualTo("403 AccessDenied");
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAINTEXT", "SSE_S3"})
  void rejectsACustomerKeyForAnotherObject(Mode mode) throws IOException {
    put("key", new byte[1], mode.writeHeaders);
    assertThat(getOutcome(sign("GET", URL, "", CUSTOMER_KEY))).isEqualTo("400 InvalidRequest");
    assertThat(getOutcome(sign("GET", URL, "", MASTER_KEY))).isEqualTo("400 InvalidArgument");
  }

  @ParameterizedTest
  @CsvSource({
    "1, AES128, 400 InvalidEncryptionAlgorithmError",
    "3, c2hvcnQ=, 400 InvalidArgument",
    "3, not Base64, 400 InvalidArgument",
    "5, AAAAAAAAAAAAAAAAAAAAAA==, 400 InvalidArgument",
    "7, http, 400 InvalidArgument",
    "0, ignored, 400 InvalidArgument",
    "2, ignored, 400 InvalidArgument",
    "4, ignored, 400 InvalidArgument",
    "6, ignored, 400 InvalidArgument"
  })
  void rejectsInvalidKeyHeaders(int index, String replacement, String outcome) throws IOException {
    String[] headers = CUSTOMER_KEY.clone();
    headers[index] = replacement;
    RawConnection.Response response = send(sign("PUT", URL, SECRET, headers));

    assertThat(response.getOutcome()).isEqualTo(outcome);
    assertThat(response.body()).doesNotContain(CUSTOMER_KEY[3]);
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void rejectsOtherMethods() throws IOException {
    assertThat(getOutcome(sign("PUT", URL, "", TYPE_HEADER, "aws:kms")))
        .isEqualTo("501 NotImplemented");
    assertThat(getOutcome(sign("PUT", URL, "", TYPE_HEADER + "-context", "e30=")))
        .isEqualTo("501 NotImplemented");
    assertThat(getOutcome(sign("PUT", URL, "", TYPE_HEADER, "aes256")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getOutcome(sign("PUT", URL, "", TYPE_HEADER + "-aws-kms-key-id", "1")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getOutcome(sign("PUT", URL, "", joinHeaders(CUSTOMER_KEY, MASTER_KEY))))
        .isEqualTo("400 InvalidArgument");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void writesNothingEncryptedBeforeTheUpgradeIsFinal() throws IOException {
    metadata.wireVersion = WireVersions.VERSION_4 - 1;
    for (String request :
        List.of(
            sign("PUT", URL, SECRET, MASTER_KEY),
            sign("PUT", URL, SECRET, CUSTOMER_KEY),
            sign("POST", URL + "?uploads", "", CUSTOMER_KEY),
            sign("PUT", "/photos?encryption", DEFAULT_DOCUMENT))) {
      assertThat(send(request).body()).contains("NotImplemented", "upgrade finalize");
    }
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void namesAMissingMasterKey() throws IOException {
    put("key", new byte[5_000], MASTER_KEY);
    masterKeys = MasterKeys.generate();

    for (String request :
        List.of(sign("GET", URL, ""), sign("PUT", "/photos/new", SECRET, MASTER_KEY))) {
      RawConnection.Response response = send(request);
      assertThat(response.getOutcome()).isEqualTo("503 ServiceUnavailable");
      assertThat(response.body()).contains(MasterKey.formatId(activeKeyId));
    }
    assertThat(metadata.objects).hasSize(1);
    assertThat(getOutcome(sign("PUT", "/photos/plain", SECRET))).isEqualTo("200");
  }

  @Test
  void wrapsWithTheKeyThatIsActiveAtTheCommit() {
    MasterKey next = MasterKey.generate();
    masterKeys = masterKeys.withKey(next);
    blobs.beforeAccess = () -> activeKeyId = next.getId();
    put("key", new byte[MIB], MASTER_KEY);
    assertThat(getRow("key").content().findKey().masterKeyId()).isEqualTo(next.getId());
  }

  @Test
  void servesNoAlteredOrReorderedSegment() throws IOException {
    put("key", createRandomBytes(2 * BLOB), MASTER_KEY);
    List<BlobRef> refs = getRow("key").content().blobs();
    byte[] first = blobs.blobs.get(refs.getFirst());
    first[3 * MIB] ^= 1;
    assertThatThrownBy(() -> get("key")).isInstanceOf(SdkException.class);
    assertThat(getOutcome(sign("GET", URL, "", "Range", "bytes=0-9"))).isEqualTo("206");

    blobs.blobs.put(refs.getFirst(), blobs.blobs.get(refs.getLast()));
    assertThat(getOutcome(sign("GET", URL, "", "Range", "bytes=0-9")))
        .isEqualTo("500 InternalError");
  }

  @ParameterizedTest
  @EnumSource(names = {"SSE_S3", "SSE_C"})
  void recognizesARetry(Mode mode) throws IOException {
    assertThat(sendAttempt(1, mode)).isEqualTo("200");
    put("key", "later");
    assertThat(sendAttempt(2, mode)).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("later");
  }

  @ParameterizedTest
  @CsvSource({
    "PLAINTEXT, SSE_S3, SSE_S3",
    "PLAINTEXT, SSE_C, SSE_C",
    "SSE_S3, PLAINTEXT, SSE_S3",
    "SSE_S3, SSE_S3, SSE_S3",
    "SSE_S3, SSE_C, SSE_C",
    "SSE_C, PLAINTEXT, PLAINTEXT",
    "SSE_C, SSE_S3, SSE_S3",
    "SSE_C, SSE_C, SSE_C"
  })
  void copiesBetweenModes(Mode source, Mode requested, Mode expected) throws IOException {
    byte[] content = createRandomBytes(5 * MIB);
    String checksum = put("key", content, source.writeHeaders).checksumCRC32();
    List<BlobRef> sourceBlobs = getRow("key").content().blobs();
    for (String target : List.of("copy", "key")) {
      RawConnection.Response response =
          copyKey(target, joinHeaders(source.sourceHeaders, requested.writeHeaders));

      assertThat(response.body()).contains(checksum);
      assertThat(response.headers().containsKey(TYPE_HEADER)).isEqualTo(expected == Mode.SSE_S3);
      assertThat(getStoredMode(target)).isEqualTo(expected);
      assertThat(get(target, expected.readHeaders)).isEqualTo(content);
    }
    assertThat(getRow("key").content().blobs().equals(sourceBlobs)).isEqualTo(source == expected);
  }

  @Test
  void renewsTheDataKeyInACopyThatReplacesNoAttribute() throws IOException {
    byte[] content = createRandomBytes(MIB);
    put("key", content, MASTER_KEY);
    var firstKey = getRow("key").content().findKey();

    assertThat(
            getOutcome(
                sign("PUT", URL, "", joinHeaders(MASTER_KEY, "x-amz-copy-source", "photos/key"))))
        .isEqualTo("200");
    assertThat(getRow("key").content().findKey()).isNotEqualTo(firstKey);
    assertThat(get("key")).isEqualTo(content);
  }

  @Test
  void namesTheCustomerKeyAndTheOriginInOneVaryHeader() throws IOException {
    put("key", new byte[1], CUSTOMER_KEY);
    s3.putBucketCors(request ->
        request
            .bucket(BUCKET)
            .corsConfiguration(
                cors -> cors.corsRules(rule -> rule.allowedMethods("GET").allowedOrigins("*"))));

    // RawConnection keeps the last header of each name.
    assertThat(send(sign("GET", URL, "", CUSTOMER_KEY)).headers().get("vary"))
        .contains(CUSTOMER_KEY[2], "Origin");
  }

  @Test
  void forbidsSharedCachesToStoreAPublicObjectWithACustomerKey() throws IOException {
    put("key", new byte[1], joinHeaders(CUSTOMER_KEY, "Cache-Control", "public, max-age=600"));
    s3.deletePublicAccessBlock(request -> request.bucket(BUCKET));
    String policy =
        "{'Statement':{'Effect':'Allow','Principal':'*','Action':'s3:GetObject','Resource':'arn:aws:s3:::photos/*'}}";
    s3.putBucketPolicy(request -> request.bucket(BUCKET).policy(policy.replace('\'', '"')));
    StringBuilder unsigned = new StringBuilder("GET " + URL + " HTTP/1.1\r\nHost: localhost\r\n");
    for (int index = 0; index < CUSTOMER_KEY.length; index += 2) {
      unsigned.append(CUSTOMER_KEY[index] + ": " + CUSTOMER_KEY[index + 1] + "\r\n");
    }

    assertThat(send(unsigned + "\r\n").headers())
        .containsEntry("cache-control", "private, no-cache");
    assertThat(send(unsigned + "If-None-Match: *\r\n\r\n").headers())
        .containsEntry("cache-control", "private, no-cache");
    assertThat(send(sign("GET", URL, "", CUSTOMER_KEY)).headers())
        .containsEntry("cache-control", "public, max-age=600");
  }

  @Test
  void changesTheCustomerKeyOnlyWithTheOldOne() throws IOException {
    byte[] content = createRandomBytes(MIB);
    put("key", content, CUSTOMER_KEY);
    assertThat(copyKey("key", OTHER_KEY).getOutcome()).isEqualTo("400 InvalidRequest");
    assertThat(
            copyKey("key", joinHeaders(OTHER_KEY, createKeyHeaders("x-amz-copy-source-", 2)))
                .getOutcome())
        .isEqualTo("403 AccessDenied");

    assertThat(copyKey("key", joinHeaders(OTHER_KEY, SOURCE_KEY)).getOutcome()).isEqualTo("200");
    assertThat(get("key", OTHER_KEY)).isEqualTo(content);
    assertThat(getOutcome(sign("GET", URL, "", CUSTOMER_KEY))).isEqualTo("403 AccessDenied");
  }

  @Test
  void appliesTheDefaultOfTheBucket() throws IOException {
    put("key", new byte[MIB]);
    assertThat(getOutcome(sign("PUT", "/photos?encryption", DEFAULT_DOCUMENT))).isEqualTo("200");
    assertThat(refreshCount).hasValue(1);
    assertThat(send(sign("GET", "/photos?encryption", "")).body()).contains("AES256");
    put("new", SECRET);
    put("customer", new byte[1], CUSTOMER_KEY);
    assertThat(getOutcome(sign("PUT", URL, "", "x-amz-copy-source", "photos/key")))
        .isEqualTo("200");
    assertThat(getOutcome(sign("DELETE", "/photos?encryption", ""))).isEqualTo("204");
    put("later", SECRET);

    assertThat(List.of("key", "new", "customer", "later"))
        .map(this::getStoredMode)
        .containsExactly(Mode.SSE_S3, Mode.SSE_S3, Mode.SSE_C, Mode.PLAINTEXT);
    assertThat(getOutcome(sign("GET", "/photos?encryption", "")))
        .isEqualTo("404 ServerSideEncryptionConfigurationNotFoundError");
  }

  @ParameterizedTest
  @CsvSource({
    "AES256, aws:kms, 501 NotImplemented",
    "AES256, DES, 400 InvalidArgument",
    "</SSEAlgorithm>, </SSEAlgorithm><KMSMasterKeyID>1</KMSMasterKeyID>, 400 InvalidArgument",
    "</Rule>, </Rule><Rule/>, 400 MalformedXML",
    "</Rule>, <Future/></Rule>, 400 MalformedXML",
    "</Rule>, <BlockedEncryptionTypes><EncryptionType>SSE-C</EncryptionType></BlockedEncryptionTypes></Rule>, 501 NotImplemented",
    "</Rule>, <BucketKeyEnabled>true</BucketKeyEnabled></Rule>, 200"
  })
  void checksTheConfiguration(String text, String replacement, String outcome) throws IOException {
    assertThat(
            getOutcome(
                sign("PUT", "/photos?encryption", DEFAULT_DOCUMENT.replace(text, replacement))))
        .isEqualTo(outcome);
  }

  private PutObjectResponse put(String key, byte[] content, String[] headers) {
    return s3.putObject(
        request -> request.bucket(BUCKET).key(key).overrideConfiguration(addHeaders(headers)),
        RequestBody.fromBytes(content));
  }

  private RawConnection.Response copyKey(String target, String[] headers) throws IOException {
    return send(
        sign(
            "PUT",
            "/photos/" + target,
            "",
            joinHeaders(
                headers,
                "x-amz-copy-source",
                "photos/key",
                "x-amz-metadata-directive",
                "REPLACE")));
  }

  private String sendAttempt(int number, Mode mode) throws IOException {
    return getOutcome(
        sign(
            "PUT",
            URL,
            SECRET,
            joinHeaders(
                mode.writeHeaders,
                "amz-sdk-invocation-id",
                "e5ba0094-4166-4fd2-8ba4-2a8fbdbb3b2b",
                "amz-sdk-request",
                "attempt=" + number + "; max=5")));
  }

  private String formatRow(String key) {
    return new String(ObjectRecord.CODEC.encode(getRow(key)), ISO_8859_1);
  }

  private static String computeMd5(byte[] content) {
    return HexFormat.of().formatHex(Digests.create("MD5").digest(content));
  }

  /** Half of the offsets are next to the boundary of a segment or blob. */
  private static int drawOffset(SplittableRandom random, int size) {
    int offset = random.nextInt(size);
    int unit = random.nextBoolean() ? SEGMENT : BLOB;
    return random.nextBoolean()
        ? offset
        : Math.clamp((long) Math.ceilDiv(offset, unit) * unit + random.nextInt(-1, 2), 0, size - 1);
  }
}
