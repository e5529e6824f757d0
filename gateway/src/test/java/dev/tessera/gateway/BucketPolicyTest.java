package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.gateway.session.Session;
import dev.tessera.gateway.session.SessionTokens;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.services.s3.S3Client;

/** Bucket policies and the public access block. Policies are written with single quotes here. */
class BucketPolicyTest extends GatewayFixture {
  private static final String PUBLIC_ALBUM =
      "{'Effect':'Allow','Principal':'*','Action':'s3:GetObject','Resource':'arn:aws:s3:::photos/album/*'}";
  private static final String DENIED = "403 AccessDenied";

  @Test
  void refusesAPublicPolicyUntilTheBlockIsLifted() throws IOException {
    put("album/a", "shared");
    assertThat(send(sign("GET", "/photos?publicAccessBlock", "")).body())
        .contains("<BlockPublicAcls>true<", "<BlockPublicPolicy>true<");
    assertThat(getOutcome(sign("PUT", "/photos?policy", formatPolicy(PUBLIC_ALBUM))))
        .isEqualTo(DENIED);
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a"))).isEqualTo(DENIED);
    assertError(
        404, "NoSuchBucketPolicy", () -> s3.getBucketPolicy(request -> request.bucket(BUCKET)));

    publishAlbum();
    assertThat(s3.getBucketPolicy(request -> request.bucket(BUCKET)).policy())
        .isEqualTo(formatPolicy(PUBLIC_ALBUM));
    assertThat(
            s3.getBucketPolicyStatus(request -> request.bucket(BUCKET)).policyStatus().isPublic())
        .isTrue();
    assertError(
        404,
        "NoSuchPublicAccessBlockConfiguration",
        () -> s3.getPublicAccessBlock(request -> request.bucket(BUCKET)));
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a"))).isEqualTo("200");

    s3.putPublicAccessBlock(request ->
        request
            .bucket(BUCKET)
            .publicAccessBlockConfiguration(block -> block.restrictPublicBuckets(true)));
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a"))).isEqualTo(DENIED);
    assertThat(getText("album/a")).isEqualTo("shared");

    s3.deletePublicAccessBlock(request -> request.bucket(BUCKET));
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a"))).isEqualTo("200");
    s3.deleteBucketPolicy(request -> request.bucket(BUCKET));
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a"))).isEqualTo(DENIED);
  }

  @Test
  void servesOnlyTheCurrentObjectsOfAPublicPrefix() throws IOException {
    put("album/a", "shared");
    put("album2/a", "private");
    publishAlbum();
    AwsCredentials stranger = addKey("STRANGER");

    RawConnection.Response response = send(formatUnsigned("GET", "/photos/album/a?cache-key=1"));
    assertThat(response.body()).isEqualTo("shared");
    assertThat(response.headers()).containsEntry("cache-control", "public, max-age=10");
    assertThat(getOutcome(signAs(stranger, "GET", "/photos/album/a"))).isEqualTo("200");
    for (String request :
        List.of(
            "GET /photos/album/missing",
            "GET /photos/album2/a",
            "GET /missing/album/a",
            "GET /photos/album/a?versionId=null",
            "GET /photos/album/a?tagging",
            "GET /photos/album/a?acl",
            "GET /photos/album/a?attributes",
            "GET /photos?prefix=album%2F",
            "GET /photos?changes&prefix=album%2F",
            "GET /photos?policy",
            "PUT /photos/album/a",
            "DELETE /photos/album/a")) {
      String[] parts = request.split(" ", 2);
      RawConnection.Response unsigned = send(formatUnsigned(parts[0], parts[1]));
      assertThat(unsigned.getOutcome()).as(request).isEqualTo(DENIED);
      assertThat(unsigned.body()).as(request).contains("The request is not signed.");
      assertThat(getOutcome(signAs(stranger, parts[0], parts[1]))).as(request).isEqualTo(DENIED);
    }
    String override = "/photos/album/a?response-content-type=text%2Fhtml";
    assertThat(getOutcome(formatUnsigned("GET", override))).isEqualTo("400 InvalidRequest");
    assertThat(getOutcome(signAs(stranger, "GET", override))).isEqualTo("400 InvalidRequest");
    assertThat(getOutcome(sign("GET", override, ""))).isEqualTo("200");
    assertThat(getOutcome(sign("GET", "/photos/album/missing", ""))).isEqualTo("404 NoSuchKey");
  }

  @Test
  void omitsTheTagCountFromAPublicRead() throws IOException {
    assertThat(getOutcome(sign("PUT", "/photos/album/a", "shared", "x-amz-tagging", "flagged=yes")))
        .isEqualTo("200");
    publishAlbum();

    RawConnection.Response response = send(formatUnsigned("GET", "/photos/album/a"));
    assertThat(response.body()).isEqualTo("shared");
    assertThat(response.headers()).doesNotContainKey("x-amz-tagging-count");
    assertThat(send(sign("GET", "/photos/album/a", "")).headers())
        .containsEntry("x-amz-tagging-count", "1");
  }

  @Test
  void failsPublicReadsWhileThePoliciesMayBeOutdated() throws IOException {
    put("album/a", "shared");
    publishAlbum();
    keysAvailable = false;
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a")))
        .isEqualTo("503 ServiceUnavailable");
  }

  @Test
  void doesNotApplyAPublicPolicyToALaterBucketOfItsName() throws IOException {
    publishAlbum();
    long firstId = registry.current.get(BUCKET).id();
    var outdated = registry.getCachedBucket(BUCKET);
    s3.deleteBucket(request -> request.bucket(BUCKET));
    s3.createBucket(request -> request.bucket(BUCKET));
    put("album/a", "private");
    assertThat(registry.current.get(BUCKET).id()).isNotEqualTo(firstId);
    registry.cached.put(BUCKET, outdated);
    assertThat(getOutcome(formatUnsigned("GET", "/photos/album/a"))).isEqualTo(DENIED);
  }

  @Test
  void revokesOneSessionForEveryKindOfRequest() throws IOException {
    put("a", "private");
    s3.createBucket(request -> request.bucket("other"));
    AwsCredentials stolen = createSession("alice-phone");
    AwsCredentials sibling = createSession("alice-phone2");
    putPolicy(formatDenial("s3:*", "'StringEquals':{'aws:userid':'ADMIN:alice-phone'}"));
    for (String request :
        List.of(
            "GET /photos/a",
            "GET /photos",
            "GET /photos?acl",
            "GET /photos?location",
            "PUT /photos/b",
            "PUT /other/b?x-amz-copy-source=photos%2Fa",
            "DELETE /photos/b",
            "DELETE /photos?policy")) {
      String[] parts = request.split(" ", 2);
      assertThat(getOutcome(signAs(stolen, parts[0], parts[1]))).as(request).isEqualTo(DENIED);
      assertThat(getOutcome(signAs(sibling, parts[0], parts[1]))).as(request).startsWith("20");
    }
  }

  @Test
  void deniesSingleEntriesOfABatchDeletion() {
    put("album/a", "kept");
    put("b", "deleted");
    putPolicy(PUBLIC_ALBUM.replace("Allow", "Deny").replace("GetObject", "DeleteObject"));
    var result =
        s3.deleteObjects(request ->
            request
                .bucket(BUCKET)
                .delete(delete ->
                    delete.objects(object -> object.key("album/a"), object -> object.key("b"))));
    assertThat(result.errors())
        .extracting(error -> error.key() + " " + error.code())
        .containsExactly("album/a AccessDenied");
    assertThat(metadata.objects).hasSize(1);
  }

  @Test
  void deniesAnUploadThatBeganBeforeThePolicy() throws IOException {
    String request = sign("PUT", "/photos/a", "content", "Expect", "100-continue");
    int bodyIndex = request.length() - "content".length();
    try (RawConnection connection = new RawConnection(address)) {
      assertThat(connection.send(request.substring(0, bodyIndex)).receive().status())
          .isEqualTo(100);
      putPolicy(formatDenial("s3:PutObject", "'Bool':{'aws:SecureTransport':false}"));
      assertThat(connection.send("content").receive().getOutcome()).isEqualTo(DENIED);
    }
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void letsOnlyAClusterAdministratorRemoveAPolicyThatDeniesEverything() throws IOException {
    AwsCredentials owner = addKey("OWNER", new Grant(BUCKET, "", Permission.ADMIN));
    putPolicy(formatDenial("s3:*", "'Null':{'aws:userid':'false'}"));
    assertThat(getOutcome(sign("GET", "/photos", ""))).isEqualTo(DENIED);
    assertThat(getOutcome(signAs(owner, "DELETE", "/photos?policy"))).isEqualTo(DENIED);
    s3.deleteBucketPolicy(request -> request.bucket(BUCKET));
    try (S3Client client = createClient(owner).build()) {
      assertThat(client.listObjectsV2(request -> request.bucket(BUCKET)).contents()).isEmpty();
    }
  }

  @Test
  void deniesEverythingUnderAStoredPolicyThatDoesNotParse() throws IOException {
    registry.configureBucket(registry.current.get(BUCKET), "policy", "{}", Long.MAX_VALUE).join();
    assertThat(getOutcome(sign("GET", "/photos", ""))).isEqualTo(DENIED);
    s3.deleteBucketPolicy(request -> request.bucket(BUCKET));
    assertThat(getOutcome(sign("GET", "/photos", ""))).isEqualTo("200");
  }

  @Test
  void acknowledgesAChangeOnlyOnceItHasPropagated() throws IOException {
    registry.propagation =
        CompletableFuture.failedFuture(
            new RpcException(RpcException.Code.UNAVAILABLE, "A group has no majority"));
    assertThat(getOutcome(sign("DELETE", "/photos?policy", "")))
        .isEqualTo("503 ServiceUnavailable");
  }

  @Test
  void refusesAPolicyThatAnOlderGatewayWouldIgnore() throws IOException {
    metadata.wireVersion = WireVersions.VERSION_4 - 1;
    RawConnection.Response response =
        send(sign("PUT", "/photos?policy", formatPolicy(PUBLIC_ALBUM.replace("Allow", "Deny"))));
    assertThat(response.getOutcome()).isEqualTo("501 NotImplemented");
    assertThat(response.body()).contains("upgrade finalize");
  }

  @Test
  void acceptsAByteOrderMarkAndNamesAnotherEncoding() throws IOException {
    String policy = formatPolicy(PUBLIC_ALBUM.replace("Allow", "Deny")) + "\r\n";
    String saved = new String(("\uFEFF" + policy).getBytes(UTF_8), ISO_8859_1);
    assertThat(getOutcome(sign("PUT", "/photos?policy", saved))).isEqualTo("204");
    assertThat(send(sign("GET", "/photos?policy", "")).body()).isEqualTo(policy);
    assertThat(send(sign("PUT", "/photos?policy", "\u00ff\u00fe{\0")).body()).contains("UTF-8");
  }

  private void publishAlbum() {
    s3.deletePublicAccessBlock(request -> request.bucket(BUCKET));
    putPolicy(PUBLIC_ALBUM);
  }

  private void putPolicy(String statement) {
    s3.putBucketPolicy(request -> request.bucket(BUCKET).policy(formatPolicy(statement)));
  }

  private static String formatPolicy(String statement) {
    return ("{'Version':'2012-10-17','Statement':[" + statement + "]}").replace('\'', '"');
  }

  private static String formatDenial(String action, String condition) {
    return "{'Effect':'Deny','Principal':{'AWS':'*'},'Action':'%s','Resource':['arn:aws:s3:::photos','arn:aws:s3:::photos/*'],'Condition':{%s}}"
        .formatted(action, condition);
  }

  private static String formatUnsigned(String method, String target) {
    return method + " " + target + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
  }

  private String signAs(AwsCredentials credentials, String method, String target) {
    return signAs(credentials, _ -> {}, method, target, "");
  }

  private AwsCredentials addKey(String id, Grant... grants) {
    accessKeys.put(id, new AccessKey(id, "secret", "", List.of(grants)));
    return AwsBasicCredentials.create(id, "secret");
  }

  private AwsCredentials createSession(String name) {
    Session session =
        new Session(name, System.currentTimeMillis() / 1000 + 900, SessionPolicy.UNRESTRICTED);
    SessionTokens.Credentials issued =
        new SessionTokens().issueCredentials(accessKeys.get("ADMIN"), session);
    return AwsSessionCredentials.create(issued.accessKeyId(), issued.secret(), issued.token());
  }
}
