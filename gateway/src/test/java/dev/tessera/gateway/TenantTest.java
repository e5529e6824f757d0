package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** The requests about tenants, from HTTP to the real state machine. */
class TenantTest extends GatewayFixture {
  private static final String ALICE = "&prefix=u%2Falice%2F";

  private RawConnection.Response call(String method, String query, String body) throws IOException {
    return send(sign(method, "/" + BUCKET + "?" + query, body));
  }

  private RawConnection.Response read(String query) throws IOException {
    return call("GET", query, null);
  }

  private String configureTenants(String elements) throws IOException {
    return call("PUT", "tenants", "<TenantConfiguration>" + elements + "</TenantConfiguration>")
        .getOutcome();
  }

  private void enableTenants(long quotaBytes) throws IOException {
    assertThat(configureTenants("<Depth>2</Depth><QuotaBytes>" + quotaBytes + "</QuotaBytes>"))
        .isEqualTo("200");
  }

  private static List<String> listTexts(RawConnection.Response response, String element) {
    assertThat(response.getOutcome()).isEqualTo("200");
    return Pattern.compile("<" + element + ">([^<]*)<")
        .matcher(response.body())
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private static String getToken(RawConnection.Response response) {
    return "&continuation-token=" + listTexts(response, "NextContinuationToken").getFirst();
  }

  private void delete(String key) {
    s3.deleteObject(request -> request.bucket(BUCKET).key(key));
  }

  private ObjectKey createKey(String name) {
    return ObjectKey.of(registry.getCachedBucket(BUCKET).id(), name);
  }

  @Test
  void returnsEachKeysLatestChangeInCommitOrder() throws IOException {
    enableTenants(100);
    put("u/alice/gone", "1");
    put("u/alice/a<", "1");
    put("u/alice/b", "1");
    put("u/bob/a", "1");
    delete("u/alice/gone");
    RawConnection.Response first = read("changes&max-keys=1" + ALICE);
    assertThat(listTexts(first, "Key")).containsExactly("u/alice/a&lt;");
    assertThat(listTexts(first, "IsTruncated")).containsExactly("true");
    delete("u/alice/a<");
    put("u/alice/b", "22");

    RawConnection.Response second = read("changes" + ALICE + getToken(first));

    assertThat(listTexts(second, "Key")).containsExactly("u/alice/a&lt;", "u/alice/b");
    assertThat(listTexts(second, "IsDeleted")).containsExactly("true", "false");
    assertThat(listTexts(second, "Size")).containsExactly("2");
    assertThat(listTexts(read("changes" + ALICE + getToken(second)), "Key")).isEmpty();
  }

  @Test
  void refusesATokenThatWouldSkipChanges() throws IOException {
    enableTenants(100);
    put("u/alice/a", "1");
    put("u/alice/x/b", "1");
    String token = getToken(read("changes" + ALICE));
    assertThat(read("changes" + ALICE + getToken(read("changes" + ALICE + "x"))).getOutcome())
        .isEqualTo("400 InvalidArgument");
    delete("u/alice/a");
    String laterToken = getToken(read("changes" + ALICE + token));

    metadata.applyMutation(new Mutation.PurgeTenant(createKey("u/alice/"), Long.MAX_VALUE));

    assertThat(read("changes" + ALICE + token).getOutcome())
        .isEqualTo("410 ContinuationTokenExpired");
    assertThat(read("changes" + ALICE + laterToken).getOutcome()).isEqualTo("200");
    metadata.restartGroup(new LostDates(KeyRange.ALL, 0, 1));
    assertThat(read("changes" + ALICE + laterToken).getOutcome())
        .isEqualTo("503 ServiceUnavailable");
    put("u/alice/c", "1");
    assertThat(read("changes" + ALICE + laterToken).getOutcome())
        .isEqualTo("410 ContinuationTokenExpired");
  }

  @Test
  void waitsForAChangeBelowItsPrefix() throws IOException {
    enableTenants(100);
    String query = "changes" + ALICE + "x%2F";
    String token = getToken(read(query + "&wait=1"));
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(sign("GET", "/" + BUCKET + "?" + query + token + "&wait=300", null));
      put("u/alice/other", "1");
      put("u/alice/x/1", "1");
      assertThat(listTexts(connection.receive(), "Key")).containsExactly("u/alice/x/1");
    }
  }

  @Test
  void revealsNoChangeAfterTheWaitingKeyHasLostItsRight() throws IOException {
    enableTenants(100);
    accessKeys.put(
        "PHONE",
        new AccessKey(
            "PHONE",
            "secret",
            "",
            List.of(new AccessKey.Grant(BUCKET, "u/alice/", AccessKey.Permission.WRITE))));
    AwsBasicCredentials phone = AwsBasicCredentials.create("PHONE", "secret");
    assertThat(getOutcome(signAs(phone, _ -> {}, "GET", "/photos?usage" + ALICE, null)))
        .isEqualTo("200");
    for (String query : List.of("usage", "usage&prefix=u%2F", "changes&prefix=u%2Fbob%2F")) {
      assertThat(getOutcome(signAs(phone, _ -> {}, "GET", "/photos?" + query, null)))
          .isEqualTo("403 AccessDenied");
    }
    assertThat(getOutcome(signAs(phone, _ -> {}, "DELETE", "/photos?quota" + ALICE, null)))
        .isEqualTo("403 AccessDenied");
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(signAs(phone, _ -> {}, "GET", "/photos?changes&wait=300" + ALICE, null));
      await().until(() -> metadata.watchCount.get() > 0);
      accessKeys.put("PHONE", new AccessKey("PHONE", "secret", "", List.of()));
      put("u/alice/1", "1");
      assertThat(connection.receive().getOutcome()).isEqualTo("403 AccessDenied");
    }
  }

  @Test
  void refusesOnlyNetGrowthBeyondTheQuota() throws IOException {
    enableTenants(5);
    put("u/alice/a", "12345");
    assertError(403, "QuotaExceeded", () -> put("u/alice/b", "1"));
    put("u/alice/a", "54321");
    put("u/no-tenant", "123456");
    assertThat(call("PUT", "quota" + ALICE, "<Quota><Bytes>1</Bytes></Quota>").getOutcome())
        .isEqualTo("200");
    put("u/alice/a", "123");
    assertError(403, "QuotaExceeded", () -> put("u/alice/a", "1234"));
    assertThat(read("usage" + ALICE).body())
        .contains("<ObjectCount>1</ObjectCount><CurrentBytes>3</CurrentBytes>", "<QuotaBytes>1<");
    assertThat(call("DELETE", "quota" + ALICE, null).getOutcome()).isEqualTo("204");
    put("u/alice/a", "1234");
  }

  @Test
  void refusesALargeUploadBeforeItsBodyButNotTheRetryOfAnAppliedOne() throws IOException {
    enableTenants(MIB);
    s3.putBucketVersioning(request ->
        request.bucket(BUCKET).versioningConfiguration(versioning -> versioning.status("Enabled")));
    String body = "x".repeat(MIB);
    String id = "0e7cbf4c-6d0c-4e5a-9a57-0d0d5d1d8e11";
    for (int attempt = 1; attempt <= 2; attempt++) {
      assertThat(
              getOutcome(
                  sign(
                      "PUT",
                      "/photos/u/alice/a",
                      body,
                      "amz-sdk-invocation-id",
                      id,
                      "amz-sdk-request",
                      "attempt=" + attempt)))
          .isEqualTo("200");
    }
    String request = sign("PUT", "/photos/u/alice/b", body);

    assertThat(getOutcome(request.substring(0, request.length() - MIB)))
        .isEqualTo("403 QuotaExceeded");
    assertThat(listTexts(read("usage" + ALICE), "NoncurrentBytes")).containsExactly("0");
  }

  /** The PUT fits into the quota both before and after the deletion. */
  @Test
  void acceptsALargeReplacementOfAnObjectThatIsDeletedDuringTheEarlyCheck() throws IOException {
    enableTenants(MIB);
    put("u/alice/a", "x".repeat(MIB));
    Mutation deletion = new Mutation.DeleteObject(createKey("u/alice/a"), Condition.NONE);
    AtomicBoolean isDeleted = new AtomicBoolean();
    metadata.afterQuery =
        query -> {
          if (!(query instanceof Query.GetSettings) && !isDeleted.getAndSet(true)) {
            metadata.applyMutation(deletion);
          }
        };

    assertThat(getOutcome(sign("PUT", "/photos/u/alice/a", "y".repeat(MIB / 2)))).isEqualTo("200");
    assertThat(isDeleted).isTrue();
  }

  @Test
  void refusesALargePartBeforeItsBodyUnlessItReplacesOne() throws IOException {
    enableTenants(MIB);
    String path =
        "/photos/u/alice/a?uploadId="
            + s3.createMultipartUpload(request -> request.bucket(BUCKET).key("u/alice/a"))
                .uploadId()
            + "&partNumber=";
    String body = "x".repeat(MIB);
    assertThat(getOutcome(sign("PUT", path + 1, body))).isEqualTo("200");
    assertThat(getOutcome(sign("PUT", path + 1, body.substring(1)))).isEqualTo("200");
    String request = sign("PUT", path + 2, body);

    assertThat(getOutcome(request.substring(0, request.length() - MIB)))
        .isEqualTo("403 QuotaExceeded");
  }

  @Test
  void answersOnlyForCountedTenants() throws IOException {
    put("u/alice/a", "1");
    assertThat(read("usage" + ALICE).getOutcome()).isEqualTo("404 NoSuchTenantConfiguration");
    enableTenants(5);
    assertThat(listTexts(read("tenants"), "Status")).containsExactly("Counting");
    assertThat(read("usage" + ALICE).getOutcome()).isEqualTo("503 ServiceUnavailable");
    assertThat(read("usage").getOutcome()).isEqualTo("503 ServiceUnavailable");
    metadata.applyMutation(new Mutation.CountTenant(createKey("u/alice/")));
    assertThat(listTexts(read("usage" + ALICE), "CurrentBytes")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "changes",
        "changes&prefix=u%2Fa",
        "changes&wait=301" + ALICE,
        "changes&wait=-1" + ALICE,
        "changes&delimiter=%2F" + ALICE,
        "changes&max-keys=0" + ALICE,
        "changes&continuation-token=AAAA" + ALICE,
        "usage" + ALICE + "x",
        "usage&continuation-token=%21"
      })
  void refusesInvalidParameters(String query) throws IOException {
    enableTenants(5);
    assertThat(read(query).getOutcome()).isEqualTo("400 InvalidArgument");
  }

  @Test
  void refusesInvalidConfigurations() throws IOException {
    for (String elements :
        List.of(
            "<Depth>0</Depth>",
            "<Depth>17</Depth>",
            "<Depth>2</Depth><QuotaBytes>-1</QuotaBytes>",
            "<Depth>2</Depth><DeletionRetentionSeconds>2419201</DeletionRetentionSeconds>")) {
      assertThat(configureTenants(elements)).isEqualTo("400 InvalidArgument");
    }
    metadata.wireVersion = WireVersions.VERSION_3;
    assertThat(configureTenants("<Depth>2</Depth>")).isEqualTo("501 NotImplemented");
    metadata.wireVersion = WireVersions.VERSION_4;
    enableTenants(5);
    assertThat(configureTenants("<Depth>1</Depth>")).isEqualTo("409 InvalidBucketState");
  }
}
