package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createBlobs;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves the build of back references with writes, moves, trims and prunings of three groups.
 * The rows are so long that the build's pages end among the versions and the parts of one key.
 */
class BackReferencesPropertyTest {
  private static final int SEED_COUNT = 12;
  private static final List<String> NAMES = List.of("a", "a\0", "a/1", "b", "c");
  private static final int STEP_COUNT = 400;
  private static final int PART_COUNT = 6;

  private record Move(
      TestGroup source, TestGroup destination, KeyRange range, ExportedRange export) {}

  private final List<TestGroup> groups =
      List.of(new TestGroup(), new TestGroup(new KeyRange[0]), new TestGroup(new KeyRange[0]));
  private final Set<Long> trimmedIds = new HashSet<>();
  private Random random = new Random(0);
  private @Nullable Move move;
  private long blobCount;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachBlobIsEitherFoundAtItsOwnerOrQueuedAsGarbage(int seed) {
    random = new Random(seed);
    BucketSettings.Versioning versioning =
        List.of(BucketSettings.Versioning.values()).get(seed % 3);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == 20 && versioning != BucketSettings.Versioning.NEVER_ENABLED) {
        groups.getFirst().changeSettings(settings -> settings.withVersioning(versioning));
      }
      applyStep(step);
      if (step >= 150) {
        checkBlobs();
      }
    }
    while (move != null) {
      continueMove(move);
    }
    for (TestGroup group : groups) {
      for (int count = 0; !ReferenceState.isComplete(group.getState().references()); count++) {
        assertThat(count).isLessThan(STEP_COUNT);
        group.apply(new GroupCommand.BuildReferences());
      }
      trimGarbage(group);
      pruneReferences(group);
      assertThat(group.countRows(RowKeys.BACK_REFERENCES)).isEqualTo(readBlobIds(group).size());
    }
    checkBlobs();
  }

  /** The first steps create the rows of an earlier release. */
  private void applyStep(int step) {
    TestGroup group = drawElement(groups);
    switch (random.nextInt(step < 120 ? 10 : step < 150 ? 13 : 19)) {
      case 10, 11, 12 -> {
        if (move == null) {
          startMove(group);
        } else {
          continueMove(move);
        }
      }
      case 13, 14, 15, 16 -> group.apply(new GroupCommand.BuildReferences());
      case 17 -> trimGarbage(group);
      case 18 -> pruneReferences(group);
      default -> writeKey(drawElement(NAMES));
    }
  }

  private void writeKey(String name) {
    ObjectKey key = createKey(name);
    TestGroup owner =
        groups.stream()
            .filter(group -> group.getState().record().ownsRange(KeyRange.ofKey(key)))
            .findFirst()
            .orElseThrow();
    String uploadId = "upload" + random.nextInt(2);
    List<Mutation> mutations = new ArrayList<>();
    switch (random.nextInt(16)) {
      case 0 -> mutations.add(new Mutation.DeleteObject(key, Condition.NONE, 1));
      case 1, 2 ->
          mutations.add(
              new Mutation.DeleteVersion(key, drawVersionId(owner, key), Condition.NONE, false));
      case 3 -> mutations.add(new Mutation.SetTags(key, List.of(), drawVersionId(owner, key)));
      case 4 -> mutations.add(new Mutation.AbortUpload(key, uploadId));
      case 5 -> mutations.add(createCompletion(owner, key, uploadId));
      case 6, 7, 8, 9 -> {
        mutations.add(TestGroup.createUpload(name, uploadId));
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          ObjectSummary summary = new ObjectSummary(1, 0, drawEtag(400_000));
          int number = random.nextInt(1, PART_COUNT + 1);
          mutations.add(
              new Mutation.PutPart(
                  key,
                  uploadId,
                  new PartRecord(number, summary, createBlobs(allocateBlobId()), null)));
        }
      }
      default ->
          mutations.add(
              new Mutation.PutObject(
                  key,
                  TestGroup.createObject(drawEtag(150_000), allocateBlobId(), allocateBlobId()),
                  new Condition(null, random.nextInt(6) == 0)));
    }
    assertThat(owner.write(mutations.toArray(Mutation[]::new)))
        .doesNotContain(MutationStatus.WRONG_RANGE, MutationStatus.BATCH_FULL);
  }

  /** Uses about half of the upload's parts. */
  private Mutation createCompletion(TestGroup owner, ObjectKey key, String uploadId) {
    List<ObjectRecord.Part> parts = new ArrayList<>();
    List<BlobRef> blobs = new ArrayList<>();
    RowKeys.getPartRows(key, uploadId)
        .forEachRow(
            owner.store,
            (_, value) -> {
              PartRecord part = RowCodecs.PART.decode(value);
              if (random.nextBoolean()) {
                parts.add(new ObjectRecord.Part(part.number(), 1, null));
                blobs.addAll(part.blobs());
              }
            });
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(1, 0, "completed"),
            new Content(new byte[0], blobs),
            List.of(),
            List.of(),
            null,
            new ObjectRecord.Multipart(uploadId, parts));
    return new Mutation.CompleteUpload(key, object, Condition.NONE);
  }

  private void startMove(TestGroup source) {
    TestGroup destination = drawElement(groups);
    KeyRange range = new KeyRange(createKey(drawElement(NAMES)), createKey(drawElement(NAMES)));
    range = range.isEmpty() ? KeyRange.ofKey(range.start()) : range;
    if (!source.equals(destination) && source.getState().record().ownsRange(range)) {
      ExportedRange export = new ExportedRange(source, groups.indexOf(source) + 1, range);
      assertThat(destination.apply(new GroupCommand.BeginImport(export.getId(), range)).accepted())
          .isTrue();
      move = new Move(source, destination, range, export);
    }
  }

  private void continueMove(Move current) {
    TestGroup source = current.source();
    TestGroup destination = current.destination();
    MoveState.MoveId id = current.export().getId();
    if (random.nextInt(10) == 0) {
      source.apply(new GroupCommand.AbortMove(id.number()));
      destination.apply(new GroupCommand.AbortImport(id));
    } else if (!current.export().isScanFinished()) {
      current.export().endSegment(random.nextInt(1, 4 << 20)).forEach(destination::apply);
      return;
    } else {
      current.export().sealGroup().forEach(destination::apply);
      assertThat(destination.listRows(current.range()).equals(source.listRows(current.range())))
          .as("The rows of range=%s are equal", current.range())
          .isTrue();
      source.changeEpoch(new RangeChange.HandOff(id.number()));
      destination.changeEpoch(new RangeChange.Adopt(id, 0, List.of()));
    }
    source.apply(new GroupCommand.FinishMove(id.number()));
    move = null;
  }

  private void trimGarbage(TestGroup group) {
    trimmedIds.addAll(group.getGarbageIds());
    group.apply(new GroupCommand.TrimGarbage(group.getState().garbage().endIndex()));
  }

  private void pruneReferences(TestGroup group) {
    group.apply(new GroupCommand.PruneReferences(listAllBlobs(), 0));
    // One entry reads a limited number of bytes.
    if (ReferenceState.isComplete(group.getState().references())) {
      for (BlobRef blob : listAllBlobs()) {
        group.apply(new GroupCommand.PruneReferences(List.of(blob), 0));
      }
    }
  }

  private void checkBlobs() {
    List<Long> ids = new ArrayList<>(trimmedIds);
    for (TestGroup group : groups) {
      List<Long> referencedIds = readBlobIds(group);
      ids.addAll(referencedIds);
      ids.addAll(group.getGarbageIds());
      if (ReferenceState.isComplete(group.getState().references())) {
        ReferenceQueries queries = new ReferenceQueries(group.store, group.getState());
        assertThat(findBlobIds(queries)).isEqualTo(Set.copyOf(referencedIds));
        assertThat(getBlobIds(queries.listReferences(List.of(BlobSpan.ALL), Integer.MAX_VALUE)))
            .containsAll(referencedIds);
      }
    }
    assertThat(ids.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, blobCount).boxed().toList());
  }

  private Set<Long> findBlobIds(ReferenceQueries queries) {
    Set<Long> ids = new HashSet<>();
    List<BlobRef> blobs = listAllBlobs();
    while (!blobs.isEmpty()) {
      ReferenceRpc.ReferencePage page = queries.findReferences(blobs).page();
      BlobRef next = page.next();
      getBlobIds(page).stream().filter(id -> next == null || id < next.id()).forEach(ids::add);
      blobs = next == null ? List.of() : blobs.subList(blobs.indexOf(next), blobs.size());
    }
    return ids;
  }

  private static List<Long> getBlobIds(ReferenceRpc.ReferencePage page) {
    return page.references().stream().map(reference -> reference.blob().id()).toList();
  }

  /** Reads the objects, versions and parts of the ranges that {@code group} owns. */
  private static List<Long> readBlobIds(TestGroup group) {
    List<BlobRef> blobs = new ArrayList<>();
    for (OwnedRange owned : group.getState().record().ranges()) {
      readVersions(group, owned.range())
          .forEach(version -> blobs.addAll(version.content().blobs()));
      RowKeys.getPartRows(owned.range())
          .forEachRow(
              group.store, (_, value) -> blobs.addAll(RowCodecs.PART.decode(value).blobs()));
    }
    return blobs.stream().map(BlobRef::id).toList();
  }

  private static List<ObjectRecord> readVersions(TestGroup group, KeyRange range) {
    List<ObjectRecord> versions = new ArrayList<>();
    try (VersionCursor cursor = new VersionCursor(group.store, range, VersionCursor.NO_LIMIT)) {
      for (VersionCursor.Version version; (version = cursor.readNext()) != null; ) {
        versions.add(version.object());
      }
    }
    return versions;
  }

  private long allocateBlobId() {
    return blobCount++;
  }

  private List<BlobRef> listAllBlobs() {
    return createBlobs(LongStream.range(0, blobCount).toArray());
  }

  private VersionId drawVersionId(TestGroup owner, ObjectKey key) {
    List<ObjectRecord> versions = readVersions(owner, KeyRange.ofKey(key));
    if (versions.isEmpty()) {
      return VersionId.NULL;
    }
    return (random.nextBoolean() ? versions.getFirst() : drawElement(versions)).getVersion().id();
  }

  private String drawEtag(int maxLength) {
    return "e".repeat(random.nextInt(1, maxLength));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
