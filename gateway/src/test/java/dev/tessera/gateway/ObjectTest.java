package dev.tessera.gateway;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.blob.StorageFullException;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.RpcException;
import dev.tessera.s3.Digests;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.Tag;

class ObjectTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1024, 1025, 65_537, 300_000, 4 * MIB, 4 * MIB + 1, 21 * MIB})
  void returnsTheStoredBytes(int size) {
    byte[] content = createRandomBytes(size);
    assertThat(put("key", content))
        .isEqualTo('"' + HexFormat.of().formatHex(Digests.create("MD5").digest(content)) + '"');
    assertThat(Arrays.mismatch(get("key"), content)).isEqualTo(-1);
    assertThat(s3.headObject(request -> request.bucket(BUCKET).key("key")).contentLength())
        .isEqualTo(size);
    assertThat(blobs.writtenBytes).hasValue(size <= 1024 ? 0 : size);
  }

  @Test
  void keepsAwkwardKeysDistinct() {
    List<String> keys =
        List.of(
            "a b",
            "a+b",
            "a%20b",
            "a//b",
            "a/../b",
            "../a",
            "/a",
            "a/",
            "a",
            "a?b#c",
            "é\uD83D\uDE00",
            "<&>\r\n",
            "x".repeat(1024));
    keys.forEach(key -> put(key, key));
    keys.forEach(key -> assertThat(getText(key)).isEqualTo(key));
    assertThat(s3.listObjectsV2(request -> request.bucket(BUCKET)).contents())
        .extracting(S3Object::key)
        .containsExactlyInAnyOrderElementsOf(keys);
    assertError(400, "KeyTooLongError", () -> put("é".repeat(513), ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bytes=4-7|206|4567",
        "bytes=8-|206|89",
        "bytes=-3|206|789",
        "bytes=5-99|206|56789",
        "bytes=-99|206|0123456789",
        "bytes=1-2,4-5|200|0123456789",
        "bytes=5-2|200|0123456789"
      })
  void servesRanges(String range, int status, String expected) throws Exception {
    put("key", "0123456789");
    var response = send(sign("GET", "/photos/key", "", "Range", range));
    assertThat(response.status() + response.body()).isEqualTo(status + expected);
  }

  @Test
  void servesRangeAcrossBlobsWithoutTheObjectChecksum() {
    byte[] content = createRandomBytes(9 * MIB);
    put("key", content);
    var part =
        s3.getObjectAsBytes(request ->
            request
                .bucket(BUCKET)
                .key("key")
                .checksumMode(ChecksumMode.ENABLED)
                .range("bytes=4194300-8388610"));
    assertThat(Arrays.mismatch(part.asByteArray(), Arrays.copyOfRange(content, 4194300, 8388611)))
        .isEqualTo(-1);
    assertThat(part.response().contentRange()).isEqualTo("bytes 4194300-8388610/9437184");
    assertThat(part.response().checksumCRC32()).isNull();
    assertError(
        416,
        "InvalidRange",
        () -> s3.getObject(request -> request.bucket(BUCKET).key("key").range("bytes=9437184-")));
  }

  @Test
  void evaluatesReadConditions() throws Exception {
    String etag = put("key", "content");
    String modified = send(sign("GET", "/photos/key", "")).headers().get("last-modified");
    String earlier = "Sat, 01 Jan 2000 00:00:00 GMT";
    assertThat(getOutcome(sign("GET", "/photos/key", "", "If-None-Match", "\"other\", W/" + etag)))
        .isEqualTo("304");
    assertThat(getOutcome(sign("GET", "/photos/key", "", "If-Modified-Since", modified)))
        .isEqualTo("304");
    assertThat(
            getOutcome(
                sign(
                    "GET",
                    "/photos/key",
                    "",
                    "If-Modified-Since",
                    modified,
                    "If-None-Match",
                    "other")))
        .isEqualTo("200");
    assertThat(getOutcome(sign("GET", "/photos/key", "", "If-Modified-Since", "x".repeat(65))))
        .isEqualTo("200");
    assertThat(getOutcome(sign("GET", "/photos/key", "", "If-Match", "other")))
        .isEqualTo("412 PreconditionFailed");
    assertThat(getOutcome(sign("GET", "/photos/key", "", "If-Unmodified-Since", earlier)))
        .isEqualTo("412 PreconditionFailed");
    assertThat(
            getOutcome(
                sign("GET", "/photos/key", "", "If-Unmodified-Since", earlier, "If-Match", etag)))
        .isEqualTo("200");
    assertThat(getOutcome(sign("GET", "/photos/key", "", "Range", "bytes=1-", "If-Range", etag)))
        .isEqualTo("206");
    assertThat(
            getOutcome(
                sign("GET", "/photos/key", "", "Range", "bytes=1-", "If-Range", "\"other\"")))
        .isEqualTo("200");
  }

  @Test
  void evaluatesWriteConditions() throws Exception {
    assertThat(getOutcome(sign("PUT", "/photos/key", "0", "If-Match", "*")))
        .isEqualTo("404 NoSuchKey");
    String etag = send(sign("PUT", "/photos/key", "1", "If-None-Match", "*")).headers().get("etag");
    assertThat(getOutcome(sign("PUT", "/photos/key", "2", "If-None-Match", "*")))
        .isEqualTo("412 PreconditionFailed");
    assertThat(getOutcome(sign("PUT", "/photos/key", "3", "If-Match", etag))).isEqualTo("200");
    assertThat(getOutcome(sign("DELETE", "/photos/key", "", "If-Match", etag)))
        .isEqualTo("412 PreconditionFailed");
    assertThat(getText("key")).isEqualTo("3");
  }

  @Test
  void storesHeadersAndAppliesOverrides() throws Exception {
    send(
        sign(
            "PUT",
            "/photos/key",
            "x",
            "Content-Encoding",
            "gzip, aws-chunked",
            "X-Amz-Meta-Owner",
            "b  c",
            "X-Amz-Meta-Owner",
            "a",
            "Content-Type",
            "image/png"));
    assertThat(
            send(sign(
                    "GET",
                    "/photos/key?response-content-disposition=inline%3B%20filename%3Da.png",
                    ""))
                .headers())
        .containsEntry("content-encoding", "gzip")
        .containsEntry("content-type", "image/png")
        .containsEntry("x-amz-meta-owner", "b  c,a")
        .containsEntry("content-disposition", "inline; filename=a.png");
    assertThat(getOutcome(sign("GET", "/photos/key?response-expires=a%0D%0Ab%3Ac", "")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getOutcome(sign("PUT", "/photos/key", "", "x-amz-meta-a", "x".repeat(2048))))
        .isEqualTo("400 MetadataTooLarge");
  }

  @Test
  void rereadsMetadataWhenABlobIsMissing() {
    put("old", createRandomBytes(2000));
    put("new", createRandomBytes(3000));
    long bucketId = registry.current.get(BUCKET).id();
    metadata.afterNextRead =
        () -> {
          ObjectRecord replaced = metadata.objects.get(ObjectKey.of(bucketId, "old"));
          metadata.putObject(
              ObjectKey.of(bucketId, "old"), metadata.objects.get(ObjectKey.of(bucketId, "new")));
          replaced.content().blobs().forEach(blobs.blobs::remove);
        };
    assertThat(get("old")).isEqualTo(createRandomBytes(3000));
    blobs.blobs.clear();
    assertError(503, "ServiceUnavailable", () -> get("old"));
  }

  @Test
  void mapsBackendFailures() throws IOException {
    metadata.admitting = false;
    assertThat(getOutcome(sign("PUT", "/photos/key", "x".repeat(5000)))).isEqualTo("503 SlowDown");
    assertError(503, "RequestThrottled", () -> put("key", createRandomBytes(5000)));
    assertThat(blobs.writtenBytes).hasValue(0);
    metadata.admitting = true;
    blobs.writePermit = failedFuture(new StorageFullException("full"));
    assertError(507, "InsufficientStorage", () -> put("key", createRandomBytes(5000)));
    assertError(404, "NoSuchKey", () -> get("key"));
    metadata.failure = new RpcException(RpcException.Code.UNAVAILABLE, "no leader");
    assertError(503, "ServiceUnavailable", () -> get("key"));
    assertError(
        503,
        "ServiceUnavailable",
        () ->
            s3.deleteObjects(request ->
                request
                    .bucket(BUCKET)
                    .delete(delete -> delete.objects(object -> object.key("key")))));
  }

  @Test
  void deletesManyObjectsWithAResultForEach() {
    put(" a\r", "1");
    put("b", "2");
    var result =
        s3.deleteObjects(request ->
            request
                .bucket(BUCKET)
                .delete(delete ->
                    delete.objects(
                        object -> object.key(" a\r"),
                        object -> object.key("missing"),
                        object -> object.key("b").eTag("other"))));
    assertThat(result.deleted()).extracting(DeletedObject::key).containsExactly(" a\r", "missing");
    assertThat(result.errors())
        .extracting(error -> error.key() + " " + error.code())
        .containsExactly("b PreconditionFailed");
    assertThat(metadata.objects).hasSize(1);
    List<ObjectIdentifier> tooMany =
        Collections.nCopies(1001, ObjectIdentifier.builder().key("b").build());
    assertError(
        400,
        "MalformedXML",
        () ->
            s3.deleteObjects(
                request -> request.bucket(BUCKET).delete(delete -> delete.objects(tooMany))));
  }

  @Test
  void copiesBytesHeadersAndTags() {
    byte[] content = createRandomBytes(9 * MIB);
    s3.putObject(
        request -> request.bucket(BUCKET).key("a b?+").metadata(Map.of("k", "v")).tagging("t=1"),
        RequestBody.fromBytes(content));
    var copy =
        CopyObjectRequest.builder()
            .sourceBucket(BUCKET)
            .sourceKey("a b?+")
            .destinationBucket(BUCKET)
            .destinationKey("copy")
            .build();
    s3.copyObject(copy);
    var copied =
        s3.getObjectAsBytes(
            request -> request.bucket(BUCKET).key("copy").checksumMode(ChecksumMode.ENABLED));
    assertThat(Arrays.mismatch(copied.asByteArray(), content)).isEqualTo(-1);
    assertThat(copied.response().metadata()).containsEntry("k", "v");
    assertThat(copied.response().checksumCRC32()).isNotNull();
    assertThat(copied.response().tagCount()).isEqualTo(1);
    assertThat(
            metadata.objects.values().stream().flatMap(object -> object.content().blobs().stream()))
        .doesNotHaveDuplicates();
    assertError(
        412,
        "PreconditionFailed",
        () -> s3.copyObject(copy.toBuilder().copySourceIfMatch("other").build()));
    assertError(
        400, "InvalidRequest", () -> s3.copyObject(copy.toBuilder().sourceKey("copy").build()));
    s3.copyObject(
        copy.toBuilder().sourceKey("copy").metadataDirective(MetadataDirective.REPLACE).build());
    assertThat(s3.headObject(request -> request.bucket(BUCKET).key("copy")).metadata()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"Accept, *", "If-Match, *"})
  void copyInPlaceUndoesNoConcurrentWrite(String headerName, String headerValue) throws Exception {
    put("key", "old");
    put("other", "new");
    ObjectKey key = metadata.objects.firstKey();
    String copy =
        sign(
            "PUT",
            "/photos/key",
            "",
            "x-amz-copy-source",
            "photos/key",
            "x-amz-metadata-directive",
            "REPLACE",
            headerName,
            headerValue);
    metadata.afterNextRead = () -> metadata.putObject(key, metadata.objects.lastEntry().getValue());
    assertThat(getOutcome(copy)).isEqualTo("503 ServiceUnavailable");
    assertThat(getText("key")).isEqualTo("new");
    metadata.afterNextRead =
        () -> metadata.applyMutation(new Mutation.DeleteObject(key, Condition.NONE));
    assertThat(getOutcome(copy)).isEqualTo("404 NoSuchKey");
    assertThat(metadata.objects).doesNotContainKey(key);
  }

  @Test
  void replacesAndDeletesTags() {
    put("key", "content");
    Tag tag = Tag.builder().key("a<").value("é").build();
    s3.putObjectTagging(
        request -> request.bucket(BUCKET).key("key").tagging(tagging -> tagging.tagSet(tag)));
    assertError(
        400,
        "InvalidTag",
        () ->
            s3.putObjectTagging(request ->
                request.bucket(BUCKET).key("key").tagging(tagging -> tagging.tagSet(tag, tag))));
    assertThat(s3.getObjectTagging(request -> request.bucket(BUCKET).key("key")).tagSet())
        .containsExactly(tag);
    s3.deleteObjectTagging(request -> request.bucket(BUCKET).key("key"));
    assertThat(s3.getObjectTagging(request -> request.bucket(BUCKET).key("key")).tagSet())
        .isEmpty();
    assertThat(getText("key")).isEqualTo("content");
  }

  @Test
  void rejectsUnsupportedRequestsWithoutAChange() throws Exception {
    put("key", "content");
    for (String request :
        List.of(
            sign("PUT", "/photos/key?torrent", "new"),
            sign("PUT", "/photos/key?futureFeature=1", "new"),
            sign("PUT", "/photos/key?partNumber=1", "new"),
            sign("DELETE", "/photos/key?futureFeature", ""),
            sign("DELETE", "/photos?website", ""),
            sign("GET", "/photos?inventory", ""),
            sign("PUT", "/photos/key", "new", "x-amz-server-side-encryption", "AES256"),
            sign("PUT", "/photos/key", "new", "x-amz-object-lock-future", "ON"),
            sign("PUT", "/photos/key", "new", "x-amz-write-offset-bytes", "7"),
            sign("PUT", "/photos/key", "new", "If-None-Match", "\"tag\""))) {
      assertThat(getOutcome(request)).as(request).isEqualTo("501 NotImplemented");
    }
    assertThat(getOutcome(sign("DELETE", "/photos/key?versionId=3", "")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getText("key")).isEqualTo("content");
  }
}
