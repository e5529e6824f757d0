package dev.tessera.loadtest.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.client.Credentials;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.data.Catalog;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The temporary credentials of a data set's users. Each prefix is a user with the same number of
 * sessions, whose policy allows only that prefix.
 */
public final class UserSessions {
  /** A session takes about 600 bytes of the heap. */
  private static final int MAX_COUNT = 3_000_000;

  /** The longest duration that AssumeRole grants. */
  private static final int DURATION_SECONDS = 43_200;

  private static final String POLICY =
      """
      {"Version":"2012-10-17","Statement":[\
      {"Effect":"Allow","Action":["s3:GetObject","s3:PutObject","s3:DeleteObject"],"Resource":"arn:aws:s3:::BUCKET/PREFIX*"},\
      {"Effect":"Allow","Action":"s3:ListBucket","Resource":"arn:aws:s3:::BUCKET","Condition":{"StringLike":{"s3:prefix":"PREFIX*"}}}]}\
      """;

  private final Catalog catalog;
  private final int sessionsPerUser;
  private final String encodedPolicy;

  /** Complete once {@link #createRequests} has succeeded. */
  private final @Nullable Credentials[] sessions;

  UserSessions(DataSet dataSet, int minCount, String bucket) {
    checkCount(dataSet.getSpec(), minCount);
    catalog = dataSet.catalog;
    int userCount = countUsers(dataSet.getSpec());
    sessionsPerUser = Math.ceilDiv(minCount, userCount);
    sessions = new Credentials[userCount * sessionsPerUser];
    encodedPolicy = HttpRequest.encodeQueryValue(POLICY.replace("BUCKET", bucket));
  }

  /** Throws {@link IllegalArgumentException} unless a data set can have this many sessions. */
  public static void checkCount(DataSetSpec spec, int minCount) {
    long userCount = countUsers(spec);
    if (minCount < 1 || userCount * Math.ceilDiv(minCount, userCount) > MAX_COUNT) {
      throw new IllegalArgumentException(
          "session count %d, rounded up to a multiple of the %d prefixes, must be from 1 to %d"
              .formatted(minCount, userCount, MAX_COUNT));
    }
  }

  private static int countUsers(DataSetSpec spec) {
    // Only interleaved names use keys beyond maxCount.
    int keyCount =
        spec.nameOrder() == DataSetSpec.NameOrder.INTERLEAVED
            ? DataSet.computeKeyCapacity(spec)
            : spec.maxCount();
    return Math.ceilDiv(keyCount, spec.keysPerPrefix());
  }

  @Nullable Credentials drawSession(int key, RandomGenerator random) {
    return sessions[
        key / catalog.getKeysPerPrefix() * sessionsPerUser + random.nextInt(sessionsPerUser)];
  }

  /** Returns one AssumeRole request for each session. */
  FiniteSource createRequests() {
    return new FiniteSource(
        sessions.length,
        index -> new PlainRequest(createRequest(index), response -> storeSession(index, response)));
  }

  private HttpRequest createRequest(int index) {
    String prefix = catalog.formatPrefix(index / sessionsPerUser * catalog.getKeysPerPrefix());
    String form =
        "Action=AssumeRole&Version=2011-06-15&RoleArn=arn%3Aaws%3Aiam%3A%3A000000000000%3Arole%2Fuser"
            + ("&RoleSessionName=session-" + index)
            + ("&DurationSeconds=" + DURATION_SECONDS)
            + ("&Policy=" + encodedPolicy.replace("PREFIX", HttpRequest.encodeQueryValue(prefix)));
    return new HttpRequest(
        "POST",
        "",
        "",
        "Content-Type: application/x-www-form-urlencoded\r\n",
        Payload.of(form.getBytes(UTF_8)),
        HttpRequest.Service.STS,
        null);
  }

  private boolean storeSession(int index, HttpResponse response) {
    String token = response.getElement("SessionToken");
    sessions[index] =
        new Credentials(
            response.getElement("AccessKeyId"), response.getElement("SecretAccessKey"), token);
    return response.getStatus() == 200 && !token.isEmpty();
  }
}
