package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;

import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies a random log to two groups that exchange ranges, and reports each entry of the first. */
final class RandomCommands {
  static final List<String> NAMES = List.of("a", "a/1", "a/2", "b", "b/1", "c", "d/1", "d/2");
  private static final KeyRange BUCKET = KeyRange.ofBucket(TestGroup.BUCKET_ID);
  private static final List<ObjectKey> BOUNDARIES =
      Stream.of(
              Stream.of(BUCKET.start()),
              NAMES.stream().map(TestGroup::createKey),
              Stream.of(BUCKET.end()))
          .flatMap(keys -> keys)
          .toList();

  private final Random random;
  private final TestGroup group = new TestGroup(KeyRange.ALL);
  private final TestGroup peer = new TestGroup(new KeyRange[0]);
  private final List<WriteRequest> sentRequests = new ArrayList<>();
  private BiConsumer<GroupCommand, ApplyResult> listener = (_, _) -> {};
  private long wallClockMillis = 1_000_000;
  private long lastId;

  RandomCommands(long seed) {
    random = new Random(seed);
  }

  TestGroup getGroup() {
    return group;
  }

  void setListener(BiConsumer<GroupCommand, ApplyResult> newListener) {
    listener = newListener;
  }

  void applyNextCommands() {
    switch (random.nextInt(20)) {
      case 0 -> moveRange(group, peer);
      case 1 -> moveRange(peer, group);
      case 2 -> applyCommand(group, createMaintenanceCommand());
      case 3 ->
          changeEpoch(group, random.nextBoolean() ? new RangeChange.Keep() : createReplacement());
      case 4, 5, 6, 7 -> applyBatch(peer);
      default -> applyBatch(group);
    }
  }

  private ApplyResult applyCommand(TestGroup target, GroupCommand command) {
    ApplyResult result = target.apply(command);
    if (target.equals(group)) {
      listener.accept(command, result);
    }
    return result;
  }

  private void changeEpoch(TestGroup target, RangeChange change) {
    applyCommand(target, new GroupCommand.Seal());
    applyCommand(target, target.createOpen(target.getState().record().epoch() + 1, change));
  }

  private RangeChange createReplacement() {
    return new RangeChange.Replace(
        group.getState().record().ranges().stream().map(OwnedRange::range).toList(), false);
  }

  private GroupCommand createMaintenanceCommand() {
    long clockMillis = group.getState().clockMillis();
    return switch (random.nextInt(6)) {
      case 4 -> new GroupCommand.BuildReferences();
      case 5 -> new GroupCommand.PruneReferences(TestGroup.createBlobs(1, 2, lastId - 1), 0);
      case 0 ->
          new GroupCommand.Tick(
              clockMillis + random.nextLong(WriteRequest.Invocation.RETENTION_MILLIS),
              wallClockMillis);
      case 1 ->
          random.nextBoolean()
              ? new GroupCommand.RotateCalls(1, WriteRequest.Invocation.RETENTION_MILLIS)
              : new GroupCommand.ExpireCalls(new byte[0], RowKeys.getCallRows(BUCKET).end());
      case 2 -> new GroupCommand.TrimGarbage(group.getState().garbage().endIndex());
      default ->
          new GroupCommand.MergeSettings(
              List.of(new SettingsRows.Entry(TestGroup.BUCKET_ID, createSettings(group))));
    };
  }

  /** The copy misses the writes that follow it, which no replica can detect. */
  private void moveRange(TestGroup source, TestGroup destination) {
    int startIndex = random.nextInt(BOUNDARIES.size() - 1);
    int endIndex = Math.min(BOUNDARIES.size() - 1, startIndex + random.nextInt(1, 4));
    KeyRange range = new KeyRange(BOUNDARIES.get(startIndex), BOUNDARIES.get(endIndex));
    if (!applyCommand(source, new GroupCommand.StartMove(2, range)).accepted()) {
      return;
    }
    long number = source.getState().moves().outgoing().number();
    MoveState.MoveId id = new MoveState.MoveId(2, number);
    applyCommand(destination, new GroupCommand.BeginImport(id, range));
    List<RangeRows.Chunk> chunks = readChunks(source, range);
    for (int index = 0; index < chunks.size(); index++) {
      applyCommand(destination, new GroupCommand.ImportChunk(id, index, chunks.get(index)));
      applyBatch(destination);
    }
    if (random.nextInt(4) == 0) {
      applyCommand(source, new GroupCommand.AbortMove(number));
      applyCommand(destination, new GroupCommand.AbortImport(id));
    } else {
      changeEpoch(source, new RangeChange.HandOff(number));
      changeEpoch(
          destination, new RangeChange.Adopt(id, 0, RetryHistory.readNewestResults(source.store)));
    }
    applyCommand(source, new GroupCommand.FinishMove(number));
  }

  /** The second chunk has the form in which releases before wire version 4 send a changed key. */
  private static List<RangeRows.Chunk> readChunks(TestGroup source, KeyRange range) {
    List<RangeRows.Row> rows = source.exportRows(KeyRange.ofKey(range.start())).rows();
    return List.of(
        source.exportRows(range),
        new RangeRows.Chunk(List.of(range.start()), rows, List.of(), List.of()));
  }

  /** Applies a random batch to {@link #getGroup}. */
  void applyBatch() {
    applyBatch(group);
  }

  private void applyBatch(TestGroup target) {
    wallClockMillis += random.nextInt(700);
    target.minWallClockMillis = wallClockMillis;
    target.ordersTimes = random.nextInt(8) != 0;
    target.diskFull = random.nextInt(20) == 0;
    target.maxReadBytes = drawElement(List.of(0, 1, 100, 500, 2_000));
    WriteRequest[] requests =
        IntStream.range(0, random.nextInt(1, 4))
            .mapToObj(_ -> createRequest(target))
            .toArray(WriteRequest[]::new);
    applyCommand(
        target, target.createBatch(target.getState().version() + 1, new int[] {1}, requests));
  }

  private WriteRequest createRequest(TestGroup target) {
    if (!sentRequests.isEmpty() && random.nextInt(10) == 0) {
      return sentRequests.get(Math.max(0, sentRequests.size() - random.nextInt(1, 10)));
    }
    List<Mutation> mutations =
        IntStream.range(0, random.nextInt(1, 4)).mapToObj(_ -> createMutation(target)).toList();
    sentRequests.add(
        new WriteRequest(
            1,
            new WriteRequest.Id(1, ++lastId),
            target.getState().clockMillis() + WriteRequest.LIFETIME_MILLIS,
            mutations,
            mutations.stream().map(_ -> createOrigin()).toList()));
    return sentRequests.getLast();
  }

  private WriteRequest.Origin createOrigin() {
    long callHash = random.nextInt(1, 20);
    WriteRequest.Invocation invocation =
        new WriteRequest.Invocation(
            callHash,
            random.nextInt(4),
            callHash,
            random.nextInt(4) == 0 ? null : WriteRequest.Invocation.Kind.WRITE);
    return new WriteRequest.Origin(0, random.nextInt(4) == 0 ? invocation : null, 0);
  }

  private Mutation createMutation(TestGroup target) {
    String name = drawElement(NAMES);
    ObjectKey key = createKey(name);
    String uploadId = "upload" + random.nextInt(2);
    long partBlobId = random.nextInt(1, 3);
    Condition condition = random.nextInt(8) == 0 ? new Condition(null, true) : Condition.NONE;
    return switch (random.nextInt(24)) {
      case 0, 1, 2, 3 -> new Mutation.DeleteObject(key, Condition.NONE, wallClockMillis);
      case 4, 5, 6, 7 ->
          new Mutation.DeleteVersion(key, drawVersionId(target, key), Condition.NONE, false);
      case 8 -> new Mutation.SetTags(key, List.of(new Attribute("tag", "value" + ++lastId)));
      case 9, 10 -> TestGroup.createUpload(name, uploadId);
      case 11, 12 -> TestGroup.createPart(name, uploadId, 1, partBlobId);
      case 13 -> new Mutation.AbortUpload(key, uploadId);
      case 14, 15 ->
          new Mutation.CompleteUpload(key, createMultipartObject(uploadId, partBlobId), condition);
      case 16 -> createBucketMutation(target, key);
      default -> new Mutation.PutObject(key, createObject(++lastId), condition);
    };
  }

  private Mutation createBucketMutation(TestGroup target, ObjectKey key) {
    BucketFence fence = BucketFence.readFrom(target.store, TestGroup.BUCKET_ID);
    if (fence.closed()) {
      return new Mutation.ReopenBucket(key, key.getSuccessor(), fence.attempt());
    }
    return random.nextInt(4) == 0
        ? new Mutation.CloseBucket(key, key.getSuccessor(), fence.attempt() + 1)
        : new Mutation.ChangeSettings(key, createSettings(target));
  }

  private BucketSettings createSettings(TestGroup target) {
    BucketSettings settings = BucketFence.readFrom(target.store, TestGroup.BUCKET_ID).getSettings();
    return random.nextBoolean()
        ? settings.withRules(List.of())
        : settings.withVersioning(
            random.nextBoolean()
                ? BucketSettings.Versioning.ENABLED
                : BucketSettings.Versioning.SUSPENDED);
  }

  private VersionId drawVersionId(TestGroup target, ObjectKey key) {
    try (VersionCursor cursor =
        new VersionCursor(target.store, KeyRange.ofKey(key), VersionCursor.NO_LIMIT)) {
      VersionCursor.Version latest = cursor.readNext();
      return latest == null || random.nextInt(4) == 0
          ? VersionId.NULL
          : latest.object().getVersion().id();
    }
  }

  /** The longest rows exceed the length that the cache stores. */
  private ObjectRecord createObject(long blobId) {
    String etag = "e".repeat(drawElement(List.of(1, 200, 1_500, 3_000))) + random.nextInt(3);
    return TestGroup.createObject(etag, blobId).withLastModified(wallClockMillis);
  }

  private ObjectRecord createMultipartObject(String uploadId, long partBlobId) {
    ObjectRecord object = createObject(partBlobId);
    return new ObjectRecord(
        object.summary(),
        object.content(),
        List.of(),
        List.of(),
        null,
        new ObjectRecord.Multipart(uploadId, List.of(new ObjectRecord.Part(1, 1, null))));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
