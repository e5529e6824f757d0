package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPart;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans, copies and reads that end among the rows of one key. */
class LargeRowsTest {
  private static final int PART_COUNT = 1_500;
  private static final String NAME = "k".repeat(1_000);
  private static final ObjectKey KEY = createKey(NAME);

  private final TestGroup group = new TestGroup();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void findsEveryBlobIfAnUploadIsCompletedDuringTheScan(int earlierPageCount) {
    group.write(createPut("a", "etag", 2 * PART_COUNT), createPut("z", "etag", 2 * PART_COUNT + 1));
    storeUpload("u1", 0);
    storeUpload("u2", PART_COUNT);
    Set<Long> blobIds = new HashSet<>();
    long objectCount = 0;
    int splitPageCount = 0;
    ScanRequest request = new ScanRequest(1, KeyRange.ALL, true, 0);

    for (int pageCount = 1; !request.range().isEmpty(); pageCount++) {
      ScanPage page = RangeRows.scanPage(group.store, request, 0);
      page.blobs().forEach(blob -> blobIds.add(blob.id()));
      objectCount += page.objectCount();
      splitPageCount += page.lastPartRow() == null ? 0 : 1;
      request =
          new ScanRequest(
              1,
              new KeyRange(page.end(), ObjectKey.MAX),
              true,
              page.sequenceLimit(),
              page.lastPartRow());
      if (pageCount == earlierPageCount) {
        completeUpload("u2", PART_COUNT);
      }
    }

    assertThat(blobIds).hasSize(2 * PART_COUNT + 2);
    assertThat(splitPageCount).isPositive();
    assertThat(objectCount).isBetween(2L, 3L);
  }

  @Test
  void removesAllUploadsOfAKeyThatAnEarlierReleaseReplaces() {
    storeUpload("u1", 0);
    storeUpload("u2", PART_COUNT);
    TestGroup destination = new TestGroup(new KeyRange[0]);
    MoveState.MoveId id = new MoveState.MoveId(1, 1);
    destination.apply(new GroupCommand.BeginImport(id, KeyRange.ALL));
    destination.apply(new GroupCommand.ImportChunk(id, 0, group.exportRows(KeyRange.ALL)));
    assertThat(destination.countRows((byte) 'P')).isEqualTo(2 * PART_COUNT);

    destination.apply(
        new GroupCommand.ImportChunk(
            id, 1, new RangeRows.Chunk(List.of(KEY), List.of(), List.of(), List.of())));

    assertThat(destination.countRows((byte) 'U') + destination.countRows((byte) 'P')).isZero();
  }

  @Test
  void endsAResponseAtTheLimit() {
    List<Query> queries = storeLargeObjects().stream().<Query>map(Query.GetObject::new).toList();

    assertThat(createEvaluator().evaluateQueries(queries, ReadLimits.DEFAULT)).hasSize(7);
  }

  @Test
  void returnsThePartsOfAnUploadInPages() {
    storeUpload("u", 0);
    List<PartRecord> parts = new ArrayList<>();
    int pageCount = 0;

    for (boolean hasMoreParts = true; hasMoreParts; pageCount++) {
      Query query = new Query.GetUpload(KEY, "u", true, parts.size());
      var segment =
          (QueryResult.UploadSegment)
              createEvaluator()
                  .evaluateQueries(List.of(query), new ReadLimits(1, 1, 5_000))
                  .getFirst();
      parts.addAll(segment.uploads().getFirst().parts());
      hasMoreParts = segment.hasMoreParts();
    }

    assertThat(pageCount).isGreaterThan(2);
    assertThat(parts)
        .map(PartRecord::number)
        .isEqualTo(IntStream.rangeClosed(1, PART_COUNT).boxed().toList());
  }

  private QueryEvaluator createEvaluator() {
    return new QueryEvaluator(group.store, group.getState().record());
  }

  private List<ObjectKey> storeLargeObjects() {
    IntStream.range(0, 10)
        .forEach(index -> group.write(createPut("key" + index, "e".repeat(300_000))));
    return IntStream.range(0, 10).mapToObj(index -> createKey("key" + index)).toList();
  }

  private void storeUpload(String uploadId, int firstBlobId) {
    group.write(createUpload(NAME, uploadId));
    group.write(
        IntStream.range(0, PART_COUNT)
            .mapToObj(index -> createPart(NAME, uploadId, index + 1, firstBlobId + index))
            .toArray(Mutation[]::new));
  }

  private void completeUpload(String uploadId, int firstBlobId) {
    List<BlobRef> blobs =
        TestGroup.createBlobs(LongStream.range(firstBlobId, firstBlobId + PART_COUNT).toArray());
    List<ObjectRecord.Part> parts =
        IntStream.rangeClosed(1, PART_COUNT)
            .mapToObj(number -> new ObjectRecord.Part(number, 1, null))
            .toList();
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(PART_COUNT, 0, "etag"),
            new Content(new byte[0], blobs),
            List.of(),
            List.of(),
            null,
            new ObjectRecord.Multipart(uploadId, parts));
    assertThat(group.write(new Mutation.CompleteUpload(KEY, object, Condition.NONE)))
        .containsExactly(MutationStatus.OK);
  }
}
