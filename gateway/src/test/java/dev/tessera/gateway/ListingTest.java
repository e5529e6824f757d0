package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Object;

class ListingTest extends GatewayFixture {
  private static final List<String> KEYS =
      List.of("a", "a+", "a/", "a/b", "a/c/d", "a1", "b c/d", "b c/e", "\uE000", "\uD800\uDC00");
  private static final List<String> TOP_LEVEL =
      List.of("a", "a+", "a/", "a1", "b c/", "\uE000", "\uD800\uDC00");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 1000})
  void listsEachEntryOnceForAnyPageSize(int pageSize) {
    KEYS.forEach(key -> put(key, ""));
    var request =
        ListObjectsV2Request.builder()
            .bucket(BUCKET)
            .maxKeys(pageSize)
            .encodingType(EncodingType.URL);
    assertThat(s3.listObjectsV2Paginator(request.build()).contents())
        .extracting(S3Object::key)
        .isEqualTo(KEYS);
    List<String> names = new ArrayList<>();
    for (var page : s3.listObjectsV2Paginator(request.delimiter("/").build())) {
      page.contents().forEach(object -> names.add(object.key()));
      page.commonPrefixes().forEach(prefix -> names.add(prefix.prefix()));
    }
    assertThat(names).containsExactlyInAnyOrderElementsOf(TOP_LEVEL);
    names.clear();
    for (String marker = ""; marker != null; ) {
      var page =
          s3.listObjects(
              ListObjectsRequest.builder()
                  .bucket(BUCKET)
                  .delimiter("/")
                  .maxKeys(pageSize)
                  .marker(marker)
                  .build());
      page.contents().forEach(object -> names.add(object.key()));
      page.commonPrefixes().forEach(prefix -> names.add(prefix.prefix()));
      marker = page.nextMarker();
    }
    assertThat(names).containsExactlyInAnyOrderElementsOf(TOP_LEVEL);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 1000})
  void listsEachUploadOnceForAnyPageSize(int pageSize) {
    for (String key :
        KEYS.stream().flatMap(name -> Collections.nCopies(2, name).stream()).toList()) {
      s3.createMultipartUpload(request -> request.bucket(BUCKET).key(key));
    }
    var pages =
        s3.listMultipartUploadsPaginator(
            request -> request.bucket(BUCKET).delimiter("/").maxUploads(pageSize));
    assertThat(pages.uploads())
        .extracting(MultipartUpload::uploadId)
        .hasSize(10)
        .doesNotHaveDuplicates();
    assertThat(pages.commonPrefixes())
        .extracting(CommonPrefix::prefix)
        .containsExactly("a/", "b c/");
  }

  @Test
  void appliesPrefixStartAndLimit() throws Exception {
    KEYS.forEach(key -> put(key, ""));
    assertThat(
            s3.listObjectsV2(request -> request.bucket(BUCKET).prefix("a/").delimiter("/"))
                .contents())
        .extracting(S3Object::key)
        .containsExactly("a/", "a/b");
    assertThat(
            s3.listObjectsV2(request -> request.bucket(BUCKET).prefix("a").startAfter("a/b"))
                .contents())
        .extracting(S3Object::key)
        .containsExactly("a/c/d", "a1");
    assertThat(
            s3.listObjectVersionsPaginator(request -> request.bucket(BUCKET).maxKeys(3)).versions())
        .extracting(ObjectVersion::key)
        .isEqualTo(KEYS);
    var empty = s3.listObjectsV2(request -> request.bucket(BUCKET).maxKeys(0));
    assertThat(empty.keyCount()).isZero();
    assertThat(empty.isTruncated()).isFalse();
    assertThat(getOutcome(sign("GET", "/photos?max-keys=many", "")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getOutcome(sign("GET", "/photos?list-type=2&continuation-token=%21", "")))
        .isEqualTo("400 InvalidArgument");
  }
}
