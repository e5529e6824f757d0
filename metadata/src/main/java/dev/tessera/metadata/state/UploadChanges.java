package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The uploads and parts of a group, as the earlier mutations of the current batch have left them.
 */
final class UploadChanges {
  private final PendingRows rows;

  UploadChanges(KeyValueView view) {
    rows = new PendingRows(view);
  }

  boolean hasUpload(ObjectKey key, String uploadId) {
    return rows.readRow(RowKeys.getUploadRow(key, uploadId)) != null;
  }

  void createUpload(ObjectKey key, UploadRecord upload) {
    rows.putRow(
        RowKeys.getUploadRow(key, upload.uploadId()),
        RowCodecs.UPLOAD.encode(new Upload(key, upload, List.of())));
  }

  /** Stores a part, and returns the blobs of the part that it replaces. */
  List<BlobRef> putPart(ObjectKey key, String uploadId, PartRecord part) {
    byte[] row = RowKeys.getPartRow(key, uploadId, part.number());
    byte[] replaced = rows.readRow(row);
    rows.putRow(row, RowCodecs.PART.encode(part));
    return replaced == null ? List.of() : RowCodecs.PART.decode(replaced).blobs();
  }

  /** Returns the parts of an upload by part number. */
  NavigableMap<Integer, PartRecord> readParts(ObjectKey key, String uploadId) {
    NavigableMap<Integer, PartRecord> parts = new TreeMap<>();
    for (byte[] value : rows.readRows(RowKeys.getPartRows(key, uploadId), Integer.MAX_VALUE)) {
      PartRecord part = RowCodecs.PART.decode(value);
      parts.put(part.number(), part);
    }
    return parts;
  }

  void removeUpload(ObjectKey key, String uploadId, Set<Integer> partNumbers) {
    rows.deleteRow(RowKeys.getUploadRow(key, uploadId));
    partNumbers.forEach(number -> rows.deleteRow(RowKeys.getPartRow(key, uploadId, number)));
  }

  void saveTo(WriteSet changes) {
    rows.saveTo(changes);
  }
}
