package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.event.EventRows;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.notification.DroppedEvents;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The events that a group's state machine derives from its writes. */
class OutboxTest {
  private final TestGroup group = new TestGroup();

  @BeforeEach
  void enableNotifications() {
    group.minWallClockMillis = 1_000_000;
    group.ordersTimes = true;
    group.enableEvents("all");
  }

  private static List<ObjectEvent> readEvents(TestGroup owner) {
    Outbox.Backlog backlog = owner.getState().getOutbox().findBacklog("all");
    return backlog == null
        ? List.of()
        : EventRows.readPage(owner.store, backlog, backlog.startIndex(), backlog.endIndex())
            .batches()
            .stream()
            .flatMap(batch -> batch.events().stream())
            .toList();
  }

  private List<String> describeEvents() {
    return readEvents(group).stream()
        .sorted(Comparator.comparing(event -> event.sequencer().format()))
        .map(event -> (event.type().getEventName() + " " + event.etag()).strip())
        .toList();
  }

  private static Mutation createDeletion(String name) {
    return new Mutation.DeleteObject(createKey(name), Condition.NONE);
  }

  private Mutation createExpiry(String name, VersionId id) {
    ObjectRecord version =
        ((QueryResult.FoundObject) group.evaluate(new Query.GetVersion(createKey(name), id)))
            .decodeObject();
    return Mutation.ExpireVersion.of(
        createKey(name), version, group.getSettings().revision(), List.of(), 0);
  }

  /** Applies {@code mutation} as one that the leader has found to be overwritten. */
  private MutationStatus writeOverwritten(Mutation mutation, long laterVersion) {
    WriteRequest plain = group.createRequest(mutation);
    WriteRequest.Origin origin =
        new WriteRequest.Origin(
            0, null, 0, new WriteRequest.Arrival(1, 1, 0, 0, 0, laterVersion, 0, false, 0));
    WriteRequest request =
        new WriteRequest(1, plain.id(), plain.deadlineMillis(), plain.mutations(), List.of(origin));
    GroupCommand batch =
        new GroupCommand.Batch(
            group.getState().version() + 1,
            0,
            new int[0],
            List.of(request),
            false,
            new int[0],
            group.minWallClockMillis,
            0,
            true,
            true,
            1,
            new int[0],
            /* overwrittenIndexes= */ new int[] {0},
            true);
    return ((WriteResult.Applied) group.apply(batch).writeResults().getFirst())
        .getStatuses()
        .getFirst();
  }

  @Test
  void hasOneEventForEachChangeWithoutVersioning() {
    group.write(
        createPut("a", "1"),
        ((Mutation.PutObject) createPut("a", "2")).withEventType(EventType.CREATED_BY_COPY),
        new Mutation.SetTags(createKey("a"), List.of(), null, /* putsEmptySet= */ true),
        new Mutation.SetTags(createKey("a"), List.of()),
        createDeletion("a"),
        createDeletion("a"),
        new Mutation.SetTags(createKey("a"), List.of()),
        TestGroup.createUpload("a", "upload"),
        TestGroup.createPart("a", "upload", 1, 1),
        createPut("b", "3"));
    group.write(createExpiry("b", VersionId.NULL));

    assertThat(describeEvents())
        .containsExactly(
            "ObjectCreated:Put 1",
            "ObjectCreated:Copy 2",
            "ObjectTagging:Put 2",
            "ObjectTagging:Delete 2",
            "ObjectRemoved:Delete",
            "ObjectCreated:Put 3",
            "LifecycleExpiration:Delete");
  }

  @Test
  void namesTheVersionOfEachChange() {
    group.changeSettings(settings -> settings.withLock(null));
    VersionId first = group.writeVersion(createPut("a", "1"));
    VersionId second = group.writeVersion(createPut("a", "2"));
    VersionId marker = group.writeVersion(createDeletion("a"));
    group.writeVersion(new Mutation.DeleteVersion(createKey("a"), marker, Condition.NONE, false));
    group.writeVersion(new Mutation.SetRetention(createKey("a"), first, null, false));
    VersionId expiryMarker = group.writeVersion(createExpiry("a", second));
    group.writeVersion(createExpiry("a", first));

    assertThat(describeEvents())
        .containsExactly(
            "ObjectCreated:Put 1",
            "ObjectCreated:Put 2",
            "ObjectRemoved:DeleteMarkerCreated",
            "ObjectRemoved:Delete",
            "ObjectRetention:Put 1",
            "LifecycleExpiration:DeleteMarkerCreated",
            "LifecycleExpiration:Delete");
    assertThat(readEvents(group))
        .map(ObjectEvent::versionId)
        .containsExactly(first, second, marker, marker, first, expiryMarker, first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasNoEventForARetry(boolean mayReuseId) {
    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      Invocation invocation =
          new Invocation(7, attemptNumber, 8, Invocation.Kind.WRITE, false, null, 0, mayReuseId);
      ApplyResult result =
          group.writeCalls(
              List.of(createPut("a", "1")), List.of(new WriteRequest.Origin(0, invocation, 0)));
      assertThat(((WriteResult.Applied) result.writeResults().getFirst()).getStatuses())
          .containsExactly(MutationStatus.OK);
    }

    assertThat(describeEvents()).containsExactly("ObjectCreated:Put 1");
  }

  @Test
  void ordersAnOverwrittenWriteBeforeTheWriteThatReplacesIt() {
    group.write(createPut("a", "earlier"));
    long laterVersion = group.getState().version() + 1;
    group.write(createPut("a", "replacing"));
    group.minWallClockMillis += 100;
    group.write(createPut("a", "later"));

    writeOverwritten(createPut("a", "overwritten"), laterVersion);
    writeOverwritten(createDeletion("a"), laterVersion);

    assertThat(describeEvents())
        .containsExactly(
            "ObjectCreated:Put earlier",
            "ObjectCreated:Put overwritten",
            "ObjectRemoved:Delete",
            "ObjectCreated:Put replacing",
            "ObjectCreated:Put later");
  }

  /** That deletion has no event, so the creation would remain the key's latest one. */
  @Test
  void refusesAPutThatADeletionOfAMissingKeyHasOverwritten() {
    long laterVersion = group.getState().version() + 1;
    group.write(createDeletion("a"));

    assertThat(writeOverwritten(createPut("a", "overwritten"), laterVersion))
        .isEqualTo(MutationStatus.OVERTAKEN);
    assertThat(writeOverwritten(createDeletion("a"), laterVersion)).isEqualTo(MutationStatus.OK);
    assertThat(describeEvents()).containsExactly("ObjectRemoved:Delete");
  }

  /** A copy can take that long. Its sequencer would precede those of earlier writes. */
  @Test
  void refusesAnOverwrittenWriteThatIsOlderThanAllCheckpoints() {
    group.write(createPut("a", "earlier"));
    long laterVersion = group.getState().version() + 1;
    for (int count = 1; count < 16_384; count++) {
      group.write(createPut("a", "replacing"));
    }

    assertThat(writeOverwritten(createPut("a", "first"), laterVersion))
        .isEqualTo(MutationStatus.OK);
    assertThat(writeOverwritten(createPut("a", "second"), laterVersion))
        .isEqualTo(MutationStatus.OVERTAKEN);
  }

  @Test
  void refusesAPutThatWasOverwrittenBeforeItsBucketHadRules() {
    group.changeSettings(settings -> settings.withNotifications(null));
    long laterVersion = group.getState().version() + 1;
    group.write(createPut("a", "replacing"));
    group.enableEvents("all");

    assertThat(writeOverwritten(createPut("a", "overwritten"), laterVersion))
        .as("the status of the overwritten PUT")
        .isEqualTo(MutationStatus.OVERTAKEN);
  }

  @Test
  void refusesAPutThatWasOverwrittenBeforeItsRulesWereMerged() {
    BucketSettings withRules = group.getSettings();
    TestGroup other = new TestGroup();
    group.changeSettings(settings -> settings.withNotifications(null));
    for (int count = 0; count < 3; count++) {
      other.changeSettings(settings -> settings.withNotifications(withRules.notifications()));
    }
    long laterVersion = group.getState().version() + 1;
    group.write(createPut("a", "replacing"));
    group.apply(
        new GroupCommand.MergeSettings(SettingsRows.readPage(other.store, KeyRange.ALL).entries()));
    group.restart();

    assertThat(writeOverwritten(createPut("a", "overwritten"), laterVersion))
        .isEqualTo(MutationStatus.OVERTAKEN);
    laterVersion = group.getState().version() + 1;
    group.write(createPut("a", "later"));
    assertThat(writeOverwritten(createPut("a", "overwritten"), laterVersion))
        .isEqualTo(MutationStatus.OK);
  }

  @Test
  void refusesAnOverwrittenWriteThatArrivedBeforeItsRange() {
    long laterVersion = group.getState().version() + 1;
    group.changeEpoch(new RangeChange.Invalidate());
    group.write(createPut("a", "replacing"));

    assertThat(writeOverwritten(createPut("a", "overwritten"), laterVersion))
        .isEqualTo(MutationStatus.OVERTAKEN);
    assertThat(describeEvents()).containsExactly("ObjectCreated:Put replacing");
  }

  @Test
  void keepsItsEventsAndPassesItsNumberOnWhenARangeMovesWithinOneMillisecond() {
    group.write(createPut("a", "1"), createPut("a", "2"));
    TestGroup destination = new TestGroup(new KeyRange[0]);
    destination.minWallClockMillis = group.minWallClockMillis;
    destination.ordersTimes = true;
    KeyRange range = KeyRange.ofBucket(TestGroup.BUCKET_ID);
    ExportedRange export = new ExportedRange(group, range);
    destination.apply(new GroupCommand.BeginImport(export.getId(), range));
    export.endSegment(1 << 20).forEach(destination::apply);
    group.changeEpoch(new RangeChange.HandOff(export.getId().number()));
    destination.changeEpoch(
        new RangeChange.Adopt(
            export.getId(),
            0,
            List.of(),
            0,
            0,
            0,
            List.of(),
            null,
            group.getState().getOutbox().lastNumber()));

    destination.write(createPut("a", "3"));

    assertThat(group.getState().record().overlaps(range)).isFalse();
    assertThat(Stream.concat(readEvents(group).stream(), readEvents(destination).stream()))
        .map(event -> event.sequencer().format())
        .hasSize(3)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void appliesEachTrimOnceAndLeavesNoRow() {
    group.write(
        IntStream.range(0, 600)
            .mapToObj(index -> createPut("key" + index, "" + index))
            .toArray(Mutation[]::new));
    long startIndex = group.getState().getOutbox().backlogs().getFirst().startIndex();
    for (int count = 0; count < 2; count++) {
      group.apply(
          new GroupCommand.TrimOutbox(
              List.of(new Outbox.Trim("all", startIndex + 300, 290, null))));
    }
    DroppedEvents dropped = group.getState().getOutbox().backlogs().getFirst().dropped();
    assertThat(dropped.count()).isEqualTo(290);
    assertThat(readEvents(group)).hasSize(300).first().returns("300", ObjectEvent::etag);
    assertThat(group.getState().getOutbox().findOldestMillis(group.store))
        .isEqualTo(group.minWallClockMillis);

    group.apply(
        new GroupCommand.TrimOutbox(List.of(new Outbox.Trim("all", startIndex + 600, 0, dropped))));

    assertThat(group.getState().getOutbox().backlogs()).isEmpty();
    assertThat(group.countRows(RowKeys.EVENTS)).isZero();
  }

  @Test
  void storesNothingWithoutARule() {
    TestGroup plain = new TestGroup();
    plain.write(createPut("a", "1"));

    assertThat(plain.getState().outbox()).isNull();
    assertThat(plain.countRows(RowKeys.EVENTS) + plain.countRows(RowKeys.SEQUENCER_HISTORY))
        .isZero();
  }
}
