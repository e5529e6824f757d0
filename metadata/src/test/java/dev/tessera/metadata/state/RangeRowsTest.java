package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPart;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RangeRowsTest {
  private static final int KEY_COUNT = 300;

  private final TestGroup source = new TestGroup();

  /**
   * Stores enough bytes and uploads to end pages for both reasons. Key N has the blobs 2N and 2N+1.
   */
  @BeforeEach
  void storeObjectsAndParts() {
    for (int index = 0; index < KEY_COUNT; index++) {
      String name = "key%03d".formatted(index);
      source.write(createPut(name, "e".repeat(4_000), 2L * index));
      if (index < KEY_COUNT / 3) {
        source.write(createUpload(name, "u"), createPart(name, "u", 1, 2L * index + 1));
      }
    }
  }

  @Test
  void scansEveryReferenceOnceAndTheRowsOfAKeyInOnePage() {
    List<MetadataRpc.ScanPage> pages = new ArrayList<>();
    for (ObjectKey start = ObjectKey.MIN;
        start.isBefore(ObjectKey.MAX);
        start = pages.getLast().end()) {
      pages.add(
          RangeRows.scanPage(
              source.store,
              new MetadataRpc.ScanRequest(1, new KeyRange(start, ObjectKey.MAX), true, 0),
              0));
    }

    assertThat(pages).hasSizeGreaterThan(8);
    assertThat(pages.stream().flatMap(page -> page.blobs().stream()))
        .hasSize(KEY_COUNT + KEY_COUNT / 3)
        .doesNotHaveDuplicates();
    assertThat(pages)
        .allSatisfy(page ->
            assertThat(page.blobs().stream().map(blob -> blob.id() / 2).distinct())
                .hasSize((int) page.objectCount()));
    assertThat(pages.stream().flatMap(page -> page.owners().stream()))
        .containsExactlyElementsOf(
            pages.stream()
                .flatMap(page -> page.blobs().stream())
                .map(blob ->
                    new MetadataRpc.BlobOwner(
                        createKey("key%03d".formatted(blob.id() / 2)), 1, blob.id() % 2 == 1, null))
                .toList());
  }

  @Test
  void copiesExactlyTheRowsOfARangeAndItsLaterDeletions() {
    TestGroup destination = new TestGroup(new KeyRange[0]);
    KeyRange range = new KeyRange(createKey("key050"), createKey("key250"));
    ExportedRange export = new ExportedRange(source, range);
    MoveState.MoveId id = export.getId();
    destination.apply(new GroupCommand.BeginImport(id, range));
    while (!export.isScanFinished()) {
      export.endSegment(100_000).forEach(destination::apply);
    }
    ObjectKey deletedKey = createKey("key060");
    source.write(
        new Mutation.DeleteObject(deletedKey, Condition.NONE),
        new Mutation.AbortUpload(deletedKey, "u"));
    GroupCommand.ImportChunk tail = export.sealGroup().getFirst();

    assertThat(
            destination
                .apply(new GroupCommand.ImportChunk(id, tail.chunkIndex() + 1, tail.chunk()))
                .accepted())
        .isFalse();
    assertThat(destination.apply(tail).accepted()).isTrue();

    assertThat(
            Stream.of('O', 'U', 'P').map(table -> destination.countRows((byte) table.charValue())))
        .containsExactly(199, 49, 49);
    destination.apply(new GroupCommand.AbortImport(id));
    assertThat(
            Stream.of('O', 'U', 'P').map(table -> destination.countRows((byte) table.charValue())))
        .containsOnly(0);
  }
}
