package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectRecord;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write commits between the read and the commit of a copy onto the same key. */
class SelfCopyTest extends GatewayFixture {
  private static final List<Attribute> NEW_TAGS = List.of(new Attribute("state", "keep"));
  private static final String UNAVAILABLE = "503 ServiceUnavailable";

  private ObjectKey key;
  private ObjectRecord replacement;

  @BeforeEach
  void putObjects() {
    put("key", "old");
    put("other", "new");
    key = metadata.objects.firstKey();
    replacement = metadata.objects.lastEntry().getValue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?versionId=null"})
  void keepsAConcurrentTagChange(String query) throws IOException {
    assertThat(copyDuring(new Mutation.SetTags(key, NEW_TAGS), query)).isEqualTo(UNAVAILABLE);
    assertThat(copy(query)).startsWith("200");
    assertThat(metadata.objects.get(key).tags()).isEqualTo(NEW_TAGS);
  }

  @Test
  void keepsAConcurrentPutOfTheSameBytes() throws IOException {
    ObjectRecord tagged = metadata.objects.get(key).withTags(NEW_TAGS);
    assertThat(copyDuring(createPut(tagged), "")).isEqualTo(UNAVAILABLE);
    assertThat(metadata.objects.get(key).tags()).isEqualTo(NEW_TAGS);
  }

  @Test
  void keepsAConcurrentPutOrDeleteOfTheNullVersion() throws IOException {
    assertThat(copyDuring(createPut(replacement), "?versionId=null")).isEqualTo(UNAVAILABLE);
    assertThat(getText("key")).isEqualTo("new");
    assertThat(copyDuring(new Mutation.DeleteObject(key, Condition.NONE), "?versionId=null"))
        .isEqualTo("404 NoSuchVersion");
    assertThat(metadata.objects).doesNotContainKey(key);
  }

  @Test
  void keepsAConcurrentPutThatReplacesANoncurrentNullVersion() throws IOException {
    setVersioning("Enabled");
    put("key", "second");
    setVersioning("Suspended");
    assertThat(copyDuring(createPut(replacement), "?versionId=null")).isEqualTo(UNAVAILABLE);
    assertThat(getText("key")).isEqualTo("new");
  }

  @Test
  void checksTheSourceBesideTheClientsCondition() throws IOException {
    assertThat(copy("", "If-Match", "other")).isEqualTo("412 PreconditionFailed");
    assertThat(copyDuring(createPut(replacement), "", "If-Match", replacement.summary().etag()))
        .isEqualTo(UNAVAILABLE);
    assertThat(getText("key")).isEqualTo("new");
    assertThat(copyDuring(new Mutation.DeleteObject(key, Condition.NONE), "", "If-None-Match", "*"))
        .isEqualTo("404 NoSuchKey");
    assertThat(metadata.objects).doesNotContainKey(key);
  }

  @Test
  void checksTheSourceForAKeyThatMayNotOverwrite() throws IOException {
    setVersioning("Enabled");
    List<Grant> grants =
        List.of(new Grant("*", "", Permission.UPLOAD), new Grant(BUCKET, "", Permission.READ));
    accessKeys.put("ADMIN", new AccessKey("ADMIN", ADMIN.secretAccessKey(), "", grants));
    assertThat(copyDuring(createPut(replacement), "")).isEqualTo(UNAVAILABLE);
    assertThat(getText("key")).isEqualTo("new");
  }

  @Test
  void ignoresTheTimeInWhichReplicasMayDiffer() throws IOException {
    ObjectRecord later = metadata.objects.get(key).withLastModified(4_000_000_000_000L);
    assertThat(copyDuring(createPut(later), "")).startsWith("200");
  }

  @Test
  void restoresAVersionThatAConcurrentPutMakesNoncurrent() throws IOException {
    setVersioning("Enabled");
    assertThat(copyDuring(createPut(replacement), "?versionId=null")).startsWith("200");
    assertThat(getText("key")).isEqualTo("old");
  }

  @Test
  void acceptsACopyThatOnlyNamesAStorageClass() {
    s3.copyObject(request ->
        request
            .sourceBucket(BUCKET)
            .sourceKey("key")
            .destinationBucket(BUCKET)
            .destinationKey("key")
            .storageClass("STANDARD_IA"));
    assertThat(getText("key")).isEqualTo("old");
  }

  private Mutation createPut(ObjectRecord object) {
    return new Mutation.PutObject(key, object, Condition.NONE);
  }

  private String copyDuring(Mutation write, String query, String... headers) throws IOException {
    metadata.afterNextRead = () -> metadata.applyMutation(write);
    return copy(query, headers);
  }

  private String copy(String query, String... headers) throws IOException {
    Stream<String> copyHeaders =
        Stream.of("x-amz-copy-source", "photos/key" + query, "x-amz-metadata-directive", "REPLACE");
    return getOutcome(
        sign(
            "PUT",
            "/photos/key",
            "",
            Stream.concat(copyHeaders, Stream.of(headers)).toArray(String[]::new)));
  }

  private void setVersioning(String status) {
    s3.putBucketVersioning(request ->
        request.bucket(BUCKET).versioningConfiguration(versioning -> versioning.status(status)));
  }
}
