package dev.tessera.metadata.leader.expiry;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.Retention;
import dev.tessera.protocol.object.VersionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LifecycleTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long NOON_MILLIS = DAY_MILLIS / 2;
  private static final LifecycleRule.Filter ALL = createFilter(null, List.of(), -1, -1);

  private final TestGroup group = new TestGroup();
  private long lastBlobId;

  @Test
  void expiresMatchingObjectsAtTheMidnightAfterTheirAge() {
    List<Attribute> tags = List.of(new Attribute("class", "temporary"));
    setRules(
        new LifecycleRule("tagged", true, createFilter("logs/", tags, 0, 2), 2, 0, false, 0, 0, 0),
        new LifecycleRule(
            "large", true, createFilter("logs/a", List.of(), 1, -1), 1, 0, false, 0, 0, 0),
        new LifecycleRule("disabled", false, ALL, 1, 0, false, 0, 0, 0));
    putObject("logs/a", NOON_MILLIS);
    putObject("logs/b", NOON_MILLIS);
    putObject("other", NOON_MILLIS);
    group.write(
        new Mutation.SetTags(createKey("logs/b"), tags),
        new Mutation.SetTags(createKey("other"), tags));

    expireAt(3 * DAY_MILLIS - 1);
    assertThat(group.listVersions()).hasSize(3);
    expireAt(3 * DAY_MILLIS);
    assertThat(group.listVersions()).containsExactly("logs/a-1", "other-3");
    assertThat(group.getGarbageIds()).containsExactly(2L);
  }

  @Test
  void addsAMarkerThenRemovesTheVersionThenTheMarker() {
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    setRules(new LifecycleRule("id", true, ALL, 1, 0, false, 5, 0, 0));
    putObject("key", NOON_MILLIS);

    expireAt(2 * DAY_MILLIS);
    expireAt(7 * DAY_MILLIS - 1);
    assertThat(group.listVersions()).containsExactly("marker", "key-1");
    expireAt(7 * DAY_MILLIS);
    assertThat(group.listVersions()).containsExactly("marker");
    expireAt(7 * DAY_MILLIS);
    assertThat(group.listVersions()).isEmpty();
  }

  @Test
  void keepsTheNewerNoncurrentVersionsAcrossPages() {
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    setRules(new LifecycleRule("id", true, ALL, 0, 0, false, 1, 2, 0));
    for (int count = 0; count < 500; count++) {
      putObject(count < 250 ? "a" : "b", NOON_MILLIS);
    }
    expireAt(2 * DAY_MILLIS);
    assertThat(group.listVersions())
        .containsExactly("a-250", "a-249", "a-248", "b-500", "b-499", "b-498");
  }

  @Test
  void keepsAVersionThatIsLockedOrChangedOrWhoseRuleChangedAfterTheScan() {
    group.changeSettings(settings -> settings.withLock(null));
    setRules(new LifecycleRule("id", true, ALL, 0, 0, false, 1, 0, 0));
    VersionId held = putObject("key", NOON_MILLIS);
    VersionId retained = putObject("key", NOON_MILLIS);
    putObject("key", NOON_MILLIS);
    putObject("key", NOON_MILLIS);
    List<Mutation> expirations = scanAt(2 * DAY_MILLIS);
    group.write(
        new Mutation.SetLegalHold(createKey("key"), held, ObjectLock.LegalHold.ON),
        new Mutation.SetRetention(
            createKey("key"),
            retained,
            new Retention(Retention.Mode.GOVERNANCE, 9 * DAY_MILLIS),
            false));

    assertThat(group.write(expirations.get(1), expirations.get(2)))
        .containsOnly(MutationStatus.PRECONDITION_FAILED);
    group.changeSettings(settings -> settings.withRules(settings.decodeRules()));
    assertThat(group.write(expirations.getFirst()))
        .containsOnly(MutationStatus.PRECONDITION_FAILED);
    expireAt(8 * DAY_MILLIS);
    assertThat(group.listVersions()).containsExactly("key-4", "key-2", "key-1");

    // The state machine checks the lock itself, whatever time the scan has used.
    expirations = scanAt(9 * DAY_MILLIS);
    assertThat(group.write(expirations.getFirst())).containsOnly(MutationStatus.OBJECT_LOCKED);
    expireAt(9 * DAY_MILLIS);
    assertThat(group.listVersions()).containsExactly("key-4", "key-1");
  }

  @Test
  void abortsUploadsByRuleOrElseAfterSevenDays() {
    setRules(
        new LifecycleRule(
            "short", true, createFilter("short", List.of(), -1, -1), 0, 0, false, 0, 0, 1),
        new LifecycleRule(
            "long", true, createFilter("long", List.of(), -1, -1), 0, 0, false, 0, 0, 30));
    List.of("short", "long", "default")
        .forEach(name -> group.write(TestGroup.createUpload(name, "u")));

    assertThat(abortUploadsAt(DAY_MILLIS - 1)).isEmpty();
    assertThat(abortUploadsAt(DAY_MILLIS)).containsExactly(createKey("short"));
    assertThat(abortUploadsAt(29 * DAY_MILLIS)).containsExactly(createKey("default"));
    assertThat(abortUploadsAt(30 * DAY_MILLIS)).containsExactly(createKey("long"));
  }

  @Test
  void scansAllPrefixesOfABucketInFullPages() {
    setRules(
        IntStream.range(0, 1_000)
            .mapToObj(index -> createFilter(index + "/", List.of(), -1, -1))
            .map(filter -> new LifecycleRule("id", true, filter, 1, 0, false, 0, 0, 0))
            .toArray(LifecycleRule[]::new));
    IntStream.range(0, 150).forEach(index -> putObject(5 * index + "/key", NOON_MILLIS));
    putObject("5-unmatched", NOON_MILLIS);
    var scan =
        VersionExpiry.BucketScan.startScan(
            BUCKET_ID, group.getSettings().revision(), 2 * DAY_MILLIS);

    var first = VersionExpiry.readBucketPage(group.store, scan);
    var second = VersionExpiry.readBucketPage(group.store, first.rest());

    assertThat(first.expirations()).hasSize(100);
    assertThat(second.expirations()).hasSize(50).doesNotContainAnyElementsOf(first.expirations());
    assertThat(second.rest()).isNull();
    group.changeSettings(settings -> settings.withRules(settings.decodeRules()));
    assertThat(VersionExpiry.readBucketPage(group.store, first.rest()))
        .isEqualTo(new VersionExpiry.BucketPage(List.of(), null));
  }

  @Test
  void keepsTheNewestNoncurrentVersionsIfNewerOnesAreRemovedAfterTheScan() {
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    setRules(new LifecycleRule("id", true, ALL, 0, 0, false, 1, 2, 0));
    List<VersionId> ids =
        IntStream.range(0, 5).mapToObj(_ -> putObject("key", NOON_MILLIS)).toList();
    List<Mutation> expirations = scanAt(2 * DAY_MILLIS);
    assertThat(expirations).hasSize(2);

    // Removing the current version makes the newest noncurrent one current.
    group.write(new Mutation.DeleteVersion(createKey("key"), ids.get(4), Condition.NONE, false));
    assertThat(group.write(expirations.getFirst()))
        .containsOnly(MutationStatus.PRECONDITION_FAILED);
    expirations = scanAt(2 * DAY_MILLIS);
    group.write(new Mutation.DeleteVersion(createKey("key"), ids.get(2), Condition.NONE, false));
    assertThat(group.write(expirations.getFirst()))
        .containsOnly(MutationStatus.PRECONDITION_FAILED);
    assertThat(group.listVersions()).containsExactly("key-4", "key-2", "key-1");
  }

  @Test
  void keepsTheNewestNoncurrentVersionIfANewerNullVersionIsReplacedAfterTheScan() {
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    setRules(new LifecycleRule("id", true, ALL, 0, 0, false, 1, 2, 0));
    putObject("key", NOON_MILLIS);
    group.changeSettings(settings -> settings.withVersioning(Versioning.SUSPENDED));
    putObject("key", NOON_MILLIS);
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    putObject("key", NOON_MILLIS);
    putObject("key", NOON_MILLIS);
    group.changeSettings(settings -> settings.withVersioning(Versioning.SUSPENDED));
    List<Mutation> expirations = scanAt(2 * DAY_MILLIS);

    putObject("key", NOON_MILLIS);
    group.write(
        new Mutation.DeleteVersion(createKey("key"), VersionId.NULL, Condition.NONE, false));
    assertThat(group.write(expirations.getFirst()))
        .containsOnly(MutationStatus.PRECONDITION_FAILED);
    assertThat(group.listVersions()).containsExactly("key-4", "key-3", "key-1");
  }

  @Test
  void keepsAnUploadWhoseRuleArrivesAfterTheScan() {
    group.write(TestGroup.createUpload("key", "u"));
    List<Mutation> aborts =
        UploadExpiry.readPage(group.store, ObjectKey.MIN, "", 8 * DAY_MILLIS).aborts();
    setRules(new LifecycleRule("long", true, ALL, 0, 0, false, 0, 0, 30));

    assertThat(group.write(aborts.getFirst())).containsOnly(MutationStatus.PRECONDITION_FAILED);
  }

  @Test
  void appliesTheRulesOfAClosedBucketToItsUploads() {
    setRules(new LifecycleRule("long", true, ALL, 0, 0, false, 0, 0, 30));
    group.write(
        TestGroup.createUpload("key", "u"),
        new Mutation.CloseBucket(createKey(""), KeyRange.ofBucket(BUCKET_ID).end(), 1));

    assertThat(abortUploadsAt(29 * DAY_MILLIS)).isEmpty();
    assertThat(abortUploadsAt(30 * DAY_MILLIS)).containsExactly(createKey("key"));
    assertThat(abortUploadsAt(30 * DAY_MILLIS)).isEmpty();
  }

  @Test
  void expiresAnObjectOnAReplicaThatHasAnotherTimeButNotItsReplacement() {
    setRules(new LifecycleRule("id", true, ALL, 1, 0, false, 0, 0, 0));
    LongFunction<Mutation> putAt =
        millis ->
            new Mutation.PutObject(
                createKey("key"), createObject("etag").withLastModified(millis), Condition.NONE);
    group.write(putAt.apply(NOON_MILLIS));
    Mutation expiry = scanAt(2 * DAY_MILLIS).getFirst();

    group.write(putAt.apply(NOON_MILLIS + 1_000));
    assertThat(group.write(expiry)).containsOnly(MutationStatus.OK);
    group.write(putAt.apply(2 * DAY_MILLIS));
    assertThat(group.write(expiry)).containsOnly(MutationStatus.PRECONDITION_FAILED);
  }

  private List<ObjectKey> abortUploadsAt(long nowMillis) {
    List<Mutation> aborts =
        UploadExpiry.readPage(group.store, ObjectKey.MIN, "", nowMillis).aborts();
    group.write(aborts.toArray(Mutation[]::new));
    return aborts.stream().map(Mutation::key).toList();
  }

  private void expireAt(long nowMillis) {
    group.minWallClockMillis = nowMillis;
    assertThat(group.write(scanAt(nowMillis).toArray(Mutation[]::new)))
        .allMatch(status -> status == MutationStatus.OK);
  }

  private List<Mutation> scanAt(long nowMillis) {
    List<Mutation> expirations = new ArrayList<>();
    for (var scan =
            VersionExpiry.BucketScan.startScan(
                BUCKET_ID, group.getSettings().revision(), nowMillis);
        scan != null; ) {
      VersionExpiry.BucketPage page = VersionExpiry.readBucketPage(group.store, scan);
      assertThat(page.expirations()).hasSizeLessThanOrEqualTo(100);
      expirations.addAll(page.expirations());
      scan = page.rest();
    }
    return expirations;
  }

  private VersionId putObject(String name, long timeMillis) {
    lastBlobId++;
    return group.writeVersion(
        new Mutation.PutObject(
            createKey(name),
            createObject(name + "-" + lastBlobId, lastBlobId).withLastModified(timeMillis),
            Condition.NONE));
  }

  private void setRules(LifecycleRule... rules) {
    group.changeSettings(settings -> settings.withRules(List.of(rules)));
  }

  private static LifecycleRule.Filter createFilter(
      String prefix, List<Attribute> tags, long sizeGreaterThan, long sizeLessThan) {
    return new LifecycleRule.Filter(prefix, tags, sizeGreaterThan, sizeLessThan, false);
  }
}
