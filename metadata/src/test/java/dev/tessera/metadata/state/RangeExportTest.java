package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPart;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.GroupCommand.ImportChunk;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RangeExportTest {
  private static final KeyRange RANGE = new KeyRange(createKey("a/1"), createKey("d/2"));
  private static final int PAGE_BYTES = 2 << 20;

  private final TestGroup source = new TestGroup();
  private final TestGroup destination = new TestGroup(new KeyRange[0]);

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void copiesExactlyTheFinalRowsUnderRandomWrites(int seed) {
    Random random = new Random(seed);
    RandomCommands commands = new RandomCommands(seed);
    IntStream.range(0, 30).forEach(_ -> commands.applyBatch());
    ExportedRange export = startExport(commands.getGroup());

    for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; ) {
      importChunks(export.endSegment(random.nextInt(1, 600)));
      IntStream.range(0, random.nextInt(4)).forEach(_ -> commands.applyBatch());
      remainingCount -= export.isScanFinished() ? 1 : 0;
    }
    importChunks(export.sealGroup());

    assertThat(destination.listRows(RANGE))
        .isNotEmpty()
        .isEqualTo(commands.getGroup().listRows(RANGE))
        .isEqualTo(destination.listRows(KeyRange.ALL));
  }

  @Test
  void sendsARangeDeletionOfPartsBeforeTheLaterParts() {
    String name = "b" + "k".repeat(1_000);
    source.write(createUpload(name, "u"));
    source.write(
        IntStream.rangeClosed(1, 5_000)
            .mapToObj(number -> createPart(name, "u", number, number))
            .toArray(Mutation[]::new));
    ExportedRange export = startExport(source);
    finishScan(export);

    source.write(createPart(name, "u", 6_000, 6_000));
    source.write(new Mutation.AbortUpload(createKey(name), "u"));
    source.write(createUpload(name, "u"), createPart(name, "u", 4_999, 7_000));
    List<ImportChunk> tail = export.sealGroup();
    importChunks(tail);

    assertThat(tail.getFirst().chunk().removedRanges()).hasSize(1);
    assertThat(destination.countRows((byte) 'P')).isOne();
    assertThat(destination.listRows(RANGE)).isEqualTo(source.listRows(RANGE));
  }

  @Test
  void splitsAnEntryWithSpilledValuesIntoChunksThatFitTheLog() {
    ExportedRange export = startExport(source);
    finishScan(export);

    source.write(
        IntStream.range(0, 20)
            .mapToObj(index -> createPut("b" + index, "e".repeat(1 << 20)))
            .toArray(Mutation[]::new));
    List<ImportChunk> tail = export.sealGroup();
    importChunks(tail);

    assertThat(tail)
        .allMatch(chunk -> GroupCommand.CODEC.encode(chunk).length < ReplicatedLog.MAX_ENTRY_BYTES);
    assertThat(destination.countRows((byte) 'O')).isEqualTo(20);
  }

  @Test
  void sendsOnlyTheLastChangeOfAScannedRow() {
    source.write(createPut("b", "old"), createPut("c", "old"));
    ExportedRange export = startExport(source);
    importChunks(export.endSegment(1));

    source.write(createPut("b", "first"), createPut("c", "first"), createPut("x", "first"));
    source.write(createPut("b", "last"));

    assertThat(export.endSegment(PAGE_BYTES).getFirst().chunk().rows())
        .map(RangeRows.Row::key)
        .containsExactly(
            RowKeys.getObjectRow(createKey("b")), RowKeys.getObjectRow(createKey("c")));
  }

  @Test
  void sendsABucketRowThatAnImportOfAnAdjacentRangeChanges() {
    TestGroup middle = new TestGroup(RANGE);
    ExportedRange export = startExport(middle);
    finishScan(export);
    source.changeSettings(_ -> BucketSettings.INITIAL.withLock(null));
    KeyRange adjacent = new KeyRange(RANGE.end(), createKey("z"));
    MoveState.MoveId id = new MoveState.MoveId(3, 1);

    middle.apply(new GroupCommand.BeginImport(id, adjacent));
    middle.apply(new ImportChunk(id, 0, source.exportRows(adjacent)));
    importChunks(export.sealGroup());

    assertThat(destination.listRows(RANGE)).isNotEmpty().isEqualTo(source.listRows(RANGE));
  }

  @Test
  void digestOfTheTailDiffersIfAWriteHasReadAWrongRow() {
    List<byte[]> digests = new ArrayList<>();
    for (boolean losesRow : List.of(false, false, true)) {
      TestGroup replica = new TestGroup();
      replica.write(createPut("b", "etag"));
      replica.restart();
      ExportedRange export = new ExportedRange(replica, RANGE);
      export.endSegment(PAGE_BYTES);
      if (losesRow) {
        WriteSet loss = new WriteSet();
        loss.delete(RowKeys.getObjectRow(createKey("b")));
        replica.store.write(loss, 1);
      }
      replica.write(new Mutation.DeleteObject(createKey("b"), Condition.NONE));
      export.sealGroup();
      digests.add(export.getLastDigest());
    }

    assertThat(digests.getFirst()).isEqualTo(digests.get(1)).isNotEqualTo(digests.getLast());
  }

  @Test
  void replicaThatHasRestartedDuringTheExportHasNoSegment() {
    ExportedRange export = startExport(source);
    finishScan(export);

    source.restart();

    assertThatThrownBy(export::sealGroup).isInstanceOf(RpcException.class);
  }

  @Test
  void releasesTheExportAndRejectsSegmentsAfterAnAbort() {
    ExportedRange export = startExport(source);
    finishScan(export);

    source.apply(new GroupCommand.AbortMove(export.getId().number()));

    assertThat(source.getMachine().getExporter().hasSegment(export.getId(), 0)).isFalse();
    assertThat(source.apply(new GroupCommand.ExportSegment(export.getId(), true, 1)).accepted())
        .isFalse();
  }

  private ExportedRange startExport(TestGroup group) {
    ExportedRange export = new ExportedRange(group, RANGE);
    destination.apply(new GroupCommand.BeginImport(export.getId(), RANGE));
    return export;
  }

  private void finishScan(ExportedRange export) {
    while (!export.isScanFinished()) {
      importChunks(export.endSegment(PAGE_BYTES));
    }
  }

  private void importChunks(List<ImportChunk> chunks) {
    assertThat(chunks).allMatch(chunk -> destination.apply(chunk).accepted());
  }
}
