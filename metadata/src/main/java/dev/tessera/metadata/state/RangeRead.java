package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of a {@link GroupCommand.ReadRange}, which old logs contain. Nothing runs it. */
public sealed interface RangeRead {
  /** A page of objects. */
  @Tag(1)
  record ObjectScan(KeyRange range) implements RangeRead {}

  /** A page of uploads and parts. */
  @Tag(2)
  record UploadScan(UploadPosition position) implements RangeRead {}

  /** A page of bucket rows, call rows and version rows. */
  @Tag(3)
  record VersionScan(KeyRange range, byte @Nullable [] afterRow) implements RangeRead {}

  /** The objects and uploads of some keys. */
  @Tag(4)
  record KeyLookup(KeyRange range, List<ObjectKey> keys) implements RangeRead {}

  /** Some bucket rows, call rows and version rows. */
  @Tag(5)
  record VersionLookup(KeyRange range, List<byte[]> rowKeys) implements RangeRead {}

  /** The uploads and parts of {@code range} that follow {@code lastRow}. */
  record UploadPosition(KeyRange range, byte[] lastRow) {}
}
