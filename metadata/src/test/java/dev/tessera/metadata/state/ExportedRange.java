package dev.tessera.metadata.state;

import dev.tessera.metadata.state.GroupCommand.ImportChunk;
import dev.tessera.protocol.KeyRange;
import java.util.List;

/** A move out of a {@link TestGroup}, whose segments the test ends and receives. */
final class ExportedRange {
  private final TestGroup source;
  private final MoveState.MoveId id;
  private RangeExport.Segment lastSegment;
  private int segmentCount;

  ExportedRange(TestGroup source, KeyRange range) {
    this(source, 1, range);
  }

  ExportedRange(TestGroup source, int sourceGroupId, KeyRange range) {
    this.source = source;
    source.apply(new GroupCommand.StartMove(2, range));
    id = new MoveState.MoveId(sourceGroupId, source.getState().moves().outgoing().number());
    source.getMachine().getExporter().prepareSending(id);
  }

  MoveState.MoveId getId() {
    return id;
  }

  boolean isScanFinished() {
    return lastSegment != null && lastSegment.isScanFinished();
  }

  byte[] getLastDigest() {
    return lastSegment.digest();
  }

  List<ImportChunk> endSegment(int maxPageBytes) {
    source.apply(new GroupCommand.ExportSegment(id, segmentCount == 0, maxPageBytes));
    return takeChunks();
  }

  /** Returns the tail. */
  List<ImportChunk> sealGroup() {
    source.apply(new GroupCommand.Seal());
    return takeChunks();
  }

  private List<ImportChunk> takeChunks() {
    lastSegment =
        source.getMachine().getExporter().getExport(id).takeSegment(segmentCount++).join();
    return lastSegment.entries().stream()
        .map(entry -> (ImportChunk) GroupCommand.CODEC.decode(entry))
        .toList();
  }
}
