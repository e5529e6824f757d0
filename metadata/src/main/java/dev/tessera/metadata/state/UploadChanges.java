package dev.tessera.metadata.state;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.raft.KeyValueView;
import dev.tessera.raft.WriteSet;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The uploads and parts of a group, as the earlier mutations of the current batch have left them.
 */
final class UploadChanges {
  private final KeyValueView view;

  /** Unsaved rows. An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<byte[]>> changedRows =
      new TreeMap<>(Arrays::compareUnsigned);

  UploadChanges(KeyValueView view) {
    this.view = view;
  }

  boolean hasUpload(ObjectKey key, String uploadId) {
    return readRow(RowKeys.getUploadRow(key, uploadId)).isPresent();
  }

  void createUpload(ObjectKey key, UploadRecord upload) {
    changedRows.put(
        RowKeys.getUploadRow(key, upload.uploadId()),
        Optional.of(RowCodecs.UPLOAD.encode(new Upload(key, upload, List.of()))));
  }

  /** Stores a part, and returns the blobs of the part that it replaces. */
  List<BlobRef> putPart(ObjectKey key, String uploadId, PartRecord part) {
    byte[] row = RowKeys.getPartRow(key, uploadId, part.number());
    List<BlobRef> replacedBlobs =
        readRow(row).map(value -> RowCodecs.PART.decode(value).blobs()).orElse(List.of());
    changedRows.put(row, Optional.of(RowCodecs.PART.encode(part)));
    return replacedBlobs;
  }

  /** Returns the parts of an upload by part number. */
  NavigableMap<Integer, PartRecord> readParts(ObjectKey key, String uploadId) {
    NavigableMap<Integer, PartRecord> parts = new TreeMap<>();
    Consumer<byte[]> addPart =
        value -> {
          PartRecord part = RowCodecs.PART.decode(value);
          parts.put(part.number(), part);
        };
    RowKeys.RowRange rows = RowKeys.getPartRows(key, uploadId);
    rows.forEachRow(
        view,
        (row, value) -> {
          if (!changedRows.containsKey(row)) {
            addPart.accept(value);
          }
        });
    changedRows
        .subMap(rows.start(), rows.end())
        .values()
        .forEach(value -> value.ifPresent(addPart));
    return parts;
  }

  void removeUpload(ObjectKey key, String uploadId, Set<Integer> partNumbers) {
    changedRows.put(RowKeys.getUploadRow(key, uploadId), Optional.empty());
    partNumbers.forEach(
        number -> changedRows.put(RowKeys.getPartRow(key, uploadId, number), Optional.empty()));
  }

  void saveTo(WriteSet changes) {
    changedRows.forEach((row, value) ->
        value.ifPresentOrElse(bytes -> changes.put(row, bytes), () -> changes.delete(row)));
  }

  private Optional<byte[]> readRow(byte[] row) {
    Optional<byte[]> changed = changedRows.get(row);
    return changed != null ? changed : Optional.ofNullable(view.get(row));
  }
}
