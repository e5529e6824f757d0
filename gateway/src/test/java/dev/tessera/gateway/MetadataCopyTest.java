package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.ObjectRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResult;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** A copy onto the key of its source keeps the blobs, but only if it replaces that row. */
class MetadataCopyTest extends GatewayFixture {
  private static final String CONTENT = "0123456789".repeat(1_000);

  private ObjectKey key;
  private List<BlobRef> sourceBlobs;

  @BeforeEach
  void putSource() {
    put("key", CONTENT);
    key = metadata.objects.firstKey();
    sourceBlobs = getCurrentBlobs();
    blobs.writtenBytes.set(0);
  }

  @Test
  void replacesTheMetadataWithoutMovingBytes() {
    String etag = headObject().eTag();

    CopyObjectResult result = copyInPlace(_ -> {});

    assertThat(blobs.readBytes).hasValue(0);
    assertThat(blobs.writtenBytes).hasValue(0);
    assertThat(getCurrentBlobs()).isEqualTo(sourceBlobs);
    assertThat(result.eTag()).isEqualTo(etag).isEqualTo(headObject().eTag());
    assertThat(headObject().metadata()).isEqualTo(Map.of("album", "trip"));
    assertThat(getText("key")).isEqualTo(CONTENT);
  }

  @Test
  void keepsThePartsOfAMultipartObject() {
    String uploadId =
        s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    String partEtag =
        s3.uploadPart(
                request -> request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(1),
                RequestBody.fromString(CONTENT))
            .eTag();
    s3.completeMultipartUpload(request ->
        request
            .bucket(BUCKET)
            .key("key")
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(part -> part.partNumber(1).eTag(partEtag))));
    ObjectRecord source = metadata.objects.get(key);

    assertThat(copyInPlace(_ -> {}).eTag()).contains(source.summary().etag());

    assertThat(metadata.objects.get(key).multipart()).isEqualTo(source.multipart());
    assertThat(getCurrentBlobs()).isEqualTo(source.content().blobs());
  }

  @Test
  void writesNewBlobsOnceVersioningIsEnabled() {
    s3.putBucketVersioning(request ->
        request.bucket(BUCKET).versioningConfiguration(versioning -> versioning.status("Enabled")));

    copyInPlace(_ -> {});

    assertCopiedBytes();
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions()).hasSize(2);
  }

  @Test
  void writesNewBlobsForAnotherChecksumAlgorithm() {
    assertThat(copyInPlace(request -> request.checksumAlgorithm("SHA256")).checksumSHA256())
        .isNotNull();
    assertCopiedBytes();
  }

  @Test
  void writesNewBlobsUntilTheUpgradeIsFinalized() {
    metadata.wireVersion = Condition.Source.KEPT_CONTENT_VERSION - 1;
    copyInPlace(_ -> {});
    assertCopiedBytes();
  }

  @Test
  void doesNotReviveTheBlobsOfAnObjectThatIsDeletedMeanwhile() throws IOException {
    metadata.afterNextRead =
        () -> metadata.applyMutation(new Mutation.DeleteObject(key, Condition.NONE));

    String outcome =
        getOutcome(
            sign(
                "PUT",
                "/photos/key",
                "",
                "x-amz-copy-source",
                "photos/key",
                "x-amz-metadata-directive",
                "REPLACE"));

    assertThat(outcome).isEqualTo("404 NoSuchKey");
    assertThat(metadata.objects).isEmpty();
  }

  private void assertCopiedBytes() {
    assertThat(blobs.writtenBytes).hasValue(CONTENT.length());
    assertThat(getCurrentBlobs()).doesNotContainAnyElementsOf(sourceBlobs);
    assertThat(headObject().metadata()).isEqualTo(Map.of("album", "trip"));
    assertThat(getText("key")).isEqualTo(CONTENT);
  }

  private List<BlobRef> getCurrentBlobs() {
    return metadata.objects.get(key).content().blobs();
  }

  private HeadObjectResponse headObject() {
    return s3.headObject(request -> request.bucket(BUCKET).key("key"));
  }

  private CopyObjectResult copyInPlace(Consumer<CopyObjectRequest.Builder> options) {
    return s3.copyObject(request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey("key")
                .destinationBucket(BUCKET)
                .destinationKey("key")
                .metadataDirective("REPLACE")
                .metadata(Map.of("album", "trip"))
                .applyMutation(options))
        .copyObjectResult();
  }
}
