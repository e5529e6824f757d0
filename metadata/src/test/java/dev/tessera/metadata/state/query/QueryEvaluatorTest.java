package dev.tessera.metadata.state.query;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPart;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryEvaluatorTest {
  /** In UTF-8 byte order. UTF-16 order would swap the last two, and signed bytes the last four. */
  private static final List<String> ORDERED_NAMES =
      List.of("a", "a\0", "a\0\0", "a\0b", "a\1", "a/", "a0", "z", "é", "中", "\ufffd", "😀");

  private final TestGroup group = new TestGroup();

  @Test
  void listsObjectsInUnsignedByteOrderWithinTheirBucket() {
    ORDERED_NAMES.reversed().forEach(name -> group.write(createPut(name, "etag")));
    for (long bucketId : List.of(BUCKET_ID - 1, BUCKET_ID + 1)) {
      group.write(
          new Mutation.PutObject(
              ObjectKey.of(bucketId, "a"), createObject("etag"), Condition.NONE));
    }

    assertThat(getNames(listObjects("", createKey(""), "", 100))).isEqualTo(ORDERED_NAMES);
  }

  @Test
  void groupsKeysAtTheFirstDelimiterAfterThePrefix() {
    Stream.of("p/", "p//x", "p/a", "p/a--", "p/a---b", "p/a/1", "p/a/2/3", "p/b-", "q/a")
        .forEach(name -> group.write(createPut(name, "etag")));

    assertThat(getNames(listObjects("p/", createKey("p/"), "/", 100)))
        .containsExactly("p/", "prefix p//", "p/a", "p/a--", "p/a---b", "prefix p/a/", "p/b-");
    assertThat(getNames(listObjects("p/a", createKey("p/a"), "--", 100)))
        .containsExactly("p/a", "prefix p/a--", "p/a/1", "p/a/2/3");
  }

  @Test
  void reportsANextPositionOnlyIfAnEntryRemains() {
    Stream.of("a", "b/1", "b/2", "c/1", "c/2")
        .forEach(name -> group.write(createPut(name, "etag")));

    ObjectPage first = listObjects("", createKey(""), "/", 2);
    ObjectPage second = listObjects("", first.next(), "/", 1);

    assertThat(getNames(first)).containsExactly("a", "prefix b/");
    assertThat(getNames(second)).containsExactly("prefix c/");
    assertThat(second.next()).isNull();
    assertThat(listObjects("", createKey("c/2"), "", 0).next()).isEqualTo(createKey("c/2"));
    assertThat(listObjects("", createKey("d"), "", 0).next()).isNull();
  }

  @Test
  void pagesThroughUploadsByKeyThenIdEvenIfKeysContainZeroBytes() {
    List<String> expected = new ArrayList<>();
    for (String name : ORDERED_NAMES) {
      for (String uploadId : List.of("u", "u1", "v")) {
        group.write(createUpload(name, uploadId));
        expected.add(name + " " + uploadId);
      }
    }

    List<String> listed = new ArrayList<>();
    List<Upload> page = QueryEvaluator.listUploads(group.store, KeyRange.ALL, "", 2);
    while (!page.isEmpty()) {
      page.forEach(upload ->
          listed.add(new String(upload.key().getName(), UTF_8) + " " + upload.record().uploadId()));
      Upload last = page.getLast();
      page =
          QueryEvaluator.listUploads(
              group.store, new KeyRange(last.key(), ObjectKey.MAX), last.record().uploadId(), 2);
    }

    assertThat(listed).isEqualTo(expected);
  }

  @Test
  void returnsPartsInNumericOrder() {
    group.write(createUpload("key", "u"));
    Stream.of(10_000, 256, 2, 128)
        .forEach(number -> group.write(createPart("key", "u", number, number)));

    QueryResult.UploadSegment segment =
        (QueryResult.UploadSegment)
            group.evaluate(new Query.GetUpload(createKey("key"), "u", true));

    assertThat(segment.uploads().getFirst().parts())
        .extracting(PartRecord::number)
        .containsExactly(2, 128, 256, 10_000);
  }

  @Test
  void rejectsAListingThatExtendsPastTheOwnedRange() {
    TestGroup lowerHalf = new TestGroup(new KeyRange(ObjectKey.MIN, createKey("m")));
    Query query = new Query.ListObjects(createKey(""), KeyRange.ofBucket(BUCKET_ID), "", 10);

    assertThat(lowerHalf.evaluate(query)).isEqualTo(new QueryResult.WrongRange());
    assertThat(lowerHalf.evaluate(query.clipTo(createKey("m"))))
        .isInstanceOf(QueryResult.ObjectSegment.class);
  }

  private ObjectPage listObjects(String prefix, ObjectKey start, String delimiter, int maxEntries) {
    KeyRange range = new KeyRange(start, createKey(prefix).getPrefixEnd());
    return ((QueryResult.ObjectSegment)
            group.evaluate(new Query.ListObjects(createKey(prefix), range, delimiter, maxEntries)))
        .decodePage();
  }

  private static List<String> getNames(ObjectPage page) {
    return page.entries().stream()
        .map(entry -> (entry.summary() == null ? "prefix " : "") + new String(entry.name(), UTF_8))
        .toList();
  }
}
