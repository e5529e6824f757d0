package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** A page of ListObjectVersions ends at a null version, which may change before the next page. */
class NullVersionMarkerTest extends GatewayFixture {
  private static final String KEY = "key";

  @ParameterizedTest(name = "olderCount={0}, newerCount={1}, change={2}")
  @CsvSource({
    "0, 0, REMOVE", "0, 2, REMOVE", "2, 0, REMOVE", "2, 2, REMOVE",
    "0, 0, REPLACE", "0, 2, REPLACE", "2, 0, REPLACE", "2, 2, REPLACE",
    "0, 0, NONE", "0, 2, NONE", "2, 0, NONE", "2, 2, NONE"
  })
  void listsExactlyTheOlderVersionsOnTheNextPage(int olderCount, int newerCount, Change change) {
    List<String> expectedIds = createVersions(olderCount, newerCount);
    ListObjectVersionsResponse page = listFirstPage(newerCount + 1);
    assertThat(page.versions().getLast().versionId()).isEqualTo("null");

    if (change == Change.REMOVE) {
      removeNullVersion();
    } else if (change == Change.REPLACE) {
      setVersioning("Suspended");
      put(KEY, "replacement");
    }

    assertThat(listIdsAfter(page.nextVersionIdMarker())).isEqualTo(expectedIds);
  }

  @Test
  void continuesFromTheIdOfAnExistingNullVersion() {
    List<String> expectedIds = createVersions(2, 2);
    assertThat(listIdsAfter("null")).isEqualTo(expectedIds);
  }

  @Test
  void continuesFromTheIdOfARemovedNullVersion() {
    List<String> expectedIds = createVersions(2, 2);
    removeNullVersion();
    assertThat(listIdsAfter("null")).isEqualTo(expectedIds);
  }

  @Test
  void forgetsARemovedNullVersionAfterALaterOne() {
    createVersions(2, 2);
    removeNullVersion();
    List<String> expectedIds =
        listFirstPage(100).versions().stream().map(ObjectVersion::versionId).toList();
    setVersioning("Suspended");
    put(KEY, "second null version");
    removeNullVersion();

    assertThat(listIdsAfter("null")).isEqualTo(expectedIds);
  }

  @Test
  void deletesABucketWhoseNullVersionWasRemovedFirst() {
    createVersions(2, 2);
    removeNullVersion();
    for (ObjectVersion version : listFirstPage(100).versions()) {
      s3.deleteObject(
          request -> request.bucket(BUCKET).key(version.key()).versionId(version.versionId()));
    }

    assertThat(s3.deleteBucket(request -> request.bucket(BUCKET)).sdkHttpResponse().statusCode())
        .isEqualTo(204);
  }

  /** An assumption of docs/guarantees.md. A client that has listed the new one sends the same. */
  @Test
  void continuesFromTheNullVersionThatHasReplacedTheListedOne() {
    List<String> olderIds = createVersions(2, 2);
    setVersioning("Suspended");
    put(KEY, "replacement");

    assertThat(listIdsAfter("null"))
        .hasSize(2 + olderIds.size())
        .endsWith(olderIds.toArray(String[]::new));
  }

  @Test
  void returnsTheMarkerNullForALatestVersion() {
    createVersions(2, 0);
    assertThat(listFirstPage(1).nextVersionIdMarker()).isEqualTo("null");
  }

  @Test
  void rejectsAMarkerAsAVersionId() {
    createVersions(2, 2);
    String marker = listFirstPage(3).nextVersionIdMarker();
    assertError(
        400,
        "InvalidArgument",
        () -> s3.deleteObject(request -> request.bucket(BUCKET).key(KEY).versionId(marker)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null-", "null--1", "null-x", "null-9999999999999999999"})
  void rejectsAMalformedMarker(String marker) {
    assertError(400, "InvalidArgument", () -> listIdsAfter(marker));
  }

  enum Change {
    REMOVE,
    REPLACE,
    NONE
  }

  /** Returns the IDs that follow the null version of {@code KEY}, including that of a later key. */
  private List<String> createVersions(int olderCount, int newerCount) {
    List<String> followingIds = new ArrayList<>();
    if (olderCount > 0) {
      setVersioning("Enabled");
      for (int count = 0; count < olderCount; count++) {
        followingIds.addFirst(putVersion(KEY));
      }
      setVersioning("Suspended");
    }
    put(KEY, "null version");
    setVersioning("Enabled");
    for (int count = 0; count < newerCount; count++) {
      putVersion(KEY);
    }
    followingIds.add(putVersion("later-key"));
    return followingIds;
  }

  private ListObjectVersionsResponse listFirstPage(int maxKeys) {
    return s3.listObjectVersions(request -> request.bucket(BUCKET).maxKeys(maxKeys));
  }

  private List<String> listIdsAfter(String marker) {
    return s3
        .listObjectVersions(
            request -> request.bucket(BUCKET).keyMarker(KEY).versionIdMarker(marker))
        .versions()
        .stream()
        .map(ObjectVersion::versionId)
        .toList();
  }

  private void removeNullVersion() {
    s3.deleteObject(request -> request.bucket(BUCKET).key(KEY).versionId("null"));
  }

  private void setVersioning(String status) {
    s3.putBucketVersioning(request ->
        request.bucket(BUCKET).versioningConfiguration(versioning -> versioning.status(status)));
  }

  private String putVersion(String key) {
    return s3.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(key))
        .versionId();
  }
}
