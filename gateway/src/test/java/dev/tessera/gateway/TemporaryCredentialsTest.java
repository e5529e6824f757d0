package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.gateway.session.Session;
import dev.tessera.gateway.session.SessionTokens;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.AssumeRoleRequest;
import software.amazon.awssdk.services.sts.model.Credentials;
import software.amazon.awssdk.services.sts.model.StsException;

/** AssumeRole through the AWS SDK, and the requests that its credentials sign. */
class TemporaryCredentialsTest extends GatewayFixture {
  private static final String ALICE_POLICY =
      """
      {"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::photos/alice/*"},
        {"Effect": "Allow", "Action": "s3:ListBucket*", "Resource": "arn:aws:s3:::photos",
         "Condition": {"StringLike": {"s3:prefix": "alice/*"}}},
        {"Effect": "Deny", "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::photos/alice/kept"}]}
      """;

  @Test
  void confinesAUserToTheirPrefix() throws Exception {
    List.of("aaron/a", "alice/kept", "alice2/a", "bob/a").forEach(key -> put(key, "private"));
    AwsSessionCredentials alice = assumeRole(ADMIN, request -> request.policy(ALICE_POLICY));
    try (S3Client user = createClient(alice).build()) {
      for (String content : List.of("first", "second")) {
        user.putObject(
            request -> request.bucket(BUCKET).key("alice/a"), RequestBody.fromString(content));
      }
      assertThat(
              user.getObjectAsBytes(request -> request.bucket(BUCKET).key("alice/a"))
                  .asUtf8String())
          .isEqualTo("second");
      assertThat(
              user.listObjectsV2(request -> request.bucket(BUCKET).prefix("alice/").startAfter("a"))
                  .contents())
          .extracting(object -> object.key())
          .containsExactly("alice/a", "alice/kept");
      var result =
          user.deleteObjects(request ->
              request
                  .bucket(BUCKET)
                  .delete(delete ->
                      delete.objects(
                          object -> object.key("alice/a"),
                          object -> object.key("alice/kept"),
                          object -> object.key("bob/a"))));
      assertThat(result.errors())
          .extracting(error -> error.key() + " " + error.code())
          .containsExactly("alice/kept AccessDenied", "bob/a AccessDenied");
    }
    for (String request :
        List.of(
            "GET /photos/bob/a",
            "GET /photos/bob/missing",
            "GET /photos/alice2/a",
            "GET /photos/bob/a?prefix=alice%2F",
            "GET /photos",
            "GET /photos?prefix=alice",
            "GET /photos?list-type=2&prefix=bob%2F",
            "GET /photos?versions&prefix=bob%2F",
            "GET /photos?uploads",
            "GET /",
            "PUT /photos/bob/a",
            "PUT /photos/alice/b?x-amz-copy-source=photos%2Fbob%2Fa",
            "DELETE /photos/alice/kept",
            "DELETE /photos?cors",
            "POST /missing?delete",
            "PUT /another")) {
      String[] parts = request.split(" ", 2);
      assertThat(getOutcome(signAs(alice, parts[0], parts[1])))
          .as(request)
          .isEqualTo("403 AccessDenied");
    }
    assertThat(
            send(signAs(alice, "HEAD", "/missing")
                    .replace("\r\n\r\n", "\r\nConnection: close\r\n\r\n"))
                .status())
        .isEqualTo(403);
    assertThat(
            getOutcome(
                signAs(alice, "PUT", "/photos/alice/b?x-amz-copy-source=photos%2Falice%2Fkept")))
        .isEqualTo("200");
    assertThat(metadata.objects).hasSize(5);
  }

  @Test
  void followsTheRightsOfItsKey() throws Exception {
    put("alice/a", "content");
    AwsSessionCredentials alice = assumeRole(ADMIN, request -> request.policy(ALICE_POLICY));
    accessKeys.put(
        "ADMIN",
        new AccessKey(
            "ADMIN",
            ADMIN.secretAccessKey(),
            "",
            List.of(new Grant(BUCKET, "", Permission.UPLOAD))));
    assertThat(getOutcome(signAs(alice, "PUT", "/photos/alice/b"))).isEqualTo("200");
    assertThat(getOutcome(signAs(alice, "PUT", "/photos/alice/a"))).isEqualTo("403 AccessDenied");
    assertThat(getOutcome(signAs(alice, "DELETE", "/photos/alice/a")))
        .isEqualTo("403 AccessDenied");
    keysAvailable = false;
    assertThat(getOutcome(signAs(alice, "GET", "/photos/alice/a")))
        .isEqualTo("503 ServiceUnavailable");
    keysAvailable = true;
    accessKeys.clear();
    assertThat(getOutcome(signAs(alice, "GET", "/photos/alice/a")))
        .isEqualTo("403 InvalidAccessKeyId");
  }

  @Test
  void bindsTheSecretToItsToken() throws Exception {
    AwsSessionCredentials alice = assumeRole(ADMIN, request -> request.policy(ALICE_POLICY));
    AwsSessionCredentials unrestricted = assumeRole(ADMIN, _ -> {});
    assertThat(getOutcome(signAs(alice, "GET", "/photos?prefix=alice%2F"))).isEqualTo("200");
    assertThat(getOutcome(signAs(unrestricted, "GET", "/photos"))).isEqualTo("200");
    Map.of(
            unrestricted.sessionToken(),
            "SignatureDoesNotMatch",
            "ADMIN.!",
            "SignatureDoesNotMatch",
            "text",
            "InvalidToken")
        .forEach((token, code) -> {
          try (S3Client user =
              createClient(alice.toBuilder().sessionToken(token).build()).build()) {
            assertError(
                code.equals("InvalidToken") ? 400 : 403,
                code,
                () -> user.listObjectsV2(request -> request.bucket(BUCKET)));
          }
        });
    assertThat(
            getOutcome(
                signAs(
                    AwsBasicCredentials.create(alice.accessKeyId(), alice.secretAccessKey()),
                    "GET",
                    "/photos")))
        .isEqualTo("403 InvalidAccessKeyId");
  }

  @Test
  void expiresAlsoDuringAnUpload() throws Exception {
    Instant expiration = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 4);
    SessionTokens.Credentials issued =
        new SessionTokens()
            .issueCredentials(
                accessKeys.get("ADMIN"),
                new Session("alice", expiration.getEpochSecond(), SessionPolicy.UNRESTRICTED));
    var user = AwsSessionCredentials.create(issued.accessKeyId(), issued.secret(), issued.token());
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(
          signAs(
              user,
              _ -> {},
              "PUT",
              "/photos/late",
              null,
              "Expect",
              "100-continue",
              "Transfer-Encoding",
              "chunked"));
      assertThat(connection.receive().status()).isEqualTo(100);
      await().until(() -> Instant.now().isAfter(expiration));
      assertThat(connection.send("0\r\n\r\n").receive().getOutcome()).isEqualTo("400 ExpiredToken");
    }
    assertThat(getOutcome(signAs(user, "GET", "/photos"))).isEqualTo("400 ExpiredToken");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void rejectsWhatAssumeRoleDoesNotSupport() throws Exception {
    assertStsError("ValidationError", ADMIN, request -> request.durationSeconds(43_201));
    assertStsError("ValidationError", ADMIN, request -> request.roleSessionName("a\nb"));
    assertStsError("ValidationError", ADMIN, request -> request.externalId("external"));
    assertStsError(
        "ValidationError",
        ADMIN,
        request -> request.policyArns(arn -> arn.arn("arn:aws:iam::aws:policy/ReadOnlyAccess")));
    assertStsError("ValidationError", ADMIN, request -> request.policy("x".repeat(20_000)));
    assertStsError("PackedPolicyTooLarge", ADMIN, request -> request.policy("x".repeat(2_049)));
    assertStsError("MalformedPolicyDocument", ADMIN, request -> request.policy(""));
    assertStsError("SignatureDoesNotMatch", AwsBasicCredentials.create("ADMIN", "wrong"), _ -> {});
    assertStsError(
        "AccessDenied", assumeRole(ADMIN, request -> request.policy(ALICE_POLICY)), _ -> {});
    String body = "Action=AssumeRole&DurationSeconds=1000";
    String signed =
        sign(
            signing -> signing.putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "sts"),
            "POST",
            "/",
            body);
    assertThat(getOutcome(signed)).isEqualTo("200");
    assertThat(getOutcome(signed.replace("Seconds=1000", "Seconds=9000")))
        .isEqualTo("403 SignatureDoesNotMatch");
    assertThat(getOutcome(sign("POST", "/", body))).isEqualTo("400 AuthorizationHeaderMalformed");
  }

  @Test
  void hidesBucketsFromASessionThatMayDoNothing() throws Exception {
    String policy =
        """
        {"Version": "2012-10-17", "Statement": [
          {"Effect": "Allow", "Action": "s3:*", "Resource": "*"},
          {"Effect": "Deny", "Action": "s3:*", "Resource": "*"}]}
        """;
    AwsSessionCredentials denied = assumeRole(ADMIN, request -> request.policy(policy));
    String deletion = "<Delete><Object><Key>a</Key></Object></Delete>";
    for (String bucket : List.of("/photos", "/missing")) {
      assertThat(getOutcome(signAs(denied, "PUT", bucket))).isEqualTo("403 AccessDenied");
      assertThat(getOutcome(signAs(denied, _ -> {}, "POST", bucket + "?delete", deletion)))
          .isEqualTo("403 AccessDenied");
    }
    AwsSessionCredentials alice = assumeRole(ADMIN, request -> request.policy(ALICE_POLICY));
    assertThat(getOutcome(signAs(alice, "PUT", "/photos")))
        .isEqualTo("409 BucketAlreadyOwnedByYou");
  }

  @ParameterizedTest
  @CsvSource({"alice client=192.0.2.7, 3600", "alice, 86400"})
  void rejectsASessionThatAssumeRoleWouldNotIssue(String name, long durationSeconds)
      throws Exception {
    long expirationSeconds = Instant.now().getEpochSecond() + durationSeconds;
    SessionTokens.Credentials issued =
        new SessionTokens()
            .issueCredentials(
                accessKeys.get("ADMIN"),
                new Session(name, expirationSeconds, SessionPolicy.UNRESTRICTED));
    var user = AwsSessionCredentials.create(issued.accessKeyId(), issued.secret(), issued.token());
    assertThat(getOutcome(signAs(user, "GET", "/photos"))).isEqualTo("400 InvalidToken");
  }

  private String signAs(AwsCredentials credentials, String method, String target) {
    return signAs(credentials, _ -> {}, method, target, "");
  }

  private void assertStsError(
      String code, AwsCredentials caller, Consumer<AssumeRoleRequest.Builder> options) {
    assertThatThrownBy(() -> assumeRole(caller, options))
        .isInstanceOfSatisfying(
            StsException.class, e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(code));
  }

  private AwsSessionCredentials assumeRole(
      AwsCredentials caller, Consumer<AssumeRoleRequest.Builder> options) {
    try (StsClient sts =
        StsClient.builder()
            .endpointOverride(getEndpoint())
            .region(Region.US_EAST_1)
            .credentialsProvider(StaticCredentialsProvider.create(caller))
            .build()) {
      Credentials issued =
          sts.assumeRole(request ->
                  options.accept(
                      request
                          .roleArn("arn:aws:iam::000000000000:role/user")
                          .roleSessionName("alice")))
              .credentials();
      assertThat(issued.expiration())
          .isBetween(Instant.now().plusSeconds(3_000), Instant.now().plusSeconds(3_600));
      return AwsSessionCredentials.create(
          issued.accessKeyId(), issued.secretAccessKey(), issued.sessionToken());
    }
  }
}
