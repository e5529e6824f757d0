package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.s3.Timestamps;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Whole seconds must not make a client take earlier content of a key for the current one. */
class DateConditionTest extends GatewayFixture {
  /** In the future, so that the objects count as recent however long a test takes. */
  private static final long SECOND_MILLIS = 4_000_000_000_000L;

  private static final String UNMODIFIED = "304 206 200";
  private static final String MODIFIED = "200 200 412";

  /** If-Range needs the exact date. */
  private static final String UNMODIFIED_SINCE_LATER_DATE = "304 200 200";

  private ObjectKey key;
  private ObjectRecord first;
  private ObjectRecord second;

  @BeforeEach
  void createRecords() {
    put("a", "AAAA");
    put("b", "BBBB");
    first = metadata.objects.firstEntry().getValue();
    second = metadata.objects.lastEntry().getValue();
    key = ObjectKey.of(metadata.objects.firstKey().getBucketId(), "key");
  }

  @Test
  void distrustsTheDateOfAnOverwriteInTheSameSecond() throws IOException {
    putAt(first, 100);
    assertThat(readWithDate(0)).isEqualTo(UNMODIFIED);
    putAt(second, 900);
    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
    assertThat(readWithDate(1_000)).isEqualTo(UNMODIFIED);
    putAt(second, 950);
    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
    putAt(first, 1_000);
    assertThat(readWithDate(1_000)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsTheDateOfAPutAfterADeleteInTheSameSecond() throws IOException {
    putAt(first, 100);
    deleteAt(200);
    putAt(second, 900);
    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
    deleteAt(950);
    putAt(first, 1_000);
    assertThat(readWithDate(1_000)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsTheDateOfARemovedVersion() throws IOException {
    enableVersioning();
    String firstId = putAt(first, 0);
    String secondId = putAt(second, 5_000);
    s3.deleteObject(request -> request.bucket(BUCKET).key("key").versionId(secondId));

    assertThat(readWithDate(5_000)).isEqualTo(MODIFIED);
    assertThat(readWithDate("/photos/key?versionId=" + firstId, 0)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsTheDateOfAVersionBetweenTwoWithEqualBytes() throws IOException {
    enableVersioning();
    putAt(first, 0);
    for (String id : List.of(putAt(second, 5_000), putAt(first, 9_000))) {
      s3.deleteObject(request -> request.bucket(BUCKET).key("key").versionId(id));
    }

    assertThat(readWithDate(5_000)).isEqualTo(MODIFIED);
  }

  @Test
  void sendsADateThatMatchesOnlyTheCurrentContentOnceItsSecondHasEnded() throws IOException {
    putAt(first, 100);
    putAt(second, 900);
    assertThat(readOffsetMillis()).isZero();
    deleteAt(950);

    long pastMillis = -SECOND_MILLIS / 4 * 3;
    putAt(first, pastMillis + 100);
    putAt(second, pastMillis + 900);
    assertThat(readOffsetMillis()).isEqualTo(pastMillis + 1_000);
    assertThat(readWithDate(pastMillis + 1_000)).isEqualTo(UNMODIFIED);

    putAt(first, pastMillis + 950);
    assertThat(readWithDate(pastMillis + 1_000)).isEqualTo(MODIFIED);
    assertThat(readWithDate(readOffsetMillis())).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsADateThatWasSentWhileAWriteWasPending() throws IOException {
    long pastMillis = -SECOND_MILLIS / 4 * 3;
    putAt(first, pastMillis + 100);
    putAt(second, pastMillis + 900);
    long sentOffsetMillis = readOffsetMillis();

    // The batch has the time of its proposal, which precedes that read.
    metadata.clockOffsetMillis = SECOND_MILLIS + pastMillis - 60_000 - System.currentTimeMillis();
    putAt(first, pastMillis + 950);

    assertThat(readWithDate(sentOffsetMillis)).isEqualTo(MODIFIED);
  }

  @Test
  void sendsNoDateThatAPendingWriteCanGet() throws IOException {
    // The gateway's clock is far ahead of the log, as while the third write is pending.
    long pastMillis = -SECOND_MILLIS / 4 * 3;
    metadata.clockOffsetMillis = SECOND_MILLIS + pastMillis - 60_000 - System.currentTimeMillis();
    putAt(first, pastMillis + 100);
    putAt(second, pastMillis + 900);
    long sentOffsetMillis = readOffsetMillis();
    putAt(first, pastMillis + 950);

    assertThat(readWithDate(sentOffsetMillis)).isEqualTo(MODIFIED);
  }

  @Test
  void selectsTheDateWithALimitFromBeforeTheRead() throws IOException {
    putAt(first, 100);
    putAt(second, 900);
    metadata.afterNextRead =
        () -> {
          putAt(first, 950);
          metadata.applyTick(SECOND_MILLIS + 5_000);
        };

    assertThat(readWithDate(readOffsetMillis())).isEqualTo(MODIFIED);
  }

  @Test
  void keepsTheDateOfABusyKeyFromRunningAheadOrFalling() throws IOException {
    long sentOffsetMillis = -1_000;
    for (int offsetMillis = 0; offsetMillis < 3_000; offsetMillis += 100) {
      metadata.applyTick(SECOND_MILLIS + offsetMillis);
      putAt(offsetMillis % 200 == 0 ? first : second, offsetMillis);
      assertThat(readWithDate(sentOffsetMillis)).isEqualTo(MODIFIED);
      assertThat(readOffsetMillis()).isBetween(sentOffsetMillis, (long) offsetMillis);
      sentOffsetMillis = readOffsetMillis();
    }

    metadata.applyTick(SECOND_MILLIS + 3_000);
    assertThat(readOffsetMillis()).isEqualTo(3_000);
    assertThat(readWithDate(3_000)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsADateThatAnObjectOfADeletedBucketMayHaveHad() throws IOException {
    recreateBucketAt(100);
    put("key", "BBBB");

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
    metadata.applyTick(SECOND_MILLIS + 2_100);
    assertThat(readOffsetMillis()).isEqualTo(2_000);
    assertThat(readWithDate(2_000)).isEqualTo(UNMODIFIED);
  }

  @Test
  void allowsForTheClockErrorsOfTwoGatewaysInARecreatedBucket() throws IOException {
    recreateBucketAt(0);
    put("key", "BBBB");

    assertThat(readWithDate(1_000)).isEqualTo(MODIFIED);
  }

  @Test
  void keepsTheDateOfALaterObjectInARecreatedBucket() throws IOException {
    recreateBucketAt(0);
    metadata.fixedTimeMillis = SECOND_MILLIS + 2_000;
    put("key", "BBBB");

    assertThat(readWithDate(2_000)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsADateFromBetweenTwoRecreationsInOneSecond() throws IOException {
    recreateBucketAt(500);
    put("key", "AAAA");
    long sentOffsetMillis = readOffsetMillis();
    // The clock of the second gateway is a second behind that of the first.
    recreateBucketAt(-500);
    put("key", "BBBB");

    assertThat(readWithDate(sentOffsetMillis)).isEqualTo(MODIFIED);
  }

  @Test
  void distrustsADateOfABucketThatWasDeletedAfterTheClocksWereSetBack() throws IOException {
    metadata.applyTick(SECOND_MILLIS);
    recreateBucketAt(-600_000);
    put("key", "BBBB");

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
  }

  @Test
  void keepsABucketWhileNoClocksAgree() throws IOException {
    deleteObjects();
    metadata.clocksAgree = false;

    assertThat(send(sign("DELETE", "/" + BUCKET, "")).status()).isEqualTo(503);
    metadata.clocksAgree = true;
    put("key", "BBBB");
    assertThat(metadata.objects).containsKey(key);
  }

  @Test
  void distrustsTheDateOfARemovedVersionWhileTheDateLimitIsBehind() throws IOException {
    enableVersioning();
    putAt(first, 0);
    String secondId = putAt(second, 100_000);
    deleteAt(102_000);
    String markerId =
        s3.listObjectVersions(request -> request.bucket(BUCKET))
            .deleteMarkers()
            .getFirst()
            .versionId();
    for (String id : List.of(secondId, markerId)) {
      s3.deleteObject(request -> request.bucket(BUCKET).key("key").versionId(id));
    }

    assertThat(readWithDate(100_000)).isEqualTo(MODIFIED);
  }

  @Test
  void distrustsTheDateOfAReplacedNoncurrentNullVersion() throws IOException {
    String nullTarget = "/photos/key?versionId=null";
    putAt(second, 100);
    putAt(first, 200);
    enableVersioning();
    putAt(second, 300);
    s3.putBucketVersioning(request ->
        request
            .bucket(BUCKET)
            .versioningConfiguration(versioning -> versioning.status("Suspended")));
    metadata.applyTick(SECOND_MILLIS + 1_800);
    assertThat(readWithDate(nullTarget, 1_000)).isEqualTo(UNMODIFIED);

    putAt(second, 1_900);

    assertThat(readWithDate(nullTarget, 1_000)).isEqualTo(MODIFIED);
  }

  @Test
  void distrustsADateThatAWriteLostInAGroupRestartMayHaveHad() throws IOException {
    putAt(first, 100);
    restartGroup(1_000, 20_500);

    assertThat(readWithDate(1_000)).isEqualTo(MODIFIED);
    assertThat(readWithDate(20_000)).isEqualTo(MODIFIED);
    assertThat(readWithDate(0)).isEqualTo(UNMODIFIED);
    assertThat(readWithDate(21_000)).isEqualTo(UNMODIFIED_SINCE_LATER_DATE);
  }

  @Test
  void trustsADateFromLongBeforeAGroupRestart() throws IOException {
    putAt(first, 100);
    restartGroup(86_000_000, 86_400_000);

    assertThat(readWithDate(3_000)).isEqualTo(UNMODIFIED_SINCE_LATER_DATE);
  }

  @Test
  void distrustsOnlyTheLostDatesOfEachRestart() throws IOException {
    putAt(first, 100);
    restartGroup(10_000, 20_000);
    restartGroup(50_000, 60_000);

    assertThat(readWithDate(15_000)).isEqualTo(MODIFIED);
    assertThat(readWithDate(30_000)).isEqualTo(UNMODIFIED_SINCE_LATER_DATE);
    assertThat(readWithDate(55_000)).isEqualTo(MODIFIED);
  }

  @Test
  void trustsALostDateOfAnotherRangeOrForAVersionId() throws IOException {
    enableVersioning();
    String id = putAt(first, 100);
    metadata.restartGroup(
        new LostDates(KeyRange.ofKey(key.getSuccessor()), 0, SECOND_MILLIS + 20_500));
    assertThat(readWithDate(0)).isEqualTo(UNMODIFIED);

    restartGroup(0, 20_500);
    assertThat(readWithDate("/photos/key?versionId=" + id, 0)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsTheDateOfAWriteLostInTheSecondOfTheSurvivingOne() throws IOException {
    // A write of other content at offset 900 was read, and then lost.
    putAt(first, 100);
    restartGroup(500, 20_500);

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
    assertThat(readWithDate(readOffsetMillis())).isEqualTo(MODIFIED);
    metadata.applyTick(SECOND_MILLIS + 21_000);
    assertThat(readOffsetMillis()).isEqualTo(21_000);
    assertThat(readWithDate(21_000)).isEqualTo(UNMODIFIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distrustsTheLaterDateOfASurvivingObjectAfterItsReplacement(boolean deletesFirst)
      throws IOException {
    putAt(first, 100);
    restartGroup(500, 20_500);
    metadata.applyTick(SECOND_MILLIS + 21_000);
    long sentOffsetMillis = readOffsetMillis();
    if (deletesFirst) {
      deleteAt(21_050);
    }
    putAt(second, 21_100);

    assertThat(readWithDate(sentOffsetMillis)).isEqualTo(MODIFIED);
  }

  @Test
  void distrustsTheDateOfADeletedObjectAfterTheClocksAreSetBack() throws IOException {
    putAt(first, 0);
    metadata.clockOffsetMillis = SECOND_MILLIS + 120_000 - System.currentTimeMillis();
    deleteAt(120_000);
    metadata.clockOffsetMillis = SECOND_MILLIS - System.currentTimeMillis();
    putAt(second, 500);

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
  }

  @Test
  void distrustsTheDateOfADeletedObjectWhoseRowHasExpired() throws IOException {
    metadata.applyTick(SECOND_MILLIS);
    putAt(first, 0);
    deleteAt(100);
    metadata.expireCalls(2 * WriteRequest.Invocation.RETENTION_MILLIS);
    putAt(second, -30_000);

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
  }

  @Test
  void keepsTheDateOfANewObjectAfterTheDeletionOfOneFarAhead() throws IOException {
    putAt(first, 600_000);
    metadata.applyTick(SECOND_MILLIS);
    deleteAt(100);
    metadata.expireCalls(2 * WriteRequest.Invocation.RETENTION_MILLIS);
    putAt(second, 200);

    assertThat(readWithDate(0)).isEqualTo(UNMODIFIED);
  }

  @Test
  void distrustsADateOfADeletedBucketIfTheCoordinatorClockIsSlow() throws IOException {
    recreateBucketAt(0);
    assertThat(registry.current.get(BUCKET).createdMillis()).isLessThan(SECOND_MILLIS - 10_000);
    put("key", "BBBB");

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
  }

  @Test
  void distrustsADateOfALongDeletedBucketAfterTheClocksAreSetBack() throws IOException {
    metadata.applyTick(SECOND_MILLIS);
    recreateBucketAt(0);
    registry.getFormerIds(FormerBucketId.EXPIRED_NAME).addAll(registry.getFormerIds(BUCKET));
    registry.getFormerIds(BUCKET).clear();
    put("key", "BBBB");

    assertThat(readWithDate(0)).isEqualTo(MODIFIED);
  }

  @Test
  void listsAVersionAfterTheMarkerBelowIt() {
    enableVersioning();
    deleteAt(200);
    putAt(second, 100);

    var listing = s3.listObjectVersions(request -> request.bucket(BUCKET).prefix("key"));
    assertThat(listing.deleteMarkers().getFirst().lastModified())
        .isEqualTo(Instant.ofEpochMilli(SECOND_MILLIS + 200));
    assertThat(listing.versions())
        .extracting(ObjectVersion::lastModified)
        .containsExactly(Instant.ofEpochMilli(SECOND_MILLIS + 201));
  }

  private void restartGroup(long startOffsetMillis, long endOffsetMillis) {
    metadata.restartGroup(
        new LostDates(
            KeyRange.ALL, SECOND_MILLIS + startOffsetMillis, SECOND_MILLIS + endOffsetMillis));
  }

  private void recreateBucketAt(long offsetMillis) {
    metadata.fixedTimeMillis = SECOND_MILLIS + offsetMillis;
    deleteObjects();
    s3.deleteBucket(request -> request.bucket(BUCKET));
    s3.createBucket(request -> request.bucket(BUCKET));
  }

  private void deleteObjects() {
    for (String name : List.of("a", "b", "key")) {
      s3.deleteObject(request -> request.bucket(BUCKET).key(name));
    }
  }

  /** Returns the version ID. */
  private String putAt(ObjectRecord object, long offsetMillis) {
    ObjectRecord dated = object.withLastModified(SECOND_MILLIS + offsetMillis);
    metadata.putObject(key, dated);
    return metadata.objects.get(key).getVersion().id().format();
  }

  private long readOffsetMillis() {
    return s3.headObject(request -> request.bucket(BUCKET).key("key")).lastModified().toEpochMilli()
        - SECOND_MILLIS;
  }

  private void deleteAt(long offsetMillis) {
    metadata.applyMutation(
        new Mutation.DeleteObject(key, Condition.NONE, SECOND_MILLIS + offsetMillis));
  }

  private String readWithDate(long offsetMillis) throws IOException {
    return readWithDate("/photos/key", offsetMillis);
  }

  /** Returns the statuses for If-Modified-Since, If-Range and If-Unmodified-Since. */
  private String readWithDate(String target, long offsetMillis) throws IOException {
    String date = Timestamps.formatHttp(SECOND_MILLIS + offsetMillis).toString();
    return send(sign("GET", target, "", "If-Modified-Since", date)).status()
        + " "
        + send(sign("GET", target, "", "If-Range", date, "Range", "bytes=2-")).status()
        + " "
        + send(sign("GET", target, "", "If-Unmodified-Since", date)).status();
  }

  private void enableVersioning() {
    s3.putBucketVersioning(request ->
        request.bucket(BUCKET).versioningConfiguration(versioning -> versioning.status("Enabled")));
  }
}
