package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.metadata.state.tenant.TenantBoundaries;
import dev.tessera.metadata.state.tenant.TenantRows;
import dev.tessera.metadata.state.tenant.TenantScan;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.protocol.tenant.TenantUsage;
import dev.tessera.protocol.tenant.Usage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Enables tenants among random writes, and compares their usage and changes with the stored
 * objects, through counting in short pages, purges, range moves beside writes, and forced
 * recoveries.
 */
class TenantPropertyTest {
  private static final List<String> TENANTS = List.of("a/", "b/", "c\0/");
  private static final List<String> NAMES = List.of("", "1", "2", "x/1", "x/2");
  private static final List<String> BOUNDARIES =
      List.of("", "a/", "a/2", "b", "b/x/", "b/x/2", "c", "d");
  private static final long QUOTA_BYTES = 60;
  private static final TenantSettings SETTINGS = new TenantSettings(1, new Quota(QUOTA_BYTES), 1);

  private final List<TestGroup> groups =
      List.of(new TestGroup(KeyRange.ALL), new TestGroup(new KeyRange[0]));
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, Long> quotas = new HashMap<>();
  private Random random;
  private BucketSettings settings = BucketSettings.INITIAL;
  private long nowMillis = 1_000;
  private long lastId;
  private int pageCount;

  /** A client that applies the pages of one prefix. */
  private static final class Device {
    final ObjectKey tenant;
    final ObjectKey prefix;
    final Map<ObjectKey, String> etags = new TreeMap<>();
    ChangePosition position = ChangePosition.EMPTY;
    boolean mayExpire;

    Device(String tenant, String name) {
      this.tenant = createKey(tenant);
      this.prefix = createKey(tenant + name);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("tenants.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesTheStoredObjects(int seed) {
    random = new Random(seed);
    groups.get(1).groupId = 2;
    TENANTS.forEach(
        tenant -> Stream.of("", "", "x/").forEach(name -> devices.add(new Device(tenant, name))));
    int enablingStep = random.nextInt(100);
    for (int step = 0; step < 500; step++) {
      if (step == enablingStep) {
        changeSettings(settings.withTenants(SETTINGS));
      }
      switch (random.nextInt(40)) {
        case 0, 1 -> moveRange(step == enablingStep - 1);
        case 2 ->
            changeSettings(
                settings.withVersioning(
                    random.nextBoolean()
                        ? BucketSettings.Versioning.ENABLED
                        : BucketSettings.Versioning.SUSPENDED),
                seed % 2 == 0);
        case 3 -> recoverGroup();
        case 4, 5, 6, 7 -> maintainTenants(drawElement(groups));
        default -> writeBatch(drawElement(groups));
      }
      readPage(drawElement(devices));
      TENANTS.forEach(this::checkUsage);
    }
    for (int step = 0; step < 200; step++) {
      groups.forEach(this::maintainTenants);
    }
    assertThat(TENANTS).allMatch(this::checkUsage);
    for (TestGroup group : groups) {
      assertThat(createScan(group).listUncountedRanges()).isEmpty();
    }
    assertThat(pageCount).isPositive();
    checkRowsAreRemoved();
  }

  /** Nothing of a tenant outlives its last version and the retention. */
  private void checkRowsAreRemoved() {
    for (String tenant : TENANTS) {
      TestGroup owner = findOwner(createKey(tenant));
      owner.write(new Mutation.SetQuota(createKey(tenant), null));
      for (String name : NAMES) {
        ObjectKey key = createKey(tenant + name);
        listVersions(KeyRange.ofKey(key))
            .reversed()
            .forEach(version ->
                owner.write(
                    new Mutation.DeleteVersion(
                        key, version.object().getVersion().id(), Condition.NONE, false)));
        owner.write(new Mutation.AbortUpload(key, "upload"));
      }
    }
    for (TestGroup group : groups) {
      for (int step = 0; step < 30; step++) {
        group.write(
            createScan(group)
                .findPurgeableTenants(KeyRange.ALL, Long.MAX_VALUE)
                .mutations()
                .toArray(Mutation[]::new));
      }
      "dekqt"
          .chars()
          .forEach(
              table -> assertThat(group.countRows((byte) table)).as("table=%c", table).isZero());
    }
  }

  private void changeSettings(BucketSettings next, boolean isAllowed) {
    if (isAllowed) {
      changeSettings(next);
    }
  }

  private void changeSettings(BucketSettings next) {
    settings = next;
    groups.forEach(group ->
        group.apply(
            new GroupCommand.MergeSettings(List.of(new SettingsRows.Entry(BUCKET_ID, next)))));
  }

  private void recoverGroup() {
    if (random.nextInt(3) == 0) {
      TestGroup group = drawElement(groups);
      group.changeEpoch(
          new RangeChange.Replace(
              group.getState().record().ranges().stream().map(OwnedRange::range).toList(), false));
      for (Device device : devices) {
        if (findOwner(device.tenant).equals(group)
            && !device.position.equals(ChangePosition.EMPTY)) {
          device.mayExpire = true;
          assertThat(listChanges(device)).isNotInstanceOf(QueryResult.ChangePage.class);
        }
      }
    }
  }

  private void moveRange(boolean enablesTenants) {
    int startIndex = random.nextInt(BOUNDARIES.size() - 1);
    KeyRange range =
        new KeyRange(
            createKey(BOUNDARIES.get(startIndex)),
            createKey(BOUNDARIES.get(random.nextInt(startIndex + 1, BOUNDARIES.size()))));
    TestGroup source = findOwner(range.start());
    if (source.getState().record().ownsRange(range)) {
      if (TenantBoundaries.dividesTenant(source.store, range, source.getState().record())) {
        assertThat(source.apply(new GroupCommand.StartMove(2, range)).accepted()).isFalse();
      } else {
        moveRange(
            source,
            range,
            enablesTenants || (settings.tenants() == null && random.nextInt(4) == 0));
      }
    }
  }

  private void moveRange(TestGroup source, KeyRange range, boolean enablesTenants) {
    TestGroup destination = groups.get(1 - groups.indexOf(source));
    ExportedRange export = new ExportedRange(source, source.groupId, range);
    destination.apply(new GroupCommand.BeginImport(export.getId(), range));
    if (enablesTenants) {
      changeSettings(settings.withTenants(SETTINGS));
    }
    while (!export.isScanFinished()) {
      export.endSegment(1_000).forEach(destination::apply);
      writeBatch(source);
      countOrPurge(source);
    }
    export.sealGroup().forEach(destination::apply);
    source.apply(
        source.createOpen(
            source.getState().record().epoch() + 1,
            new RangeChange.HandOff(export.getId().number())));
    destination.changeEpoch(new RangeChange.Adopt(export.getId(), 0, List.of()));
    assertThat(TenantRows.listRowRanges(range).stream().skip(1))
        .noneMatch(rows -> rows.hasRows(source.store));
    source.apply(new GroupCommand.FinishMove(export.getId().number()));
  }

  private TenantScan createScan(TestGroup group) {
    return new TenantScan(
        group.store,
        group.getState().record(),
        group.getState().moves().findCopiedRange(),
        BUCKET_ID,
        SETTINGS);
  }

  /** Does what the leader would. */
  private void maintainTenants(TestGroup group) {
    if (settings.tenants() != null) {
      group.changeEpoch(new RangeChange.Keep());
      KeyRange detached = createScan(group).findDetachedPart();
      if (detached != null) {
        moveRange(group, detached, false);
      }
      countOrPurge(group);
    }
  }

  private void countOrPurge(TestGroup group) {
    if (settings.tenants() == null) {
      return;
    }
    TenantScan scan = createScan(group);
    List<KeyRange> uncounted = scan.listUncountedRanges();
    if (!uncounted.isEmpty()) {
      TenantScan.Page page = scan.findUncountedTenants(uncounted.getFirst());
      group.apply(new GroupCommand.MarkCounted(group.getState().record().epoch(), page.passed()));
      writeBatch(group, page.mutations());
    } else if (random.nextInt(4) == 0) {
      List<Mutation> purges = scan.findPurgeableTenants(KeyRange.ALL, nowMillis - 300).mutations();
      devices.forEach(device ->
          device.mayExpire |= purges.stream().anyMatch(purge -> purge.key().equals(device.tenant)));
      writeBatch(group, purges);
    }
  }

  private void writeBatch(TestGroup group) {
    writeBatch(group, List.of());
  }

  /** Puts {@code maintenance} among random writes. */
  private void writeBatch(TestGroup group, List<Mutation> maintenance) {
    List<Mutation> mutations = new ArrayList<>(maintenance);
    IntStream.range(0, random.nextInt(1, 4)).forEach(_ -> mutations.add(createMutation()));
    Collections.shuffle(mutations, random);
    group.minWallClockMillis = nowMillis += 10;
    group.ordersTimes = true;
    group.maxReadBytes = drawElement(List.of(200, 400, 1_000));
    String tenant = new String(SETTINGS.findTenant(mutations.getFirst().key()).getName(), UTF_8);
    boolean checksQuota = mutations.size() == 1 && checkUsage(tenant);
    long bytesBefore = measureUsage(tenant).getTotalBytes();
    long quotaBytes = quotas.getOrDefault(tenant, QUOTA_BYTES);
    List<MutationStatus> statuses = group.write(mutations.toArray(Mutation[]::new));
    group.maxReadBytes = 0;
    for (int index = 0; index < mutations.size(); index++) {
      if (mutations.get(index) instanceof Mutation.SetQuota set
          && statuses.get(index) == MutationStatus.OK) {
        quotas.put(
            new String(set.key().getName(), UTF_8),
            set.quota() == null ? QUOTA_BYTES : set.quota().bytes());
      }
    }
    if (checksQuota) {
      assertThat(measureUsage(tenant).getTotalBytes())
          .isLessThanOrEqualTo(Math.max(bytesBefore, quotaBytes));
      if (statuses.getFirst() == MutationStatus.QUOTA_EXCEEDED) {
        checkRefusedWrite(group, mutations.getFirst(), tenant, Math.max(bytesBefore, quotaBytes));
      }
    }
  }

  /** Applies a refused write without a quota, which shows its growth. */
  private void checkRefusedWrite(
      TestGroup group, Mutation mutation, String tenant, long allowedBytes) {
    assertThat(
            group.write(
                new Mutation.SetQuota(createKey(tenant), new Quota(Long.MAX_VALUE)),
                mutation,
                new Mutation.SetQuota(
                    createKey(tenant), new Quota(quotas.getOrDefault(tenant, QUOTA_BYTES)))))
        .containsOnly(MutationStatus.OK);
    assertThat(measureUsage(tenant).getTotalBytes()).isGreaterThan(allowedBytes);
  }

  private Mutation createMutation() {
    String tenant = drawElement(TENANTS);
    String name = tenant + drawElement(NAMES);
    ObjectKey key = createKey(name);
    ObjectSummary summary = new ObjectSummary(random.nextInt(12), nowMillis, "etag" + ++lastId);
    return switch (random.nextInt(22)) {
      case 0, 1, 2 -> new Mutation.DeleteObject(key, Condition.NONE, nowMillis);
      case 3, 4, 5, 6, 7, 8 -> {
        List<VersionCursor.Version> versions = listVersions(KeyRange.ofKey(key));
        yield new Mutation.DeleteVersion(
            key,
            versions.isEmpty() ? VersionId.NULL : drawElement(versions).object().getVersion().id(),
            Condition.NONE,
            false);
      }
      case 9 -> new Mutation.SetTags(key, List.of(new Attribute("tag", "value")));
      case 10 -> TestGroup.createUpload(name, "upload");
      case 11, 12 ->
          new Mutation.PutPart(
              key, "upload", new PartRecord(random.nextInt(1, 3), summary, List.of(), null));
      case 13 -> new Mutation.AbortUpload(key, "upload");
      case 14 ->
          new Mutation.CompleteUpload(
              key,
              createObject(
                  new ObjectSummary(0, nowMillis, summary.etag()),
                  new ObjectRecord.Multipart("upload", List.of())),
              Condition.NONE);
      case 15 ->
          new Mutation.SetQuota(
              createKey(tenant), random.nextBoolean() ? null : new Quota(random.nextInt(100)));
      default -> new Mutation.PutObject(key, createObject(summary, null), Condition.NONE);
    };
  }

  private static ObjectRecord createObject(
      ObjectSummary summary, ObjectRecord.Multipart multipart) {
    return new ObjectRecord(
        summary, new Content(new byte[0], List.of()), List.of(), List.of(), null, multipart);
  }

  private QueryResult listChanges(Device device) {
    return findOwner(device.tenant)
        .evaluate(
            new Query.ListChanges(
                device.tenant, device.prefix, device.position, random.nextInt(1, 4)));
  }

  private void readPage(Device device) {
    QueryResult last = findOwner(device.tenant).evaluate(new Query.GetLastChange(device.tenant));
    boolean isCurrent = last.equals(new QueryResult.LastChange(device.position));
    QueryResult result = listChanges(device);
    if (result instanceof QueryResult.ChangesExpired) {
      assertThat(device.mayExpire).isTrue();
      device.mayExpire = false;
      device.position = ChangePosition.EMPTY;
      device.etags.clear();
    } else if (result instanceof QueryResult.ChangePage page) {
      pageCount++;
      assertThat(page.changes().isEmpty() || !isCurrent).isTrue();
      page.changes()
          .forEach(change ->
              device.etags.compute(
                  change.getKey(device.tenant),
                  (_, _) -> change.isDeleted() ? null : change.summary().etag()));
      device.position = page.next();
      if (!page.isTruncated()) {
        Map<ObjectKey, String> expected = new TreeMap<>();
        listVersions(KeyRange.ofPrefix(device.prefix)).stream()
            .filter(version -> version.object().isCurrentObject())
            .forEach(version -> expected.put(version.key(), version.object().summary().etag()));
        assertThat(device.etags).isEqualTo(expected);
        assertThat(last).isEqualTo(new QueryResult.LastChange(page.next()));
      }
    }
  }

  /** Returns whether the tenant is counted. */
  private boolean checkUsage(String tenant) {
    ObjectKey key = createKey(tenant);
    if (!(findOwner(key).evaluate(new Query.ListUsage(KeyRange.ofKey(key), 1))
        instanceof QueryResult.UsageSegment segment)) {
      return false;
    }
    assertThat(segment.entries())
        .containsExactly(
            new TenantUsage(
                key, measureUsage(tenant), new Quota(quotas.getOrDefault(tenant, QUOTA_BYTES))));
    return true;
  }

  private Usage measureUsage(String tenant) {
    KeyRange range = KeyRange.ofPrefix(createKey(tenant));
    long[] sums = new long[4];
    for (VersionCursor.Version version : listVersions(range)) {
      boolean isCurrent = version.object().isCurrentObject();
      sums[0] += isCurrent ? 1 : 0;
      sums[isCurrent ? 1 : 2] += version.object().summary().size();
    }
    forEachOwnedPart(
        range,
        (group, part) ->
            RowKeys.getPartRows(part)
                .forEachRow(
                    group.store,
                    (_, value) -> sums[3] += RowCodecs.PART.decode(value).summary().size()));
    return new Usage(sums[0], sums[1], sums[2], sums[3]);
  }

  private List<VersionCursor.Version> listVersions(KeyRange range) {
    List<VersionCursor.Version> versions = new ArrayList<>();
    forEachOwnedPart(
        range,
        (group, part) -> {
          try (VersionCursor cursor =
              new VersionCursor(group.store, part, VersionCursor.NO_LIMIT)) {
            Stream.generate(cursor::readNext).takeWhile(Objects::nonNull).forEach(versions::add);
          }
        });
    return versions;
  }

  private void forEachOwnedPart(KeyRange range, BiConsumer<TestGroup, KeyRange> action) {
    for (TestGroup group : groups) {
      group.getState().record().ranges().stream()
          .map(owned -> owned.range().intersect(range))
          .filter(part -> !part.isEmpty())
          .forEach(part -> action.accept(group, part));
    }
  }

  private TestGroup findOwner(ObjectKey key) {
    return groups.get(groups.getFirst().getState().record().ownsRange(KeyRange.ofKey(key)) ? 0 : 1);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
